package io.cordon.operations.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.manager.ServiceCatalog;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.ServiceVersion;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PreviousRetentionTest {
  private static final OperatorChange CHANGE =
      OperatorChange.newBuilder()
          .addActions(
              OperatorAction.newBuilder()
                  .setSetService(ServiceVersion.newBuilder().setName(PrescriptionService.NAME)))
          .build();

  private final GlobalState.Builder globalState =
      GlobalState.newBuilder()
          .setService(ServiceVersion.newBuilder().setName(PrescriptionService.NAME));

  @Test
  void aVersionWithoutARetentionCountsAsARetentionOfZero() {
    assertThat(prepareChange(false))
        .isEqualTo(CHANGE.toBuilder().setPreviousRetentionMs(0).build());
  }

  @Test
  void theActiveRetentionIsAdded() {
    globalState.getServiceBuilder().setRevision(1);
    assertThat(prepareChange(false).getPreviousRetentionMs())
        .isEqualTo(Duration.ofDays(365).toMillis());
  }

  @Test
  void aMissingJarNeedsForce() {
    globalState
        .getServiceBuilder()
        .setJarDigest(ByteString.copyFrom(new byte[Digests.DIGEST_BYTES]));
    assertThatThrownBy(() -> prepareChange(false)).hasMessageContaining("--service-jar");
    assertThat(prepareChange(true)).isEqualTo(CHANGE);
  }

  /** The log keeps the horizon of deleted entries only if the change states the retention. */
  @Test
  @ExpectedFailure(
      reason = "set_service with --force and without the active jar can revive deleted entries",
      messagePattern = "the change has previous_retention_ms")
  void aForcedChangeWithoutTheActiveJarKeepsDeletedEntriesDeleted() {
    globalState
        .getServiceBuilder()
        .setJarDigest(ByteString.copyFrom(new byte[Digests.DIGEST_BYTES]));

    assertThat(prepareChange(true).hasPreviousRetentionMs())
        .as("the change has previous_retention_ms")
        .isTrue();
  }

  private OperatorChange prepareChange(boolean force) {
    return PreviousRetention.addToChange(
        CHANGE, globalState.build(), new ServiceCatalog(null), force);
  }
}
