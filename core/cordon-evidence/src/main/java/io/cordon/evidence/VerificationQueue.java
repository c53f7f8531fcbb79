package io.cordon.evidence;

import com.google.protobuf.ByteString;
import io.cordon.evidence.proto.ClaimedEvidence;
import io.cordon.evidence.proto.Offer;
import io.cordon.evidence.proto.OfferReply;
import io.cordon.evidence.proto.OfferStatus;
import io.cordon.evidence.proto.RelayMessage;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.runtime.Metrics;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Requests offered evidence and verifies it, in turns among the accusing domains.
 *
 * <p>There is no shared budget that a flood could drain. After its turn, a domain pauses for a
 * multiple of the work that it caused, so that all together use at most an eighth of a core, and
 * invalid evidence adds a penalty that doubles. Small evidence has its own task slot, so it never
 * waits for large evidence. A domain that does not deliver blocks only itself.
 */
final class VerificationQueue {
  private static final int MAX_SMALL_EVIDENCE_BYTES = 32 << 10;
  private static final long MAX_WAITING_BYTES = 48L << 20;
  private static final int CORE_SHARE_DIVISOR = 8;
  private static final long MIN_PAUSE_MS = 100;
  private static final long DELIVERY_TIMEOUT_MS = 300;
  private static final long VERIFICATION_TIMEOUT_MS = 10_000;
  private static final long NS_PER_MS = 1_000_000;

  /** An accuser whose turn is further away gets no answer, and so tries another host. */
  private static final long MAX_ACCEPTED_WAIT_MS = 1_000;

  private static final Comparator<AccusingDomain> PRIORITY =
      Comparator.<AccusingDomain>comparingLong(source -> source.penaltyMs)
          .thenComparingInt(AccusingDomain::getWaitingBytes);

  private final RelayContext context;
  private final EvidenceVerifier verifier;
  private final ServiceResolver resolver;
  private final CorroborationSender sender;
  private final NavigableMap<Integer, AccusingDomain> sources = new TreeMap<>();
  private final LongConsumer verifiedCounter;
  private final LongConsumer rejectedCounter;

  VerificationQueue(RelayContext context, ServiceResolver resolver, CorroborationSender sender) {
    this.context = context;
    this.resolver = resolver;
    verifier = new EvidenceVerifier(context.host().cluster(), resolver);
    this.sender = sender;
    Metrics metrics = context.getEnvironment().getMetrics();
    verifiedCounter =
        metrics.registerCounter("evidence_verified", "Evidence that proved its claim");
    rejectedCounter =
        metrics.registerCounter("evidence_rejected", "Evidence that did not prove its claim");
  }

  void onOffer(int host, Offer offer) {
    Corroboration claim = offer.getClaim();
    Roster roster = context.getRoster();
    if (!roster.isKnownHost(claim.getAccusedHost())
        || context.isObsolete(claim)
        || offer.getEvidenceBytes() <= 0
        || offer.getEvidenceBytes() > EvidenceLimits.MAX_EVIDENCE_BYTES) {
      return;
    }
    if (sender.renewSubject(claim)) {
      sendReply(host, claim, OfferStatus.OFFER_STATUS_ACCEPTED);
      return;
    }
    AccusingDomain source = sources.computeIfAbsent(roster.getDomainOf(host), AccusingDomain::new);
    if (source.eligibleAtMs > context.getNowMs() + MAX_ACCEPTED_WAIT_MS
        || source.queuedTurns.size() >= AccusingDomain.MAX_QUEUED_OFFERS) {
      return;
    }
    sendReply(host, claim, OfferStatus.OFFER_STATUS_ACCEPTED);
    source.queuedTurns.put(Subject.getSubject(claim, roster), new AccusingDomain.Turn(host, offer));
    startTurn(source);
  }

