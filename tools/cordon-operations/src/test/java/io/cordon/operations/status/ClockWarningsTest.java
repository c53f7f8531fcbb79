package io.cordon.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.HostStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ClockWarningsTest {
  private final Roster roster = TestCluster.newBuilder().setDomains(4, 1).build().getRoster();

  @Test
  void oppositeOffsetsHaveSeparateWarnings() {
    assertThat(listWarnings(0, -20, 86_400, 0))
        .containsExactly(
            "the clocks of " + getHostName(2) + " are 86400 s ahead of log time",
            "the clocks of " + getHostName(1) + " are 20 s behind log time");
  }

  @Test
  void namedHostsWithDifferentOffsetsHaveARange() {
    assertThat(listWarnings(-3_600, -20, 0, 0))
        .containsExactly(
            "the clocks of %s %s are 20 to 3600 s behind log time"
                .formatted(getHostName(0), getHostName(1)));
  }

  @Test
  void onlyAMajorityThatIsAheadSuggestsConfirmTime() {
    assertThat(listWarnings(60, 60, -60, 0))
        .hasSize(2)
        .noneMatch(warning -> warning.contains("confirm_time"));
    assertThat(listWarnings(60, 60, 86_400, 0))
        .containsExactly(
            "the clocks of 3 hosts are 60 s ahead of log time; if they are right, operators must sign confirm_time");
  }

  private String getHostName(int host) {
    return roster.getHost(host).getName();
  }

  private List<String> listWarnings(long... offsetSeconds) {
    Map<Integer, HostStatus> statuses = new TreeMap<>();
    for (int host = 0; host < offsetSeconds.length; host++) {
      statuses.put(
          host, HostStatus.newBuilder().setClockOffsetMs(offsetSeconds[host] * 1_000).build());
    }
    return ClockWarnings.listWarnings(roster, statuses, /* localOffsetMs= */ 0);
  }
}
