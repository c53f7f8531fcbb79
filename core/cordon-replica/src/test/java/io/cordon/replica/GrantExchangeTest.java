package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.crypto.SessionKeys;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.SessionKey;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.proto.ReplicaMessage;
import io.cordon.replica.proto.SessionGrant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Host 0 proposes to host 6, whose domain also has host 7. */
class GrantExchangeTest {
  private static final int VOTER = 6;

  private final ReplicaHarness harness =
      new ReplicaHarness(
          ReplicaHarness.createBuilder(7).setHostCounts(1, 1, 1, 1, 1, 1, 2),
          _ -> InitialStateSource.NONE,
          1);

  @ParameterizedTest
  @CsvSource({"0, 0", "7, 1"})
  void onlyAGrantFromTheOwnDomainReplacesASignature(int grantSender, long expectedVoteCount)
      throws InvalidMessageException {
    ByteString key = SessionKeys.deriveKey(ByteString.copyFromUtf8("secret"), VOTER);
    MerkleTree session = new MerkleTree(List.of(SessionKeys.hashKey(VOTER, key)));
    harness
        .getReplicas(VOTER)
        .onSessionKey(SessionKey.newBuilder().setKey(key).setPath(session.createPath(0)).build());
    Request request =
        harness.createRequest(0, 0, "").getRequest().toBuilder()
            .setSessionId(session.getRoot())
            .build();
    ByteString publicKey = harness.testCluster.getGenesis().getClients(0).getPublicKey();
    SessionGrant.Builder grant =
        SessionGrant.newBuilder()
            .setId(SessionKeys.hashGrant(session.getRoot(), 0, publicKey))
            .setSignedDeadlineMs(request.getDeadlineMs());
    Batch.Builder forgedBatch =
        Batch.newBuilder()
            .setProposerReplicaId(harness.group.getView().getMembers(0).getReplicaId())
            .setExpiryMs(harness.cluster.getScheduler().getWallTimeMs() + 3_000)
            .addRequests(
                SignedRequest.newBuilder()
                    .setRequest(request)
                    .setSignature(ByteString.copyFrom(new byte[64])));
    byte[] tag = SessionKeys.computeTag(key, MessageDigests.hashRequest(request));

    harness.sendMessage(
        grantSender, VOTER, Channel.REPLICA, ReplicaMessage.newBuilder().addGrants(grant).build());
    harness.cluster.runForMs(50);
    harness.sendMessage(
        0,
        VOTER,
        Channel.REPLICA,
        ReplicaMessage.newBuilder()
            .addBatches(forgedBatch)
            .addBatchTags(ByteString.copyFrom(tag))
            .build());
    harness.cluster.runForMs(200);

    assertThat(harness.countVotes(VOTER)).isEqualTo(expectedVoteCount);
  }
}
