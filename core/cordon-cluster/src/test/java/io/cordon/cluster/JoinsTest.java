package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.CopyBinding;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.Member;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JoinsTest {
  private final LogDriver driver =
      LogDriver.startGroup(13, 1, 7, Limits.DEFAULT_PARAMETERS.toBuilder().setCopyCount(1).build());

  @Test
  void onlyAJoinOfTheBoundCopyWithTheCheckpointsOrderHashAndRootAdmits() {
    Member candidate = createVacancies(1).getFirst();

    for (Join.Builder join :
        List.of(
            driver.createJoin(0, candidate).clearCheckpointOrderHash(),
            driver.createJoin(0, candidate).setCheckpointStateRoot(LogDriver.WRONG_ROOT),
            driver.createJoin(0, candidate).setCheckpointOrderHash(LogDriver.WRONG_ROOT),
            driver.createJoin(0, candidate).setCopyId(1))) {
      submitJoin(candidate, join);
      assertThat(driver.getMembers(0)).hasSize(6);
      assertThat(driver.clusterState.getGroup(0).getCopyBindingsList())
          .extracting(CopyBinding::getCopyId)
          .containsExactly(candidate.getReplicaId());
    }
    submitJoin(candidate, driver.createJoin(0, candidate));

    assertThat(driver.getMembers(0)).hasSize(7);
    assertThat(driver.cluster.getIdentity().getVerificationCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"5, 7", "6, 6"})
  void aJoinNamesOneOfTheSixNewestCheckpoints(int laterCount, int expectedMemberCount) {
    Member candidate = createVacancies(1).getFirst();
    Join.Builder join = driver.createJoin(0, candidate);
    orderCheckpoints(laterCount);

    submitJoin(candidate, join.setHeight(driver.clusterState.getHead(0).getHeight()));

    assertThat(driver.getMembers(0)).hasSize(expectedMemberCount);
  }

  @Test
  void aJoinStaysArchivedUntilItsMemberHasReportedALaterCheckpoint() {
    Member candidate = createVacancies(1).getFirst();
    Join.Builder join = driver.createJoin(0, candidate);
    orderCheckpoints(2);
    driver.stallingDomains.add(candidate.getDomain());
    submitJoin(candidate, join.setHeight(driver.clusterState.getHead(0).getHeight()));
    assertThat(driver.effects.acceptedRecords())
        .extracting(accepted -> accepted.record().getJoin())
        .containsExactly(join.build());

    orderCheckpoints(2);
    assertThat(driver.machine.isCurrentRecord(join.getReplicaId(), join.getCheckpointHeight()))
        .isTrue();
    driver.stallingDomains.clear();
    driver.applyCommit();
    assertThat(driver.machine.isCurrentRecord(join.getReplicaId(), join.getCheckpointHeight()))
        .isFalse();
    assertThat(
            driver.machine.isCurrentRecord(
                join.getReplicaId(), driver.getLatestCheckpoint(0).getHeight()))
        .isTrue();
  }

  private List<Member> createVacancies(int vacancyCount) {
    driver.transferMs = 1_000_000;
    driver.silentDomains.addAll(driver.getMemberDomains(0).subList(0, vacancyCount));
    driver.runFor(4_500);
    return driver.clusterState.getGroup(0).getCandidatesList();
  }

  private void submitJoin(Member candidate, Join.Builder join) {
    driver.getPayload(candidate.getDomain()).addJoins(join);
    driver.applyCommit();
  }

  private void orderCheckpoints(int checkpointCount) {
    for (int i = 0; i < checkpointCount; i++) {
      driver.runFor(1_000);
      driver.orderBatch(0);
      driver.runFor(200);
    }
  }
}
