package io.cordon.replica.ordering;

import io.cordon.protocol.ReceiptReplies;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.runtime.ClientConnection;
import java.util.LinkedHashMap;
import java.util.Map;

/** Sends the receipts of one batch, in one message for each connection. */
final class ReceiptSender {
  /** A message ends with the result that reaches this size. */
  private static final int MAX_RESULT_BYTES = 32 << 10;

  private static final class Frame {
    final ClientConnection connection;
    final ManagerMessage.Builder message;
    int resultBytes;

    Frame(ClientConnection connection, ManagerMessage.Builder first) {
      this.connection = connection;
      message = first;
    }

    void sendMessage() {
      connection.send(message.build().toByteString());
    }
  }

  private final Map<Long, Frame> framesByConnection = new LinkedHashMap<>();
  private final int busyPercent;
  private final int shardRequestsPerSecond;

  /** Clients choose their proposers by these two values. */
  ReceiptSender(int busyPercent, int shardRequestsPerSecond) {
    this.busyPercent = busyPercent;
    this.shardRequestsPerSecond = shardRequestsPerSecond;
  }

  void addReply(ClientConnection connection, ManagerMessage reply) {
    Frame frame = framesByConnection.get(connection.getId());
    if (frame == null) {
      frame =
          new Frame(
              connection,
              reply.toBuilder()
                  .setBusyPercent(busyPercent)
                  .setShardRequestsPerSecond(shardRequestsPerSecond));
      framesByConnection.put(connection.getId(), frame);
    } else {
      ReceiptReplies.mergeReply(frame.message, reply);
    }
    frame.resultBytes += reply.getReceipt().getResult().getSerializedSize();
    if (frame.resultBytes >= MAX_RESULT_BYTES) {
      framesByConnection.remove(connection.getId());
      frame.sendMessage();
    }
  }

  void flushReplies() {
    framesByConnection.values().forEach(Frame::sendMessage);
    framesByConnection.clear();
  }
}
