package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.runtime.ClientConnection;

/** Proposes observed requests again, so that a host proposes although no client prefers it. */
final class RequestReplayer implements ClientConnection {
  private static final long INTERVAL_MS = 300;

  private RequestReplayer() {}

  static void startReplaying(AttackContext attack) {
    ClientConnection connection = new RequestReplayer();
    attack.repeatAction(
        INTERVAL_MS,
        () -> {
          for (SignedRequest request : attack.observations().listRequests()) {
            attack.countAction("requests_replayed", 1);
            attack
                .observations()
                .getNode()
                .onClientMessage(
                    connection,
                    ClientMessage.newBuilder().setRequest(request).build().toByteString());
          }
        });
  }

  @Override
  public long getId() {
    return -1;
  }

  @Override
  public void send(ByteString message) {}

  @Override
  public void close() {}
}