  /**
   * Takes a large frame only from a host whose evidence was requested, and only one, so that
   * unsolicited frames are not even decoded.
   */
  void onLargeMessage(int host, ByteString message) {
    AccusingDomain source = findAwaitingSource(host);
    if (source != null) {
      try {
        RelayMessage decoded = Messages.parseMessage(RelayMessage.parser(), message);
        onDelivery(host, decoded.getDelivery(), message.size());
      } catch (InvalidMessageException e) {
        source.recordForgery(host, context.getNowMs());
        endTurn(source, RelayContext.getTransferTimeMs(message.size()), true);
      }
    }
  }

  void onDelivery(int host, ClaimedEvidence delivery, int frameBytes) {
    AccusingDomain source = findAwaitingSource(host);
    if (source == null) {
      return;
    }
    AccusingDomain.Turn turn = Objects.requireNonNull(source.currentTurn);
    if (!delivery.getClaim().equals(turn.offer.getClaim())
        || delivery.getEvidence().size() != turn.offer.getEvidenceBytes()
        || frameBytes > turn.offer.getEvidenceBytes() + EvidenceRelay.MAX_CONTROL_MESSAGE_BYTES) {
      // It may answer an earlier request that timed out.
      endTurn(source, MIN_PAUSE_MS + RelayContext.getTransferTimeMs(frameBytes), false);
      return;
    }
    turn.delivery = delivery;
    startVerifications();
    while (listWaitingSources().stream().mapToLong(AccusingDomain::getWaitingBytes).sum()
        > MAX_WAITING_BYTES) {
      AccusingDomain last = listWaitingSources().getLast();
      endTurn(last, MIN_PAUSE_MS + RelayContext.getTransferTimeMs(last.getWaitingBytes()), false);
    }
  }

  List<Integer> listForgingDomains() {
    return sources.values().stream()
        .filter(source -> context.getRoster().isActiveHost(source.invalidEvidenceHost))
        .filter(source -> source.repeatsInvalidEvidence(context.getNowMs()))
        .map(source -> source.domain)
        .toList();
  }

  private @Nullable AccusingDomain findAwaitingSource(int host) {
    AccusingDomain source = sources.get(context.getRoster().getDomainOf(host));
    AccusingDomain.Turn turn = source == null ? null : source.currentTurn;
    return turn != null && turn.host == host && turn.delivery == null ? source : null;
  }

  /** A request that has timed out stays valid until another offer needs the turn. */
  private void startTurn(AccusingDomain source) {
    source.queuedTurns.values().removeIf(turn -> !isNeeded(turn, source));
    AccusingDomain.Turn current = source.currentTurn;
    if (source.queuedTurns.isEmpty() || (current != null && current.delivery != null)) {
      return;
    }
    long startAtMs = current == null ? source.eligibleAtMs : current.timeoutAtMs;
    if (startAtMs > context.getNowMs()) {
      scheduleWakeUp(source, startAtMs - context.getNowMs());
      return;
    }
    AccusingDomain.Turn turn = source.queuedTurns.pollFirstEntry().getValue();
    turn.timeoutAtMs =
        context.getNowMs()
            + DELIVERY_TIMEOUT_MS
            + RelayContext.getTransferTimeMs(turn.offer.getEvidenceBytes());
    source.currentTurn = turn;
    sendReply(turn.host, turn.offer.getClaim(), OfferStatus.OFFER_STATUS_REQUESTED);
    startTurn(source);
  }

  /** Timers cannot be cancelled, so the delay is short enough for any earlier need that arises. */
  private void scheduleWakeUp(AccusingDomain source, long delayMs) {
    if (!source.isWakeUpScheduled) {
      source.isWakeUpScheduled = true;
      context
          .getEnvironment()
          .schedule(
              Math.min(delayMs, MIN_PAUSE_MS),
              () -> {
                source.isWakeUpScheduled = false;
                startTurn(source);
              });
    }
  }

  private void endTurn(AccusingDomain source, long pauseMs, boolean isHostile) {
    source.endTurn(context.getNowMs(), pauseMs, isHostile);
    startTurn(source);
  }

