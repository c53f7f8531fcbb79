package io.cordon.simulator;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateBuilder;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.proto.ChunkReply;
import io.cordon.replica.proto.ChunkRequest;
import io.cordon.replica.proto.TransferMessage;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RepeatedChunkTest {
  private static final int ENTRY_COUNT = 20_000;
  private static final int VALUE_BYTES = 1_000;

  /** Without the attack, the paced download of 20 MB takes 1.1 s. */
  @Test
  void sourcesThatRepeatAChunkDoNotStallABackgroundDownload() {
    CoreLogging.disableLogging();
    StateBuilder builder = new StateBuilder();
    for (int index = 0; index < ENTRY_COUNT; index++) {
      builder.put(("preloaded-" + index).getBytes(StandardCharsets.UTF_8), new byte[VALUE_BYTES]);
    }
    ObjectState state = builder.buildState();
    Simulation simulation =
        StagedAttack.createSimulation(
            StagedAttack.createCluster(1, 1, List.of(0, 1, 2, 3, 4, 5, 6, 7), state));
    simulation.initialStates = InitialStateSource.createFromStates(_ -> Optional.of(state));
    simulation.addBehavior(host -> new RepeatChunkBehavior(host, new HashMap<>()));

    StagedAttack.runStages(
        simulation,
        () -> {
          Payload.Builder drain = Payload.newBuilder();
          drain.addDrainRequestsBuilder().setHost(6).setDraining(true);
          simulation
              .cluster
              .getHost(6)
              .getEnvironment()
              .getNetwork()
              .send(6, Channel.SUBMISSION, drain.build().toByteString());
          StagedAttack.waitUntil(
              simulation,
              () -> Views.findByHost(StagedAttack.listMembers(simulation, 0), 7) != null,
              5_000);
        });
  }

  /** Serves a candidate one chunk, and answers each further request with that chunk's index. */
  private record RepeatChunkBehavior(HostContext context, Map<Integer, ChunkReply> firstReplies)
      implements Behavior {
    @Override
    public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
      if (channel == Channel.TRANSFER) {
        Messages.parseTrusted(TransferMessage.parser(), message).getChunkRepliesList().stream()
            .filter(reply -> !reply.getChunk().isEmpty())
            .forEach(reply -> firstReplies.putIfAbsent(host, reply));
      }
      next.acceptMessage(host, channel, message);
    }

    @Override
    public void receiveFromPeer(
        int host, Channel channel, ByteString message, PeerMessageSink next) {
      if (channel != Channel.TRANSFER || !(firstReplies.get(host) instanceof ChunkReply first)) {
        next.acceptMessage(host, channel, message);
        return;
      }
      for (ChunkRequest request :
          Messages.parseTrusted(TransferMessage.parser(), message).getChunkRequestsList()) {
        ChunkReply.Builder reply =
            first.toBuilder().setRequest(request).setChunk(first.getChunk().substring(0, 1));
        context
            .environment()
            .getNetwork()
            .send(
                host,
                channel,
                TransferMessage.newBuilder().addChunkReplies(reply).build().toByteString());
      }
    }
  }
}
