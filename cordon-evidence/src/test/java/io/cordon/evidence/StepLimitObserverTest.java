package io.cordon.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import io.cordon.evidence.proto.ClaimedEvidence;
import io.cordon.evidence.proto.OfferStatus;
import io.cordon.execution.CachingService;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.GlobalState;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** The evidence comes from an accuser that has skipped the check. */
class StepLimitObserverTest {
  private static final int HOST = 2;

  private final TestCluster cluster = ObjectHistory.createClusterBuilder().build();
  private final ObjectHistory history = new ObjectHistory(cluster, 0, 1);
  private final EpochChain chain = new EpochChain(cluster.getIdentity());
  private final EvidenceVerifier verifier =
      new EvidenceVerifier(cluster.getIdentity(), _ -> Optional.of(new CachingCounter(() -> {})));
  private boolean nearStepLimit;

  @Test
  void aLieWithinTheLimitsIsCorroborated() throws Exception {
    assertThat(checkClaim(history.proveWrongRoot(HOST)))
        .isEqualTo(OfferStatus.OFFER_STATUS_ACCEPTED);
  }

  @Test
  void aRequestNearTheLimitPreventsCorroborationButNotTheVerificationOfARecord() throws Exception {
    nearStepLimit = true;
    Evidence evidence = history.proveWrongRoot(HOST);

    assertThat(checkClaim(evidence)).isEqualTo(OfferStatus.OFFER_STATUS_REJECTED);
    assertThat(verifier.verifyEvidence(evidence, chain).accusedHost()).isEqualTo(HOST);
  }

  @Test
  void aFalseAccusationIsRejected() throws Exception {
    Evidence.Builder evidence = history.proveWrongRoot(HOST).toBuilder();
    evidence.getWrongExecutionBuilder().setDisputed(history.signHeader(HOST, history.getHeader(4)));

    assertThat(checkClaim(evidence.build())).isEqualTo(OfferStatus.OFFER_STATUS_REJECTED);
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

  private final class CachingCounter implements CachingService {
    private final Runnable onRequest;

    CachingCounter(Runnable onRequest) {
      this.onRequest = onRequest;
    }

    @Override
    public String getName() {
      return "counter";
    }

    @Override
    public byte[] execute(ServiceContext context, byte[] payload) {
      onRequest.run();
      return new CounterService().execute(context, payload);
    }

    @Override
    public byte[] executeWithRetry(
        ServiceContext context, byte[] payload, Predicate<RuntimeException> prepareRetry) {
      return execute(context, payload);
    }

    @Override
    public Service observeSteps(Runnable onNearStepLimit) {
      return nearStepLimit ? new CachingCounter(onNearStepLimit) : this;
    }
  }
}
