package io.cordon.replica;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.ChainPosition;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.Term;
import io.cordon.protocol.proto.TermItem;
import io.cordon.protocol.proto.TermPhase;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.BatchStore.StoredBatch;
import io.cordon.replica.proto.AgreementMessage;
import io.cordon.replica.proto.AgreementRecord;
import io.cordon.replica.proto.VoteSignature;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Orders one object's batches among its members, with the two phases of PBFT. Votes go to all
 * members unsigned, or through a {@link VoteRelay}. See journal/ordering-trade-off.md.
 *
 * <p>Any member sends batches to the others, and the term's primary proposes their entries. A
 * member that has an entry and its batch on disk sends a prepare vote. At q prepare votes it
 * records that on disk and sends a commit vote. At q commit votes the entry is ordered. Candidates
 * only count commit votes. Nothing is sent twice: a copy that misses messages learns a later head
 * and fetches the rest, and a group that stalls changes its term.
 *
 * <p>To end a term, a member stops voting, records that on disk and reports its state to the log. A
 * proposal is sent before it is durable, so a primary that restarts proposes nothing in that term.
 */
final class GroupAgreement {
  private static final long COMPLAINT_REPEAT_MS = 250;
  private static final long SUBMISSION_REPEAT_MS = 500;
  private static final int MAX_EARLY_MESSAGES_PER_HOST = 256;

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final OrderLog order;
  private final BatchStore batches;
  private final ExecutionPipeline execution;
  private final Proposer proposer;
  private final HistoryFetcher fetcher;
  private final EntryRules rules;
  private final @Nullable VoteRelay relay;
  private final StorageKey recordKey;
  private final PrimaryMonitor monitor = new PrimaryMonitor();

  /** Messages of terms that this host's feed has not shown yet. */
  private final Map<Integer, List<AgreementMessage>> earlyMessages = new TreeMap<>();

  private final Set<StoredBatch> proposedBatches = new HashSet<>();
  private final long restartedTermNumber;
  private AgreementWindow window;
  private long termNumber;
  private long replicaId;
  private boolean stopped;

  /** The term of {@link #termNumber}, or the default instance until the feed shows it. */
  private Term term = Term.getDefaultInstance();

  private List<Integer> peerHosts = List.of();
  private List<Integer> peerAndCandidateHosts = List.of();
  private boolean recordDurable;
  private boolean advanceDeferred;
  private boolean closed;
  private long nextComplaintMs = Long.MIN_VALUE;
  private long nextSubmissionMs = Long.MIN_VALUE;
  private ChainPosition lastCheckpoint = ChainPosition.getDefaultInstance();

  GroupAgreement(ReplicaContext context, Replica copy) {
    this.context = context;
    role = copy.role;
    order = copy.order;
    batches = copy.batches;
    execution = copy.execution;
    proposer = copy.proposer;
    fetcher = copy.fetcher;
    rules = new EntryRules(context, role, batches);
    relay = context.cluster.getParameters().getGroupVoteRelay() > 0 ? new VoteRelay(context) : null;
    recordKey = new StorageKey(Table.REPLICA_STATE, role.getPartition(), 2);
    AgreementRecord record =
        context.environment.getLogStorage().get(recordKey) instanceof ByteString bytes
            ? Messages.parseTrusted(AgreementRecord.parser(), bytes)
            : AgreementRecord.getDefaultInstance();
    window = new AgreementWindow(record);
    termNumber = record.getTerm();
    restartedTermNumber = termNumber;
    replicaId = record.getReplicaId();
    stopped = record.getStopped();
  }

