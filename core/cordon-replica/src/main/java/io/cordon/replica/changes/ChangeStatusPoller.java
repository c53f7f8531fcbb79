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
   * A holder is ignored for a shard after this many requests for its missing report. A report does
   * not reset the count, or hostile holders could omit theirs in turn for ever.
   */
  private static final int MAX_UNANSWERED_REQUESTS = 4;

  /** A holder's disk can be replaced after its report, so a finished history counts this long. */
  private static final long MAX_STATUS_AGE_MS = 5_000;

  /**
   * This host awaits the gaps that it may fill for this long, which exceeds one turn of a search.
   * It cannot deny a block while a change file is unreadable, so the wait needs a limit.
   */
  private static final long GAP_SOURCE_WAIT_MS = 75_000;

  private static final class Peer {
    final Map<Integer, ReplicaStatus> copiesByShard = new HashMap<>();

    /** The shards whose reports have been missing since the last request or reply. */
    final BitSet unreportedShards = new BitSet();

    /** The requests that were sent while the shard's report was missing. */
    final Map<Integer, Integer> requestCountsByShard = new HashMap<>();

    long nextRequestMs = Long.MIN_VALUE;
    boolean expectsReply;
    long replyTimeMs;

    /** A report of copying does not expire, because it can only prolong the wait. */
    @Nullable ReplicaStatus findStatus(int shard, long nowMs) {
      return copiesByShard.get(shard) instanceof ReplicaStatus copy
              && (copy.getChangeHistory() == ChangeHistoryState.CHANGE_HISTORY_STATE_COPYING
                  || copy.getGapSourceHostsCount() > 0
                  || nowMs - replyTimeMs <= MAX_STATUS_AGE_MS)
          ? copy
          : null;
    }
  }

  private final ReplicaContext context;
  private final ChangeHistoryWait wait = ChangeHistoryWait.createForReadiness();
  private final Map<Integer, Peer> peersByHost = new HashMap<>();
  private final BitSet storedShards = new BitSet();
  private long gapWaitEndMs = Long.MAX_VALUE;

  ChangeStatusPoller(ReplicaContext context) {
    this.context = context;
  }

  /** Returns the hosts of the shard's members and candidates. */
  static List<Integer> listPlacedHosts(ReplicaContext context, int shard) {
    Group group = context.clusterState.getGroup(shard);
    return Stream.concat(
            group.getView().getMembersList().stream(), group.getCandidatesList().stream())
        .map(Member::getHost)
        .toList();
  }

  void acceptStatus(int host, ChangeStatus status) {
    if (peersByHost.get(host) instanceof Peer peer && peer.expectsReply) {
      peer.expectsReply = false;
      peer.replyTimeMs = context.getNowMs();
      peer.copiesByShard.clear();
      peer.unreportedShards.clear();
      status.getCopiesList().stream()
          .limit(context.clusterState.getShardCount())
          .forEach(copy -> peer.copiesByShard.put(copy.getShard(), trimStatus(copy)));
    }
  }

  /** Readiness has no override, so the only source of a gap that it awaits is this host. */
  private ReplicaStatus trimStatus(ReplicaStatus copy) {
    return ReplicaStatus.newBuilder()
        .setChangeHistoryValue(copy.getChangeHistoryValue())
        .setMissingChangeMs(copy.getMissingChangeMs())
        .addAllGapSourceHosts(
            copy.getGapSourceHostsList().contains(context.localHost)
                    && context.getNowMs() < gapWaitEndMs
                ? List.of(context.localHost)
                : List.of())
        .build();
  }

  /**
   * Returns the shards to wait for, and asks their holders. Those can be all shards, because a disk
   * can be old, or lost before an earlier start. After a lost disk, the host completes its own
   * copies in any case. At its first start, it waits only for shards that it is copying.
   */
  BitSet findAwaitedShards(Map<Integer, ReplicaStatus> localCopiesByShard, boolean isDiskLost) {
    boolean mayHaveLostCopies =
        isDiskLost || context.environment.getLogStorage().getOrigin() != Storage.Origin.FIRST_START;
    gapWaitEndMs = Math.min(gapWaitEndMs, context.getNowMs() + GAP_SOURCE_WAIT_MS);
    BitSet awaitedShards = new BitSet();
    BitSet awaitedHosts = new BitSet();
    for (int shard = 0; shard < context.clusterState.getShardCount(); shard++) {
      ReplicaStatus local =
          localCopiesByShard.getOrDefault(shard, ReplicaStatus.getDefaultInstance());
      boolean isCopying =
          local.getChangeHistory() == ChangeHistoryState.CHANGE_HISTORY_STATE_COPYING;
      if (isCopying && isDiskLost) {
        awaitedShards.set(shard);
      } else if ((isCopying || mayHaveLostCopies) && !storedShards.get(shard)) {
        if (isStored(shard, local)) {
          storedShards.set(shard);
        } else {
          awaitedShards.set(shard);
          listPlacedHosts(context, shard).forEach(awaitedHosts::set);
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
    return awaitedShards;
  }

  private long countOpenRequests() {
    return peersByHost.values().stream()
        .filter(peer -> peer.expectsReply && peer.nextRequestMs > context.getNowMs())
        .count();
  }

  private boolean isStored(int shard, ReplicaStatus local) {
    Map<Integer, ReplicaStatus> copiesByHost =
        new TreeMap<>(Map.of(context.localHost, trimStatus(local)));
    boolean lacksAnswer = false;
    for (int host : listPlacedHosts(context, shard)) {
      Peer peer = getPeer(host);
      if (peer.findStatus(shard, context.getNowMs()) instanceof ReplicaStatus copy) {
        copiesByHost.put(host, copy);
      } else if (host != context.localHost) {
        peer.unreportedShards.set(shard);
        lacksAnswer |= peer.requestCountsByShard.getOrDefault(shard, 0) <= MAX_UNANSWERED_REQUESTS;
      }
    }
    Roster roster = context.clusterState.getRoster();
    return context.clusterState.getHead(shard).getHeight() == 0
        || (lacksAnswer
            ? ChangeHistoryWait.hasEnoughCopies(roster, copiesByHost)
            : wait.listAwaitedHosts(roster, shard, copiesByHost, context.getNowMs()).isEmpty());
  }

  private void sendRequest(int host) {
    Peer peer = getPeer(host);
    peer.unreportedShards.stream()
        .forEach(shard -> peer.requestCountsByShard.merge(shard, 1, Integer::sum));
    peer.unreportedShards.clear();
    peer.nextRequestMs = context.getNowMs() + REQUEST_INTERVAL_MS;
    peer.expectsReply = true;
    context.outbox.sendTransfer(host, TransferMessage.newBuilder().setRequestsChangeStatus(true));
  }

  private Peer getPeer(int host) {
    return peersByHost.computeIfAbsent(host, _ -> new Peer());
  }
}
