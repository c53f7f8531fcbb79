package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cluster.state.ReplicaIds;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.ManagementRecord;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VacancyScheduleTest {
  private static final int SHARD_COUNT = 12;

  /** All groups have the same domains, so their candidates compete for the same transfer slots. */
  @Test
  void theOldestVacancyGetsTheNextTransferSlot() {
    List<Integer> domains = IntStream.range(0, 7).boxed().toList();
    LogDriver driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setDomains(domains.size() + 1, 1)
                .setObjects(SHARD_COUNT, domains.size())
                .setParameters(Limits.DEFAULT_PARAMETERS.toBuilder().setCopyCount(1).build())
                .customizeGenesis(
                    genesis ->
                        genesis
                            .getObjectsBuilderList()
                            .forEach(spec -> spec.addAllPinnedDomains(domains))));
    driver.runFor(6_000);
    driver.transferMs = 1_500;
    // A tie would favor the lowest index.
    List<Integer> shards = IntStream.range(0, SHARD_COUNT).boxed().toList().reversed();

    for (int shard : shards) {
      driver.getMembers(shard).stream()
          .filter(member -> member.getDomain() == 0)
          .forEach(member -> driver.getPayload(0).addResignedReplicaIds(member.getReplicaId()));
      driver.applyCommit();
    }
    driver.runFor(5_000);

    assertThat(
            driver.records.stream()
                .filter(ManagementRecord::hasCandidateChange)
                .map(record -> record.getCandidateChange().getCandidate().getReplicaId())
                .map(ReplicaIds::getShard)
                .distinct())
        .containsExactlyElementsOf(shards);
  }

  @Test
  void theFifthAttemptAddsFDomainsAndOneForEachMissedAttempt() throws InvalidMessageException {
    LogDriver driver = LogDriver.startGroupWithLearners(40, 1, 7, 0);
    driver.joinFilter = _ -> false;
    driver.progressFilter = _ -> true;
    driver.silentDomains.addAll(driver.getRanking(0).subList(0, 2));
    driver.runUntil(() -> driver.getMembers(0).size() < 7, 10_000);

    driver.runFor(23_000);

    int vacancyCount = 7 - driver.getMembers(0).size();
    assertThat(driver.clusterState.getGroup(0).getCandidatesCount())
        .isEqualTo(vacancyCount + 13 + 4);
  }
}