  /** Takes the log's head, which is the last checkpoint or the end of the last term. */
  void applyUpdate(OrderHead logHead) {
    Term latest = role.getGroup().getTerm();
    if (latest.getNumber() < termNumber || latest.getNumber() == 0) {
      return;
    }
    ChainPosition head =
        AgreementWindow.createPosition(logHead.getHeight(), logHead.getOrderHash());
    boolean newTerm = latest.getNumber() > termNumber;
    if (newTerm && head.getHeight() < window.getCommitted().getHeight()) {
      order.markForked();
    }
    if (newTerm || head.getHeight() > window.getCommitted().getHeight()) {
      commitThrough(head);
    } else {
      order.acceptTrusted(logHead, List.of());
      order.acceptTrusted(createHead(window.getCommitted()), List.of());
    }
    boolean firstSight = latest.getNumber() != term.getNumber();
    term = latest;
    peerHosts = ReplicaRole.listOtherHosts(term.getView().getMembersList(), context.localHost);
    peerAndCandidateHosts = new ArrayList<>(peerHosts);
    peerAndCandidateHosts.addAll(
        ReplicaRole.listOtherHosts(role.getGroup().getCandidatesList(), context.localHost));
    if (newTerm) {
      startTerm(head);
    }
    if (firstSight) {
      writeRecord(this::handleRecordDurable);
      Map<Integer, List<AgreementMessage>> messages = new TreeMap<>(earlyMessages);
      earlyMessages.clear();
      messages.forEach((host, list) -> list.forEach(message -> acceptMessage(host, message)));
    }
    if (term.getPhase() != TermPhase.TERM_PHASE_OPEN) {
      stopVoting();
    }
  }

  /** Takes a batch whose requests are authentic. It need not be durable yet. */
  void offerBatch(StoredBatch stored) {
    if (!stored.isOrdered()) {
      monitor.addBatch(stored);
      scheduleAdvance();
    }
  }

  void acceptMessage(int host, AgreementMessage message) {
    if (message.getTerm() > term.getNumber()) {
      List<AgreementMessage> messages = earlyMessages.computeIfAbsent(host, _ -> new ArrayList<>());
      if (messages.size() < MAX_EARLY_MESSAGES_PER_HOST) {
        messages.add(message);
      }
      return;
    }
    if (message.getTerm() < term.getNumber()
        || Views.findByHost(term.getView().getMembersList(), host) == null) {
      return;
    }
    if (relay != null && (message.hasPrepare() || message.hasCommit())) {
      acceptSignedVotes(relay, host, message);
    } else if (message.hasProposal() && host == term.getPrimaryHost()) {
      window.addProposal(message.getProposal());
    } else if (message.hasPrepare()) {
      window.addPrepare(host, message.getPrepare());
    } else if (message.getCommit().getOrderHash().size() == Digests.DIGEST_BYTES) {
      acceptCommit(host, message.getCommit());
    } else if (message.getComplaint()) {
      monitor.addComplaint(host);
      checkPrimary();
    }
    scheduleAdvance();
  }

  void recordExecuted(OrderEntry entry) {
    if (entry.getCheckpoint() && entry.getView() == term.getView().getNumber()) {
      lastCheckpoint =
          AgreementWindow.createPosition(
              entry.getHeight(), order.getPosition(entry.getHeight()).orderHash);
      submitItem();
    }
    if (window.findNextProposal() != null) {
      scheduleAdvance();
    }
  }

  void handleTick() {
    monitor.handleTick(context.clusterState.getLogTimeMs());
    checkPrimary();
    if (context.getNowMs() >= nextSubmissionMs) {
      submitItem();
    }
    if (canPropose()
        && window.getUncommittedCount() == 0
        && rules.isIdleCheckpointDue(term.getView(), window.getAccepted(), findPreviousEntry())) {
      monitor.addBatch(batches.getEmptyBatch());
    }
    advanceVotes();
  }

  /** Returns the log time up to which unordered batches may be deleted. */
  long getDeletableTimeMs() {
    long timeMs = context.clusterState.getLogTimeMs();
    for (OrderEntry entry : window.listAccepted()) {
      if (batches.findBatch(entry.getBatchDigest()) instanceof StoredBatch stored) {
        timeMs = Math.min(timeMs, stored.expiryMs);
      }
    }
    return timeMs;
  }

  void closeAgreement() {
    closed = true;
  }

  /** Submits the report once it is durable, or the last checkpoint until the log has it. */
  void submitItem() {
    if (replicaId == 0
        || term.getPhase() == TermPhase.TERM_PHASE_CLOSED
        || !recordDurable
        || (!stopped
            && lastCheckpoint.getHeight()
                <= context.clusterState.getHead(role.getObject()).getHeight())) {
      return;
    }
    nextSubmissionMs = context.getNowMs() + context.feed.getRepeatIntervalMs(SUBMISSION_REPEAT_MS);
    TermItem.Builder item = TermItem.newBuilder().setReplicaId(replicaId).setTerm(termNumber);
    context
        .outbox
        .getPayload()
        .addTermItems(
            stopped ? item.setReport(window.createReport()) : item.setCheckpoint(lastCheckpoint));
    context.recordVote();
  }