  private void startVerifications() {
    for (AccusingDomain source : listWaitingSources()) {
      AccusingDomain.Turn turn = Objects.requireNonNull(source.currentTurn);
      if (!isNeeded(turn, source)) {
        endTurn(source, RelayContext.getTransferTimeMs(source.getWaitingBytes()), false);
      } else if (!isSlotBusy(turn)) {
        turn.isVerifying = true;
        ClaimedEvidence delivery = Objects.requireNonNull(turn.delivery);
        EpochChain chain = context.chain().get();
        GlobalState globalState = context.clusterState().getGlobalState();
        List<Group> groups = context.clusterState().listGroups();

        context
            .getEnvironment()
            .schedule(
                VERIFICATION_TIMEOUT_MS,
                () -> {
                  turn.isOverdue = true;
                  startVerifications();
                });
        context
            .getEnvironment()
            .compute(
                addTimeout(
                    () -> ClaimCheck.checkClaim(verifier, chain, globalState, groups, delivery)),
                check -> finishVerification(source, turn, check));
      }
    }
  }

  private void finishVerification(
      AccusingDomain source, AccusingDomain.Turn turn, ClaimCheck check) {
    // The timeout's timer still refers to the turn.
    turn.delivery = null;
    Corroboration claim = turn.offer.getClaim();
    int domainCount = context.getRoster().getActiveDomains().size();
    long pauseMs = MIN_PAUSE_MS + check.elapsedNs() * CORE_SHARE_DIVISOR * domainCount / NS_PER_MS;
    if (check.status() == OfferStatus.OFFER_STATUS_ACCEPTED) {
      verifiedCounter.accept(1);
      sender.startCorroboration(
          ClaimedEvidence.newBuilder().setClaim(claim).setEvidence(check.evidence()).build(),
          source.domain);
      // An exclusion is proven once for each domain, so it cannot be used for a flood.
      pauseMs = Subject.isExclusion(claim) ? 0 : pauseMs;
    } else {
      rejectedCounter.accept(1);
      pauseMs += turn.isOverdue ? source.recordTimeout() : 0;
      sendReply(turn.host, claim, check.status());
    }
    if (check.isForged()) {
      source.recordForgery(turn.host, context.getNowMs());
    }
    endTurn(source, pauseMs, check.isHostile());
    startVerifications();
  }

  private boolean isNeeded(AccusingDomain.Turn turn, AccusingDomain source) {
    Corroboration claim = turn.offer.getClaim();
    return !context.isObsolete(claim)
        && !sender.hasSubject(claim)
        && sender.hasCapacity(turn.offer, source.domain);
  }

  /**
   * A liar can invent a state on which a jar never returns, and a thread cannot be stopped. While
   * such a call runs, further verifications get a process of their own.
   */
  private Supplier<ClaimCheck> addTimeout(Supplier<ClaimCheck> task) {
    return sources.values().stream()
            .anyMatch(source -> source.currentTurn != null && source.currentTurn.isOverdue)
        ? () -> resolver.runWithTimeout(task)
        : () -> resolver.runWithSharedTimeout(task);
  }

  private boolean isSlotBusy(AccusingDomain.Turn turn) {
    return sources.values().stream()
        .map(source -> source.currentTurn)
        .anyMatch(
            other ->
                other != null
                    && other.isVerifying
                    && !other.isOverdue
                    && isSmall(other) == isSmall(turn));
  }

  private static boolean isSmall(AccusingDomain.Turn turn) {
    return turn.offer.getEvidenceBytes() <= MAX_SMALL_EVIDENCE_BYTES;
  }

  private List<AccusingDomain> listWaitingSources() {
    return sources.values().stream()
        .filter(source -> source.getWaitingBytes() >= 0)
        .sorted(PRIORITY)
        .toList();
  }

  private void sendReply(int host, Corroboration claim, OfferStatus status) {
    context.sendMessage(
        host,
        RelayMessage.newBuilder()
            .setOfferReply(OfferReply.newBuilder().setClaim(claim).setStatus(status)));
  }
}
