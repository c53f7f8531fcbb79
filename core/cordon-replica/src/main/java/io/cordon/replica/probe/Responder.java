package io.cordon.replica.probe;

import io.cordon.protocol.Batches;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.replica.proto.Answer;
import io.cordon.replica.proto.Demand;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ProbedBatch;
import io.cordon.replica.proto.Reservation;
import io.cordon.replica.proto.SignedReservation;
import io.cordon.replica.proto.StopReason;
import io.cordon.replica.proto.VoteExemption;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Answers the demands of witnesses for one member. A learner answers only with a stop reason. */
public final class Responder {
  /** A gap shows batches to witnesses, so it is not named while a normal fetch can close it. */
  private static final long MIN_GAP_MS = 200;

  /** A witness repeats an open demand once a second. */
  private static final long DEMAND_LIFETIME_MS = 2_000;

  private static final long MIN_SLOW_SYNC_MS = 500;

  /** A height that executes for this long counts as one that does not return. */
  private static final long MIN_STALLED_EXECUTION_MS = 800;

  /** How far the witness's log may be behind this host's. */
  private static final int MAX_WITNESS_LAG_ROUNDS = 16;

  /** After a pause, demands can be read before the feed. Their votes start only at their rounds. */
  private static final int MAX_LOCAL_LAG_ROUNDS = 256;

  /** The headers and the report that one domain's witness waits for. */
  private static final class OpenDemand {
    final TreeSet<Long> headerHeights = new TreeSet<>();
    int witnessHost;
    long reportHeight;
    boolean gapNamed;
    long expiryMs;
  }

  /** A reservation that this member has accepted. */
  private static final class Accepted {
    final SignedReservation reservation;

    /** By domain, the witnesses that get the exemption if the batch is refused. */
    final Map<Integer, Integer> witnessHosts = new TreeMap<>();

    /** The batch, from the end of the memory check until the vote starts. */
    @Nullable Batch batch;

    int rejectedIndex = -1;

    Accepted(SignedReservation reservation) {
      this.reservation = reservation;
    }
  }

  private final ProbeContext context;
  private final ProbedCopy copy;
  private final Map<Integer, OpenDemand> demandsByDomain = new TreeMap<>();
  private final Map<Reservation, Accepted> reservations = new LinkedHashMap<>();

  /** The start of the sync that measures the disk, or null if none is running. */
  private @Nullable Long syncStartMs;

  private long executingHeight;
  private long executingSinceMs;
  private long lastStalledHeight;

  public Responder(ProbeContext context, ProbedCopy copy) {
    this.context = context;
    this.copy = copy;
  }

  public ProbedCopy getCopy() {
    return copy;
  }

  /** Takes an untrusted demand of the known {@code host}. */
  public void acceptDemand(int host, Demand demand) {
    reportStopReason(host);
    if (demand.getAsksStopReason()
        || context.findMember(copy.getShard(), copy.getReplicaId()) == null) {
      return;
    }
    Group group = context.clusterState().getGroup(copy.getShard());
    int requesterCount = group.getView().getMembersCount() + group.getCandidatesCount();
    demand.getBatchesList().forEach(batch -> acceptBatch(host, batch));
    if (demand.hasGap() && context.isValidGap(copy.getShard(), demand.getGap())) {
      serveBatches(host, demand);
    }
    OpenDemand open =
        demandsByDomain.computeIfAbsent(
            context.getRoster().getDomainOf(host), _ -> new OpenDemand());
    open.witnessHost = host;
    open.expiryMs = context.getNowMs() + DEMAND_LIFETIME_MS;
    open.reportHeight = Math.max(open.reportHeight, demand.getReportHeight());
    open.gapNamed = false;
    demand.getHeaderHeightsList().stream()
        .limit((long) requesterCount * Probe.MAX_HEADERS)
        .forEach(open.headerHeights::add);
    while (open.headerHeights.size() > requesterCount * Probe.MAX_HEADERS) {
      open.headerHeights.pollFirst();
    }
    answerDemands();
    reportSlowSync(host);
  }

  private void reportStopReason(int witnessHost) {
    if (executingHeight != copy.getExecutingHeight()) {
      executingHeight = copy.getExecutingHeight();
      executingSinceMs = context.getNowMs();
    }
    if (copy.isFaulted() || isExecutionStalled()) {
      sendAnswer(
          witnessHost, Answer.newBuilder().setStopReason(StopReason.STOP_REASON_EXECUTION_FAILED));
    } else if (copy.mayHaveFencedMembers()) {
      sendAnswer(
          witnessHost, Answer.newBuilder().setStopReason(StopReason.STOP_REASON_SIGNING_SUSPENDED));
    }
  }

  private boolean isExecutionStalled() {
    return executingHeight != 0
        && executingHeight == copy.getExecutingHeight()
        && context.getNowMs() - executingSinceMs >= MIN_STALLED_EXECUTION_MS;
  }

  /** A disk that needs more than two suspicion timeouts has failed, and deserves purgatory. */
  private void reportSlowSync(int witnessHost) {
    if (syncStartMs == null) {
      syncStartMs = context.getNowMs();
      context.host().environment().getLogStorage().sync(() -> syncStartMs = null);
      return;
    }
    long syncMs = context.getNowMs() - syncStartMs;
    if (syncMs >= MIN_SLOW_SYNC_MS
        && syncMs <= 2L * context.host().cluster().getParameters().getSuspicionTimeoutMs()) {
      sendAnswer(witnessHost, Answer.newBuilder().setSyncing(true));
    }
  }

