package io.cordon.evidence;

import com.google.protobuf.ByteString;
import io.cordon.evidence.proto.ClaimedEvidence;
import io.cordon.evidence.proto.Offer;
import io.cordon.evidence.proto.OfferReply;
import io.cordon.evidence.proto.OfferStatus;
import io.cordon.evidence.proto.RelayMessage;
import io.cordon.protocol.Certificates;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.WrongRoot;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Offers this host's evidence to one host of every domain until its claim is settled. */
final class Accuser {
  private static final Logger LOGGER = LoggerFactory.getLogger(Accuser.class);
  private static final long FIRST_RETRY_MS = 400;
  private static final long MAX_RETRY_MS = 5_000;
  private static final int MAX_ACCUSATIONS = 2 * Limits.MAX_DOMAINS;
  private static final long MAX_TOTAL_BYTES = 64L << 20;

  /** A host that answers may still be cut off from its standbys, so it too is replaced in time. */
  private static final int MAX_OFFERS_PER_HOST = 4;

  /** Without a spare domain the member stays, and its accusation must not. */
  private static final long DISPUTED_MEMBER_LIFETIME_MS = 60_000;

  /** The progress of one accusation in one domain. */
  private static final class Target {
    int rank = -1;
    int host = -1;
    int offerCount;
    boolean hasAnswered;
    long nextDeliveryMs = Long.MIN_VALUE;
  }

  private static final class Accusation {
    final Offer offer;
    final ByteString delivery;
    final boolean needsExecution;
    final Map<Integer, Target> targets = new HashMap<>();

    Accusation(ClaimedEvidence content) {
      offer =
          Offer.newBuilder()
              .setClaim(content.getClaim())
              .setEvidenceBytes(content.getEvidence().size())
              .build();
      needsExecution =
          Messages.parseTrusted(Evidence.parser(), content.getEvidence()).hasWrongExecution();
      delivery = RelayMessage.newBuilder().setDelivery(content).build().toByteString();
    }
  }

  private final RelayContext context;
  private final EvidenceStore store;
  private final Map<Corroboration, Accusation> accusations = new LinkedHashMap<>();

  Accuser(RelayContext context) {
    this.context = context;
    this.store = new EvidenceStore(context.getEnvironment(), EvidenceStore.ACCUSATION_PARTITION);
  }

  void resumeAccusations() {
    store.loadIndex();
    store.listClaims().forEach(claim -> startAccusation(store.readEvidence(claim)));
  }

  void submitAccusation(Evidence evidence) {
    Roster roster = context.getRoster();
    Corroboration.Builder claim = createClaim(evidence);
    int host = claim.getAccusedHost();
    if (!roster.isKnownHost(host)
        || evidence.getSerializedSize() > EvidenceLimits.MAX_EVIDENCE_BYTES) {
      LOGGER.warn(
          "Dropped evidence of {} bytes against host {}", evidence.getSerializedSize(), host);
      return;
    }

    if (roster.isActiveHost(host)
        && !context.isObsolete(claim.build())
        && !hasClaim(
            roster.getDomainOf(host),
            claim.hasDisputedMember() ? Corroboration::hasDisputedMember : Subject::isExclusion)) {
      if (evidence.hasOrderContradiction()) {
        addContradiction(evidence);
      } else {
        addAccusation(claim, evidence);
      }
    }
    if (evidence.hasWrongExecution()) {
      WrongRoot wrongRoot =
          new ExecutionDispute(context.host().cluster(), evidence.getWrongExecution())
              .describeWrongRoot();
      if (canVoidCheckpoint(wrongRoot) && !isDisputingCheckpoint(wrongRoot.getShard())) {
        addAccusation(claim.setWrongRoot(wrongRoot), evidence);
      }
    }
  }

  private Corroboration.Builder createClaim(Evidence evidence) {
    return EvidenceVerifier.createClaim(
        evidence, context.getRoster(), context.clusterState().getGlobalState().getRestartView());
  }

  boolean isAccusing(int domain) {
    return hasClaim(domain, Subject::isExclusion);
  }

