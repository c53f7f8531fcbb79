package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.runtime.ClientConnection;
import java.util.function.Consumer;

/**
 * Ignores a third of the requests and serves the others, so that it seems healthy to clients. All
 * colluders select the same requests, so a repeat succeeds only at a correct host.
 */
record DropRequestsBehavior(AttackContext attack) implements Behavior {
  @Override
  public void receiveFromClient(
      ClientConnection connection, ByteString message, Consumer<ByteString> next) {
    ClientMessage call = Messages.parseTrusted(ClientMessage.parser(), message);
    if (call.hasRequest() && call.getRequest().getRequest().getRequestId().hashCode() % 3 == 0) {
      attack.countAction("requests_dropped", 1);
    } else {
      next.accept(message);
    }
  }
}
