package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateAssembler;
import io.cordon.execution.StateChunk;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.BackupChunk;
import io.cordon.protocol.proto.BackupRequest;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.StateOffer;
import java.util.ArrayList;
import java.util.List;

/** The queries of {@code cordon backup} for object 0, signed by {@code client}. */
record BackupCalls(SimulatedCluster cluster, int client) {
  /** The state must fit in one chunk. */
  ObjectState downloadNewestState(SimulatedHost host) {
    List<StateOffer> offers =
        sendQuery(host, BackupRequest.newBuilder().setOfferedShard(0))
            .getStateOffers()
            .getOffersList();
    assertThat(offers).isNotEmpty();
    ByteString root = offers.getFirst().getStateRoot();
    BackupChunk.Builder chunk =
        BackupChunk.newBuilder().setHeight(offers.getFirst().getHeight()).setStateRoot(root);
    ManagerMessage reply = sendQuery(host, BackupRequest.newBuilder().setChunk(chunk));
    StateAssembler assembler = new StateAssembler(root);
    try {
      assembler.addChunk(StateChunk.verifyChunk(root, 0, reply.getBackupChunk()));
      return assembler.buildState();
    } catch (InvalidMessageException e) {
      throw new AssertionError("the chunk does not match the offered state_root", e);
    }
  }

  ManagerMessage sendQuery(SimulatedHost host, BackupRequest.Builder request) {
    request
        .setClient(client)
        .setHost(host.getIndex())
        .setDeadlineMs(cluster.getScheduler().getWallTimeMs() + 10_000);
    ByteString digest = Digests.computeDigest(Purpose.BACKUP_REQUEST, request.build());
    ClientMessage.Builder call = ClientMessage.newBuilder();
    call.getBackupQueryBuilder()
        .setRequest(request)
        .setSignature(
            cluster
                .getTestCluster()
                .createClientSigner(client)
                .signDigest(Purpose.BACKUP_REQUEST, digest));
    return callHost(host, call);
  }

  ManagerMessage callHost(SimulatedHost host, ClientMessage.Builder call) {
    List<ByteString> replies = new ArrayList<>();
    cluster
        .getNetwork()
        .connectClient(host.getIndex(), replies::add, () -> {})
        .sendToHost(call.build().toByteString());
    assertThat(cluster.runUntil(() -> !replies.isEmpty(), 5_000)).isTrue();
    return Messages.parseTrusted(ManagerMessage.parser(), replies.getFirst());
  }
}
