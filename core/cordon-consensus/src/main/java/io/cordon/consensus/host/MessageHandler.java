package io.cordon.consensus.host;

import com.google.protobuf.ByteString;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.dag.BlockKey;
import io.cordon.consensus.exchange.BlockFetcher;
import io.cordon.consensus.exchange.CatchUp;
import io.cordon.consensus.exchange.ForkDetector;
import io.cordon.consensus.exchange.LinkTimeout;
import io.cordon.consensus.exchange.LogServer;
import io.cordon.consensus.exchange.Peers;
import io.cordon.consensus.intake.BlockSource;
import io.cordon.consensus.log.LocalLog;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.Proposal;
import io.cordon.consensus.proto.RangePage;
import io.cordon.consensus.proto.Replicate;
import io.cordon.consensus.proto.StatementAttestation;
import io.cordon.consensus.validator.ColdStart;
import io.cordon.consensus.validator.Validator;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.BlockHeader;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the sender of each message and passes its body to the component that owns it. */
final class MessageHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(MessageHandler.class);

  /**
   * Blocks from a host that sent something invalid are ignored for this long. Ignoring its domain's
   * validator too would cost more, in fetches of the blocks that other validators have accepted.
   */
  private static final int PENALTY_MS = 1_000;

  /**
   * A page has thousands of signatures, and a host that verifies them in one event seems silent.
   */
  private static final int BLOCKS_PER_SLICE = 128;

  private enum PageKind {
    AWAITED,
    LATE,
    UNREQUESTED
  }

  private final HostContext context;
  private final LocalLog log;
  private final Peers peers;
  private final Failover failover;
  private final BlockFetcher fetcher;
  private final CatchUp catchUp;
  final LogServer server;
  final ForkDetector forkDetector;
  private final LongConsumer rejectionCounter;
  private final Map<Integer, Long> penaltyEndTimesMs = new HashMap<>();

  MessageHandler(HostContext context, LocalLog log, Peers peers, Failover failover) {
    this.context = context;
    this.log = log;
    this.peers = peers;
    this.failover = failover;
    LinkTimeout linkTimeout = new LinkTimeout();
    this.fetcher = new BlockFetcher(context.environment(), log, peers, linkTimeout);
    this.catchUp = new CatchUp(context, log, peers, linkTimeout);
    this.server = new LogServer(context, log, peers);
    this.forkDetector = new ForkDetector(context, log, peers);
    this.rejectionCounter =
        context
            .environment()
            .getMetrics()
            .registerCounter("consensus_invalid_messages", "Consensus messages that were rejected");
  }

  void recordFeedUpdate() {
    catchUp.recordFeedUpdate();
  }

  boolean isCatchUpServer(int host) {
    return catchUp.isServer(host);
  }

  void onTick() {
    long nowMs = context.environment().getMonotonicTimeMs();
    log.getCurrent().intake.discardExpired(nowMs);
    server.discardExpiredTransfers();
    forkDetector.onTick(failover.getValidator() != null);
    if (isWritable()) {
      catchUp.onTick();
      fetcher.scheduleRequests();
    }
  }

  void onMessage(int host, Channel channel, ByteString bytes) {
    Roster roster = log.getChain().getRoster();
    if (!roster.isActiveHost(host) || forkDetector.isHalting()) {
      return;
    }
    int domain = roster.getDomainOf(host);
    try {
      // A block that aliases its message retains all of it, which another domain could pad.
      ConsensusMessage message =
          channel == Channel.FAILOVER && domain == context.domain()
              ? Messages.parseAliased(ConsensusMessage.parser(), bytes)
              : Messages.parseMessage(ConsensusMessage.parser(), bytes);
      if (forkDetector.isConflicting(message)) {
        forkDetector.onConflict(host, domain, message);
        return;
      }
      boolean newValidator = peers.recordMessage(host, message);
      switch (channel) {
        case CONSENSUS -> onConsensusMessage(host, domain, message);
        case CATCH_UP -> onCatchUpMessage(host, domain, message);
        case FAILOVER -> onFailoverMessage(host, domain, message);
        default -> throw new IllegalArgumentException(channel + " is not a consensus channel");
      }
      Validator validator = failover.getValidator();
      if (newValidator && validator != null && domain != context.domain()) {
        validator.announceTo(host);
      }
    } catch (InvalidMessageException e) {
      rejectMessage(host, channel, e);
    }
    failover.advanceFailover();
    fetcher.scheduleNewRequests();
  }

  private void onConsensusMessage(int host, int domain, ConsensusMessage message)
      throws InvalidMessageException {
    Validator validator = failover.getValidator();
    switch (message.getBodyCase()) {
      case BLOCKS -> offerBlocks(host, domain, message.getBlocks().getBlocksList(), false);
      case FETCH_REQUEST -> server.onFetchRequest(host, message.getFetchRequest());
      case HOLDING_QUERY -> {
        server.onHoldingQuery(host, message.getHoldingQuery());
        if (validator != null && isWritable()) {
          fetcher.onHoldingQuery(host, message.getProgress(), message.getHoldingQuery());
        }
      }
      case HOLDING_ANSWER ->
          message.getHoldingAnswer().getReferencesList().stream()
              .map(BlockKey::fromReference)
              .forEach(key -> log.getCurrent().intake.recordHolder(key, host, domain));
      case ANNOUNCEMENT -> {
        if (validator != null && isWritable()) {
          BlockKey key = BlockKey.fromReference(message.getAnnouncement().getLatestBlock());
          fetcher.onAnnouncement(host, message.getProgress(), key);
          StatementAttestation attestation = message.getAnnouncement().getFinalAttestation();
          if (log.getCurrent().tryCountFinalAttestation(domain, attestation)) {
            log.scheduleCommits();
          }
        }
      }
      case HISTORY_CONFLICT -> {
        // It has nothing that contradicts this host, or the fork detector would have taken it.
        if (domain == context.domain() && message.getHistoryConflict().getHalting()) {
          forkDetector.onOwnStandbyHalting(host);
        } else if (message.getHistoryConflict().getFeedConflict()) {
          forkDetector.onFeedConflict(domain);
        }
      }
      case COLD_START_QUERY -> {
        if (validator != null) {
          validator.onColdStartQuery(host, domain, message.getColdStartQuery());
        }
      }
      case COLD_START_ANSWER -> {
        ColdStart coldStart = validator == null ? null : validator.getColdStart();
        if (coldStart != null && !isPenalized(host, domain)) {
          coldStart.onAnswer(domain, message.getProgress(), message.getColdStartAnswer());
          // The sender can be the only holder of this domain's last block.
          BlockHeader latest = message.getColdStartAnswer().getLatestHeader().getHeader();
          fetcher.onAnnouncement(host, message.getProgress(), BlockKey.fromHeader(latest));
        }
      }
      default -> throw createBodyException(message);
    }
  }

  private void onCatchUpMessage(int host, int domain, ConsensusMessage message)
      throws InvalidMessageException {
    switch (message.getBodyCase()) {
      case RANGE_REQUEST ->
          server.onRangeRequest(host, message.getProgress(), message.getRangeRequest());
      case CHUNK_REQUEST -> server.onChunkRequest(host, message.getChunkRequest());
      case CHUNK -> catchUp.onChunk(host, message.getChunk());
      case RANGE_PAGE -> {
        if (!isPenalized(host, domain)) {
          RangePage page = message.getRangePage();
          offerPage(host, domain, page, 0, classifyPage(host, page));
        }
      }
      default -> throw createBodyException(message);
    }
  }

  private PageKind classifyPage(int host, RangePage page) {
    if (catchUp.tryStartPage(host, page)) {
      return PageKind.AWAITED;
    }
    return catchUp.tryAcceptLatePage(host) ? PageKind.LATE : PageKind.UNREQUESTED;
  }

  /**
   * Offers one slice of the blocks in each event. Of a page that is not requested, only one counts.
   */
  private void offerPage(int host, int domain, RangePage page, int startIndex, PageKind kind)
      throws InvalidMessageException {
    boolean requested = kind != PageKind.UNREQUESTED;
    int endIndex = Math.min(page.getBlocksCount(), startIndex + BLOCKS_PER_SLICE);
    offerBlocks(host, domain, page.getBlocksList().subList(startIndex, endIndex), requested);
    if (requested && endIndex < page.getBlocksCount()) {
      context.environment().defer(() -> continuePage(host, domain, page, endIndex, kind));
      return;
    }
    log.offerEpochChanges(page.getEpochChangesList(), domain);
    if (kind == PageKind.AWAITED) {
      catchUp.onRangePage(host, page);
    }
  }

  private void continuePage(int host, int domain, RangePage page, int startIndex, PageKind kind) {
    if ((kind == PageKind.AWAITED && !catchUp.isOfferingPage(host)) || forkDetector.isHalting()) {
      return;
    }
    try {
      offerPage(host, domain, page, startIndex, kind);
    } catch (InvalidMessageException e) {
      rejectMessage(host, Channel.CATCH_UP, e);
    }
    failover.advanceFailover();
    fetcher.scheduleNewRequests();
  }

  private void rejectMessage(int host, Channel channel, InvalidMessageException error) {
    LOGGER.debug("Rejected a {} message of host {}: {}", channel, host, error.getMessage());
    rejectionCounter.accept(1);
    penaltyEndTimesMs.put(host, context.environment().getMonotonicTimeMs() + PENALTY_MS);
    catchUp.onInvalidMessage(host);
  }

  private void onFailoverMessage(int host, int domain, ConsensusMessage message)
      throws InvalidMessageException {
    if (domain != context.domain()) {
      throw new InvalidMessageException("failover message is from domain %d", domain);
    }
    checkProposal(message.getPromise().getAccepted());
    checkProposal(message.getReplicate().getProposal());
    switch (message.getBodyCase()) {
      case PREPARE -> failover.onPrepare(host, message.getPrepare());
      case PROMISE -> failover.onPromise(host, message.getPromise());
      case ACKNOWLEDGEMENT -> failover.onAcknowledgement(host, message.getAcknowledgement());
      case REJECTION -> failover.onRejection(message.getRejection());
      case RESIGNATION -> failover.onResignation(host, message.getResignation());
      case REPLICATE -> {
        Replicate replicate = message.getReplicate();
        offerBlocks(host, domain, replicate.getBlocksList(), false);
        log.offerEpochChanges(replicate.getEpochChangesList(), domain);
        failover.onReplicate(host, replicate);
      }
      default -> throw createBodyException(message);
    }
  }

  /** A proposal is stored, and its blocks are decoded as trusted bytes from then on. */
  private void checkProposal(Proposal proposal) throws InvalidMessageException {
    for (ByteString encoding : proposal.getBlocksList()) {
      Block block = Block.decodeBlock(encoding);
      if (block.getEpoch() <= log.getChain().getRoster().getEpoch()) {
        block.validateStructure(log.getChain().getRoster(block.getEpoch()));
      }
    }
  }

  private void offerBlocks(int host, int domain, List<ByteString> blocks, boolean requested)
      throws InvalidMessageException {
    if (blocks.isEmpty() || !isWritable() || !failover.isStandby() || isPenalized(host, domain)) {
      return;
    }
    BlockSource.Kind kind = requested ? BlockSource.Kind.REQUESTED : BlockSource.Kind.PUSHED;
    log.offerBlocks(
        blocks,
        new BlockSource(
            domain == context.domain() ? BlockSource.Kind.OWN_DOMAIN : kind, host, domain));
  }

  private boolean isPenalized(int host, int domain) {
    return domain != context.domain()
        && !penaltyEndTimesMs.isEmpty()
        && context.environment().getMonotonicTimeMs()
            < penaltyEndTimesMs.getOrDefault(host, Long.MIN_VALUE);
  }

  private boolean isWritable() {
    return context.environment().getLogStorage().isWritable();
  }

  private static InvalidMessageException createBodyException(ConsensusMessage message) {
    return new InvalidMessageException("body %s is not of this channel", message.getBodyCase());
  }
}