  /** Sends what has become available since the last call. */
  public void answerDemands() {
    if (isIdle()) {
      return;
    }
    demandsByDomain.values().removeIf(open -> open.expiryMs < context.getNowMs());
    demandsByDomain.values().forEach(this::answerDemand);
    // A witness that learned of a stalled execution only by its next demand would ask for a
    // substitute.
    if (executingHeight != lastStalledHeight && isExecutionStalled()) {
      lastStalledHeight = executingHeight;
      demandsByDomain.values().forEach(open -> reportStopReason(open.witnessHost));
    }
    reservations.keySet().removeIf(reservation -> !isCurrent(reservation));
    reservations.forEach(this::startVote);
  }

  public boolean isIdle() {
    return demandsByDomain.isEmpty() && reservations.isEmpty();
  }

  private void answerDemand(OpenDemand open) {
    int host = open.witnessHost;
    open.headerHeights.removeIf(
        height ->
            copy.trySignHeader(
                height, header -> sendAnswer(host, Answer.newBuilder().addHeaders(header))));
    long gapHeight = copy.getFirstMissingHeight();
    if (!open.gapNamed
        && copy.getMissingMs() >= MIN_GAP_MS
        && (!copy.canVote()
            || gapHeight <= open.reportHeight
            || open.headerHeights.ceiling(gapHeight) != null)) {
      open.gapNamed = true;
      sendAnswer(
          host,
          Answer.newBuilder()
              .setGap(context.signGap(copy.getReplicaId(), copy.selectMissingHeights())));
    }
  }

  private void acceptBatch(int host, ProbedBatch probed) {
    Reservation reservation = probed.getReservation().getReservation();
    Accepted accepted = reservations.get(reservation);
    if (accepted == null) {
      if (!isCurrent(reservation) || !Reservations.isValidBatch(context, copy.getShard(), probed)) {
        return;
      }
      if (findConflict(probed.getReservation()) instanceof SignedReservation other) {
        sendExemption(host, reservation, VoteExemption.newBuilder().setOverlapping(other));
      } else {
        checkMemory(host, probed);
      }
      return;
    }
    accepted.witnessHosts.put(context.getRoster().getDomainOf(host), host);
    sendRejections(accepted);
  }

  /** Without a conflict, the signature indexes of the valid {@code signed} are taken. */
  private @Nullable SignedReservation findConflict(SignedReservation signed) {
    Reservation reservation = signed.getReservation();
    for (Reservation other : reservations.keySet()) {
      if (other.getReplicaId() == reservation.getReplicaId()
          && Reservations.areConflicting(reservation, other)) {
        return reservations.get(other).reservation;
      }
    }
    Member proposer =
        Objects.requireNonNull(context.findReplica(copy.getShard(), reservation.getReplicaId()));
    return context
        .signatureSchedule()
        .acceptOrFindConflict(proposer.getHost(), signed, this::isCurrent);
  }

  /** An exempted reservation is dropped, so that a later witness gets a current proof. */
  private void checkMemory(int host, ProbedBatch probed) {
    Reservation reservation = probed.getReservation().getReservation();
    Accepted accepted = new Accepted(probed.getReservation());
    accepted.witnessHosts.put(context.getRoster().getDomainOf(host), host);
    reservations.put(reservation, accepted);
    copy.findMemoryProof(
        host,
        reservation.getBatchDigest(),
        probed.getBatch(),
        proof -> {
          if (!accepted.equals(reservations.get(reservation))) {
            return;
          }
          if (proof.isEmpty()) {
            accepted.batch = probed.getBatch();
          } else {
            reservations.remove(reservation);
            for (int witness : accepted.witnessHosts.values()) {
              sendExemption(
                  witness, reservation, VoteExemption.newBuilder().setMemoryProof(proof.get()));
            }
          }
        });
  }

  private void startVote(Reservation reservation, Accepted accepted) {
    if (accepted.batch instanceof Batch batch
        && reservation.getFirstRound() <= context.clusterState().getCommitIndex()
        && copy.canVote()) {
      accepted.batch = null;
      copy.voteForBatch(
          reservation.getBatchDigest(),
          batch,
          index -> {
            accepted.rejectedIndex = index;
            sendRejections(accepted);
          });
    }
  }

  private void sendRejections(Accepted accepted) {
    if (accepted.rejectedIndex >= 0) {
      for (int host : accepted.witnessHosts.values()) {
        sendExemption(
            host,
            accepted.reservation.getReservation(),
            VoteExemption.newBuilder().setRequestIndex(accepted.rejectedIndex));
      }
      accepted.witnessHosts.clear();
    }
  }

  private boolean isCurrent(Reservation reservation) {
    long round = context.clusterState().getCommitIndex();
    return reservation.getFirstRound() <= round + MAX_LOCAL_LAG_ROUNDS
        && reservation.getFirstRound()
            > round - Reservations.LIFETIME_ROUNDS - MAX_WITNESS_LAG_ROUNDS;
  }

  private void serveBatches(int host, Demand demand) {
    int totalKib = 0;
    for (long height : demand.getGap().getGap().getHeightsList()) {
      if (totalKib < ProbedCopy.MAX_GAP_KIB
          && demand.getBatchHeightsList().contains(height)
          && copy.findBatch(height) instanceof Batch batch) {
        totalKib += Batches.getSizeKib(batch);
        sendAnswer(host, Answer.newBuilder().addBatches(batch));
      }
    }
  }

  private void sendExemption(int host, Reservation reservation, VoteExemption.Builder exemption) {
    sendAnswer(
        host,
        Answer.newBuilder()
            .addVoteExemptions(exemption.setBatchDigest(reservation.getBatchDigest())));
  }

  private void sendAnswer(int host, Answer.Builder answer) {
    context.sendMessage(
        host, ProbeMessage.newBuilder().addAnswers(answer.setShard(copy.getShard())));
  }
}
