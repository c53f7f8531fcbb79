package io.cordon.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.evidence.proto.ClaimedEvidence;
import io.cordon.evidence.proto.OfferStatus;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ProofRecorder;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.WrongExecution;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A host accuses itself, with empty heights under settings that it has invented. */
class InventedServiceTest {
  private final TestCluster cluster = ObjectHistory.createClusterBuilder().build();
  private final AtomicInteger resolvedCount = new AtomicInteger();

  @Test
  void serviceVersionThatNoOperatorChangeCanHoldIsNotExecuted() {
    ClaimCheck check = checkAccusation(/* heightCount= */ 1, /* settingCount= */ 20_000);

    assertThat(check.isHostile()).isTrue();
    assertThat(resolvedCount).hasValue(0);
  }

  @Test
  void manyHeightsUnderManySettingsAreNotExecuted() {
    ClaimCheck check = checkAccusation(/* heightCount= */ 1_000, /* settingCount= */ 5_000);

    assertThat(check.isHostile()).isTrue();
    assertThat(resolvedCount).hasValue(0);
  }

  @Test
  void longestRangeUnderOrdinarySettingsAndOneHeightUnderManyAreExecuted() {
    checkAccusation(EvidenceLimits.MAX_ORDER_ENTRIES, /* settingCount= */ 20);
    checkAccusation(/* heightCount= */ 1, /* settingCount= */ 5_000);

    assertThat(resolvedCount).hasValue(EvidenceLimits.MAX_ORDER_ENTRIES + 1);
  }

  private ClaimCheck checkAccusation(int heightCount, int settingCount) {
    Evidence evidence = createEvidence(heightCount, settingCount);
    EvidenceVerifier verifier =
        new EvidenceVerifier(
            cluster.getIdentity(),
            version -> {
              resolvedCount.incrementAndGet();
              return CounterService.RESOLVER.findService(version);
            });
    ClaimCheck check =
        ClaimCheck.checkClaim(
            verifier,
            cluster.getIdentity().getKnownChain(),
            GlobalState.getDefaultInstance(),
            List.of(),
            ClaimedEvidence.newBuilder()
                .setClaim(
                    Corroboration.newBuilder()
                        .setEvidenceDigest(MessageDigests.hashEvidence(evidence)))
                .setEvidence(evidence.toByteString())
                .build());
    assertThat(check.status()).isEqualTo(OfferStatus.OFFER_STATUS_REJECTED);
    return check;
  }

  private Evidence createEvidence(int heightCount, int settingCount) {
    ExecutionConfig.Builder config = cluster.getIdentity().getInitialConfig().toBuilder();
    for (int index = 0; index < settingCount; index++) {
      config.getServiceBuilder().addSettingsBuilder().setName("s" + index);
    }
    ByteString configDigest =
        new ClientDirectory(cluster.getGenesis(), config.build()).getConfigDigest();
    ObjectHistory history = new ObjectHistory(cluster, 0, 1);
    WrongExecution.Builder execution =
        WrongExecution.newBuilder()
            .addConfigs(config)
            .setStart(
                history.signHeader(
                    0, history.getHeader(1).setStateRoot(ObjectState.EMPTY.getRoot())))
            .setStateProof(new ProofRecorder(ObjectState.EMPTY).encodeProof())
            .setExpectedHeaderDigest(ObjectHistory.OTHER_DIGEST);
    ByteString orderHash = history.getHeader(1).getOrderHash();
    for (int index = 0; index < heightCount; index++) {
      OrderEntry entry =
          OrderEntry.newBuilder()
              .setHeight(2 + index)
              .setPreviousOrderHash(orderHash)
              .setBatchDigest(MessageDigests.hashBatch(Batch.getDefaultInstance()))
              .setConfigDigest(configDigest)
              .build();
      orderHash = MessageDigests.hashOrderEntry(entry);
      execution.addEntries(entry).addBatches(Batch.getDefaultInstance());
    }
    execution.setDisputed(
        history.signHeader(
            0, history.getHeader(2).setHeight(1 + heightCount).setOrderHash(orderHash)));
    return Evidence.newBuilder().setWrongExecution(execution).build();
  }
}
