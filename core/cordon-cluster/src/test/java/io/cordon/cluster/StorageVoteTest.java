package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cluster.ordering.Ordering;
import io.cordon.cluster.state.VoteTallies;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.Member;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group of four in 19 domains: q is 3, and f is 6. */
class StorageVoteTest {
  private final LogDriver driver = LogDriver.startGroupWithLearners(19, 1, 4, 0);
  private final List<Member> members = driver.getMembers(0);
  private final Batch batch = driver.createBatch(0, members.getFirst());

  @BeforeEach
  void disableEndorsers() {
    driver.submitsEndorsements = false;
  }

  @Test
  void theVotesOfAllMembersOrderNoBatchWithoutFPlusTwoDomains() {
    driver.addVotes(batch, members);
    StorageVotes.addVotes(driver, batch, 3);
    driver.runFor(1_000);
    assertThat(isOrdered()).isFalse();

    StorageVotes.addVotes(driver, batch, 4);
    driver.applyCommit();
    assertThat(isOrdered()).isTrue();
  }

  @Test
  void aQuorumNeedsFPlusTwoDistinctDomainsWhoseVotesMayComeFirst() {
    StorageVotes.addVotes(driver, batch, 4);
    driver.applyCommit();
    driver.machine =
        ClusterStateMachine.restoreSnapshot(
            driver.cluster.getIdentity(), driver.machine.createSnapshot().state());
    driver.addVotes(batch, members.subList(0, 3));
    StorageVotes.addVotes(driver, batch, 4);
    StorageVotes.addVote(driver, batch, members.getFirst().getDomain());
    driver.runFor(1_000);
    assertThat(isOrdered()).isFalse();

    StorageVotes.addVote(driver, batch, StorageVotes.listOtherDomains(driver, 0).getLast());
    driver.applyCommit();
    assertThat(isOrdered()).isTrue();
    assertThat(driver.entries.getLast().getAuthenticated()).isTrue();
  }

  @Test
  void storageVotesDoNotReplaceAQuorum() {
    driver.addVotes(batch, members.subList(0, 2));
    StorageVotes.addVotes(driver, batch, 15);
    driver.runFor(1_000);
    assertThat(isOrdered()).isFalse();
  }

  @Test
  void aVacancyCountsAsAMissingVote() {
    driver.joinFilter = _ -> false;
    driver
        .getPayload(members.getLast().getDomain())
        .addResignedReplicaIds(members.getLast().getReplicaId());
    driver.applyCommit();
    assertThat(driver.getMembers(0)).hasSize(3);
    driver.addVotes(batch, driver.getMembers(0));
    driver.runFor(1_000);
    assertThat(isOrdered()).isFalse();

    StorageVotes.addVotes(driver, batch, 5);
    driver.applyCommit();
    assertThat(isOrdered()).isTrue();
  }

  @Test
  void theFeedNamesABatchPeriodicallyWhileItLacksOnlyStorageVotes() {
    driver.addVotes(driver.createBatch(0, members.getFirst()), members.subList(0, 2));
    driver.addVotes(batch, members.subList(0, 3));
    for (int index = 0; index <= 2 * Ordering.MAX_WAIT_COMMITS; index++) {
      driver.applyCommit();
      boolean isDue = index > 0 && index % Ordering.MAX_WAIT_COMMITS == 0;
      assertThat(driver.effects.update().getGroupsList())
          .flatMap(GroupUpdate::getUnderreplicatedBatchDigestsList)
          .isEqualTo(isDue ? List.of(MessageDigests.hashBatch(batch)) : List.of());
    }
  }

  @Test
  void inventedStorageVotesAreBoundedAndEvictNoOtherDomainsVote() {
    StorageVotes.addVotes(driver, batch, 5);
    driver.applyCommit();
    long itemCount = driver.machine.getMaxShardItemCount();
    for (int index = 0; index < 100; index++) {
      StorageVotes.addVote(
          driver,
          driver.createBatch(0, members.getFirst()),
          StorageVotes.listOtherDomains(driver, 0).getLast());
    }
    driver.applyCommit();
    assertThat(driver.machine.getMaxShardItemCount())
        .isEqualTo(itemCount + VoteTallies.MAX_EARLY_STORAGE_VOTES);

    driver.addVotes(batch, members.subList(0, 3));
    driver.applyCommit();
    assertThat(isOrdered()).isTrue();
  }

  private boolean isOrdered() {
    return driver.entries.stream()
        .anyMatch(entry -> entry.getBatchDigest().equals(MessageDigests.hashBatch(batch)));
  }
}
