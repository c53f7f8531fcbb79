package io.cordon.evidence;

import com.google.protobuf.ByteString;
import io.cordon.execution.BatchExecutor;
import io.cordon.execution.ObjectState;
import io.cordon.execution.RequestAuthenticator;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.Certificates;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.BlockHeader;
import io.cordon.protocol.proto.BlockRecord;
import io.cordon.protocol.proto.CommitStatement;
import io.cordon.protocol.proto.ConflictingHeaders;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.OrderContradiction;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedBlockHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.TwinBlocks;
import io.cordon.protocol.proto.WrongExecution;
import io.cordon.protocol.proto.WrongExecutionOrBuilder;
import io.cordon.protocol.proto.WrongRoot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what evidence proves, from the genesis file and the epoch chain alone. Cheap checks come
 * first, and {@link EvidenceLimits} bounds the rest. It is thread-safe.
 *
 * <p>Every field that a verdict depends on is signed by the accused, certified, or bound to one of
 * those by a hash, so an accuser chooses nothing that could make a correct host look wrong.
 */
public final class EvidenceVerifier {
  /** Starts the error of evidence that meets every rule which does not need the service's code. */
  public static final String REPLAY_ERROR_PREFIX = "the replay proves nothing: ";

  private final ClusterIdentity cluster;
  private final ClusterIdentity executionCluster;
  private final ServiceResolver resolver;

  public EvidenceVerifier(ClusterIdentity cluster, ServiceResolver resolver) {
    this.cluster = cluster.createSanctionIdentity();
    this.executionCluster = cluster;
    this.resolver = resolver;
  }

  /**
   * Returns whether {@code execution} has a {@link ServiceResolver#isLegacyHeight legacy height},
   * whose replay can differ from a correct host's header. Accusers and corroborators reject it.
   * Verifiers of a record do not, because the records of earlier releases must stay valid.
   */
  static boolean hasLegacyHeight(WrongExecutionOrBuilder execution) {
    // An accuser chooses both counts, so the work must not be their product.
    return execution.getEntriesList().stream()
        .filter(entry -> !entry.getIsolatesRequests())
        .findFirst()
        .filter(
            entry ->
                execution.getConfigsList().stream()
                    .anyMatch(config -> ServiceResolver.isLegacyHeight(config.getService(), entry)))
        .isPresent();
  }

  /**
   * Decodes untrusted bytes in bounded memory. They must be canonical, as in an exclusion record,
   * because the limit of shards depends on their size.
   */
  public static Evidence parseEvidence(ByteString bytes) throws InvalidMessageException {
    EvidenceLimits.checkLimit("evidence size", bytes.size(), EvidenceLimits.MAX_EVIDENCE_BYTES);
    Evidence evidence =
        Messages.parseReleased(
            Evidence.parser(), bytes, EvidenceLimits.getObjectLimit(bytes.size()));
    Messages.checkCanonical(evidence, bytes);
    return evidence;
  }

  /**
   * As {@link #parseEvidence}, for evidence that no exclusion lists yet. Its fields are bounded.
   */
  static Evidence parseAccusation(ByteString bytes) throws InvalidMessageException {
    EvidenceLimits.checkLimit("evidence size", bytes.size(), EvidenceLimits.MAX_EVIDENCE_BYTES);
    Evidence evidence =
        Messages.parseMessage(
            Evidence.parser(), bytes, EvidenceLimits.getObjectLimit(bytes.size()));
    Messages.checkCanonical(evidence, bytes);
    return evidence;
  }

  /** See {@link ExecutionDispute#checkServiceLimits}. */
  void checkServiceLimits(WrongExecution execution) throws InvalidMessageException {
    new ExecutionDispute(cluster, execution).checkServiceLimits();
  }

  /**
   * Returns the verdict. The caller checks whether the accused host is still active.
   *
   * @throws InvalidMessageException with the reason, if the evidence proves nothing
   */
  public Verdict verifyEvidence(Evidence evidence, EpochChain chain)
      throws InvalidMessageException, UndecidedException {
    return verifyEvidence(evidence, chain, new WorkMeter());
  }

