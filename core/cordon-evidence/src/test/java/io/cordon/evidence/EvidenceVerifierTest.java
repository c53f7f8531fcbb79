package io.cordon.evidence;

import static io.cordon.evidence.ObjectHistory.OTHER_DIGEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.evidence.proto.ClaimedEvidence;
import io.cordon.evidence.proto.OfferStatus;
import io.cordon.execution.ProofRecorder;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.proto.Attestation;
import io.cordon.protocol.proto.BlockHeader;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedBlockHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.WrongExecution;
import io.cordon.protocol.proto.WrongRoot;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EvidenceVerifierTest {
  private static final int HOST = 6;

  private final TestCluster cluster = ObjectHistory.createClusterBuilder().setDomains(4, 2).build();
  private final ObjectHistory history = new ObjectHistory(cluster, 0, 20);
  private EpochChain chain = new EpochChain(cluster.getIdentity());

  private Verdict verifyEvidence(Evidence evidence) throws Exception {
    return new EvidenceVerifier(cluster.getIdentity(), CounterService.RESOLVER)
        .verifyEvidence(evidence, chain);
  }

  private void assertInvalid(Evidence evidence, String reason) {
    assertThatThrownBy(() -> verifyEvidence(evidence))
        .isInstanceOf(InvalidMessageException.class)
        .hasMessageContaining(reason);
  }

  /** Alters evidence that has everything genuine about heights 3 and 4 of a correct host. */
  private Evidence frameHost(Consumer<WrongExecution.Builder> edit) throws InvalidMessageException {
    Evidence.Builder evidence = history.proveWrongRoot(HOST).toBuilder();
    edit.accept(
        evidence
            .getWrongExecutionBuilder()
            .setDisputed(history.signHeader(HOST, history.getHeader(4))));
    return evidence.build();
  }

  /** Domains 0 and 1 attest a forged head with keys that were removed in different epochs. */
  @Test
  void retiredKeysDoNotFrameACorrectHost() {
    Evidence evidence =
        history.proveContradiction(HOST, history.getHeader(3).setOrderHash(OTHER_DIGEST), 2);
    for (Attestation attestation :
        evidence.getOrderContradiction().getCertificate().getAttestationsList()) {
      int host = attestation.getHost();
      int domain = cluster.getRoster().getDomainOf(host);
      chain =
          Epochs.appendEpoch(
              cluster,
              chain,
              membership -> {
                membership.getHostsBuilder(host).setRemoved(true);
                membership.getDomainsBuilder(domain).clearStandbys().addStandbys(host + 1);
              });
    }
    ClaimedEvidence delivery =
        ClaimedEvidence.newBuilder()
            .setClaim(
                EvidenceVerifier.createClaim(evidence, chain.getRoster())
                    .setEvidenceDigest(MessageDigests.hashEvidence(evidence)))
            .setEvidence(evidence.toByteString())
            .build();

    ClaimCheck check =
        ClaimCheck.checkClaim(
            new EvidenceVerifier(cluster.getIdentity(), CounterService.RESOLVER),
            chain,
            GlobalState.getDefaultInstance(),
            /* groups= */ List.of(),
            delivery);

    assertThat(check.status())
        .as("status of a contradiction that retired keys certify")
        .isNotEqualTo(OfferStatus.OFFER_STATUS_ACCEPTED);
  }

  @Test
  void eachKindAccusesItsSigner() throws Exception {
    for (Evidence evidence :
        List.of(
            history.proveEquivocation(HOST, HOST + 1),
            history.proveConflict(HOST),
            history.proveContradiction(HOST, history.getHeader(3).setOrderHash(OTHER_DIGEST), 2),
            history.proveContradiction(HOST, history.getHeader(6).setView(1), 2),
            history.proveWrongExecution(HOST, 0, history.getHeader(3).setResultsRoot(OTHER_DIGEST)),
            history.proveWrongExecution(
                HOST, 2, history.getHeader(3).setPreviousStateRoot(OTHER_DIGEST)),
            history.proveWrongExecution(
                HOST, 0, history.getHeader(1).setPreviousStateRoot(OTHER_DIGEST)))) {
      assertThat(verifyEvidence(evidence)).isEqualTo(new Verdict(HOST, null));
    }
  }

  @Test
  void aWrongRootNamesTheOrderAndTheStartThatItDependsOn() throws Exception {
    assertThat(verifyEvidence(history.proveWrongRoot(HOST)).wrongRoot())
        .isEqualTo(
            WrongRoot.newBuilder()
                .setHeight(4)
                .setStateRoot(OTHER_DIGEST)
                .setOrderHash(history.getHeader(4).getOrderHash())
                .setStartHeight(2)
                .setStartStateRoot(history.states.get(2).getRoot())
                .build());
  }

  @Test
  void correctExecutionIsNeitherBuiltNorAccepted() throws Exception {
    assertThatThrownBy(() -> history.proveWrongExecution(HOST, 2, history.getHeader(4)))
        .hasMessageContaining("is correct");
    assertInvalid(frameHost(_ -> {}), "is correct");
  }

  @Test
  void anAccuserCannotChooseTheStart() throws Exception {
    ResultHeader.Builder otherStart =
        history.getHeader(2).setStateRoot(history.states.get(1).getRoot());
    assertInvalid(frameHost(e -> e.setStart(history.signHeader(0, otherStart))), "not of one host");
    assertInvalid(
        frameHost(e -> e.setStart(history.signHeader(HOST, 8, otherStart))), "not of one host");
    assertInvalid(frameHost(e -> e.getStartBuilder().setHeader(otherStart)), "signature");
    assertInvalid(
        frameHost(e -> e.setStart(history.signHeader(HOST, history.getHeader(1)))),
        "for 3 heights");
    assertInvalid(
        frameHost(e -> e.setStart(e.getDisputed()).clearEntries().clearBatches().clearConfigs()),
        "no order entries");
    assertInvalid(frameHost(WrongExecution.Builder::clearStart), "for 1 heights");
  }

  @Test
  void anAccuserCannotChooseAnInput() throws Exception {
    assertInvalid(frameHost(e -> e.getEntriesBuilder(0).setLogTimeMs(99)), "not in the chain");
    assertInvalid(frameHost(e -> e.getEntriesBuilder(1).setLogTimeMs(99)), "not in the chain");
    assertInvalid(frameHost(e -> e.getBatchesBuilder(0).removeRequests(0)), "lacks the batch");
    assertInvalid(
        frameHost(e -> e.getBatchesBuilder(1).getRequestsBuilder(0).clearSignature()),
        "lacks the batch");
    assertInvalid(
        frameHost(e -> e.getConfigsBuilder(0).addClientOverridesBuilder().setRevoked(true)),
        "or configuration");
  }

  @Test
  void anAccuserCannotChooseOrWithholdTheState() throws Exception {
    assertInvalid(
        frameHost(e -> e.setStateProof(history.states.get(1).exportChunk(0))), "expected root");
    assertInvalid(
        frameHost(e -> e.setStateProof(new ProofRecorder(history.states.get(2)).encodeProof())),
        "omits a part");
  }

  @Test
  void headersConflictOnlyWithinOneReplicaAndHeight() {
    SignedHeader header = history.signHeader(HOST, history.getHeader(3));
    ResultHeader.Builder other = history.getHeader(3).setStateRoot(OTHER_DIGEST);
    SignedHeader.Builder ofOtherReplica = history.signHeader(HOST, 8, other).toBuilder();
    assertInvalid(
        EvidenceBuilders.buildConflictingHeaders(header, ofOtherReplica.build()),
        "not of one host");
    ofOtherReplica.getSignatureBuilder().setReplicaId(7);
    assertInvalid(
        EvidenceBuilders.buildConflictingHeaders(header, ofOtherReplica.build()), "signature");
    assertInvalid(
        EvidenceBuilders.buildConflictingHeaders(header, history.signHeader(0, other)),
        "not of one host");
    assertInvalid(
        EvidenceBuilders.buildConflictingHeaders(
            header, history.signHeader(HOST, history.getHeader(4))),
        "do not conflict");
  }

  @Test
  void aHeaderSignedAgainAfterARestartIsNoConflict() {
    List<ResultHeaders.Unsigned> replayed =
        List.of(
            new ResultHeaders.Unsigned(7, history.getHeader(3).build()),
            new ResultHeaders.Unsigned(7, history.getHeader(4).build()));
    SignedHeader signedAgain =
        ResultHeaders.signHeaders(cluster.createHostSigner(HOST), HOST, replayed).getFirst();
    assertInvalid(
        EvidenceBuilders.buildConflictingHeaders(
            history.signHeader(HOST, history.getHeader(3)), signedAgain),
        "do not conflict");
  }

  @Test
  void aContradictionNeedsTheCertifiedEntryOfTheSameHeight() {
    assertInvalid(
        history.proveContradiction(HOST, history.getHeader(3), 2), "agrees with the order");
    assertInvalid(
        history.proveContradiction(HOST, history.getHeader(3).setView(1), 1),
        "1 valid attestations");
    Evidence.Builder otherShard =
        history.proveContradiction(HOST, history.getHeader(3), 2).toBuilder();
    otherShard
        .getOrderContradictionBuilder()
        .setHeader(history.signHeader(HOST, history.getHeader(3).setShard(1).setView(1)));
    assertInvalid(otherShard.build(), "first entry");
    Evidence.Builder evidence =
        history.proveContradiction(HOST, history.getHeader(3), 2).toBuilder();
    evidence.getOrderContradictionBuilder().removeEntries(0);
    assertInvalid(evidence.build(), "first entry");
    evidence.getOrderContradictionBuilder().getHeadBuilder().setHeight(5);
    assertInvalid(evidence.build(), "Merkle path");
  }

  @Test
  void blocksConflictOnlyWithinOneDomainEpochRoundAndBootId() {
    SignedBlockHeader first = history.proveEquivocation(HOST, HOST).getTwinBlocks().getFirst();
    BlockHeader conflicting = first.getHeader().toBuilder().setContentDigest(OTHER_DIGEST).build();
    for (BlockHeader.Builder second :
        List.of(
            first.getHeader().toBuilder(),
            conflicting.toBuilder().setBootId(1),
            conflicting.toBuilder().setRound(6),
            conflicting.toBuilder().setEpoch(1))) {
      assertInvalid(
          EvidenceBuilders.buildConflictingBlocks(first, history.signBlock(HOST + 1, second)),
          "not different contents");
    }
    assertInvalid(history.proveEquivocation(HOST, 0), "not in domain");
  }

  @Test
  void aConflictingBlockFromARemovedKeyAccusesOnlyTheRemovedHost() throws Exception {
    chain =
        Epochs.appendEpoch(
            cluster, chain, membership -> membership.getHostsBuilder(HOST + 1).setRemoved(true));
    assertThat(verifyEvidence(history.proveEquivocation(HOST, HOST + 1)).accusedHost())
        .isEqualTo(HOST + 1);
    BlockHeader.Builder block = BlockHeader.newBuilder().setEpoch(1).setDomain(3);
    assertInvalid(
        EvidenceBuilders.buildConflictingBlocks(
            history.signBlock(HOST, block),
            history.signBlock(HOST + 1, block.setContentDigest(OTHER_DIGEST))),
        "not in domain");
  }

  @Test
  void aClaimAboutConflictingBlocksNamesBothSignersAndEndsWithEither() {
    Evidence equivocation = history.proveEquivocation(HOST, HOST + 1);
    Corroboration claim =
        EvidenceVerifier.createClaim(equivocation, chain.getRoster())
            .setEvidenceDigest(MessageDigests.hashEvidence(equivocation))
            .build();
    assertThat(
            Stream.of(
                    claim,
                    claim.toBuilder().clearSecondHost().build(),
                    claim.toBuilder().setSecondHost(0).build())
                .map(
                    variant ->
                        ClaimedEvidence.newBuilder()
                            .setClaim(variant)
                            .setEvidence(equivocation.toByteString())
                            .build())
                .map(
                    delivery ->
                        ClaimCheck.checkClaim(
                                new EvidenceVerifier(
                                    cluster.getIdentity(), CounterService.RESOLVER),
                                chain,
                                GlobalState.getDefaultInstance(),
                                /* groups= */ List.of(),
                                delivery)
                            .status()))
        .containsExactly(
            OfferStatus.OFFER_STATUS_ACCEPTED,
            OfferStatus.OFFER_STATUS_REJECTED,
            OfferStatus.OFFER_STATUS_REJECTED);
    assertThat(Subject.isSettled(claim, chain.getRoster())).isFalse();
    for (int host : List.of(HOST, HOST + 1)) {
      EpochChain later =
          Epochs.appendEpoch(
              cluster, chain, membership -> membership.getHostsBuilder(host).setRemoved(true));
      assertThat(Subject.isSettled(claim, later.getRoster())).isTrue();
    }
  }

  @Test
  void aMissingServiceOrHostLeavesTheEvidenceUndecided() {
    EvidenceVerifier verifier = new EvidenceVerifier(cluster.getIdentity(), _ -> Optional.empty());
    assertThatThrownBy(() -> verifier.verifyEvidence(history.proveWrongRoot(HOST), chain))
        .isInstanceOf(UndecidedException.class);
    assertThatThrownBy(() -> verifyEvidence(history.proveConflict(8)))
        .isInstanceOf(UndecidedException.class);
    assertInvalid(history.proveConflict(-1), "not a known host");
  }

  @Test
  void manyEmptySubmessagesAreRejectedBeforeDecoding() throws InvalidMessageException {
    Evidence.Builder evidence = Evidence.newBuilder();
    evidence
        .getWrongExecutionBuilder()
        .addAllEntries(
            Collections.nCopies(
                EvidenceLimits.MAX_OBJECTS - 1,
                OrderEntry.newBuilder().setHeight(Long.MAX_VALUE).build()));
    assertThat(EvidenceVerifier.parseEvidence(evidence.build().toByteString()))
        .isEqualTo(evidence.build());
    evidence.getWrongExecutionBuilder().addEntries(OrderEntry.getDefaultInstance());
    assertThatThrownBy(() -> EvidenceVerifier.parseEvidence(evidence.build().toByteString()))
        .hasMessageContaining("objects");
  }

  /** The padding would raise the limit of objects, but the exclusion record would lack it. */
  @Test
  void paddingDoesNotAdmitEvidenceThatIsTooDenseForARecord() {
    Evidence.Builder evidence =
        history.proveContradiction(HOST, history.getHeader(6).setView(1), 2).toBuilder();
    evidence
        .getOrderContradictionBuilder()
        .getCertificateBuilder()
        .addAllAttestations(Collections.nCopies(100_000, Attestation.getDefaultInstance()));
    ByteString canonical = evidence.build().toByteString();
    // The unknown field 15, with 2^20 bytes.
    ByteString padding =
        ByteString.fromHex("7a808040").concat(ByteString.copyFrom(new byte[1 << 20]));

    assertThatThrownBy(() -> EvidenceVerifier.parseEvidence(canonical))
        .hasMessageContaining("objects");
    assertThatThrownBy(
            () -> verifyEvidence(EvidenceVerifier.parseEvidence(canonical.concat(padding))))
        .hasMessageContaining("canonically");
  }

  @Test
  void noChangeOfOneBitFramesACorrectHostOrCrashesTheVerifier() throws Exception {
    ObjectHistory small = new ObjectHistory(cluster, 0, 1);
    Evidence.Builder correct = small.proveWrongRoot(HOST).toBuilder();
    correct.getWrongExecutionBuilder().setDisputed(small.signHeader(HOST, small.getHeader(4)));
    for (Evidence evidence :
        List.of(correct.build(), small.proveContradiction(HOST, small.getHeader(5), 2))) {
      for (int bit = 0; bit < evidence.getSerializedSize() * 8; bit++) {
        byte[] changed = evidence.toByteArray();
        changed[bit / 8] ^= (byte) (1 << (bit % 8));
        assertThatThrownBy(
                () -> verifyEvidence(EvidenceVerifier.parseEvidence(ByteString.copyFrom(changed))))
            .isInstanceOfAny(InvalidMessageException.class, UndecidedException.class);
      }
    }
  }

  @Test
  void aStartHeaderStartsAProofAndIsNeverEvidenceItself() throws Exception {
    ResultHeader.Builder start = history.getHeader(2).clearPreviousStateRoot().clearResultsRoot();
    SignedHeader signedStart = history.signHeader(HOST, start);
    Evidence.Builder evidence = history.proveWrongRoot(HOST).toBuilder();
    evidence.getWrongExecutionBuilder().setStart(signedStart);

    assertThat(verifyEvidence(evidence.build()).accusedHost()).isEqualTo(HOST);
    assertInvalid(frameHost(e -> e.setStart(signedStart)), "is correct");
    assertInvalid(
        frameHost(
            e -> e.setDisputed(history.signHeader(HOST, history.getHeader(4).clearResultsRoot()))),
        "start header");
    assertInvalid(
        EvidenceBuilders.buildConflictingHeaders(
            signedStart, history.signHeader(HOST, history.getHeader(2))),
        "start header");
    assertInvalid(history.proveContradiction(HOST, start.setView(1), 2), "start header");
  }

  @Test
  void aProofCannotSpanAnAbandonedHeight() throws Exception {
    assertInvalid(
        frameHost(
            e -> {
              OrderEntry last = e.getEntriesBuilder(1).setAbandonedHeight(3).build();
              e.setDisputed(
                  history.signHeader(
                      HOST,
                      history.getHeader(4).setOrderHash(MessageDigests.hashOrderEntry(last))));
            }),
        "abandonment");
  }
}
