package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.runtime.ClientConnection;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Proposes the recent requests of all objects in every shard that it holds. So a request is also
 * ordered by shards that do not own its object, and by both the parent and the child of a split.
 */
final class CrossShardBehavior implements Behavior {
  private static final int MAX_REQUEST_COUNT = 4;

  private final AttackContext attack;
  private final ArrayDeque<SignedRequest> clientRequests = new ArrayDeque<>();

  CrossShardBehavior(AttackContext attack) {
    this.attack = attack;
  }

  @Override
  public void start() {
    attack.repeatEachRound(
        attack.floodIntervalMs(), () -> attack.listOwnHolders().forEach(this::proposeRequests));
  }

  @Override
  public void receiveFromClient(
      ClientConnection connection, ByteString message, Consumer<ByteString> next) {
    ClientMessage call = Frames.parseOrDefault(ClientMessage.getDefaultInstance(), message);
    if (call.hasRequest()) {
      clientRequests.addLast(call.getRequest());
      if (clientRequests.size() > MAX_REQUEST_COUNT) {
        clientRequests.removeFirst();
      }
    }
    next.accept(message);
  }

  private void proposeRequests(Member self) {
    HostileProposer proposer = new HostileProposer(attack);
    if (proposer.createBatch(self, /* maxBytes= */ 0) instanceof Batch batch) {
      proposer.sendBatch(
          batch.toBuilder()
              .addAllRequests(clientRequests)
              .addAllRequests(
                  attack.drawElements(attack.observations().listRequests(), MAX_REQUEST_COUNT))
              .build(),
          _ -> true,
          /* omitsVotes= */ false);
    }
  }
}
