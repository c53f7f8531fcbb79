package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cluster.proto.StateRecord;
import io.cordon.cluster.state.ComplaintLevel;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ComplaintsTest {
  private final LogDriver driver = LogDriver.startGroup(13, 1, 13);
  private final Member accused =
      driver.getMembers(0).stream()
          .filter(member -> member.getDomain() == 0)
          .findFirst()
          .orElseThrow();

  @ParameterizedTest
  @CsvSource({
    "0, 4, NONE",
    "0, 5, SUBSTITUTE",
    "0, 6, SUBSTITUTE",
    "0, 7, PURGATORY",
    "2, 6, DISPLACE",
    "4, 4, NONE",
    "4, 5, DISPLACE"
  })
  void theLevelFollowsTheNumberOfComplainingDomains(
      int silentCount, int complaintCount, ComplaintLevel expected) {
    IntStream.range(13 - silentCount, 13).forEach(driver.silentDomains::add);
    driver.runFor(5_000);

    for (int repeat = 0; repeat < 3; repeat++) {
      driver.addComplaints(accused, complaintCount);
      driver.applyCommit();
    }

    assertThat(getLevel()).isEqualTo(expected);
  }

  @Test
  void complaintsLapseAfterOneToTwoPeriods() {
    driver.addComplaints(accused, 5);
    driver.applyCommit();

    assertThat(driver.runUntil(() -> getLevel() == ComplaintLevel.NONE, 40_000))
        .isBetween(16_000L, 32_000L);
  }

  @Test
  void theComplaintOfAnExcludedDomainDoesNotCount() {
    driver.addComplaints(accused, 4);
    driver.addCorroborations(List.of(5, 6, 7, 8, 9), /* accusedHost= */ 1);
    driver.runFor(300);

    assertThat(getLevel()).isEqualTo(ComplaintLevel.NONE);
  }

  @Test
  void earlierComplaintsDoNotBecomeAMajorityThroughAnExclusion() {
    driver.addComplaints(accused, 6);
    driver.runFor(5_000);
    driver.addCorroborations(List.of(5, 6, 7, 8, 9), /* accusedHost= */ 11);
    driver.addCorroborations(List.of(5, 6, 7, 8, 9), /* accusedHost= */ 12);
    driver.runFor(300);
    assertThat(driver.getPurgatoryHosts()).isEmpty();

    driver.addComplaints(accused, 6);
    driver.runFor(300);
    assertThat(driver.getPurgatoryHosts()).containsExactly(accused.getHost());
  }

  private ComplaintLevel getLevel() {
    return Messages.parseTrusted(StateRecord.parser(), driver.machine.createSnapshot().state())
        .getGroups(0)
        .getMembersList()
        .stream()
        .filter(record -> record.getMember().equals(accused))
        .map(record -> ComplaintLevel.values()[record.getComplaintLevel()])
        .findFirst()
        .orElseThrow();
  }
}
