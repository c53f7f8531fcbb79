package io.cordon.node;

import io.cordon.protocol.EpochChain;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.StateQuery;
import io.cordon.protocol.runtime.Environment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Answers state queries on a former standby with its validator's certified state. A client learns
 * the new standbys only from those that it knows.
 */
final class StateRelay {
  /** Clients are anonymous, so the queries of one interval share one request to the validator. */
  private static final long REQUEST_INTERVAL_MS = 200;

  private static final int MAX_PENDING_QUERIES = 64;

  private record PendingQuery(StateQuery query, Consumer<CertifiedState> callback) {}

  private final Environment environment;
  private final FeedSubscriber feed;
  private final Supplier<EpochChain> chainSupplier;
  private final Deque<PendingQuery> pendingQueries = new ArrayDeque<>();
  private boolean requestScheduled;

  StateRelay(Environment environment, FeedSubscriber feed, Supplier<EpochChain> chainSupplier) {
    this.environment = environment;
    this.feed = feed;
    this.chainSupplier = chainSupplier;
  }

  /** Calls {@code callback} unless a message is lost, or too many later queries are pending. */
  void relayQuery(StateQuery query, Consumer<CertifiedState> callback) {
    if (pendingQueries.size() == MAX_PENDING_QUERIES) {
      pendingQueries.removeFirst();
    }
    pendingQueries.addLast(new PendingQuery(query, callback));

    if (!requestScheduled) {
      requestScheduled = true;
      environment.schedule(
          REQUEST_INTERVAL_MS,
          () -> {
            requestScheduled = false;
            feed.fetchCertifiedState(this::answerQueries);
          });
    }
  }

  private void answerQueries(CertifiedState state) {
    while (pendingQueries.poll() instanceof PendingQuery pending) {
      CertifiedState.Builder answer =
          CertifiedStateCache.selectRequestedParts(state, pending.query(), chainSupplier.get());
      pending.callback().accept(answer.build());
    }
  }
}
