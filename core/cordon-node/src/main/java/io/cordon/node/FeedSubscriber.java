package io.cordon.node;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.consensus.HistoryProof;
import io.cordon.node.proto.FeedMessage;
import io.cordon.node.proto.FeedPage;
import io.cordon.node.proto.Heartbeat;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderQuery;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.HistoryConflictException;
import io.cordon.protocol.runtime.HostContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A host's link to the log: it follows the updates of its domain's validator and submits payloads
 * to it. All standbys compute the same update for a commit, so a page from a replaced validator is
 * old but never wrong.
 */
final class FeedSubscriber {
  static final long HEARTBEAT_INTERVAL_MS = 200;

  private static final long RESEND_INTERVAL_MS = 50;
  private static final int MAX_STATE_CALLBACKS = 64;
  private static final int SUBMISSIONS_PER_ROUND = 2;

  /** The cores that consume the feed. */
  interface Listener {
    void onUpdate(ClusterUpdate update);

    /** Reports that payloads submitted earlier may be lost. */
    void onValidatorChanged();

    List<Integer> getFollowedShards();

    List<Integer> getSilentHosts();
  }

  private final HostContext context;
  private final Environment environment;
  private final LocalClusterState clusterState;
  private final Supplier<Roster> rosterSupplier;
  private final Listener listener;
  private final SubmissionBuffer submissions;
  private final FeedPosition position;
  private final Deque<Consumer<CertifiedState>> stateCallbacks = new ArrayDeque<>();
  private OptionalInt validatorHost = OptionalInt.empty();
  private long validatorTerm;
  private long minBlockIntervalMs;
  private boolean historyConfirmed;
  private boolean halting;
  private long lastUpdateMs;
  private long nextResendMs = Long.MIN_VALUE;

  FeedSubscriber(
      HostContext context,
      LocalClusterState clusterState,
      Supplier<Roster> rosterSupplier,
      Listener listener) {
    this.context = context;
    this.environment = context.environment();
    this.clusterState = clusterState;
    this.rosterSupplier = rosterSupplier;
    this.listener = listener;
    this.lastUpdateMs = environment.getMonotonicTimeMs();
    position = new FeedPosition(environment.getLogStorage());
    submissions =
        new SubmissionBuffer(
            environment,
            context.cluster().getParameters().getRoundIntervalMs() / SUBMISSIONS_PER_ROUND,
            clusterState::getLogTimeMs,
            this::isPlaced,
            encoding -> sendToValidator(Channel.SUBMISSION, encoding));
  }

  void start() {
    sendHeartbeat(true);
    environment.scheduleRepeating(
        HEARTBEAT_INTERVAL_MS, () -> sendHeartbeat(!clusterState.isInitialized()));
  }

  /**
   * Returns false from this host's start, and from a cold start of its validator, until the log is
   * known to continue the commits that this host has seen.
   */
  boolean isHistoryConfirmed() {
    return historyConfirmed;
  }

  OptionalInt getValidatorHost() {
    return validatorHost;
  }

  /** Returns the time since the last update, or since the start if there was none. */
  long getUpdateAgeMs() {
    return environment.getMonotonicTimeMs() - lastUpdateMs;
  }

  long getMinBlockIntervalMs() {
    return minBlockIntervalMs;
  }

  long getSubmissionDelayMs() {
    return submissions.getSendDelayMs();
  }

  /** Drops the payload unless {@link #isHistoryConfirmed}: items of a lost history are evidence. */
  void submitPayload(Payload payload) {
    if (!historyConfirmed) {
      return;
    }
    if (validatorHost.equals(OptionalInt.of(context.host()))) {
      sendToValidator(Channel.SUBMISSION, submissions.encodeWithoutStaleVotes(payload));
    } else {
      submissions.addPayload(payload);
    }
  }

  /** Calls {@code callback} with the validator's certified state, unless a message is lost. */
  void fetchCertifiedState(Consumer<CertifiedState> callback) {
    if (stateCallbacks.size() == MAX_STATE_CALLBACKS) {
      stateCallbacks.removeFirst();
    }
    stateCallbacks.addLast(callback);
    sendToValidator(
        Channel.FEED, FeedMessage.newBuilder().setStateRequest(true).build().toByteString());
  }

  void sendOrderQuery(OrderQuery query) {
    sendToValidator(
        Channel.FEED, FeedMessage.newBuilder().setOrderQuery(query).build().toByteString());
  }

