package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.runtime.ClientConnection;
import java.util.function.Consumer;

/** Claims to have no credits, and refuses every request. It stays a timely voter and signer. */
record FeignOverloadBehavior(AttackContext attack) implements Behavior {
  @Override
  public void receiveFromClient(
      ClientConnection connection, ByteString message, Consumer<ByteString> next) {
    ClientMessage call = Messages.parseTrusted(ClientMessage.parser(), message);
    if (!call.hasRequest()) {
      next.accept(message);
      return;
    }
    ManagerMessage.Builder reply = ManagerMessage.newBuilder().setCallId(call.getCallId());
    reply.getRefusalBuilder().setReason(RefusalReason.REFUSAL_REASON_OVERLOADED);
    connection.send(reply.build().toByteString());
    attack.countAction("requests_refused", 1);
  }
}
