package io.cordon.operations.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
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
    assertThat(prepareChange(null)).isEqualTo(CHANGE.toBuilder().setPreviousRetentionMs(0).build());
  }

  @Test
  void theActiveRetentionIsAdded() {
    globalState.getServiceBuilder().setRevision(1);
    assertThat(prepareChange(null).getPreviousRetentionMs())
        .isEqualTo(Duration.ofDays(365).toMillis());
  }

  /** The log keeps the horizon of deleted entries only if the change states the retention. */
  @Test
  void aChangeWithoutTheActiveJarNeedsAStatedRetention() {
    globalState
        .getServiceBuilder()
        .setJarDigest(ByteString.copyFrom(new byte[Digests.DIGEST_BYTES]));

    assertThatThrownBy(() -> prepareChange(null))
        .hasMessageContainingAll("--service-jar", "--previous-retention-ms");
    assertThatThrownBy(() -> prepareChange(-1L)).hasMessageContaining("at least 0");
    assertThat(prepareChange(5L)).isEqualTo(CHANGE.toBuilder().setPreviousRetentionMs(5).build());
  }

  @Test
  void aStatedRetentionCannotOverrideAKnownOne() {
    assertThatThrownBy(() -> prepareChange(5L)).hasMessageContaining("the active version has 0");
  }

  private OperatorChange prepareChange(Long statedMs) {
    return PreviousRetention.addToChange(
        CHANGE, globalState.build(), new ServiceCatalog(null), statedMs);
  }
}