  void fetchConfig(OrderEntry entry) {
    sendToStandby(FeedMessage.newBuilder().setConfigRequest(entry).build());
  }

  /** Asks a random standby, because one can be down or have a gap in its history. */
  void sendToStandby(FeedMessage request) {
    List<Integer> standbys = rosterSupplier.get().getStandbys(context.domain());
    if (!standbys.isEmpty()) {
      int standby = standbys.get(environment.getRandom().nextInt(standbys.size()));
      environment.getNetwork().send(standby, Channel.FEED, request.toByteString());
    }
  }

  void onCertifiedState(CertifiedState state) {
    List<Consumer<CertifiedState>> callbacks = List.copyOf(stateCallbacks);
    stateCallbacks.clear();
    callbacks.forEach(callback -> callback.accept(state));
  }

  /** Calls {@code onConflict}, and halts, if {@code page} contradicts this host's history. */
  void onPage(int sender, FeedPage page, Consumer<Optional<HistoryProof>> onConflict) {
    boolean wasConfirmed = historyConfirmed;
    if (!tryAcceptHistory(page, onConflict)) {
      return;
    }
    boolean validatorChanged =
        !validatorHost.equals(OptionalInt.of(sender)) || validatorTerm != page.getTerm();
    validatorHost = OptionalInt.of(sender);
    validatorTerm = page.getTerm();
    minBlockIntervalMs = page.getMinBlockIntervalMs();
    submissions.setBlockTimes(page.getBlockDelayMs(), page.getBlockIntervalMs());
    applyUpdates(page);
    if (clusterState.isInitialized() && (validatorChanged || (historyConfirmed && !wasConfirmed))) {
      listener.onValidatorChanged();
    }
  }

  /** After a conflict the host takes no page, and runs only until its report has been sent. */
  private boolean tryAcceptHistory(FeedPage page, Consumer<Optional<HistoryProof>> onConflict) {
    if (halting) {
      return false;
    }
    try {
      boolean current = position.advanceToPage(page);
      historyConfirmed = !page.getColdStart() && (historyConfirmed || current);
      return true;
    } catch (HistoryConflictException conflict) {
      halting = true;
      historyConfirmed = false;
      onConflict.accept(position.findProof());
      environment.schedule(
          HistoryProof.HALT_DELAY_MS,
          () -> {
            throw conflict;
          });
      return false;
    }
  }

  private void applyUpdates(FeedPage page) {
    boolean startsWithFull = page.getUpdatesCount() > 0 && page.getUpdates(0).getFull();
    if (!startsWithFull && page.getPreviousCommitIndex() > clusterState.getCommitIndex()) {
      requestResend();
      return;
    }
    for (ClusterUpdate update : page.getUpdatesList()) {
      if (update.getCommitIndex() > clusterState.getCommitIndex()) {
        lastUpdateMs = environment.getMonotonicTimeMs();
        clusterState.applyUpdate(update);
        listener.onUpdate(update);
      }
    }
  }

  private void requestResend() {
    long nowMs = environment.getMonotonicTimeMs();
    if (nowMs >= nextResendMs) {
      nextResendMs = nowMs + RESEND_INTERVAL_MS;
      sendHeartbeat(true);
    }
  }

  private void sendHeartbeat(boolean resend) {
    Heartbeat.Builder heartbeat =
        Heartbeat.newBuilder()
            .setCommitIndex(clusterState.getCommitIndex())
            .addAllShards(listener.getFollowedShards())
            .setResend(resend)
            .addAllSilentHosts(listener.getSilentHosts());
    ByteString message = FeedMessage.newBuilder().setHeartbeat(heartbeat).build().toByteString();
    for (int standby : rosterSupplier.get().getStandbys(context.domain())) {
      environment.getNetwork().send(standby, Channel.FEED, message);
    }
  }

  private void sendToValidator(Channel channel, ByteString message) {
    validatorHost.ifPresent(host -> environment.getNetwork().send(host, channel, message));
  }

  private boolean isPlaced(long replicaId) {
    Group group = clusterState.getGroup(ReplicaIds.getShard(replicaId));
    return Views.findByReplicaId(group.getView().getMembersList(), replicaId) != null
        || Views.findByReplicaId(group.getCandidatesList(), replicaId) != null;
  }
}