  Verdict verifyEvidence(Evidence evidence, EpochChain chain, WorkMeter meter)
      throws InvalidMessageException, UndecidedException {
    EvidenceLimits.checkLimit(
        "evidence size", evidence.getSerializedSize(), EvidenceLimits.MAX_EVIDENCE_BYTES);
    meter.addSignatures(2);
    WrongRoot wrongRoot = null;
    switch (evidence.getKindCase()) {
      case TWIN_BLOCKS -> verifyConflictingBlocks(evidence.getTwinBlocks(), chain);
      case CONFLICTING_HEADERS -> verifyConflict(evidence.getConflictingHeaders(), chain);
      case ORDER_CONTRADICTION ->
          verifyContradiction(evidence.getOrderContradiction(), chain, meter);
      case WRONG_EXECUTION -> wrongRoot = verifyWrongExecution(evidence, chain, meter);
      case KIND_NOT_SET -> throw new InvalidMessageException("evidence has no kind");
    }
    return new Verdict(getAccusedHost(evidence, chain.getRoster()), wrongRoot);
  }

  /**
   * Returns the host that valid {@code evidence} accuses. If it has two signers and one has been
   * removed, it is that one: a retired key must not exclude the domain's remaining hosts.
   */
  static int getAccusedHost(Evidence evidence, Roster roster) {
    List<Integer> signers = listSigners(evidence);
    return roster.isKnownHost(signers.getLast()) && roster.getHost(signers.getLast()).getRemoved()
        ? signers.getLast()
        : signers.getFirst();
  }

  /** Returns the claim that {@code evidence} supports, without its digest or a wrong root. */
  public static Corroboration.Builder createClaim(Evidence evidence, Roster roster) {
    Corroboration.Builder claim =
        Corroboration.newBuilder().setAccusedHost(getAccusedHost(evidence, roster));
    List<Integer> signers = listSigners(evidence);
    if (!signers.getFirst().equals(signers.getLast())) {
      claim.setSecondHost(signers.getLast());
    }
    listOrderViews(evidence).stream().min(Long::compareUnsigned).ifPresent(claim::setOrderView);
    evidence
        .getOrderContradiction()
        .getCertificate()
        .getAttestationsList()
        .forEach(attestation -> claim.addAttesterHosts(attestation.getHost()));
    return claim;
  }

  /**
   * As {@link #createClaim(Evidence, Roster)}. A contradicting header whose view precedes {@code
   * restartView} can be a correct one of a lost history, so it only causes complaints. A replica id
   * is never reused, so each such header has an effect once.
   */
  static Corroboration.Builder createClaim(Evidence evidence, Roster roster, long restartView) {
    Corroboration.Builder claim = createClaim(evidence, roster);
    SignedHeader header = evidence.getOrderContradiction().getHeader();
    if (evidence.hasOrderContradiction()
        && Long.compareUnsigned(header.getHeader().getView(), restartView) < 0) {
      claim
          .clearOrderView()
          .getDisputedMemberBuilder()
          .setShard(header.getHeader().getShard())
          .setReplicaId(header.getSignature().getReplicaId());
    }
    return claim;
  }

  /** Returns the views of the statements that conflict only if they are of one history. */
  static List<Long> listOrderViews(Evidence evidence) {
    OrderContradiction contradiction = evidence.getOrderContradiction();
    ConflictingHeaders conflict = evidence.getConflictingHeaders();
    return switch (evidence.getKindCase()) {
      case ORDER_CONTRADICTION ->
          List.of(
              contradiction.getHeader().getHeader().getView(),
              contradiction.getEntriesCount() == 0
                  ? 0
                  : contradiction.getEntriesList().getLast().getView());
      case CONFLICTING_HEADERS ->
          List.of(
              conflict.getFirst().getHeader().getView(),
              conflict.getSecond().getHeader().getView());
      case TWIN_BLOCKS, WRONG_EXECUTION, KIND_NOT_SET -> List.of();
    };
  }

  /** Checks that a host of the block's domain signed a block that includes the record. */
  public void verifyRecord(BlockRecord record, EpochChain chain)
      throws InvalidMessageException, UndecidedException {
    verifyBlockSignature(record.getBlock(), chain);
    BlockRecords.verifyInclusion(record);
  }

  private static List<Integer> listSigners(Evidence evidence) {
    TwinBlocks equivocation = evidence.getTwinBlocks();
    return switch (evidence.getKindCase()) {
      case TWIN_BLOCKS ->
          List.of(equivocation.getFirst().getHost(), equivocation.getSecond().getHost());
      case CONFLICTING_HEADERS ->
          List.of(evidence.getConflictingHeaders().getFirst().getSignature().getHost());
      case ORDER_CONTRADICTION ->
          List.of(evidence.getOrderContradiction().getHeader().getSignature().getHost());
      case WRONG_EXECUTION -> ExecutionDispute.listSigners(evidence.getWrongExecution());
      case KIND_NOT_SET -> List.of(-1);
    };
  }

