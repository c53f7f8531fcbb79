package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.cluster.ordering.PackedVotes;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Batches;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.PayloadLimits;
import io.cordon.protocol.PayloadSection;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Vote;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PayloadQueueTest {
  private final LogDriver driver = LogDriver.startGroup(13, 1, 7);
  private final PayloadLimits limits = driver.cluster.getIdentity().getPayloadLimits();
  private final Roster roster = driver.cluster.getRoster();

  private final PayloadQueue queue = new PayloadQueue();

  @Test
  void everyFieldOfABlockHasAQuota() {
    // The votes have two fields, and whole operator changes are not read from a block.
    assertThat(Payload.getDescriptor().getFields()).hasSize(PayloadSection.values().length + 2);
  }

  @Test
  void aDomainThatEveryShardPinsCanReportAllItsReplicasInNineRounds() {
    TestCluster cluster =
        TestCluster.newBuilder()
            .setDomains(40, 1)
            .setObjects(300, 7)
            .setCapacity(300)
            .customizeGenesis(
                genesis ->
                    genesis.getObjectsBuilderList().forEach(shard -> shard.addPinnedDomains(0)))
            .build();

    int quota =
        cluster
            .getIdentity()
            .getPayloadLimits()
            .getQuota(PayloadSection.CHECKPOINT_REPORTS, cluster.getRoster());

    assertThat(9 * quota).isGreaterThanOrEqualTo(300);
  }

  @Test
  void duplicatesAreDroppedWhileQueuedAndAcceptedAfterwards() throws InvalidMessageException {
    Payload payload = createVotes(1, 3).addResignedReplicaIds(7).build();
    for (int repeat = 0; repeat < 2; repeat++) {
      queue.addPayload(0, payload);
      queue.addPayload(1, payload);
      assertThat(takePayload()).isEqualTo(PackedVotes.packVotes(payload));
      assertThat(queue.isEmpty()).isTrue();
    }
  }

  @Test
  void aFloodingProposerIsBoundedAndDelaysNeitherOtherProposersNorOtherSections()
      throws InvalidMessageException {
    queue.addPayload(
        0, createVotes(1, 100_000).addJoins(Join.newBuilder().setReplicaId(1)).build());
    queue.addPayload(1, createVotes(2, 90).build());
    assertThat(queue.getItemCount()).isLessThan(6_000);
    Payload payload = takePayload();
    assertThat(PackedVotes.listVotes(payload))
        .filteredOn(vote -> vote.getReplicaId() == 2)
        .hasSize(90);
    assertThat(payload.getJoinsList()).hasSize(1);
  }

  @Test
  void wrongRootsDoNotDelayTheCorroborationOfAnExclusion() throws InvalidMessageException {
    Payload.Builder flood = Payload.newBuilder();
    for (int height = 1; height <= 2_000; height++) {
      flood.addCorroborationsBuilder().getWrongRootBuilder().setHeight(height);
    }
    queue.addPayload(0, flood.build());
    Corroboration exclusion = Corroboration.newBuilder().setAccusedHost(5).build();
    queue.addPayload(0, Payload.newBuilder().addCorroborations(exclusion).build());
    assertThat(takePayload().getCorroborationsList()).contains(exclusion);
  }

  @Test
  void everySectionKeepsItsQuotaInAFullBlock() throws InvalidMessageException {
    Payload.Builder backlog = createVotes(1, 2_000);
    for (int i = 0; i < 500; i++) {
      backlog.addComplaintReplicaIds(i).addJoinsBuilder().setReplicaId(i);
    }
    queue.addPayload(0, backlog.build());

    Payload payload = takePayload();

    assertThat(PackedVotes.listVotes(payload))
        .hasSize(limits.getQuota(PayloadSection.VOTES, roster));
    assertThat(payload.getJoinsList()).hasSize(limits.getQuota(PayloadSection.JOINS, roster));
    assertThat(payload.getComplaintReplicaIdsList())
        .hasSize(limits.getQuota(PayloadSection.COMPLAINTS, roster));
    assertThat(payload.getSerializedSize()).isLessThanOrEqualTo(limits.getMaxPayloadBytes(roster));
  }

  @Test
  void repeatsOfCountedVotesEnterNoBlock() throws InvalidMessageException {
    List<Member> members = driver.getMembers(0);
    Member learner = driver.clusterState.getGroup(0).getCandidates(0);
    Batch stalled = driver.createBatch(0, members.getFirst());
    driver.addVotes(stalled, List.of(members.getFirst(), learner));
    driver.applyCommit();
    for (Member voter : List.of(members.getFirst(), learner, members.getLast())) {
      Vote.Builder vote =
          Batches.createVote(stalled, MessageDigests.hashBatch(stalled))
              .setReplicaId(voter.getReplicaId());
      queue.addPayload(voter.getHost(), Payload.newBuilder().addVotes(vote).build());
    }

    assertThat(PackedVotes.listVotes(takePayload()))
        .extracting(Vote::getReplicaId)
        .containsExactly(members.getLast().getReplicaId());
  }

  @Test
  void aBacklogLosesTheItemsThatTheLogHasOvertaken() throws InvalidMessageException {
    List<Member> members = driver.getMembers(0);
    Member first = members.getFirst();
    Batch ordered = driver.createBatch(0, first);
    Batch tallied = driver.createBatch(0, first);
    Batch waiting = driver.createBatch(0, first);
    driver.addVotes(ordered, members.subList(1, 6));
    driver.addVotes(tallied, List.of(first));
    driver.applyCommit();
    Payload.Builder backlog =
        Payload.newBuilder()
            .addCheckpointReports(driver.createReport(first, 1, LogDriver.CORRECT_ROOT));
    Stream.of(ordered, tallied, waiting)
        .forEach(batch -> backlog.addVotes(LogDriver.createVote(batch, first)));
    queue.addPayload(0, createVotes(1, 500).build());
    takePayload();
    queue.addPayload(0, backlog.build());

    Payload payload = takePayload();
    assertThat(PackedVotes.listVotes(payload))
        .containsExactly(LogDriver.createVote(waiting, first));
    assertThat(payload.getCheckpointReportsList()).isEmpty();
  }

  private Payload takePayload() throws InvalidMessageException {
    Payload payload = Messages.parseMessage(Payload.parser(), queue.takePayload(driver.machine));
    limits.checkPayload(payload, roster);
    return payload;
  }

  @Test
  void aPayloadIsRejectedOneItemAboveAQuota() throws InvalidMessageException {
    Payload.Builder payload =
        Payload.newBuilder().addAllComplaintReplicaIds(Collections.nCopies(128, 1L));
    limits.checkPayload(payload.build(), roster);
    payload.addComplaintReplicaIds(1);
    assertThatThrownBy(() -> limits.checkPayload(payload.build(), roster))
        .hasMessageContaining("COMPLAINTS exceeds its quota");
  }

  private static Payload.Builder createVotes(long replicaId, int voteCount) {
    Payload.Builder payload = Payload.newBuilder();
    for (int i = 0; i < voteCount; i++) {
      payload
          .addVotesBuilder()
          .setReplicaId(replicaId)
          .setQueueKey(replicaId - 1)
          .setBatchDigest(LogDriver.createDigest(i));
    }
    return payload;
  }
}
