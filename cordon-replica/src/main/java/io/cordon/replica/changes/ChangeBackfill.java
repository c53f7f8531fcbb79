package io.cordon.replica.changes;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.EncodedBlock;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.probe.WitnessSelection;
import io.cordon.replica.proto.ChangeReply;
import io.cordon.replica.proto.TransferMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the retained blocks that this host has not executed from other hosts. Otherwise moves and
 * lost disks would erode the history. It walks each chain backwards from a block whose digest the
 * host knows, so it trusts no peer, and it runs one step at a time.
 */
final class ChangeBackfill {
  /** A new copy catches up first. */
  private static final long START_DELAY_MS = 2_000;

  private static final long STEP_INTERVAL_MS = 20;
  private static final long SLOW_REPLY_MS = 250;
  private static final long REPLY_TIMEOUT_MS = 2_000;
  private static final long MAX_RETRY_DELAY_MS = 600_000;

  /** Holders that are only busy answer before the delay has grown to this. */
  private static final long WITNESS_RETRY_DELAY_MS = 16_000;

  private static final double MAX_SATURATION = 0.5;

  /** The unchecked part of one chain. */
  private static final class Walk {
    final Set<Integer> failedHosts = new HashSet<>();
    ChangePath path;

    /** The log time of the first block of the path. */
    long timeMs;

    long dueMs;
    long retryDelayMs = START_DELAY_MS;

    /** Only endorsers may have a block that no holder supplies. */
    boolean asksWitnesses;

    Walk(ChangePath path, long timeMs, long dueMs) {
      this.timeMs = timeMs;
      this.path = path;
      this.dueMs = dueMs;
    }
  }

  private record PendingRequest(Walk walk, int host, ChangePath path, long sentMs) {}

  private final ReplicaContext context;
  private final ChangeStore store;
  private final Deque<Walk> walks = new ArrayDeque<>();
  private final Map<Integer, Long> lastFailuresMsByHost = new HashMap<>();
  private @Nullable PendingRequest pending;
  private boolean running;

  ChangeBackfill(ReplicaContext context, ChangeStore store) {
    this.context = context;
    this.store = store;
    context
        .environment
        .getMetrics()
        .registerGauge(
            "change_incomplete_objects",
            "Objects whose earlier changes are still being checked or copied",
            walks::size);
  }

  /** Checks the block with {@code sequence} and {@code digest}, and all retained ones before it. */
  void startWalk(int object, long sequence, ByteString digest, long timeMs) {
    walks.removeIf(walk -> walk.path.getObject() == object);
    walks.addLast(
        new Walk(
            ChangePath.newBuilder()
                .setObject(object)
                .setSequence(sequence)
                .setDigest(digest)
                .build(),
            timeMs,
            context.getNowMs() + START_DELAY_MS));
    if (!running) {
      scheduleStep(START_DELAY_MS);
    }
  }

  void acceptReply(int host, ChangeReply reply) {
    if (pending instanceof PendingRequest request
        && request.host == host
        && request.path.equals(reply.getPath())) {
      finishRequest(request, reply.getBlocks());
    }
  }

  /** Copying yields to requests, on both hosts. */
  boolean isSaturated() {
    return context.load.getSaturation() > MAX_SATURATION;
  }

  private void scheduleStep(long delayMs) {
    running = !walks.isEmpty();
    if (running) {
      context.environment.schedule(delayMs, this::runStep);
    }
  }

  private void runStep() {
    Walk walk =
        walks.stream().filter(other -> other.dueMs <= context.getNowMs()).findFirst().orElse(null);
    if (walk == null
        || !context.clusterState.isInitialized()
        || !store.acceptsCopies()
        || isSaturated()) {
      scheduleStep(START_DELAY_MS);
      return;
    }
    walks.remove(walk);
    walks.addLast(walk);
    // No link skips a block within this range.
    ChangePath path =
        walk.path.toBuilder()
            .setAfterSequence(Math.max(0, walk.path.getSequence() - ChangeChains.SKIP_FACTOR))
            .setAfterTimeMs(store.getExpiryTimeMs())
            .build();
    store.findSpanStart(
        path,
        start ->
            start.ifPresentOrElse(
                block -> continueBefore(walk, block), () -> requestPath(walk, path)));
  }

