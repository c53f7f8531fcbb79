package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.StateRecord;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Bundles;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.PayloadSection;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Bundle;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Payload;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two shards of seven members in seven domains: a batch needs five votes. */
class BundleVoteTest {
  private final LogDriver driver =
      new LogDriver(TestCluster.newBuilder().setDomains(7, 1).setObjects(2, 7));
  private final List<Batch> batches =
      List.of(
          driver.createBatch(0, driver.getMembers(0).getFirst()),
          driver.createBatch(1, driver.getMembers(1).getFirst()));
  private final Bundle bundle =
      Bundle.newBuilder()
          .addAllBatches(
              batches.stream()
                  .map(batch -> Bundles.describeBatch(batch, MessageDigests.hashBatch(batch)))
                  .toList())
          .build();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 8})
  void votesCountForTheBatchesOfTheirMaskEvenIfTheyPrecedeTheBundle(int delayCommitCount) {
    IntStream.range(0, 5).forEach(host -> addVote(host, host, host == 0 ? 0b10 : -1));
    driver.runFor(delayCommitCount * driver.commitIntervalMs);
    driver.machine =
        ClusterStateMachine.restoreSnapshot(
            driver.cluster.getIdentity(), driver.machine.createSnapshot().state());
    driver.getPayload(6).addBundles(bundle);
    driver.applyCommit();

    assertThat(driver.entries)
        .extracting(OrderEntry::getBatchDigest)
        .containsExactly(MessageDigests.hashBatch(batches.get(1)));
  }

  @Test
  void votesDoNotCountForAnotherListOfBatches() {
    IntStream.range(0, 7).forEach(host -> addVote(host, host, 0b11));
    driver
        .getPayload(6)
        .addBundles(
            bundle.toBuilder()
                .setBatches(
                    0, bundle.getBatches(0).toBuilder().setBatchDigest(LogDriver.WRONG_ROOT)));
    driver.runFor(1_000);

    assertThat(driver.entries).isEmpty();
    assertThat(
            Messages.parseTrusted(StateRecord.parser(), driver.machine.createSnapshot().state())
                .getBundlesList())
        .as("bundles after their lifetime")
        .isEmpty();
  }

  @Test
  void aDomainCannotVoteForTheHostsOfOthers() {
    driver.getPayload(6).addBundles(bundle);
    IntStream.range(0, 7).forEach(host -> addVote(6, host, 0b11));
    driver.runFor(1_000);

    assertThat(driver.entries).isEmpty();
  }

  @Test
  void aValidatorMergesTheVotesOfOneHostForABundle() {
    Payload.Builder submission = Payload.newBuilder();
    for (int index = 0; index < 2; index++) {
      submission
          .addVotesBuilder()
          .setReplicaId(getReplicaId(index, 3))
          .setBundleDigest(Bundles.hashBundle(bundle))
          .setBundleIndex(index);
    }
    PayloadQueue queue = new PayloadQueue();
    queue.addPayload(3, submission.build());
    addVote(3, 3, 0b11);

    assertThat(Messages.parseTrusted(Payload.parser(), queue.takePayload(driver.machine)))
        .isEqualTo(driver.getPayload(3).build());
  }

  @Test
  void aBacklogFillsEachBlockUpToTheQuotaUntilTheVotersRepeatIt() {
    int quota = driver.machine.getQuota(PayloadSection.BUNDLE_VOTES);
    PayloadQueue queue = new PayloadQueue();
    for (int bundleIndex = 0; bundleIndex < quota * Bundles.LIFETIME_ROUNDS; bundleIndex++) {
      Payload.Builder submission = Payload.newBuilder();
      for (int index = 0; index < 8; index++) {
        submission
            .addVotesBuilder()
            .setBundleDigest(ByteString.copyFromUtf8("%32d".formatted(bundleIndex)))
            .setBundleIndex(index);
      }
      queue.addPayload(3, submission.build());
    }

    List<Integer> voteCounts = new ArrayList<>();
    while (!queue.isEmpty()) {
      voteCounts.add(
          Messages.parseTrusted(Payload.parser(), queue.takePayload(driver.machine))
              .getBundleVotesCount());
    }

    assertThat(voteCounts.removeLast()).isZero();
    assertThat(voteCounts).hasSize(Bundles.LIFETIME_ROUNDS).containsOnly(quota / 2);
  }

  private void addVote(int domain, int host, int batchMask) {
    driver
        .getPayload(domain)
        .addBundleVotesBuilder()
        .setHost(host)
        .setBundleDigest(Bundles.hashBundle(bundle))
        .setSerialSum(
            IntStream.range(0, 2)
                .filter(shard -> (batchMask >> shard & 1) != 0)
                .mapToLong(shard -> ReplicaIds.getSerial(getReplicaId(shard, host)))
                .sum())
        .setBatchMask(batchMask);
  }

  private long getReplicaId(int shard, int host) {
    return Views.findByHost(driver.getMembers(shard), host).getReplicaId();
  }
}