  private void startTerm(ChainPosition head) {
    termNumber = term.getNumber();
    window = new AgreementWindow(AgreementRecord.newBuilder().setCommitted(head).build());
    // A copy that has taken a new id still reports for the old one.
    if (role.getRecord().getMaySign() && isTermMember(role.getReplicaId())) {
      replicaId = role.getReplicaId();
    } else if (!isTermMember(replicaId)) {
      replicaId = 0;
    }
    stopped = false;
    recordDurable = false;
    lastCheckpoint = ChainPosition.getDefaultInstance();
    nextComplaintMs = Long.MIN_VALUE;
    if (relay != null) {
      relay.discardThrough(Long.MAX_VALUE);
    }
    proposedBatches.clear();
    monitor.startTerm();
    context.metrics.terms.accept(1);
  }

  private boolean isTermMember(long id) {
    return Views.findByReplicaId(term.getView().getMembersList(), id) != null;
  }

  private boolean isVoter() {
    return !stopped
        && !closed
        && term.getPhase() == TermPhase.TERM_PHASE_OPEN
        && role.isMember()
        && role.getReplicaId() == replicaId;
  }

  private boolean canAccept() {
    return isVoter()
        && order.isComplete()
        && execution.isCaughtUp()
        && context.environment.getLogStorage().isWritable();
  }

  private boolean canPropose() {
    return term.getPrimaryHost() == context.localHost
        && termNumber != restartedTermNumber
        && recordDurable
        && canAccept();
  }

  private void scheduleAdvance() {
    if (!advanceDeferred) {
      advanceDeferred = true;
      context.environment.defer(
          () -> {
            advanceDeferred = false;
            advanceVotes();
          });
    }
  }

  /** Casts every vote that is possible, after one write that covers them all. */
  private void advanceVotes() {
    if (!isVoter()) {
      return;
    }
    List<AgreementMessage> votes = new ArrayList<>();
    acceptProposals(votes);
    if (canPropose()) {
      proposeEntries(votes);
    }
    for (ChainPosition position : window.advancePrepared(Views.getQuorum(term.getView()))) {
      votes.add(createMessage().setCommit(position).build());
    }
    if (!votes.isEmpty()) {
      writeRecord(() -> votes.forEach(this::castVote));
    }
  }

  private void proposeEntries(List<AgreementMessage> votes) {
    for (StoredBatch stored : monitor.getWaitingBatches()) {
      if (window.getUncommittedCount() >= Limits.MAX_UNCOMMITTED_HEIGHTS / 2) {
        return;
      }
      if (proposedBatches.contains(stored)
          || (stored.isOrdered() && stored != batches.getEmptyBatch())) {
        continue;
      }
      OrderEntry previous = findPreviousEntry();
      OrderEntry entry = rules.createEntry(term.getView(), window.getAccepted(), previous, stored);
      if (rules.isAcceptable(term.getView(), window.getAccepted(), previous, entry)) {
        proposedBatches.add(stored);
        window.addProposal(entry);
        context.outbox.sendAgreement(
            peerAndCandidateHosts, createMessage().setProposal(entry).build());
        acceptProposals(votes);
      }
    }
  }

  private void acceptProposals(List<AgreementMessage> votes) {
    while (window.findNextProposal() instanceof OrderEntry entry
        && window.getUncommittedCount() < Limits.MAX_UNCOMMITTED_HEIGHTS
        && canAccept()
        && rules.isAcceptable(term.getView(), window.getAccepted(), findPreviousEntry(), entry)) {
      window.acceptNextProposal();
      votes.add(createMessage().setPrepare(window.getAccepted()).build());
    }
  }

  private void castVote(AgreementMessage vote) {
    AgreementMessage message = relay == null ? vote : relay.signVote(vote);
    if (relay == null) {
      broadcastVote(message);
    } else if (term.getPrimaryHost() != context.localHost) {
      context.outbox.sendAgreement(List.of(term.getPrimaryHost()), message);
    }
    acceptMessage(context.localHost, message);
  }

  private void broadcastVote(AgreementMessage vote) {
    context.outbox.sendAgreement(vote.hasCommit() ? peerAndCandidateHosts : peerHosts, vote);
  }

