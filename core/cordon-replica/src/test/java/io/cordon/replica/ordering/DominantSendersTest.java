package io.cordon.replica.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.runtime.ClientConnection;
import org.junit.jupiter.api.Test;

class DominantSendersTest {
  private static final int CLIENT = 7;
  private static final int OWN_CONNECTION = 100;

  private record Connection(long id) implements ClientConnection {
    @Override
    public long getId() {
      return id;
    }

    @Override
    public void send(ByteString message) {
      throw new AssertionError("no call is answered");
    }

    @Override
    public void close() {
      throw new AssertionError("no connection is closed");
    }
  }

  private final DominantSenders senders = new DominantSenders();

  @Test
  void forgedOrReplayedCallsDoNotMakeTheirClientDominant() {
    for (int index = 0; index < 1_000; index++) {
      recordCall(index % 16, CLIENT, /* isCharged= */ false);
      if (index % 10 == 0) {
        assertThat(recordCall(OWN_CONNECTION, CLIENT, /* isCharged= */ true)).isFalse();
      }
    }
  }

  @Test
  void callsThatAreNeverVerifiedDoNotMakeTheOnlyServedClientDominant() {
    for (int index = 0; index < 1_000; index++) {
      senders.recordArrival(index % 16, createCall(index % 16, CLIENT));
      if (index % 10 == 0) {
        assertThat(recordCall(OWN_CONNECTION, CLIENT, /* isCharged= */ true)).isFalse();
      }
    }
  }

  @Test
  void onlyTheBusyClientOfSeveralGatewaysIsDominant() {
    for (int index = 0; index < 1_000; index++) {
      boolean isDominant = recordCall(index % 16, CLIENT, /* isCharged= */ true);
      assertThat(isDominant || index < 32).isTrue();
      assertThat(recordCall(index % 16, CLIENT + 1 + index % 7, /* isCharged= */ true)).isFalse();
    }
  }

  /** Returns whether the call is dominant. */
  private boolean recordCall(long connectionId, int client, boolean isCharged) {
    ClientCall call = createCall(connectionId, client);
    boolean isDominant = senders.recordArrival((connectionId << Integer.SIZE) + client, call);
    call.charged = isCharged;
    senders.recordVerified(call);
    return isDominant;
  }

  private static ClientCall createCall(long connectionId, int client) {
    ClientMessage.Builder message = ClientMessage.newBuilder();
    message.getRequestBuilder().getRequestBuilder().setClient(client);
    return new ClientCall(new Connection(connectionId), message.build(), 0, 0, _ -> {});
  }
}