  private boolean hasClaim(int domain, Predicate<Corroboration> filter) {
    Roster roster = context.getRoster();
    return accusations.keySet().stream()
        .filter(claim -> filter.test(claim) && roster.isActiveHost(claim.getAccusedHost()))
        .anyMatch(claim -> roster.getDomainOf(claim.getAccusedHost()) == domain);
  }

  boolean isDisputingCheckpoint(int shard) {
    return accusations.keySet().stream()
        .anyMatch(claim -> claim.hasWrongRoot() && claim.getWrongRoot().getShard() == shard);
  }

  int getAccusationCount() {
    return accusations.size();
  }

  void removeSettledAccusations() {
    if (!accusations.isEmpty()) {
      store.listClaims().stream().filter(this::isSettled).forEach(this::removeAccusation);
    }
  }

  void onOfferReply(int host, OfferReply reply) {
    int domain = context.getRoster().getDomainOf(host);
    Accusation accusation = accusations.get(reply.getClaim());
    Target target = accusation == null ? null : accusation.targets.get(domain);
    if (accusation == null || target == null) {
      return;
    }
    OfferStatus status = reply.getStatus();
    if (host == target.host) {
      target.hasAnswered =
          status == OfferStatus.OFFER_STATUS_REQUESTED
              || status == OfferStatus.OFFER_STATUS_ACCEPTED;
    }
    if (status == OfferStatus.OFFER_STATUS_REQUESTED
        && context.getNowMs() >= target.nextDeliveryMs) {
      // The pause keeps a hostile domain from using this host's bandwidth by asking repeatedly.
      target.nextDeliveryMs =
          context.getNowMs()
              + FIRST_RETRY_MS / 2
              + RelayContext.getTransferTimeMs(accusation.delivery.size());
      context.sendEncoded(host, accusation.delivery);
    } else if (status == OfferStatus.OFFER_STATUS_REJECTED && domain == context.host().domain()) {
      // Only the own domain is trusted. Keeping the accusation would block a valid one.
      LOGGER.warn("Withdrew rejected evidence against host {}", reply.getClaim().getAccusedHost());
      removeAccusation(reply.getClaim());
    }
  }

  /**
   * Keeps f + 1 valid attestations of active hosts, because the log does not verify signatures.
   * Without them the evidence is dropped, and its dispute continues with a later certificate.
   */
  private void addContradiction(Evidence evidence) {
    Roster roster = context.getRoster();
    CommitCertificate certificate = evidence.getOrderContradiction().getCertificate();
    CommitCertificate.Builder active = certificate.toBuilder().clearAttestations();
    certificate.getAttestationsList().stream()
        .filter(attestation -> roster.isActiveHost(attestation.getHost()))
        .forEach(active::addAttestations);
    Evidence.Builder minimal = evidence.toBuilder();
    try {
      minimal
          .getOrderContradictionBuilder()
          .setCertificate(
              Certificates.minimizeCertificate(
                  context.host().cluster().createSanctionIdentity(),
                  context.chain().get().getRoster(certificate.getStatement().getEpoch()),
                  active.build()));
    } catch (InvalidMessageException e) {
      LOGGER.debug("Dropped an order contradiction: {}", e.getMessage());
      return;
    }
    Corroboration.Builder claim = createClaim(minimal.build());
    if (!context.isObsolete(claim.build())) {
      addAccusation(claim, minimal.build());
    }
  }

  private void addAccusation(Corroboration.Builder claim, Evidence evidence) {
    if (accusations.size() >= MAX_ACCUSATIONS
        || store.getByteCount() + evidence.getSerializedSize() > MAX_TOTAL_BYTES) {
      LOGGER.warn(
          "Dropped evidence against host {}: too many open accusations", claim.getAccusedHost());
      return;
    }
    claim.setEvidenceDigest(MessageDigests.hashEvidence(evidence));
    ClaimedEvidence content =
        ClaimedEvidence.newBuilder().setClaim(claim).setEvidence(evidence.toByteString()).build();
    store.putEvidence(content);
    // Offers do not rely on the write, so they do not wait for it.
    store.selectStorage(content).sync(() -> {});
    startAccusation(content);
  }

