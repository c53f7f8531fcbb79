package io.cordon.replica;

import static io.cordon.replica.probe.DiskSpaceProofValidator.RESERVE_DIVISOR;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateReadException;
import io.cordon.execution.StateSizes;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Request;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.ordering.Proposal;
import io.cordon.replica.ordering.Voter;
import io.cordon.replica.probe.DiskSpaceProofValidator;
import io.cordon.replica.proto.MemoryProof;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Limits the results that shards store for repeats, whose number and lifetime clients choose. A
 * host that is short of disk space admits no request, and votes for no batch, of a shard that
 * stores more than its share of them. Repeats are exempt: they store nothing, and a request whose
 * repeats were refused for its whole retention would execute again.
 */
final class StoredResultLimit {

  /** Proposers use this part of the reserve, which is half of what voters allow. */
  private static final int SHARED_RESERVE_DIVISOR = 4;

  private static final int MAX_LOOKUP_BYTES_PER_HOST =
      Voter.MAX_UNORDERED_PER_PROPOSER * Limits.MAX_BATCH_BYTES;

  private final ReplicaContext context;
  private final ReplicaSet replicas;
  private final Map<Integer, Integer> lookupBytesByHost = new HashMap<>();
  private long measuredCommitIndex = -1;
  private long usedBytes;
  private int copyCount;

