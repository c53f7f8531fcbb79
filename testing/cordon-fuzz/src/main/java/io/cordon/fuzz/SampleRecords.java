package io.cordon.fuzz;

import com.google.protobuf.ByteString;
import io.cordon.evidence.EvidenceBuilders;
import io.cordon.evidence.ExecutionInput;
import io.cordon.evidence.WrongExecutionBuilder;
import io.cordon.execution.BatchExecutor;
import io.cordon.execution.ClassPathServiceResolver;
import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.ObjectState;
import io.cordon.execution.RequestAuthenticator;
import io.cordon.execution.ServiceResolver;
import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.EpochTransition;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Attestation;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.CommitStatement;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.Exclusion;
import io.cordon.protocol.proto.ExclusionRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.ReceiptRecord;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.ShardViews;
import io.cordon.protocol.proto.SignedBlockHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.StateSummary;
import io.cordon.protocol.proto.VerifiableRecord;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.proto.WrongExecution;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds correctly signed receipts, evidence and epochs for a fixed cluster of seven domains. */
final class SampleRecords {
  static final int ACCUSED_DOMAIN = 1;
  static final int ACCUSED_HOST = 1;
  static final int OBJECT = 2;
  static final long TIME_MS = 1_800_000_000_000L;
  static final ByteString OTHER_DIGEST = ByteString.copyFromUtf8("x".repeat(32));
  static final ServiceResolver SERVICES =
      new ClassPathServiceResolver(List.of(new PrescriptionService()));

  /** Above 2^53, which a verifier with floating-point numbers would round. */
  private static final long FIRST_REPLICA_ID = (1L << 60) + 1;

  final TestCluster keys;
  final MessageSigner signer;
  final BatchExecutor executor;
  final List<ExecutionInput> inputs = new ArrayList<>();
  final List<ExecutedBatch> outputs = new ArrayList<>();

  static TestCluster.Builder createKeys(int genesisVersion) {
    return TestCluster.newBuilder()
        .setProtocolVersion(2)
        .setHostCounts(1, 4, 1, 1, 1, 1, 1)
        .setReplicaCounts(5, 5, 5)
        // The committed vectors sign these values, so they do not follow the defaults.
        .setParameters(
            Parameters.newBuilder()
                .setRoundIntervalMs(20)
                .setIdleRoundIntervalMs(100)
                .setSuspicionTimeoutMs(4_000)
                .setGracePeriodMs(20_000)
                .setPurgatoryMs(30_000)
                .setCheckpointIntervalMs(1_000)
                .setMaxRequestLifetimeMs(30_000)
                .setBatchLifetimeMs(5_000)
                .setViewWindowMs(10_000)
                .build())
        .setScheme(Ed25519.INSTANCE)
        .customizeGenesis(
            genesis -> {
              genesis
                  .setFormatVersion(genesisVersion)
                  .setName("vectors é€")
                  .getClientsBuilder(1)
                  .setRateLimit(300);
              genesis.getParametersBuilder().clearSpareCount();
            });
  }

  SampleRecords() {
    this(Limits.MIN_GENESIS_FORMAT_VERSION);
  }

  SampleRecords(int genesisVersion) {
    keys = createKeys(genesisVersion).build();
    signer = new MessageSigner(keys, _ -> true);
    executor = new BatchExecutor(keys.getIdentity(), new RequestAuthenticator(keys.getIdentity()));
    ClientDirectory clients =
        new ClientDirectory(keys.getGenesis(), keys.getIdentity().getInitialConfig());
    ObjectState state = ObjectState.EMPTY;
    ByteString orderHash = keys.getIdentity().computeInitialOrderHash(OBJECT);
    for (int height = 1; height <= 3; height++) {
      Batch batch = createBatch(height);
      OrderEntry entry =
          OrderEntry.newBuilder()
              .setShard(OBJECT)
              .setHeight(height)
              .setView(1)
              .setPreviousOrderHash(orderHash)
              .setBatchDigest(MessageDigests.hashBatch(batch))
              .setLogTimeMs(TIME_MS + height)
              .setConfigDigest(clients.getConfigDigest())
              .setCheckpoint(height == 1)
              .build();
      inputs.add(new ExecutionInput(entry, batch, clients));
      outputs.add(
          executor.executeBatch(
              state,
              entry,
              batch,
              clients,
              SERVICES.findService(clients.getConfig().getService()).orElseThrow()));
      state = outputs.getLast().state();
      orderHash = MessageDigests.hashOrderEntry(entry);
    }
  }

  ResultHeader.Builder getHeader(int height) {
    return outputs.get(height - 1).header().toBuilder();
  }