  private void startAccusation(ClaimedEvidence content) {
    Accusation accusation = new Accusation(content);
    accusations.put(content.getClaim(), accusation);
    sendOffers(accusation, FIRST_RETRY_MS);
    if (content.getClaim().hasDisputedMember()) {
      context
          .getEnvironment()
          .schedule(DISPUTED_MEMBER_LIFETIME_MS, () -> removeAccusation(content.getClaim()));
    }
  }

  private void removeAccusation(Corroboration claim) {
    accusations.remove(claim);
    store.deleteEvidence(claim);
  }

  private void sendOffers(Accusation accusation, long retryMs) {
    Corroboration claim = accusation.offer.getClaim();
    if (accusations.get(claim) != accusation) {
      return;
    }
    Roster roster = context.getRoster();
    if (context.clusterState().isInitialized() && roster.isKnownHost(claim.getAccusedHost())) {
      Subject subject = Subject.getSubject(claim, roster);
      ByteString offer =
          RelayMessage.newBuilder().setOffer(accusation.offer).build().toByteString();
      for (int domain : roster.getActiveDomains()) {
        List<Integer> hosts = VerifierSelection.rankHosts(roster, domain, subject);
        if (!hosts.isEmpty() && !subject.equals(new Subject.AccusedDomain(domain))) {
          Target target = accusation.targets.computeIfAbsent(domain, _ -> new Target());
          int host = selectHost(target, hosts);
          // If a service's result depends on the host, each accuser would reproduce its own.
          if (host != context.host().host()
              || !accusation.needsExecution
              || roster.getMaxFaulty() == 0) {
            context.sendEncoded(host, offer);
          }
        }
      }
    }
    context
        .getEnvironment()
        .schedule(retryMs, () -> sendOffers(accusation, Math.min(MAX_RETRY_MS, 2 * retryMs)));
  }

  /** Skips hosts that the log shows as down, unless all are. */
  private int selectHost(Target target, List<Integer> hosts) {
    if (!target.hasAnswered || target.offerCount == MAX_OFFERS_PER_HOST) {
      List<Integer> downHosts = context.clusterState().getGlobalState().getDownHostsList();
      boolean isAnyHostUp = !downHosts.containsAll(hosts);
      do {
        target.rank = (target.rank + 1) % hosts.size();
        target.host = hosts.get(target.rank);
      } while (isAnyHostUp && downHosts.contains(target.host));
      target.offerCount = 0;
    }
    target.offerCount++;
    target.hasAnswered = false;
    return target.host;
  }

  private boolean isSettled(Corroboration claim) {
    if (!claim.hasWrongRoot()) {
      return context.isObsolete(claim);
    }
    WrongRoot wrongRoot = claim.getWrongRoot();
    Group group = context.clusterState().getGroup(wrongRoot.getShard());
    int host = context.host().host();
    // Without a replica the checkpoints are not current, and after a restart they can be older.
    boolean hasReplica =
        Views.isPlacedOn(group, host)
            || Views.findByHost(group.getFormerMembersList(), host) != null;
    return !hasReplica
        || (context.clusterState().getHead(wrongRoot.getShard()).getHeight()
                >= wrongRoot.getHeight()
            && !canVoidCheckpoint(wrongRoot));
  }

  /** Other wrong roots are not relayed, so one liar in many groups costs one verification. */
  private boolean canVoidCheckpoint(WrongRoot wrongRoot) {
    if (!context.host().cluster().isPossibleShard(wrongRoot.getShard())) {
      return false;
    }
    List<Checkpoint> checkpoints =
        context.clusterState().getGroup(wrongRoot.getShard()).getCheckpointsList();
    return checkpoints.stream()
            .anyMatch(
                checkpoint ->
                    checkpoint.getHeight() == wrongRoot.getHeight()
                        && checkpoint.getOrderHash().equals(wrongRoot.getOrderHash())
                        && checkpoint.getStateRoot().equals(wrongRoot.getStateRoot()))
        && checkpoints.stream()
            .anyMatch(
                checkpoint ->
                    checkpoint.getHeight() == wrongRoot.getStartHeight()
                        && checkpoint.getStateRoot().equals(wrongRoot.getStartStateRoot()));
  }
}