  StoredResultLimit(ReplicaContext context, ReplicaSet replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  /**
   * Returns the state in which a worker must {@link #findResultExpiryMs look up} {@code request},
   * or null if the request is admitted without that.
   */
  @Nullable ObjectState findLimitedState(Replica member, Request request) {
    measureCopies();
    long limitBytes = context.environment.getStateCapacityBytes();
    long reserveBytes = limitBytes / RESERVE_DIVISOR;
    return usedBytes > limitBytes - (request.getRetentionMs() == 0 ? 0 : reserveBytes)
            && member.execution.findState() instanceof ObjectState state
            && state.getStoredResultBytes() * copyCount
                > Math.max(reserveBytes, usedBytes / RESERVE_DIVISOR)
        ? state
        : null;
  }

  /** Can read pages. A result that cannot be read counts as absent. */
  static long findResultExpiryMs(ObjectState state, Request request) {
    try {
      return state.findResultExpiryMs(request);
    } catch (StateReadException _) {
      return Long.MIN_VALUE;
    }
  }

  /** {@code resultExpiryMs} is that of the request's stored result, or {@code Long.MIN_VALUE}. */
  boolean admitsRequest(Replica member, Request request, long resultExpiryMs) {
    if (!(findLimitedState(member, request) instanceof ObjectState state)
        || isExemptRepeat(request, resultExpiryMs)
        || isWithinClientShare(request.getClient())) {
      return true;
    }
    // Only batches purge, and a batch of one request can purge more than it stores.
    return state.hasPurgeableResult(context.clusterState.getLogTimeMs())
        && member.proposer.getUnansweredCount() == 0;
  }

  /**
   * Runs {@code onAdmitted}, at once or after a lookup, unless {@code member} refuses the batch.
   */
  void checkProposal(Replica member, Proposal proposal, Runnable onAdmitted) {
    checkBatch(
        member,
        proposal.host(),
        proposal.digest(),
        proposal.batch(),
        proposal.tags().size(),
        isRefused -> {
          if (member.batches.isMissing(proposal.digest())) {
            // The batch was ordered during the lookup.
            member.acceptProposal(proposal);
          } else if (!isRefused && member.store.isWritable()) {
            onAdmitted.run();
          }
        });
  }

  /** See {@link io.cordon.replica.probe.ProbedCopy#findMemoryProof}. */
  void findMemoryProof(
      Replica member,
      int witnessHost,
      ByteString digest,
      Batch batch,
      Consumer<Optional<MemoryProof>> callback) {
    checkBatch(
        member,
        witnessHost,
        digest,
        batch,
        /* tagBytes= */ 0,
        isRefused ->
            callback.accept(
                isRefused ? Optional.ofNullable(createMemoryProof(member)) : Optional.empty()));
  }

  /**
   * Tells {@code callback} whether {@code member} refuses the batch of {@code host}. A worker looks
   * up the repeats. If the host has too many waiting lookups, its batch counts as having none.
   */
  private void checkBatch(
      Replica member,
      int host,
      ByteString digest,
      Batch batch,
      int tagBytes,
      Consumer<Boolean> callback) {
    if (!(findVoterLimitedState(member, digest) instanceof ObjectState state)) {
      callback.accept(false);
      return;
    }
    int byteCount = batch.getSerializedSize() + tagBytes;
    Consumer<long[]> finisher =
        expiriesMs -> {
          lookupBytesByHost.merge(host, -byteCount, Integer::sum);
          if (replicas.getCopies(member.role.getShard()).contains(member)) {
            callback.accept(refusesBatch(member, digest, batch, expiriesMs));
          }
        };
    long[] absentExpiriesMs = new long[batch.getRequestsCount()];
    Arrays.fill(absentExpiriesMs, Long.MIN_VALUE);
    if (lookupBytesByHost.merge(host, byteCount, Integer::sum) > MAX_LOOKUP_BYTES_PER_HOST) {
      finisher.accept(absentExpiriesMs);
      return;
    }
    context.batchQueue.addJob(
        host,
        () ->
            batch.getRequestsList().stream()
                .mapToLong(signed -> findResultExpiryMs(state, signed.getRequest()))
                .toArray(),
        finisher,
        () -> finisher.accept(absentExpiriesMs));
  }

  /**
   * Returns null if {@code member} accepts the batch whatever its requests are. Voters allow half
   * of the reserve more than proposers, so that an admitted request gets its votes.
   */
  private @Nullable ObjectState findVoterLimitedState(Replica member, ByteString digest) {
    measureCopies();
    return !hasHalfReserve()
            && member.batches.findBatch(digest) == null
            && member.execution.findState() instanceof ObjectState state
            && exceedsShare(state)
        ? state
        : null;
  }

  /** {@code expiriesMs} has the {@link #findResultExpiryMs} of each request of {@code batch}. */
  private boolean refusesBatch(Replica member, ByteString digest, Batch batch, long[] expiriesMs) {
    if (findVoterLimitedState(member, digest) == null) {
      return false;
    }
    long limitBytes = context.environment.getStateCapacityBytes();
    List<Request> newRequests =
        IntStream.range(0, expiriesMs.length)
            .filter(
                index -> !isExemptRepeat(batch.getRequests(index).getRequest(), expiriesMs[index]))
            .mapToObj(index -> batch.getRequests(index).getRequest())
            .toList();
    return newRequests.stream()
            .anyMatch(request -> usedBytes > limitBytes || request.getRetentionMs() != 0)
        && !(newRequests.size() == 1 && isPurgingBatch(member, batch));
  }

  /**
   * Returns the proof that witnesses require for a refusal, or null if {@code member} must vote.
   */
  private @Nullable MemoryProof createMemoryProof(Replica member) {
    MemoryProof.Builder proof = MemoryProof.newBuilder();
    long totalBytes = 0;
    boolean exceedsShare = false;
    for (Replica copy : replicas.listCopies()) {
      if (RetirementPolicy.isActive(copy)
          && copy.checkpoints.findState(copy.role.getLatestCheckpoint().getHeight())
              instanceof ObjectState certified) {
        proof
            .addStatesBuilder()
            .setShard(copy.role.getShard())
            .setProof(StateSizes.createProof(certified));
        totalBytes += certified.getByteCount();
        exceedsShare |= copy.equals(member) && exceedsShare(certified);
      }
    }
    return exceedsShare && DiskSpaceProofValidator.reachesReserve(context.probes, totalBytes)
        ? proof.build()
        : null;
  }

  /**
   * A repeat extends its result's expiry. So that it cannot retain the rest of the reserve, the
   * result must then outlast any that was stored without a retention.
   */
  private boolean isExemptRepeat(Request request, long resultExpiryMs) {
    long maxDeadlineMs =
        context.clusterState.getLogTimeMs()
            + context.cluster.getParameters().getMaxRequestLifetimeMs();
    boolean retainsReserve = request.getRetentionMs() != 0 && !hasHalfReserve();
    return resultExpiryMs
        > Math.max(request.getDeadlineMs(), retainsReserve ? maxDeadlineMs + 1 : 0);
  }

  /**
   * A client's share falls from the size of the reserve to 0 as the reserve's first part fills. So
   * the clients with the most stored results are refused first, and leave disk space for the
   * others.
   */
  private boolean isWithinClientShare(int client) {
    long limitBytes = context.environment.getStateCapacityBytes();
    long reserveBytes = limitBytes / RESERVE_DIVISOR;
    long shareBytes =
        reserveBytes - SHARED_RESERVE_DIVISOR * (usedBytes - (limitBytes - reserveBytes));
    long logTimeMs = context.clusterState.getLogTimeMs();
    return shareBytes > 0
        && replicas.listCopies().stream()
                .filter(RetirementPolicy::isActive)
                .mapToLong(copy -> copy.clientResults.getByteCount(client, logTimeMs))
                .sum()
            < shareBytes;
  }

  private boolean hasHalfReserve() {
    long limitBytes = context.environment.getStateCapacityBytes();
    return usedBytes <= limitBytes - limitBytes / RESERVE_DIVISOR / 2;
  }

  /**
   * Returns whether {@link #admitsRequest} lets a proposer without disk space send {@code batch}.
   */
  private boolean isPurgingBatch(Replica member, Batch batch) {
    return member.batches.getUnorderedCount(batch.getProposerReplicaId()) == 0
        && member.execution.findState() instanceof ObjectState state
        && state.hasPurgeableResult(context.clusterState.getLogTimeMs());
  }

  private boolean exceedsShare(ObjectState state) {
    return DiskSpaceProofValidator.exceedsShare(
        context.probes, context.localHost, state.getStoredResultBytes());
  }

  private void measureCopies() {
    if (measuredCommitIndex != context.clusterState.getCommitIndex()) {
      measuredCommitIndex = context.clusterState.getCommitIndex();
      List<Replica> copies = replicas.listCopies();
      copyCount = copies.size();
      usedBytes =
          copies.stream()
              .filter(RetirementPolicy::isActive)
              .mapToLong(Replica::getStateBytes)
              .sum();
    }
  }
}
