package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * In each group, the fewest members that block it withhold their headers, also from witnesses. All
 * other replicas behave, so each substitution can promote a colluder, and expose only those few.
 */
final class WithholdInTurnBehavior implements Behavior {
  private final AttackContext attack;

  /** As learners they keep withholding, because they can still sign the heights of their view. */
  private final Set<Long> exposedReplicaIds = new HashSet<>();

  WithholdInTurnBehavior(AttackContext attack) {
    this.attack = attack;
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    ByteString remainder = Frames.removeHeaders(channel, message, this::isWithholding);
    attack.countAction("frames_altered", remainder.size() < message.size() ? 1 : 0);
    next.acceptMessage(host, channel, remainder);
  }

  /** A proposer would add its own signature to the receipt. */
  @Override
  public void receiveFromClient(
      ClientConnection connection, ByteString message, Consumer<ByteString> next) {
    ClientMessage call = Messages.parseTrusted(ClientMessage.parser(), message);
    int object = call.getRequest().getRequest().getObject();
    if (!call.hasRequest()
        || !attack.getView().isInitialized()
        || listBlockingMembers(attack.getView().getShardMap().getShardOf(object)).isEmpty()) {
      next.accept(message);
    }
  }

  private boolean isWithholding(long replicaId) {
    if (!attack.isMember(replicaId)) {
      return exposedReplicaIds.contains(replicaId);
    }
    boolean blocking =
        Views.findByReplicaId(listBlockingMembers(ReplicaIds.getShard(replicaId)), replicaId)
            != null;
    if (blocking) {
      exposedReplicaIds.add(replicaId);
    }
    return blocking;
  }

  /** Returns the n - q + 1 oldest hostile members, or none if the group has fewer. */
  private List<Member> listBlockingMembers(int shard) {
    View view = attack.getView().getGroup(shard).getView();
    int blockingCount = view.getMembersCount() - Views.getQuorum(view) + 1;
    List<Member> hostile = attack.listHostileMembers(shard);
    return hostile.size() < blockingCount
        ? List.of()
        : hostile.stream()
            .sorted(Comparator.comparingLong(Member::getJoinHeight))
            .limit(blockingCount)
            .toList();
  }
}