  private void verifyConflictingBlocks(TwinBlocks equivocation, EpochChain chain)
      throws InvalidMessageException, UndecidedException {
    BlockHeader first = equivocation.getFirst().getHeader();
    BlockHeader second = equivocation.getSecond().getHeader();
    if (first.equals(second)
        || !first.toBuilder().setContentDigest(second.getContentDigest()).build().equals(second)) {
      throw new InvalidMessageException(
          "blocks are not different contents for one epoch, round, domain and boot id");
    }
    verifyBlockSignature(equivocation.getFirst(), chain);
    verifyBlockSignature(equivocation.getSecond(), chain);
  }

  private void verifyBlockSignature(SignedBlockHeader block, EpochChain chain)
      throws InvalidMessageException, UndecidedException {
    BlockHeader header = block.getHeader();
    Roster roster = getEpochRoster(chain, header.getEpoch());
    int host = block.getHost();
    if (!roster.isActiveHost(host) || roster.getDomainOf(host) != header.getDomain()) {
      throw new InvalidMessageException(
          "host %d is not in domain %d in epoch %d", host, header.getDomain(), header.getEpoch());
    }
    ByteString blockId = MessageDigests.hashBlockHeader(header);
    cluster.verifyHostSignature(roster, host, Purpose.BLOCK, blockId, block.getSignature());
  }

  private void verifyConflict(ConflictingHeaders conflict, EpochChain chain)
      throws InvalidMessageException, UndecidedException {
    checkSameReplica(conflict.getFirst(), conflict.getSecond());
    ResultHeader first = conflict.getFirst().getHeader();
    ResultHeader second = conflict.getSecond().getHeader();
    checkDisputable(first);
    checkDisputable(second);
    if (first.getHeight() != second.getHeight() || first.equals(second)) {
      throw new InvalidMessageException(
          "headers of heights %d and %d do not conflict", first.getHeight(), second.getHeight());
    }
    verifySignature(conflict.getFirst(), chain);
    verifySignature(conflict.getSecond(), chain);
  }

  private void verifyContradiction(OrderContradiction evidence, EpochChain chain, WorkMeter meter)
      throws InvalidMessageException, UndecidedException {
    ResultHeader header = evidence.getHeader().getHeader();
    checkDisputable(header);
    OrderHead head = evidence.getHead();
    CommitStatement statement = evidence.getCertificate().getStatement();
    MerkleTree.verifyPath(
        MessageDigests.hashHead(head),
        evidence.getHeadPath(),
        statement.getSummary().getHeadsRoot());
    OrderChains.verifyChain(evidence.getEntriesList(), head);
    OrderEntry entry = evidence.getEntries(0);
    boolean marked =
        entry.getHeight() < header.getHeight()
            && entry.getMarkedHeaderDigest().equals(MessageDigests.hashResultHeader(header));
    if (entry.getShard() != header.getShard()
        || (entry.getHeight() != header.getHeight() && !marked)) {
      throw new InvalidMessageException(
          "the first entry is not height %d of shard %d", header.getHeight(), header.getShard());
    }
    if (entry.getView() == header.getView()
        && MessageDigests.hashOrderEntry(entry).equals(header.getOrderHash())) {
      throw new InvalidMessageException(
          "header of height %d agrees with the order", header.getHeight());
    }
    Roster roster = getEpochRoster(chain, statement.getEpoch());
    verifySignature(evidence.getHeader(), chain);
    meter.addSignatures(roster.getActiveDomains().size());
    Certificates.minimizeCertificate(cluster, roster, evidence.getCertificate());
  }

  private @Nullable WrongRoot verifyWrongExecution(
      Evidence evidence, EpochChain chain, WorkMeter meter)
      throws InvalidMessageException, UndecidedException {
    WrongExecution execution = evidence.getWrongExecution();
    if (execution.hasStart()) {
      checkSameReplica(execution.getStart(), execution.getDisputed());
      verifySignature(execution.getStart(), chain);
    }
    if (execution.hasDisputedReport()) {
      verifyRecord(execution.getDisputedReport(), chain);
    } else {
      verifySignature(execution.getDisputed(), chain);
      if (execution.hasStartRecord()) {
        verifyStartRecord(
            execution.getStartRecord(), execution.getDisputed().getSignature(), chain);
      }
    }
    BatchExecutor executor =
        new BatchExecutor(executionCluster, new RequestAuthenticator(executionCluster));
    return verifyExecution(cluster, new Replayer(executor, resolver), evidence, meter);
  }