  SignedHeader signHeader(int host, ResultHeader.Builder header) {
    return signer.signHeader(host, FIRST_REPLICA_ID + host, header.build());
  }

  Evidence proveEquivocation(int secondHost, long secondBootId) {
    SignedBlockHeader.Builder first = SignedBlockHeader.newBuilder().setHost(ACCUSED_HOST);
    first.getHeaderBuilder().setRound(300).setDomain(ACCUSED_DOMAIN).setBootId(-2);
    SignedBlockHeader.Builder second = first.build().toBuilder().setHost(secondHost);
    second.getHeaderBuilder().setContentDigest(OTHER_DIGEST).setBootId(secondBootId);
    return EvidenceBuilders.buildConflictingBlocks(
        signer.signBlock(first.build()), signer.signBlock(second.build()));
  }

  Evidence proveConflict(int host) {
    return EvidenceBuilders.buildConflictingHeaders(
        signHeader(host, getHeader(2)),
        signHeader(host, getHeader(2).setResultsRoot(OTHER_DIGEST)));
  }

  Evidence proveContradiction(ResultHeader.Builder header) {
    return proveContradiction(
        header,
        inputs.subList((int) header.getHeight() - 1, 3).stream()
            .map(ExecutionInput::entry)
            .toList());
  }

  /** Certifies the last of {@code entries} as the head. */
  Evidence proveContradiction(ResultHeader.Builder header, List<OrderEntry> entries) {
    List<OrderHead> heads =
        List.of(
            OrderHead.getDefaultInstance(),
            OrderHead.newBuilder().setShard(1).build(),
            OrderHead.newBuilder()
                .setShard(OBJECT)
                .setHeight(entries.getLast().getHeight())
                .setOrderHash(MessageDigests.hashOrderEntry(entries.getLast()))
                .build());
    StateSummary.Builder summary =
        StateSummary.newBuilder().setHeadsRoot(MessageDigests.buildHeadsTree(heads).getRoot());
    return EvidenceBuilders.buildOrderContradiction(
        signHeader(ACCUSED_HOST, header),
        certifySummary(keys.getRoster(), summary),
        heads,
        entries);
  }

  Evidence proveWrongExecution(boolean hasStart) throws InvalidMessageException {
    int startHeight = hasStart ? 1 : 2;
    WrongExecution.Builder statements =
        WrongExecution.newBuilder()
            .setDisputed(signHeader(ACCUSED_HOST, getHeader(3).setStateRoot(OTHER_DIGEST)));
    if (hasStart) {
      statements.setStart(signHeader(ACCUSED_HOST, getHeader(startHeight)));
    }
    Evidence.Builder evidence =
        new WrongExecutionBuilder(executor, SERVICES)
                .buildEvidence(
                    statements.build(),
                    outputs.get(startHeight - 1).state(),
                    inputs.subList(startHeight, 3))
                .toBuilder();
    // A record of format_version 1 cannot have this field.
    evidence.getWrongExecutionBuilder().clearExpectedHeaderDigest();
    return evidence.build();
  }

  /** Returns {@code epochs} and one more, whose membership {@code edit} has changed. */
  List<EpochChange> appendEpoch(List<EpochChange> epochs, Consumer<Membership.Builder> edit) {
    Roster roster = getRoster(epochs);
    Membership.Builder next = roster.getMembership().toBuilder().setEpoch(roster.getEpoch() + 1);
    edit.accept(next);
    StateSummary.Builder summary =
        StateSummary.newBuilder().setMembershipDigest(MessageDigests.hashMembership(next.build()));
    EpochChange change =
        EpochChange.newBuilder()
            .setMembership(next)
            .setCertificate(
                certifySummary(
                    roster, summary, EpochTransition.getAttesterCount(keys.getIdentity(), roster)))
            .build();
    return Stream.concat(epochs.stream(), Stream.of(change)).toList();
  }

  VerifiableRecord.Builder createExclusion(
      List<EpochChange> epochs, Evidence evidence, List<Integer> corroborators) {
    Exclusion.Builder exclusion = Exclusion.newBuilder().setCommitIndex(900).setLogTimeMs(TIME_MS);
    for (int domain : corroborators) {
      exclusion
          .addCorroboratorsBuilder()
          .setDomain(domain)
          .setEvidenceDigest(
              domain == corroborators.getLast()
                  ? MessageDigests.hashEvidence(evidence)
                  : OTHER_DIGEST);
    }
    return createRecord(
            appendEpoch(
                epochs, next -> next.getDomainsBuilder(ACCUSED_DOMAIN).setExclusion(exclusion)))
        .setExclusion(ExclusionRecord.newBuilder().setDomain(ACCUSED_DOMAIN).setEvidence(evidence));
  }

