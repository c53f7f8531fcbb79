package io.cordon.replica.probe;

import com.google.protobuf.ByteString;
import io.cordon.execution.StateSizes;
import io.cordon.replica.proto.MemoryProof;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Judges the members of one object that refuse votes for a lack of disk space. A witness cannot see
 * their disk space, so it requires proof of states that would exhaust its own.
 */
public final class DiskSpaceProofValidator {
  /**
   * This part of the state capacity is divided among the copies, and is closed to requests with a
   * retention.
   */
  public static final int RESERVE_DIVISOR = 4;

  /** The sizes of an object, which are 0 until a proof is valid. */
  private record Claim(StateSizes sizes, ProbeClock.Instant time) {}

  private final int object;
  private final ProbeContext context;
  private final ProbeClock clock;
  private final Map<Integer, Claim> claimsByObject = new TreeMap<>();
  private List<Integer> queriedObjects = List.of();
  private final Map<Integer, ByteString> rootsByObject = new TreeMap<>();

  DiskSpaceProofValidator(int object, ProbeContext context, ProbeClock clock) {
    this.object = object;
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
    int replicaCount = Math.max(1, context.clusterState().getPlacedObjects(host).cardinality());
    return storedBytes
        > context.host().environment().getStateCapacityBytes() / RESERVE_DIVISOR / replicaCount;
  }

  /** Returns the objects whose certified roots {@link #applyRoots} takes. */
  List<Integer> prepareQuery() {
    claimsByObject.values().removeIf(claim -> clock.hasTimedOut(claim.time()));
    queriedObjects = List.copyOf(claimsByObject.keySet());
    return queriedObjects;
  }

  void applyRoots(List<ByteString> roots) {
    rootsByObject.clear();
    for (int index = 0; index < Math.min(roots.size(), queriedObjects.size()); index++) {
      rootsByObject.put(queriedObjects.get(index), roots.get(index));
    }
  }

  /**
   * The first exemption only starts the query, and its repeat is accepted. Recent proofs still
   * count, because hosts learn of a new checkpoint at different times.
   */
  boolean acceptProof(int host, MemoryProof proof) {
    BitSet uncountedObjects = context.clusterState().getPlacedObjects(host);
    long totalBytes = 0;
    for (MemoryProof.State state : proof.getStatesList()) {
      if (state.getObject() >= 0 && uncountedObjects.get(state.getObject())) {
        uncountedObjects.clear(state.getObject());
        totalBytes += recordClaim(state).sizes().totalBytes();
      }
    }
    return reachesReserve(context, totalBytes)
        && claimsByObject.get(object) instanceof Claim claim
        && exceedsShare(context, host, claim.sizes().storedResultBytes());
  }

  private Claim recordClaim(MemoryProof.State state) {
    ByteString root = rootsByObject.getOrDefault(state.getObject(), ByteString.EMPTY);
    if (StateSizes.verifyProof(root, state.getProof()) instanceof StateSizes sizes) {
      claimsByObject.put(state.getObject(), new Claim(sizes, clock.getNow()));
    }
    return claimsByObject.computeIfAbsent(
        state.getObject(), _ -> new Claim(new StateSizes(0, 0), clock.getNow()));
  }
}
