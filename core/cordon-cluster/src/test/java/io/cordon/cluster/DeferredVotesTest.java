package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cluster.state.DomainBlock;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.PayloadSection;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The group has four members, so three votes order a batch. */
class DeferredVotesTest {
  private final LogDriver driver = LogDriver.startGroup(4, 1, 4);
  private final List<Member> members = driver.getMembers(0);
  private final Batch batch = driver.createBatch(0, members.getFirst());

  @ParameterizedTest
  @CsvSource({"1000, 0", "1001, 1", "1101, 2", "1201, 3", "86400000, 3"})
  void aVoteWaitsUntilLogTimeIsWithinASecondOrForThreeCommits(
      long leadMs, int expectedCommitCount) {
    driver.addVotes(batch, members.subList(1, 3));
    addBlock(leadMs, 1);
    driver.applyCommit();
    assertThat(driver.runUntil(this::isOrdered, 1_000))
        .isEqualTo(expectedCommitCount * driver.commitIntervalMs);
  }

  @Test
  void aWrongTimestampDelaysNoOtherVote() {
    driver.addVotes(batch, members.subList(1, 4));
    addBlock(60_000, 1);
    driver.applyCommit();
    assertThat(isOrdered()).isTrue();
  }

  @Test
  void aDomainAddsAtMostFourBlocksOfVotesToTheState() {
    int initialBytes = driver.machine.createSnapshot().state().size();
    for (int index = 0; index < 64; index++) {
      addBlock(60_000, driver.machine.getQuota(PayloadSection.VOTES));
    }
    int blockBytes = driver.extraBlocks.getFirst().payload().size();
    driver.applyCommit();
    assertThat(driver.machine.createSnapshot().state().size() - initialBytes)
        .isBetween(blockBytes, 4 * blockBytes);
  }

  private void addBlock(long leadMs, int voteCount) {
    Member voter = members.getFirst();
    Payload payload =
        Payload.newBuilder()
            .addAllVotes(Collections.nCopies(voteCount, LogDriver.createVote(batch, voter)))
            .build();
    driver.extraBlocks.add(
        new DomainBlock(
            voter.getDomain(),
            driver.clusterState.getCommitIndex(),
            driver.logTimeMs + driver.commitIntervalMs + leadMs,
            /* equivocation= */ false,
            payload.toByteString()));
  }

  private boolean isOrdered() {
    return driver.entries.stream()
        .anyMatch(entry -> entry.getBatchDigest().equals(MessageDigests.hashBatch(batch)));
  }
}
