package io.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.manager.ServiceCatalog;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.protocol.proto.Standing;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PreviousRetentionTest {
  private static final OperatorChange CHANGE =
      OperatorChange.newBuilder()
          .addActions(
              OperatorAction.newBuilder()
                  .setSetService(ServiceVersion.newBuilder().setName(PrescriptionService.NAME)))
          .build();

  private final Standing.Builder standing =
      Standing.newBuilder()
          .setProtocolVersion(3)
          .setService(ServiceVersion.newBuilder().setName(PrescriptionService.NAME));

  @Test
  void aVersionWithoutARetentionCountsAsARetentionOfZero() {
    assertThat(prepareChange(false))
        .isEqualTo(CHANGE.toBuilder().setPreviousRetentionMs(0).build());
  }

  @Test
  void theActiveRetentionIsAddedFromProtocolVersion3() {
    standing.getServiceBuilder().setRevision(1);
    assertThat(prepareChange(false).getPreviousRetentionMs())
        .isEqualTo(Duration.ofDays(365).toMillis());
    standing.setProtocolVersion(2);
    assertThat(prepareChange(false)).isEqualTo(CHANGE);
  }

  @Test
  void aLongerRetentionUnderProtocolVersion2NeedsForce() {
    Standing active = standing.setProtocolVersion(2).build();
    OperatorChange.Builder change = CHANGE.toBuilder();
    change.getActionsBuilder(0).getSetServiceBuilder().setRevision(1);
    ServiceCatalog services = new ServiceCatalog(null);
    assertThatThrownBy(() -> PreviousRetention.addToChange(change.build(), active, services, false))
        .hasMessageContaining("set_protocol_version: 3");
    assertThat(PreviousRetention.addToChange(change.build(), active, services, true))
        .isEqualTo(change.build());
  }

  @Test
  void aMissingJarNeedsForce() {
    standing.getServiceBuilder().setJarDigest(ByteString.copyFrom(new byte[Digests.DIGEST_BYTES]));
    assertThatThrownBy(() -> prepareChange(false)).hasMessageContaining("--service-jar");
    assertThat(prepareChange(true)).isEqualTo(CHANGE);
  }

  private OperatorChange prepareChange(boolean force) {
    return PreviousRetention.addToChange(CHANGE, standing.build(), new ServiceCatalog(null), force);
  }
}