  private void requestPath(Walk walk, ChangePath path) {
    Group group = context.clusterState.getGroup(path.getObject());
    List<Integer> hosts =
        Stream.concat(
                streamHolders(group),
                walk.asksWitnesses ? streamWitnesses(path.getObject()) : Stream.empty())
            .distinct()
            .filter(host -> host != context.localHost && !walk.failedHosts.contains(host))
            .collect(Collectors.toCollection(ArrayList::new));
    if (!Views.isPlacedOn(group, context.localHost) || walk.timeMs <= path.getAfterTimeMs()) {
      walks.remove(walk);
      scheduleStep(STEP_INTERVAL_MS);
    } else if (hosts.isEmpty()) {
      walk.failedHosts.clear();
      walk.asksWitnesses |= walk.retryDelayMs >= WITNESS_RETRY_DELAY_MS;
      walk.dueMs = context.getNowMs() + walk.retryDelayMs;
      walk.retryDelayMs = Math.min(2 * walk.retryDelayMs, MAX_RETRY_DELAY_MS);
      scheduleStep(STEP_INTERVAL_MS);
    } else {
      Collections.shuffle(hosts, context.environment.getRandom());
      int host =
          Collections.min(
              hosts,
              Comparator.comparingLong(
                  other -> lastFailuresMsByHost.getOrDefault(other, Long.MIN_VALUE)));
      PendingRequest request = new PendingRequest(walk, host, path, context.getNowMs());
      pending = request;
      context.outbox.sendTransfer(host, TransferMessage.newBuilder().addChangeRequests(path));
      context.environment.schedule(
          REPLY_TIMEOUT_MS, () -> finishRequest(request, ChangeBlocks.getDefaultInstance()));
    }
  }

  private static Stream<Integer> streamHolders(Group group) {
    return Stream.concat(
            group.getView().getMembersList().stream(), group.getCandidatesList().stream())
        .map(Member::getHost);
  }

  private Stream<Integer> streamWitnesses(int object) {
    Roster roster = context.clusterState.getRoster();
    return roster.getActiveDomains().stream()
        .map(domain -> WitnessSelection.selectWitness(context.clusterState, domain, object))
        .filter(roster::isActiveHost);
  }

  private void finishRequest(PendingRequest request, ChangeBlocks reply) {
    if (!request.equals(pending)) {
      return;
    }
    pending = null;
    List<ChangeBlock> blocks = ChangeChains.verifyBlocks(request.path, reply);
    if (!ChangeChains.isCompleteReply(request.path, blocks)
        || context.getNowMs() - request.sentMs > SLOW_REPLY_MS) {
      lastFailuresMsByHost.put(request.host, context.getNowMs());
    }
    if (!blocks.isEmpty()
        && blocks.reversed().stream()
            .allMatch(block -> store.addBlock(new EncodedBlock(block), /* executed= */ false))) {
      continueBefore(request.walk, blocks.getLast());
    } else {
      request.walk.failedHosts.add(request.host);
      scheduleStep(STEP_INTERVAL_MS);
    }
  }

  private void continueBefore(Walk walk, ChangeBlock block) {
    walk.path =
        walk.path.toBuilder()
            .setSequence(block.getSequence() - 1)
            .setDigest(block.getPreviousDigests(0))
            .build();
    walk.timeMs = block.getLogTimeMs() - block.getPreviousAgesMs(0);
    walk.failedHosts.clear();
    walk.retryDelayMs = START_DELAY_MS;
    if (walk.timeMs <= store.getExpiryTimeMs()) {
      walks.remove(walk);
    }
    scheduleStep(STEP_INTERVAL_MS);
  }
}
