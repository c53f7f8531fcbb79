package io.cordon.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.transport.DescriptorLimits.InboundLimits;
import org.junit.jupiter.api.Test;

class DescriptorLimitsTest {
  @Test
  void theLimitOfTheSystemdUnitReducesNothing() {
    assertThat(DescriptorLimits.computeInboundLimits(65_536, 400, 4_096))
        .isEqualTo(new InboundLimits(8_192, 4_096));
    assertThat(DescriptorLimits.computeServerConnections(65_536, 16_384)).isEqualTo(16_384);
  }

  @Test
  void inboundConnectionsLeaveRoomForFilesAndPeers() {
    assertThat(DescriptorLimits.computeInboundLimits(1_024, 4, 4_096))
        .isEqualTo(new InboundLimits(250, 250));
    assertThat(DescriptorLimits.computeServerConnections(1_024, 16_384)).isEqualTo(512);
  }

  @Test
  void aLimitThatIsTooLowForTheRosterNamesTheNeededOne() {
    assertThat(DescriptorLimits.findManagerShortage(1_024, 128)).isEmpty();
    assertThat(DescriptorLimits.findManagerShortage(2_112, 400)).isEmpty();
    assertThat(DescriptorLimits.findManagerShortage(1_024, 400).orElseThrow())
        .contains("1024", "2112", "ulimit -n");
  }
}
