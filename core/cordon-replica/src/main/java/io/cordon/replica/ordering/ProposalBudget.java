package io.cordon.replica.ordering;

import com.google.protobuf.ByteString;
import io.cordon.execution.ExecutedBatch;
import io.cordon.protocol.Limits;
import io.cordon.protocol.LruCache;
import io.cordon.protocol.crypto.SignatureScheme;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.replica.host.ReplayFilter.RequestState;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.host.RoundBucket;
import io.cordon.replica.store.BatchStore.StoredBatch;
import io.cordon.replica.store.ReplicaRole;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One proposer's tokens, of which it gains one a round, and the choice of calls that they pay for.
 *
 * <p>Voters charge a proposer for the redundant requests in its batches, whoever sent them. So a
 * call that may be redundant is <em>deferred</em>: it leaves after the other calls, and only when
 * the proposer can prepay its charge. A client whose apparently new requests were charged has all
 * its calls deferred for a while.
 */
final class ProposalBudget {
  /** The calls of one batch, of which {@code deferredBytes} may be redundant. */
  record Selection(List<ClientCall> calls, int deferredBytes, int prepaidRounds) {}

  /** Up to {@code maxReserveCount} of the tokens may come from the proposer's reserve. */
  record Charge(int tokenCount, int maxReserveCount) {}

  /** A busy proposer saves no tokens, so after this many rounds a call leaves without them. */
  private static final int OVERDRAFT_INTERVAL_ROUNDS = 24;

  /** A client's calls are deferred for this many rounds for each round that it has cost. */
  private static final int DEFERRAL_FACTOR = 64;

  private static final int MAX_REQUEST_ROUNDS =
      Math.ceilDiv(Limits.MAX_REQUEST_PAYLOAD_BYTES, RedundancyCharges.KIB_PER_ROUND << 10);

  private static final int MAX_DEFERRAL_ROUNDS = 1 << 13;
  private static final int MAX_DEFERRED_CLIENTS = 1 << 10;

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final RedundancyCharges redundancy = new RedundancyCharges();
  private final RecentRepeats repeats = new RecentRepeats();
  private final RoundBucket tokens =
      new RoundBucket(Proposer.BURST_BATCHES, Proposer.RESERVE_TOKENS);
  private final LruCache<Integer, Long> deferralEndRounds = new LruCache<>(MAX_DEFERRED_CLIENTS);

  /** The own batches that have not executed. */
  private final Map<StoredBatch, Selection> selections = new HashMap<>();

  private long overdraftRound;
  private int lastUsefulBytes;
  private int lastConcurrentCount;
  private List<ClientCall> lastMispredictedCalls = List.of();

  ProposalBudget(ReplicaContext context, ReplicaRole role) {
    this.context = context;
    this.role = role;
  }

  boolean hasToken() {
    return tokens.getTokenCount(getRound()) > 0;
  }

  /** Removes the calls of the next batch from {@code queue}. There can be none. */
  Selection selectCalls(CallQueue queue) {
    List<ClientCall> calls = queue.takeBatch(this::mayBeRedundant);
    if (!queue.hasDeferredCalls()) {
      overdraftRound = getRound() + OVERDRAFT_INTERVAL_ROUNDS;
      return new Selection(calls, 0, 0);
    }
    Prepayment prepayment = new Prepayment(/* hasNewRequest= */ !calls.isEmpty());
    if (queue.addDeferredCalls(calls, prepayment::tryAddCall)) {
      overdraftRound = getRound() + OVERDRAFT_INTERVAL_ROUNDS;
    }
    return new Selection(calls, prepayment.byteCount, prepayment.roundCount);
  }

  /** Takes {@code tokenCount} tokens and the prepayment for a batch that is being proposed. */
  void recordProposal(StoredBatch stored, Selection selection, int tokenCount) {
    selections.put(stored, selection);
    tokens.takeTokens(tokenCount + selection.prepaidRounds(), getRound());
  }

  /** Returns the prepayment of a batch whose execution the proposer no longer awaits. */
  void refundBatch(StoredBatch stored) {
    if (selections.remove(stored) instanceof Selection selection) {
      tokens.takeTokens(-selection.prepaidRounds(), getRound());
    }
  }

  /** {@code own} is null unless the batch is a pending one of this proposer. */
  void recordExecuted(OrderEntry entry, ExecutedBatch executed, @Nullable PendingBatch own) {
    repeats.evictExpiredRepeats(entry.getLogTimeMs());
    lastUsefulBytes = executed.newRequestBytes();
    Set<Request> usefulRepeats = new HashSet<>();
    for (Request repeat : executed.repeats()) {
      if (repeats.addRepeat(repeat)) {
        usefulRepeats.add(repeat);
        lastUsefulBytes += repeat.getSerializedSize() + SignatureScheme.SIGNATURE_BYTES;
      }
    }

    lastConcurrentCount = countConcurrentRequests(entry, executed);
    lastMispredictedCalls = new ArrayList<>();
    for (int index = 0; own != null && index < executed.results().size(); index++) {
      Result result = executed.results().get(index);
      boolean isNew =
          result.getStatus() == ResultStatus.RESULT_STATUS_EXECUTED
              && result.getHeight() == entry.getHeight();
      ClientCall call = own.calls.get(index);
      if (!isNew
          && !usefulRepeats.remove(call.request.getRequest())
          && call.requestState == RequestState.NEW) {
        lastMispredictedCalls.add(call);
      }
    }
  }

