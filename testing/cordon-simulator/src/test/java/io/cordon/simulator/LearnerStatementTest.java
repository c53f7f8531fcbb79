package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Batches;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Bundle;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Vote;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.proto.ReplicaMessage;
import io.cordon.replica.proto.StoredEntry;
import io.cordon.simulator.faults.FaultyServices;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A learner's reports are evidence, and its votes count only for what it has stored and checked.
 */
class LearnerStatementTest {
  private static final ByteString WRONG_DIGEST =
      ByteString.copyFrom(new byte[Digests.DIGEST_BYTES]);

  /** The load does not use this client. */
  private static final int REVOKED_CLIENT = 1_000;

  @Test
  void learnersThatLieOnlyInTheirReportsAreExcluded() {
    RankedCluster cluster =
        new RankedCluster(RankedCluster.createBuilder(7, 4), IntStream.of(4, 5));
    cluster.runSteps(
        () -> {
          cluster.payloadEditor =
              payload ->
                  payload
                      .getCheckpointReportsBuilderList()
                      .forEach(report -> report.setStateRoot(WRONG_DIGEST));
          cluster.waitUntil(
              "both domains are excluded",
              () ->
                  cluster
                      .simulation
                      .getClusterState()
                      .getRoster()
                      .getActiveDomains()
                      .equals(List.of(0, 1, 2, 3, 6)),
              15_000);
          cluster.waitForSettling(5_000);
          cluster.assertNoFailureSince(0);
          assertThat(cluster.getGroup().getView().getNumber()).isZero();
        });
  }

  @Test
  void aProposerCannotAttachCorrectVotesToABatchThatNobodyStores() {
    RankedCluster cluster =
        new RankedCluster(
            RankedCluster.createBuilder(10, 3).setObjects(3, 3), IntStream.range(0, 3));
    // A bundle needs several batches of one proposer.
    IntStream.of(1, 2)
        .forEach(host -> cluster.simulation.cluster.getNetwork().setClientsBlocked(host, true));
    cluster.runSteps(
        () -> {
          AtomicInteger forgeryCount = new AtomicInteger();
          cluster.payloadEditor =
              payload -> {
                for (Bundle.Builder bundle : payload.getBundlesBuilderList()) {
                  bundle
                      .getBatchesBuilderList()
                      .forEach(batch -> batch.setBatchDigest(WRONG_DIGEST));
                  forgeryCount.incrementAndGet();
                }
                for (Vote vote : List.copyOf(payload.getVotesList())) {
                  payload.addVotes(
                      vote.toBuilder().clearBundleDigest().setBatchDigest(WRONG_DIGEST));
                }
              };
          cluster.assertNoFailureSince(cluster.getTimeMs());

          assertThat(forgeryCount).hasPositiveValue();
          assertThat(listEntries(cluster))
              .isNotEmpty()
              .noneMatch(entry -> entry.getBatchDigest().equals(WRONG_DIGEST));
        });
  }

  /** The hostile members keep back their own votes until operators have revoked the client. */
  @Test
  void theVotesOfLearnersDoNotAuthenticateABatchAfterItsClientIsRevoked() {
    RankedCluster cluster =
        new RankedCluster(RankedCluster.createBuilder(10, 3), IntStream.range(0, 3));
    TestCluster keys = cluster.simulation.cluster.getTestCluster();
    LocalClusterState state = cluster.simulation.getClusterState();
    Client.Builder client =
        keys.getGenesis().getClients(0).toBuilder()
            .setId(REVOKED_CLIENT)
            .setName("revoked")
            .setPublicKey(
                keys.getScheme().derivePublicKey(TestCluster.getClientKey(REVOKED_CLIENT)));
    cluster.runSteps(
        () -> {
          putClient(cluster, client);
          cluster.simulation.runForMs(6_000);
          assertThat(listEntries(cluster).getLast().getAuthenticated()).isTrue();
          List<Member> members = cluster.getGroup().getView().getMembersList();
          // This is nearly the latest expiry for which a learner votes.
          long expiryMs =
              state.getLogTimeMs() + 2L * RankedCluster.PARAMETERS.getBatchLifetimeMs() - 100;
          Batch batch =
              Batch.newBuilder()
                  .setProposerReplicaId(members.getFirst().getReplicaId())
                  .setExpiryMs(expiryMs)
                  .addRequests(
                      keys.signRequest(
                          Request.newBuilder()
                              .setClient(REVOKED_CLIENT)
                              .setRequestId(ByteString.copyFromUtf8("revoked"))
                              .setDeadlineMs(expiryMs)
                              .build()))
                  .build();
          ByteString digest = MessageDigests.hashBatch(batch);
          for (Member learner : cluster.getGroup().getCandidatesList()) {
            cluster.sendMessage(
                members.getFirst().getHost(),
                learner.getHost(),
                Channel.REPLICA,
                ReplicaMessage.newBuilder().addBatches(batch).build().toByteString());
          }
          cluster.simulation.runForMs(50);
          putClient(cluster, client.setRevoked(true));
          for (Member member : members) {
            cluster.submitPayload(
                member.getHost(),
                Payload.newBuilder()
                    .addVotes(
                        Batches.createVote(batch, digest).setReplicaId(member.getReplicaId())));
          }
          cluster.simulation.runForMs(2_000);

          assertThat(listEntries(cluster))
              .filteredOn(entry -> entry.getBatchDigest().equals(digest))
              .singleElement()
              .returns(state.getClients().getConfigDigest(), OrderEntry::getConfigDigest)
              .returns(false, OrderEntry::getAuthenticated);
        });
  }

  @Test
  void aHungObjectDelaysNoSignatureOfAnotherOnTheSameHosts() {
    RankedCluster cluster =
        new RankedCluster(RankedCluster.createBuilder(7, 3).setObjects(2, 3), IntStream.empty());
    Simulation simulation = cluster.simulation;
    cluster.readsBackWrites = false;
    cluster.runSteps(
        () -> {
          simulation.faultyServices.setFault(
              FaultyServices.Mode.NO_RETURN,
              /* object= */ 0,
              simulation.getClusterState().getLogTimeMs() + 1,
              Long.MAX_VALUE);
          long startMs = cluster.getTimeMs();
          simulation.runForMs(8_000);

          assertThat(cluster.listCompletionsSince(startMs))
              .filteredOn(request -> request.object() == 0)
              .isNotEmpty()
              .noneMatch(Workload.Completion::certified);
          assertThat(cluster.listCompletionsSince(startMs))
              .filteredOn(request -> request.object() == 1)
              .isNotEmpty()
              .allMatch(
                  request ->
                      request.certified() && request.endTimeMs() - request.sendTimeMs() < 500);
        });
  }

  private static void putClient(RankedCluster cluster, Client.Builder client) {
    LocalClusterState state = cluster.simulation.getClusterState();
    long version = state.getClients().getConfig().getVersion();
    cluster.simulation.faults.sendOperatorChange(
        OperatorAction.newBuilder().setPutClient(client).build());
    cluster.waitUntil(
        "the clients have changed",
        () -> state.getClients().getConfig().getVersion() > version,
        5_000);
  }

  /** Returns the order entries that the first learner stores. */
  private static List<OrderEntry> listEntries(RankedCluster cluster) {
    return cluster
        .getHost(cluster.getGroup().getCandidates(0).getHost())
        .getLogStorage()
        .getDurableEntries(Table.REPLICA_ORDER)
        .values()
        .stream()
        .map(value -> Messages.parseTrusted(StoredEntry.parser(), value).getEntry())
        .toList();
  }
}
