package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.runtime.ClientConnection;
import java.util.function.Consumer;

/**
 * Claims to be idle, so that clients give it the most slots of their rotation, and delays their
 * requests. The delay rises slowly, so that the clients' median and their hedge delay follow it.
 */
record AttractRequestsBehavior(AttackContext attack) implements Behavior {
  private static final long FIRST_DELAY_MS = 60;
  private static final long ELAPSED_MS_PER_DELAY_MS = 15;

  /** Clients leave a host that has returned no receipt for 2 s. */
  private static final long MAX_DELAY_MS = 1_500;

  @Override
  public void receiveFromClient(
      ClientConnection connection, ByteString message, Consumer<ByteString> next) {
    if (!Messages.parseTrusted(ClientMessage.parser(), message).hasRequest()) {
      next.accept(message);
      return;
    }
    long delayMs =
        Math.clamp(
            FIRST_DELAY_MS + attack.getElapsedMs() / ELAPSED_MS_PER_DELAY_MS, 0, MAX_DELAY_MS);
    attack.countAction("requests_delayed", 1);
    attack.host().environment().schedule(delayMs, () -> next.accept(message));
  }

  @Override
  public void sendToClient(ByteString message, Consumer<ByteString> next) {
    ManagerMessage reply = Messages.parseTrusted(ManagerMessage.parser(), message);
    next.accept(reply.toBuilder().clearBusyPercent().build().toByteString());
  }
}
