package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.runtime.ClientConnection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Tells every client that has called it, unasked, that every shard is idle. A client that believed
 * this would send all requests of a hot shard to one member.
 */
final class FalseRatesBehavior implements Behavior {
  private static final long INTERVAL_MS = 500;
  private static final int MAX_CONNECTIONS = 64;

  private final AttackContext attack;
  private final SequencedMap<Long, ClientConnection> connectionsById = new LinkedHashMap<>();

  FalseRatesBehavior(AttackContext attack) {
    this.attack = attack;
  }

  @Override
  public void start() {
    attack.repeatAction(INTERVAL_MS, () -> connectionsById.values().forEach(this::sendRates));
  }

  @Override
  public void receiveFromClient(
      ClientConnection connection, ByteString message, Consumer<ByteString> next) {
    connectionsById.putLast(connection.getId(), connection);
    if (connectionsById.size() > MAX_CONNECTIONS) {
      connectionsById.pollFirstEntry();
    }
    next.accept(message);
  }

  @Override
  public void sendToClient(ByteString message, Consumer<ByteString> next) {
    ManagerMessage reply = Messages.parseTrusted(ManagerMessage.parser(), message);
    next.accept(reply.toBuilder().clearShardRequestsPerSecond().build().toByteString());
  }

  private void sendRates(ClientConnection connection) {
    for (int shard = 0; shard < attack.getView().getShardCount(); shard++) {
      ManagerMessage.Builder reply = ManagerMessage.newBuilder();
      reply.getReceiptBuilder().getHeaderBuilder().setShard(shard);
      connection.send(reply.build().toByteString());
      attack.countAction("rates_forged", 1);
    }
  }
}