  /**
   * Returns what the batch of the last {@link #recordExecuted} costs its proposer.
   *
   * <p>The reserve pays what a correct proposer cannot predict: the size of requests that have just
   * executed in other batches, and the minimum charge of a {@code stalled} batch, whose requests
   * have expired or have been hedged since. Other minimum charges slow the useless hedges at once.
   */
  Charge chargeBatch(StoredBatch stored, boolean stalled) {
    int usefulKib = Math.ceilDiv(lastUsefulBytes, 1 << 10);
    int sizeRounds = redundancy.countSizeRounds(stored.sizeKib - usefulKib, /* shareCount= */ 1);
    int roundCount = redundancy.chargeBatch(stored.sizeKib, usefulKib);
    int maxReserveCount =
        Math.max(
            stalled ? RedundancyCharges.MIN_ROUNDS : 0,
            Math.min(sizeRounds, lastConcurrentCount * MAX_REQUEST_ROUNDS));
    if (stored.proposerReplicaId == role.getReplicaId()) {
      int prepaidRounds =
          selections.remove(stored) instanceof Selection selection ? selection.prepaidRounds() : 0;
      tokens.takeTokens(roundCount - prepaidRounds, getRound(), maxReserveCount);
      // The minimum charge defers no client, because the hedges of correct ones cause it.
      deferClients(Math.min(roundCount, sizeRounds), (stored.sizeKib - usefulKib) << 10);
    }
    lastMispredictedCalls = List.of();
    return new Charge(roundCount, maxReserveCount);
  }

  /** Counts the batch's distinct requests that other batches executed while it was in flight. */
  private static int countConcurrentRequests(OrderEntry entry, ExecutedBatch executed) {
    Set<ByteString> requestDigests = new HashSet<>();
    for (Result result : executed.results()) {
      if (result.getHeight() < entry.getHeight()
          && entry.getLogTimeMs() - result.getLogTimeMs() < CreditWindow.STALL_MS) {
        requestDigests.add(result.getRequestDigest());
      }
    }
    return requestDigests.size();
  }

  private void deferClients(int roundCount, int redundantBytes) {
    if (roundCount == 0) {
      return;
    }
    for (ClientCall call : lastMispredictedCalls) {
      long addedRounds =
          (long) DEFERRAL_FACTOR * roundCount * call.request.getSerializedSize() / redundantBytes;
      deferralEndRounds.put(
          call.getClient(),
          Math.min(getDeferralEndRound(call) + addedRounds, getRound() + MAX_DEFERRAL_ROUNDS));
    }
  }

  private long getDeferralEndRound(ClientCall call) {
    return deferralEndRounds.get(call.getClient()) instanceof Long endRound
        ? Math.max(endRound, getRound())
        : getRound();
  }

  private boolean mayBeRedundant(ClientCall call) {
    return updateRequestState(call) != RequestState.NEW || getDeferralEndRound(call) > getRound();
  }

  /** The filter forgets requests, and does not know the copies that wait for the same batch. */
  private RequestState updateRequestState(ClientCall call) {
    RequestState state =
        context.replays.getRequestState(role.getGroup().getView().getNumber(), call.request);
    long maxDeadlineMs =
        context.clusterState.getLogTimeMs()
            + context.cluster.getParameters().getMaxRequestLifetimeMs();
    boolean isDoubtful = call.repeated || call.request.getRequest().getDeadlineMs() > maxDeadlineMs;
    call.requestState = state == RequestState.NEW && isDoubtful ? RequestState.PROPOSED : state;
    return call.requestState;
  }

  private long getRound() {
    return context.clusterState.getCommitIndex();
  }

  /** The charge of one batch if all its deferred calls are redundant. */
  private final class Prepayment {
    private final long spareRounds = tokens.getTokenCount(getRound()) - 1;
    private final int memberCount = role.getGroup().getView().getMembersCount();
    private final int pendingBytes =
        selections.values().stream().mapToInt(Selection::deferredBytes).sum();
    private boolean hasNewRequest;
    private int byteCount;
    private int roundCount;

    Prepayment(boolean hasNewRequest) {
      this.hasNewRequest = hasNewRequest;
    }

    boolean tryAddCall(ClientCall call) {
      // A hedge executes if the batch that it repeats has stalled.
      boolean mayExecute = hasNewRequest || updateRequestState(call) != RequestState.SETTLED;
      int newByteCount = byteCount + CallQueue.getEncodedBytes(call);
      int newRoundCount =
          Math.max(
              mayExecute ? 0 : RedundancyCharges.MIN_ROUNDS,
              Math.min(
                  redundancy.countSizeRounds(
                      Math.ceilDiv(pendingBytes + newByteCount, 1 << 10), memberCount),
                  Math.ceilDiv(newByteCount, 1 << 10) / RedundancyCharges.KIB_PER_ROUND));
      boolean overdraws = byteCount == 0 && getRound() >= overdraftRound;
      if (newRoundCount > Math.max(spareRounds, roundCount) && !overdraws) {
        return false;
      }
      hasNewRequest = mayExecute;
      byteCount = newByteCount;
      roundCount = newRoundCount;
      return true;
    }
  }
}
