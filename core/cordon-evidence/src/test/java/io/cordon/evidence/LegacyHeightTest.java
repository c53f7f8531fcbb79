package io.cordon.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.evidence.proto.ClaimedEvidence;
import io.cordon.evidence.proto.OfferStatus;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ProofRecorder;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.WrongExecution;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The evidence comes from an accuser that has skipped the check. No entry records changes. */
class LegacyHeightTest {
  private static final int HOST = 2;

  private ObjectHistory history;
  private EpochChain chain;
  private EvidenceVerifier verifier;

  @Test
  void aLieOfTheBuiltInServiceIsCorroborated() throws Exception {
    createHistory(ByteString.EMPTY, 0);
    assertThat(checkClaim(history.proveWrongRoot(HOST)))
        .isEqualTo(OfferStatus.OFFER_STATUS_ACCEPTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLegacyHeightPreventsCorroborationButNotTheVerificationOfARecord(int containmentVersion)
      throws Exception {
    createHistory(ObjectHistory.OTHER_DIGEST, containmentVersion);
    assertThatThrownBy(() -> history.proveWrongRoot(HOST))
        .hasMessageContaining("before protocol version 5");
    Evidence evidence = buildUncheckedEvidence();
    assertThat(checkClaim(evidence)).isEqualTo(OfferStatus.OFFER_STATUS_REJECTED);
    assertThat(verifier.verifyEvidence(evidence, chain).accusedHost()).isEqualTo(HOST);
  }

  @Test
  @ExpectedFailure(
      reason = "Under an earlier release, a correct host could sign another result for a jar",
      messagePattern = "status of a lie at a legacy height")
  void aLieAtALegacyHeightIsCorroborated() {
    createHistory(ObjectHistory.OTHER_DIGEST, 2);
    assertThat(checkClaim(buildUncheckedEvidence()))
        .as("status of a lie at a legacy height")
        .isEqualTo(OfferStatus.OFFER_STATUS_ACCEPTED);
  }

  @Test
  void aLiarCannotMakeALegacyHeightOfContainmentVersion3() {
    createHistory(ObjectHistory.OTHER_DIGEST, 3);
    assertThat(checkClaim(buildUncheckedEvidence())).isEqualTo(OfferStatus.OFFER_STATUS_ACCEPTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLieAboutANewHeightOfAnEarlierContainmentVersionIsCorroborated(int containmentVersion) {
    createHistory(ObjectHistory.OTHER_DIGEST, containmentVersion);
    history = new ObjectHistory(history.cluster, 0, 1, /* isolatesRequests= */ true);
    assertThat(checkClaim(buildUncheckedEvidence())).isEqualTo(OfferStatus.OFFER_STATUS_ACCEPTED);
  }

  /** The header of such an entry has another order hash than the log's. */
  @Test
  void aLiarThatMakesALegacyHeightOfContainmentVersion2ContradictsTheOrder() {
    createHistory(ObjectHistory.OTHER_DIGEST, 2);
    ResultHeader.Builder legacyHeader =
        history.getHeader(1).setStateRoot(ObjectHistory.OTHER_DIGEST);
    history = new ObjectHistory(history.cluster, 0, 1, /* isolatesRequests= */ true);
    int attesterCount = chain.getRoster().getMaxFaulty() + 1;

    assertThat(checkClaim(history.proveContradiction(HOST, legacyHeader, attesterCount)))
        .isEqualTo(OfferStatus.OFFER_STATUS_ACCEPTED);
  }

  @Test
  void aFalseAccusationIsRejected() throws Exception {
    createHistory(ByteString.EMPTY, 0);
    Evidence.Builder evidence = history.proveWrongRoot(HOST).toBuilder();
    evidence.getWrongExecutionBuilder().setDisputed(history.signHeader(HOST, history.getHeader(4)));
    assertThat(checkClaim(evidence.build())).isEqualTo(OfferStatus.OFFER_STATUS_REJECTED);
  }

  private void createHistory(ByteString jarDigest, int containmentVersion) {
    TestCluster cluster =
        ObjectHistory.createClusterBuilder()
            .customizeGenesis(
                genesis ->
                    genesis
                        .getServiceBuilder()
                        .setJarDigest(jarDigest)
                        .setContainmentVersion(containmentVersion))
            .build();
    history = new ObjectHistory(cluster, 0, 1);
    chain = new EpochChain(cluster.getIdentity());
    verifier = new EvidenceVerifier(cluster.getIdentity(), _ -> Optional.of(new CounterService()));
  }

  /** Disputes height 1, whose start state is empty. */
  private Evidence buildUncheckedEvidence() {
    ExecutionInput input = history.inputs.getFirst();
    return Evidence.newBuilder()
        .setWrongExecution(
            WrongExecution.newBuilder()
                .setDisputed(
                    history.signHeader(
                        HOST, history.getHeader(1).setStateRoot(ObjectHistory.OTHER_DIGEST)))
                .addEntries(input.entry())
                .addBatches(input.batch())
                .addConfigs(input.clients().getConfig())
                .setStateProof(new ProofRecorder(ObjectState.EMPTY).encodeProof())
                .setExpectedHeaderDigest(
                    Digests.computeDigest(Purpose.RESULT_HEADER, history.getHeader(1).build())))
        .build();
  }

  private OfferStatus checkClaim(Evidence evidence) {
    ClaimedEvidence delivery =
        ClaimedEvidence.newBuilder()
            .setClaim(
                EvidenceVerifier.createClaim(evidence, chain.getRoster())
                    .setEvidenceDigest(MessageDigests.hashEvidence(evidence)))
            .setEvidence(evidence.toByteString())
            .build();
    return ClaimCheck.checkClaim(
            verifier, chain, GlobalState.getDefaultInstance(), /* groups= */ List.of(), delivery)
        .status();
  }
}
