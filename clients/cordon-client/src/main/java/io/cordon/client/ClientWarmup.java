package io.cordon.client;

import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Member;
import java.io.IOException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Overlaps the round trips of a client that exits after a few calls. It is thread-safe. See
 * journal/command-start-up.md.
 */
public final class ClientWarmup {
  private static final long POLL_INTERVAL_MS = 2;
  private static final long TRACKING_TIMEOUT_MS = 1_000;

  private final ClusterQueries queries;
  private final IntFunction<ClientLoop> hostLoopSelector;
  private final IntFunction<ClientLoop> objectLoopSelector;

  /** The selectors return the loop of a host's queries and of an object's requests. */
  ClientWarmup(
      ClusterQueries queries,
      IntFunction<ClientLoop> hostLoopSelector,
      IntFunction<ClientLoop> objectLoopSelector) {
    this.queries = queries;
    this.hostLoopSelector = hostLoopSelector;
    this.objectLoopSelector = objectLoopSelector;
  }

  /**
   * Returns the first recent state that tracking verifies, which requests need in any case. If
   * there is none within {@link #TRACKING_TIMEOUT_MS}, it is {@link CordonClient#fetchStatus}.
   */
  public VerifiedState waitForRecentState(long timeoutMs) throws IOException {
    Deadline deadline = new Deadline(timeoutMs);
    Deadline trackingDeadline = new Deadline(Math.min(timeoutMs / 2, TRACKING_TIMEOUT_MS));
    hostLoopSelector.apply(0).startCore();
    while (!trackingDeadline.hasPassed()) {
      if (queries.findRecentState() instanceof VerifiedState state) {
        return state;
      }
      trackingDeadline.sleepUpTo(POLL_INTERVAL_MS);
    }
    return queries.fetchState(deadline);
  }

  /** Starts the connections for {@link CordonClient#queryHosts}. Does not block. */
  public void connectToAllHosts() {
    Roster roster = queries.getRoster();
    IntStream.range(0, roster.getHostCount())
        .filter(roster::isActiveHost)
        .forEach(
            host -> hostLoopSelector.apply(host).prepareConnection(host, roster.getHost(host)));
  }

  /** Starts the connections for a request's hedges and its receipt's audit. Does not block. */
  public void connectToMembers(int object) {
    if (queries.findNewestState() instanceof VerifiedState state) {
      for (Member member : state.getViewOfObject(object).getMembersList()) {
        int host = member.getHost();
        objectLoopSelector.apply(object).prepareConnection(host, state.getRoster().getHost(host));
      }
    }
  }
}