  /** Returns a receipt of height 2 from the first four members of the view after {@code edit}. */
  VerifiableRecord.Builder createReceipt(
      List<EpochChange> epochs, int requestIndex, Consumer<View.Builder> edit) {
    Roster roster = getRoster(epochs);
    View.Builder view = View.newBuilder().setShard(OBJECT).setNumber(1).setReplicaCount(5);
    for (int host : List.of(0, 1, 5, 6, 7)) {
      view.addMembersBuilder()
          .setReplicaId(FIRST_REPLICA_ID + host)
          .setHost(host)
          .setDomain(roster.getDomainOf(host))
          .setJoinHeight(host % 2);
    }
    edit.accept(view);
    ShardViews views = ShardViews.newBuilder().addViews(view).build();
    MerkleTree tree =
        new MerkleTree(
            Stream.of(ShardViews.getDefaultInstance(), ShardViews.getDefaultInstance(), views)
                .map(MessageDigests::hashViews)
                .toList());
    ExecutedBatch output = outputs.get(1);
    Receipt.Builder receipt =
        Receipt.newBuilder()
            .setHeader(output.header())
            .setResult(output.results().get(requestIndex))
            .setPath(output.resultsTree().createPath(requestIndex));
    for (Member member : view.getMembersList().subList(0, 4)) {
      receipt.addSignatures(signHeader(member.getHost(), getHeader(2)).getSignature());
    }
    return createRecord(epochs)
        .setReceipt(
            ReceiptRecord.newBuilder()
                .setRequest(
                    inputs.get(1).batch().getRequests(requestIndex).toBuilder().clearSignature())
                .setReceipt(receipt)
                .setViews(views)
                .setViewsPath(tree.createPath(OBJECT))
                .setCertificate(
                    certifySummary(
                        roster,
                        StateSummary.newBuilder()
                            .setMembershipDigest(roster.getDigest())
                            .setViewsRoot(tree.getRoot()))));
  }

  Attestation createAttestation(int host, CommitStatement statement) {
    return Attestation.newBuilder()
        .setHost(host)
        .setSignature(
            keys.createHostSigner(host)
                .signDigest(Purpose.COMMIT_STATEMENT, MessageDigests.hashStatement(statement)))
        .build();
  }

  CommitCertificate certifySummary(Roster roster, StateSummary.Builder summary) {
    return certifySummary(roster, summary, roster.getMaxFaulty() + 1);
  }

  private CommitCertificate certifySummary(
      Roster roster, StateSummary.Builder summary, int attesterCount) {
    CommitStatement statement =
        CommitStatement.newBuilder()
            .setEpoch(roster.getEpoch())
            .setCommitIndex(900)
            .setLogTimeMs(TIME_MS)
            .setSummary(summary)
            .build();
    CommitCertificate.Builder certificate = CommitCertificate.newBuilder().setStatement(statement);
    for (int domain : roster.getActiveDomains().subList(0, attesterCount)) {
      certificate.addAttestations(
          createAttestation(roster.getStandbys(domain).getLast(), statement));
    }
    return certificate.build();
  }

  private Roster getRoster(List<EpochChange> epochs) {
    return epochs.isEmpty() ? keys.getRoster() : new Roster(epochs.getLast().getMembership());
  }

  private static VerifiableRecord.Builder createRecord(List<EpochChange> epochs) {
    return VerifiableRecord.newBuilder().setFormatVersion(1).addAllEpochs(epochs);
  }

  /** Three registrations. The deadline of the last has passed. */
  private Batch createBatch(int height) {
    Batch.Builder batch = Batch.newBuilder().setShard(OBJECT);
    IntStream.iterate(100 * height, id -> id + 1)
        .mapToObj(
            id -> new PrescriptionRequest.Register("RX-" + id, "p", "d", 30, 2, 0, 1_000).encode())
        .filter(encoded -> encoded.getObjectIndex(3) == OBJECT)
        .limit(3)
        .forEachOrdered(
            encoded ->
                batch.addRequests(
                    keys.signRequest(
                        Request.newBuilder()
                            .setClient(1)
                            .setObject(OBJECT)
                            .setRequestId(
                                Digests.encodeLong(10L * height + batch.getRequestsCount()))
                            .setDeadlineMs(
                                batch.getRequestsCount() == 2 ? TIME_MS : TIME_MS + 20_000)
                            .setPayload(ByteString.copyFrom(encoded.payload()))
                            .build())));
    return batch.build();
  }
}