  /** TLS authenticates the sender's own vote, but the primary verifies all that it passes on. */
  private void acceptSignedVotes(VoteRelay voteRelay, int sender, AgreementMessage message) {
    AgreementMessage vote = message.toBuilder().clearSignatures().build();
    ChainPosition position = vote.hasCommit() ? vote.getCommit() : vote.getPrepare();
    boolean primary = term.getPrimaryHost() == context.localHost;
    int quorum = Views.getQuorum(term.getView());
    for (VoteSignature signature : message.getSignaturesList()) {
      int host = signature.getHost();
      if (position.getOrderHash().size() != Digests.DIGEST_BYTES
          || Views.findByHost(term.getView().getMembersList(), host) == null
          || !window.needsVote(host, vote.hasCommit(), position, quorum)) {
        continue;
      }
      boolean trusted = host == sender && (!primary || host == context.localHost);
      if (!trusted && !voteRelay.isValidSignature(vote, signature)) {
        return;
      }
      if (primary
          && voteRelay.collectSignature(vote, signature, quorum)
              instanceof AgreementMessage certificate) {
        broadcastVote(certificate);
      }
      if (vote.hasCommit()) {
        acceptCommit(host, position);
      } else {
        window.addPrepare(host, position);
      }
    }
  }

  private void acceptCommit(int host, ChainPosition position) {
    if (window.addCommit(host, position) < Views.getQuorum(term.getView())) {
      return;
    }
    if (relay == null && isVoter() && window.getPreparedHeight() < position.getHeight()) {
      // The entry is committed, so this vote needs no write. Others may lack one of the q.
      context.outbox.sendAgreement(
          peerAndCandidateHosts, createMessage().setCommit(position).build());
    }
    commitThrough(position);
    execution.advanceExecution();
    fetcher.requestMissing();
  }

  private void commitThrough(ChainPosition head) {
    List<OrderEntry> entries = window.commitThrough(head);
    if (relay != null) {
      relay.discardThrough(head.getHeight());
    }
    order.acceptTrusted(createHead(head), entries);
    for (OrderEntry entry : entries) {
      proposer.recordOrdered(entry);
      if (batches.findBatch(entry.getBatchDigest()) instanceof StoredBatch stored) {
        proposedBatches.remove(stored);
        monitor.recordCommitted(stored);
      }
    }
  }

  /** A member that has stopped goes on complaining, in case the others have missed complaints. */
  private void checkPrimary() {
    if (term.getPhase() != TermPhase.TERM_PHASE_OPEN || replicaId == 0) {
      return;
    }
    boolean restartedPrimary =
        term.getPrimaryHost() == context.localHost && termNumber == restartedTermNumber;
    if (context.getNowMs() >= nextComplaintMs
        && (stopped || restartedPrimary || monitor.shouldComplain(term, context.localHost))) {
      nextComplaintMs = context.getNowMs() + COMPLAINT_REPEAT_MS;
      context.outbox.sendAgreement(peerHosts, createMessage().setComplaint(true).build());
      monitor.addComplaint(context.localHost);
    }
    if (monitor.hasComplaintQuorum(term)) {
      stopVoting();
    }
  }

  private void stopVoting() {
    if (!stopped) {
      stopped = true;
      recordDurable = false;
      writeRecord(this::handleRecordDurable);
    }
  }

  private void handleRecordDurable() {
    recordDurable = true;
    submitItem();
    scheduleAdvance();
  }

  /**
   * Runs {@code callback} once the state is durable, unless the term has ended or stopped since.
   */
  private void writeRecord(Runnable callback) {
    AgreementRecord record =
        window.toRecord().setTerm(termNumber).setReplicaId(replicaId).setStopped(stopped).build();
    context.environment.getLogStorage().put(recordKey, record.toByteString());
    batches.syncWrites(
        () -> {
          if (!closed && termNumber == record.getTerm() && stopped == record.getStopped()) {
            callback.run();
          }
        });
  }

  private @Nullable OrderEntry findPreviousEntry() {
    if (window.findLastAccepted() instanceof OrderEntry entry) {
      return entry;
    }
    return order.findPosition(window.getCommitted().getHeight()) instanceof OrderLog.Position last
        ? last.entry
        : null;
  }

  private AgreementMessage.Builder createMessage() {
    return AgreementMessage.newBuilder().setObject(role.getObject()).setTerm(termNumber);
  }

  private OrderHead createHead(ChainPosition position) {
    return OrderHead.newBuilder()
        .setObject(role.getObject())
        .setHeight(position.getHeight())
        .setOrderHash(position.getOrderHash())
        .build();
  }
}
