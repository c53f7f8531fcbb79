package io.cordon.evidence;

import com.google.protobuf.ByteString;
import io.cordon.evidence.proto.RelayMessage;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Quota;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.HostContext;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic core that takes evidence from an accuser to corroborations in the log. Every
 * host runs one, as accuser, as verifier, and if it is a standby as archive.
 */
public final class EvidenceRelay {
  /** Everything but a delivery or a store request is smaller. */
  static final int MAX_CONTROL_MESSAGE_BYTES = 1 << 10;

  private static final int MESSAGES_PER_DOMAIN_PER_SECOND = 200;
  private static final int MESSAGE_BURST_PER_DOMAIN = 400;

  private final RelayContext context;
  private final Accuser accuser;
  private final CorroborationSender sender;
  private final EvidenceArchive archive;
  private final VerificationQueue queue;
  private final Quota messageQuota =
      new Quota(MESSAGES_PER_DOMAIN_PER_SECOND, MESSAGE_BURST_PER_DOMAIN);
  private long handledEpoch = -1;
  private long handledRestartView;

  /**
   * Creates the relay of one host.
   *
   * @param validatorHost the host that runs this domain's validator, if one is known
   * @param submit passes a payload to that validator, without a guarantee of delivery
   */
  public EvidenceRelay(
      HostContext host,
      LocalClusterState clusterState,
      Supplier<EpochChain> chain,
      ServiceResolver resolver,
      Supplier<OptionalInt> validatorHost,
      Consumer<Payload> submit) {
    context = new RelayContext(host, clusterState, chain, validatorHost);
    accuser = new Accuser(context);
    sender = new CorroborationSender(context, submit);
    archive = new EvidenceArchive(context, sender);
    queue = new VerificationQueue(context, resolver, sender);
    host.environment()
        .getMetrics()
        .registerGauge(
            "evidence_open_accusations",
            "Claims that this host is offering",
            accuser::getAccusationCount);
  }

  /** Recovers from storage. It comes before every other call. */
  public void start() {
    archive.loadIndexes();
    accuser.resumeAccusations();
  }

  /**
   * Relays valid evidence, across restarts, until its domain is excluded and any certified
   * checkpoint that it refutes is void. Evidence that would add nothing is dropped.
   */
  public void submitAccusation(Evidence evidence) {
    accuser.submitAccusation(evidence);
  }

  /** Returns whether this host is relaying evidence for the exclusion of {@code domain}. */
  public boolean isAccusing(int domain) {
    return accuser.isAccusing(domain);
  }

  /** Returns the domains that keep delivering evidence that no correct accuser sends. */
  public List<Integer> listForgingDomains() {
    return queue.listForgingDomains();
  }

  /** Returns whether this host is relaying evidence against a checkpoint of {@code shard}. */
  public boolean isDisputingCheckpoint(int shard) {
    return accuser.isDisputingCheckpoint(shard);
  }

  /** Handles untrusted bytes from the channel EVIDENCE. */
  public void onMessage(int host, ByteString message) {
    if (!context.clusterState().isInitialized() || !context.getRoster().isActiveHost(host)) {
      return;
    }
    int domain = context.getRoster().getDomainOf(host);
    boolean isOwnDomain = domain == context.host().domain();
    if (!isOwnDomain && !messageQuota.tryAcquire(domain, 1, context.getNowMs())) {
      return;
    }
    if (!isOwnDomain && message.size() > MAX_CONTROL_MESSAGE_BYTES) {
      queue.onLargeMessage(host, message);
      return;
    }
    RelayMessage decoded;
    try {
      decoded = Messages.parseMessage(RelayMessage.parser(), message);
    } catch (InvalidMessageException e) {
      return;
    }
    if (decoded.hasOffer()) {
      queue.onOffer(host, decoded.getOffer());
    } else if (decoded.hasOfferReply()) {
      accuser.onOfferReply(host, decoded.getOfferReply());
    } else if (decoded.hasDelivery()) {
      queue.onDelivery(host, decoded.getDelivery(), message.size());
    } else if (isOwnDomain && decoded.hasStoreRequest()) {
      archive.onStoreRequest(host, decoded.getStoreRequest());
      offerPendingExclusions();
    } else if (isOwnDomain && decoded.hasStored()) {
      sender.onStored(host, decoded.getStored());
    }
  }

  /** Reacts to an update that the view has already applied. */
  public void onUpdate(ClusterUpdate update) {
    boolean isNewEpoch = context.getRoster().getEpoch() != handledEpoch;
    long restartView = context.clusterState().getGlobalState().getRestartView();
    boolean isRestart = restartView != handledRestartView;
    if (isNewEpoch || isRestart || update.getGroupsCount() > 0) {
      accuser.removeSettledAccusations();
    }
    if (isNewEpoch || isRestart) {
      handledRestartView = restartView;
      handledEpoch = context.getRoster().getEpoch();
      sender.resubmitClaims();
      archive.deleteUnlistedEvidence();
      archive.resumeOpenClaims();
    }
    offerPendingExclusions();
  }

  /** An exclusion that waits for operators can outlast its accusers. */
  private void offerPendingExclusions() {
    if (context.clusterState().getGlobalState().getExclusionAlarm()) {
      archive.offerOpenClaims(accuser);
    }
  }

  public void onValidatorChanged() {
    sender.resubmitClaims();
  }

  /** Returns the evidence with this digest if this host stores it for its domain. */
  public @Nullable Evidence findEvidence(ByteString digest) {
    return archive.findEvidence(digest);
  }
}
