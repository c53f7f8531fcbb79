package io.cordon.replica;

import static io.cordon.replica.probe.DiskSpaceProofValidator.RESERVE_DIVISOR;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateReadException;
import io.cordon.execution.StateSizes;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.probe.DiskSpaceProofValidator;
import io.cordon.replica.proto.MemoryProof;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Limits the results that objects store for repeats, whose number and lifetime clients choose. A
 * host that is short of disk space admits no request, and votes for no batch, of an object that
 * stores more than its share of them. Repeats are exempt: they store nothing, and a request whose
 * repeats were refused for its whole retention would execute again.
 */
final class StoredResultLimit {

  /** Proposers use this part of the reserve, which is half of what voters allow. */
  private static final int SHARED_RESERVE_DIVISOR = 4;

  private final ReplicaContext context;
  private final ReplicaSet replicas;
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
   * Returns whether {@code member} refuses {@code batch}. Voters allow half of the reserve more
   * than proposers, so that an admitted request gets its votes.
   */
  boolean refusesBatch(Replica member, ByteString digest, Batch batch) {
    measureCopies();
    long limitBytes = context.environment.getStateCapacityBytes();
    if (hasHalfReserve()
        || member.batches.findBatch(digest) != null
        || !(member.execution.findState() instanceof ObjectState state)
        || !exceedsShare(state)) {
      return false;
    }
    List<Request> newRequests =
        batch.getRequestsList().stream()
            .map(SignedRequest::getRequest)
            .filter(request -> !isExemptRepeat(request, findResultExpiryMs(state, request)))
            .toList();
    return newRequests.stream()
            .anyMatch(request -> usedBytes > limitBytes || request.getRetentionMs() != 0)
        && !(newRequests.size() == 1 && isPurgingBatch(member, batch));
  }

  /**
   * Returns the proof that witnesses require for a refusal, or null if {@code member} must vote.
   */
  @Nullable MemoryProof findMemoryProof(Replica member, ByteString digest, Batch batch) {
    if (!refusesBatch(member, digest, batch)) {
      return null;
    }
    MemoryProof.Builder proof = MemoryProof.newBuilder();
    long totalBytes = 0;
    boolean exceedsShare = false;
    for (Replica copy : replicas.listCopies()) {
      if (RetirementPolicy.isActive(copy)
          && copy.checkpoints.findState(copy.role.getLatestCheckpoint().getHeight())
              instanceof ObjectState certified) {
        proof
            .addStatesBuilder()
            .setObject(copy.role.getObject())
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
