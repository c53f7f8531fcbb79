package io.cordon.replica.probe;

import com.google.protobuf.ByteString;
import io.cordon.execution.StateSizes;
import io.cordon.replica.proto.MemoryProof;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Judges the members of one shard that refuse votes for a lack of disk space. A witness cannot see
 * their disk space, so it requires proof of states that would exhaust its own.
 */
public final class DiskSpaceProofValidator {
  /**
   * This part of the state capacity is divided among the copies, and is closed to requests with a
   * retention.
   */
  public static final int RESERVE_DIVISOR = 4;

  /** The sizes of a shard, which are 0 until a proof is valid. */
  private record Claim(StateSizes sizes, ProbeClock.Instant time) {}

  private final int shard;
  private final ProbeContext context;
  private final ProbeClock clock;
  private final Map<Integer, Claim> claimsByShard = new TreeMap<>();
  private List<Integer> queriedShards = List.of();
  private final Map<Integer, ByteString> rootsByShard = new TreeMap<>();

  DiskSpaceProofValidator(int shard, ProbeContext context, ProbeClock clock) {
    this.shard = shard;
    this.context = context;
    this.clock = clock;
  }

  /** Returns whether states of {@code totalBytes} would leave this host less than the reserve. */
  public static boolean reachesReserve(ProbeContext context, long totalBytes) {
    long limitBytes = context.host().environment().getStateCapacityBytes();
    return totalBytes > limitBytes - limitBytes / RESERVE_DIVISOR;
  }

  /**
   * Returns whether {@code storedBytes} exceed one replica's share on {@code host}, given the local
   * disk space limit.
   */
  public static boolean exceedsShare(ProbeContext context, int host, long storedBytes) {
    int replicaCount = Math.max(1, context.clusterState().getPlacedShards(host).cardinality());
    return storedBytes
        > context.host().environment().getStateCapacityBytes() / RESERVE_DIVISOR / replicaCount;
  }

  /** Returns the shards whose certified roots {@link #applyRoots} takes. */
  List<Integer> prepareQuery() {
    claimsByShard.values().removeIf(claim -> clock.hasTimedOut(claim.time()));
    queriedShards = List.copyOf(claimsByShard.keySet());
    return queriedShards;
  }

  void applyRoots(List<ByteString> roots) {
    rootsByShard.clear();
    for (int index = 0; index < Math.min(roots.size(), queriedShards.size()); index++) {
      rootsByShard.put(queriedShards.get(index), roots.get(index));
    }
  }

  /**
   * The first exemption only starts the query, and its repeat is accepted. Recent proofs still
   * count, because hosts learn of a new checkpoint at different times.
   */
  boolean acceptProof(int host, MemoryProof proof) {
    BitSet uncountedShards = context.clusterState().getPlacedShards(host);
    long totalBytes = 0;
    for (MemoryProof.State state : proof.getStatesList()) {
      if (state.getShard() >= 0 && uncountedShards.get(state.getShard())) {
        uncountedShards.clear(state.getShard());
        totalBytes += recordClaim(state).sizes().totalBytes();
      }
    }
    return reachesReserve(context, totalBytes)
        && claimsByShard.get(shard) instanceof Claim claim
        && exceedsShare(context, host, claim.sizes().storedResultBytes());
  }

  private Claim recordClaim(MemoryProof.State state) {
    ByteString root = rootsByShard.getOrDefault(state.getShard(), ByteString.EMPTY);
    if (StateSizes.verifyProof(root, state.getProof()) instanceof StateSizes sizes) {
      claimsByShard.put(state.getShard(), new Claim(sizes, clock.getNow()));
    }
    return claimsByShard.computeIfAbsent(
        state.getShard(), _ -> new Claim(new StateSizes(0, 0), clock.getNow()));
  }
}