  /** A replica id is bound to one copy, and a copy changes only by execution. */
  private void verifyStartRecord(BlockRecord start, HeaderSignature disputed, EpochChain chain)
      throws InvalidMessageException, UndecidedException {
    if (BlockRecords.getReplicaId(start) != disputed.getReplicaId()
        || start.getBlock().getHeader().getDomain()
            != chain.getRoster().getDomainOf(disputed.getHost())) {
      throw new InvalidMessageException(
          "the start record and the header are not of one domain and replica id");
    }
    verifyRecord(start, chain);
  }

  /** Checks everything about a wrong execution except who made its statements. */
  static @Nullable WrongRoot verifyExecution(
      ClusterIdentity cluster, Replayer replayer, Evidence evidence, WorkMeter meter)
      throws InvalidMessageException, UndecidedException {
    WrongExecution execution = evidence.getWrongExecution();
    if (!execution.hasDisputedReport()) {
      checkDisputable(execution.getDisputed().getHeader());
    }
    ExecutionDispute dispute = new ExecutionDispute(cluster, execution);
    List<ExecutionInput> inputs = dispute.verifyInputs();
    try {
      return verifyReplay(replayer, evidence, inputs, dispute.describeWrongRoot(), meter);
    } catch (InvalidMessageException e) {
      throw new InvalidMessageException(REPLAY_ERROR_PREFIX + "%s", String.valueOf(e.getMessage()));
    }
  }

  private static @Nullable WrongRoot verifyReplay(
      Replayer replayer,
      Evidence evidence,
      List<ExecutionInput> inputs,
      WrongRoot wrongRoot,
      WorkMeter meter)
      throws InvalidMessageException, UndecidedException {
    WrongExecution execution = evidence.getWrongExecution();
    ObjectState state =
        ObjectState.decodeProof(wrongRoot.getStartStateRoot(), execution.getStateProof());
    long unitLimit = EvidenceLimits.getExecutionUnitLimit(evidence.getSerializedSize());
    ResultHeader expected = replayer.replayHeights(state, inputs, unitLimit, meter);
    boolean rootCorrect = expected.getStateRoot().equals(wrongRoot.getStateRoot());
    if (execution.hasDisputedReport()
        ? rootCorrect
        : expected.equals(execution.getDisputed().getHeader())) {
      throw new InvalidMessageException(
          "the statement of height %d is correct", expected.getHeight());
    }
    ByteString accuserDigest = execution.getExpectedHeaderDigest();
    if (!accuserDigest.isEmpty()
        && !accuserDigest.equals(Digests.computeDigest(Purpose.RESULT_HEADER, expected))) {
      throw new InvalidMessageException(
          "re-execution of height %d agrees with neither the accused nor the accuser; the service may be nondeterministic",
          expected.getHeight());
    }
    return rootCorrect ? null : wrongRoot;
  }

  /** Two replicas of one correct host can differ, if one started from a captured group's state. */
  private static void checkSameReplica(SignedHeader first, SignedHeader second)
      throws InvalidMessageException {
    if (first.getSignature().getHost() != second.getSignature().getHost()
        || first.getSignature().getReplicaId() != second.getSignature().getReplicaId()
        || first.getHeader().getShard() != second.getHeader().getShard()) {
      throw new InvalidMessageException("headers are not of one host, replica id and shard");
    }
  }

  private static void checkDisputable(ResultHeader header) throws InvalidMessageException {
    if (ResultHeaders.isStartHeader(header)) {
      throw new InvalidMessageException(
          "the header of height %d is a start header", header.getHeight());
    }
  }

  private void verifySignature(SignedHeader header, EpochChain chain)
      throws InvalidMessageException, UndecidedException {
    int host = header.getSignature().getHost();
    if (host >= chain.getRoster().getHostCount()) {
      throw new UndecidedException("host " + host + " is not in the last known epoch");
    }
    new ResultHeaders(cluster).verifyHeader(chain.getRoster(), header);
  }

  private static Roster getEpochRoster(EpochChain chain, long epoch)
      throws InvalidMessageException, UndecidedException {
    if (epoch > chain.getRoster().getEpoch()) {
      throw new UndecidedException("epoch " + epoch + " is after the last known epoch");
    }
    return chain.getRoster(epoch);
  }
}
