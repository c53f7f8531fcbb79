package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.Bundles;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Bundle;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two members and two learners in four domains: a batch needs the vote of one learner. */
class StaleBundleVoteTest {
  private final LogDriver driver = LogDriver.startGroup(4, 1, 2);
  private final Member learner = driver.clusterState.getGroup(0).getCandidates(0);
  private final Batch batch = driver.createBatch(0, driver.getMembers(0).getFirst());
  private final Bundle bundle =
      Bundle.newBuilder()
          .addBatches(Bundles.describeBatch(batch, MessageDigests.hashBatch(batch)))
          .build();

  @Test
  void anEarlyVoteCountsWhileItsLearnerStays() {
    addVote(learner);
    driver.runFor(500);

    assertThat(commitBundle()).contains(MessageDigests.hashBatch(batch));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEarlyVoteDoesNotCountForTheNextLearnerOnItsHost(boolean isComplete) {
    driver.joinFilter = _ -> isComplete;
    addVote(learner);
    driver.getPayload(learner.getDomain()).addResignedReplicaIds(learner.getReplicaId());
    driver.runFor(500);
    Member next = Views.findReplicaOn(driver.clusterState.getGroup(0), learner.getHost());
    assertThat(next.getReplicaId()).isNotEqualTo(learner.getReplicaId());
    assertThat(Views.listHolders(driver.clusterState.getGroup(0)).contains(next))
        .isEqualTo(isComplete);

    assertThat(commitBundle()).doesNotContain(MessageDigests.hashBatch(batch));
  }

  /** The vote and the joins travel in different blocks, which can be committed in either order. */
  @Test
  void aLateVoteDoesNotCountForTheNextLearnerOnItsHost() {
    driver.getPayload(learner.getDomain()).addResignedReplicaIds(learner.getReplicaId());
    driver.runFor(500);
    Member next = Views.findReplicaOn(driver.clusterState.getGroup(0), learner.getHost());
    assertThat(next.getReplicaId()).isNotEqualTo(learner.getReplicaId());
    assertThat(Views.listHolders(driver.clusterState.getGroup(0))).contains(next);
    addVote(learner);

    assertThat(commitBundle())
        .as("batches ordered with the retired learner's vote")
        .doesNotContain(MessageDigests.hashBatch(batch));
  }

  /** Returns the digests of all ordered batches. */
  private List<ByteString> commitBundle() {
    driver.getMembers(0).forEach(this::addVote);
    driver.getPayload(driver.getMemberDomains(0).getFirst()).addBundles(bundle);
    driver.applyCommit();
    return driver.entries.stream().map(OrderEntry::getBatchDigest).toList();
  }

  private void addVote(Member voter) {
    driver
        .getPayload(voter.getDomain())
        .addBundleVotesBuilder()
        .setHost(voter.getHost())
        .setBundleDigest(Bundles.hashBundle(bundle))
        .setSerialSum(ReplicaIds.getSerial(voter.getReplicaId()))
        .setBatchMask(1);
  }
}
