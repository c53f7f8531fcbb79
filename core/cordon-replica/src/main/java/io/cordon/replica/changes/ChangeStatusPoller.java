package io.cordon.replica.changes;

import io.cordon.protocol.ChangeHistoryWait;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ChangeHistoryState;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.runtime.Storage;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.proto.ChangeStatus;
import io.cordon.replica.proto.TransferMessage;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out for a host that has started whether the history that it may have lost is stored again.
 * The copies that replace its own can be on any host, so it asks the holders.
 */
final class ChangeStatusPoller {
  private static final long REQUEST_INTERVAL_MS = 2_000;

  /** A request can need a TLS handshake, and all hosts can start together. */
  private static final int MAX_OPEN_REQUESTS = 32;

  /**
   * A holder is ignored for an object after this many requests for its missing report. A report
   * does not reset the count, or hostile holders could omit theirs in turn for ever.
   */
  private static final int MAX_UNANSWERED_REQUESTS = 4;

  /** A holder's disk can be replaced after its report, so a finished history counts this long. */
  private static final long MAX_STATUS_AGE_MS = 5_000;

  private static final class Peer {
    final Map<Integer, ReplicaStatus> copiesByObject = new HashMap<>();

    /** The objects whose reports have been missing since the last request or reply. */
    final BitSet unreportedObjects = new BitSet();

    /** The requests that were sent while the object's report was missing. */
    final Map<Integer, Integer> requestCountsByObject = new HashMap<>();

    long nextRequestMs = Long.MIN_VALUE;
    boolean expectsReply;
    long replyTimeMs;

    /** A report of copying does not expire, because it can only prolong the wait. */
    @Nullable ReplicaStatus findStatus(int object, long nowMs) {
      return copiesByObject.get(object) instanceof ReplicaStatus copy
              && (copy.getChangeHistory() == ChangeHistoryState.CHANGE_HISTORY_STATE_COPYING
                  || nowMs - replyTimeMs <= MAX_STATUS_AGE_MS)
          ? copy
          : null;
    }
  }

  private final ReplicaContext context;
  private final ChangeHistoryWait wait = ChangeHistoryWait.createForReadiness();
  private final Map<Integer, Peer> peersByHost = new HashMap<>();
  private final BitSet storedObjects = new BitSet();

  ChangeStatusPoller(ReplicaContext context) {
    this.context = context;
  }

  /** Returns the hosts of the object's members and candidates. */
  static List<Integer> listPlacedHosts(ReplicaContext context, int object) {
    Group group = context.clusterState.getGroup(object);
    return Stream.concat(
            group.getView().getMembersList().stream(), group.getCandidatesList().stream())
        .map(Member::getHost)
        .toList();
  }

  void acceptStatus(int host, ChangeStatus status) {
    if (peersByHost.get(host) instanceof Peer peer && peer.expectsReply) {
      peer.expectsReply = false;
      peer.replyTimeMs = context.getNowMs();
      peer.copiesByObject.clear();
      peer.unreportedObjects.clear();
      status.getCopiesList().stream()
          .limit(context.cluster.getObjectCount())
          .forEach(copy -> peer.copiesByObject.put(copy.getShard(), trimStatus(copy)));
    }
  }

  private static ReplicaStatus trimStatus(ReplicaStatus copy) {
    return ReplicaStatus.newBuilder()
        .setChangeHistoryValue(copy.getChangeHistoryValue())
        .setMissingChangeMs(copy.getMissingChangeMs())
        .build();
  }

  /**
   * Returns the objects to wait for, and asks their holders. Those can be all objects, because a
   * disk can be old, or lost before an earlier start. After a lost disk, the host completes its own
   * copies in any case. At its first start, it waits only for objects that it is copying.
   */
  BitSet findAwaitedObjects(Map<Integer, ReplicaStatus> localCopiesByObject, boolean isDiskLost) {
    boolean mayHaveLostCopies =
        isDiskLost || context.environment.getLogStorage().getOrigin() != Storage.Origin.FIRST_START;
    BitSet awaitedObjects = new BitSet();
    BitSet awaitedHosts = new BitSet();
    for (int object = 0; object < context.cluster.getObjectCount(); object++) {
      ReplicaStatus local =
          localCopiesByObject.getOrDefault(object, ReplicaStatus.getDefaultInstance());
      boolean isCopying =
          local.getChangeHistory() == ChangeHistoryState.CHANGE_HISTORY_STATE_COPYING;
      if (isCopying && isDiskLost) {
        awaitedObjects.set(object);
      } else if ((isCopying || mayHaveLostCopies) && !storedObjects.get(object)) {
        if (isStored(object, local)) {
          storedObjects.set(object);
        } else {
          awaitedObjects.set(object);
          listPlacedHosts(context, object).forEach(awaitedHosts::set);
        }
      }
    }
    awaitedHosts.clear(context.localHost);
    awaitedHosts.stream()
        .filter(host -> getPeer(host).nextRequestMs <= context.getNowMs())
        .boxed()
        .sorted(Comparator.comparingLong(host -> getPeer(host).nextRequestMs))
        .limit(MAX_OPEN_REQUESTS - countOpenRequests())
        .forEach(this::sendRequest);
    return awaitedObjects;
  }

  private long countOpenRequests() {
    return peersByHost.values().stream()
        .filter(peer -> peer.expectsReply && peer.nextRequestMs > context.getNowMs())
        .count();
  }

  private boolean isStored(int object, ReplicaStatus local) {
    Map<Integer, ReplicaStatus> copiesByHost = new TreeMap<>(Map.of(context.localHost, local));
    boolean lacksAnswer = false;
    for (int host : listPlacedHosts(context, object)) {
      Peer peer = getPeer(host);
      if (peer.findStatus(object, context.getNowMs()) instanceof ReplicaStatus copy) {
        copiesByHost.put(host, copy);
      } else if (host != context.localHost) {
        peer.unreportedObjects.set(object);
        lacksAnswer |=
            peer.requestCountsByObject.getOrDefault(object, 0) <= MAX_UNANSWERED_REQUESTS;
      }
    }
    Roster roster = context.clusterState.getRoster();
    return context.clusterState.getHead(object).getHeight() == 0
        || (lacksAnswer
            ? ChangeHistoryWait.hasEnoughCopies(roster, copiesByHost)
            : wait.listAwaitedHosts(roster, object, copiesByHost, context.getNowMs()).isEmpty());
  }

  private void sendRequest(int host) {
    Peer peer = getPeer(host);
    peer.unreportedObjects.stream()
        .forEach(object -> peer.requestCountsByObject.merge(object, 1, Integer::sum));
    peer.unreportedObjects.clear();
    peer.nextRequestMs = context.getNowMs() + REQUEST_INTERVAL_MS;
    peer.expectsReply = true;
    context.outbox.sendTransfer(host, TransferMessage.newBuilder().setRequestsChangeStatus(true));
  }

  private Peer getPeer(int host) {
    return peersByHost.computeIfAbsent(host, _ -> new Peer());
  }
}
