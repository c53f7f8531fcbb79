package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.node.proto.FeedMessage;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.probe.ProbedCopy;
import io.cordon.replica.proto.Gap;
import io.cordon.replica.proto.ProbeMessage;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Tries to get correct voters blamed for a gap. One member of each group has batches ordered
 * without its vote, and names each of their heights in a gap so often that it alone fills an
 * answer. It delays its reports, so that those heights stay unsettled.
 */
final class RepeatHeightsBehavior implements Behavior {
  private static final long INTERVAL_MS = 300;
  private static final int BATCH_KIB = 40;
  private static final int HEIGHT_COUNT = ProbedCopy.MAX_GAP_KIB / BATCH_KIB;
  private static final int REPEAT_COUNT = HEIGHT_COUNT + 1;

  private final AttackContext attack;
  private final Map<Integer, TreeSet<Long>> heightsByObject = new HashMap<>();

  RepeatHeightsBehavior(AttackContext attack) {
    this.attack = attack;
  }

  @Override
  public void start() {
    attack.repeatAction(INTERVAL_MS, () -> attack.listOwnMembers().forEach(this::frameVoters));
  }

  @Override
  public void receiveFromPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.FEED) {
      Messages.parseTrusted(FeedMessage.parser(), message).getPage().getUpdatesList().stream()
          .flatMap(update -> update.getGroupsList().stream())
          .flatMap(group -> group.getEntriesList().stream())
          .filter(entry -> entry.getBatchKib() == BATCH_KIB)
          .forEach(this::recordEntry);
    }
    next.acceptMessage(host, channel, message);
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel != Channel.SUBMISSION) {
      next.acceptMessage(host, channel, message);
      return;
    }
    Payload original = Frames.parsePayload(message);
    Payload.Builder remainder = original.toBuilder().clearVotes().clearCheckpointReports();
    original.getVotesList().stream()
        .filter(vote -> vote.getBatchKib() != BATCH_KIB || !isAsker(vote.getReplicaId()))
        .forEach(remainder::addVotes);
    next.acceptMessage(host, channel, remainder.build().toByteString());
    if (original.getCheckpointReportsCount() > 0) {
      Payload reports =
          Payload.newBuilder().addAllCheckpointReports(original.getCheckpointReportsList()).build();
      attack
          .host()
          .environment()
          .schedule(
              attack.host().cluster().getParameters().getSuspicionTimeoutMs(),
              () -> next.acceptMessage(host, channel, reports.toByteString()));
    }
  }

  private boolean isAsker(long replicaId) {
    List<Member> hostile = attack.listHostileMembers(ReplicaIds.getObject(replicaId));
    return !hostile.isEmpty() && hostile.getFirst().getReplicaId() == replicaId;
  }

  private void recordEntry(OrderEntry entry) {
    TreeSet<Long> heights =
        heightsByObject.computeIfAbsent(entry.getObject(), _ -> new TreeSet<>());
    heights.add(entry.getHeight());
    if (heights.size() > HEIGHT_COUNT) {
      heights.pollFirst();
    }
  }

  private void frameVoters(Member self) {
    if (!isAsker(self.getReplicaId())) {
      return;
    }
    new HostileProposer(attack).proposeBatch(self, BATCH_KIB << 10, _ -> true);
    int object = ReplicaIds.getObject(self.getReplicaId());
    if (!(heightsByObject.get(object) instanceof TreeSet<Long> heights)) {
      return;
    }
    Gap.Builder gap = Gap.newBuilder().setReplicaId(self.getReplicaId());
    heights.forEach(height -> gap.addAllHeights(Collections.nCopies(REPEAT_COUNT, height)));
    ProbeMessage.Builder message = ProbeMessage.newBuilder();
    message
        .addRequestsBuilder()
        .setObject(object)
        .getGapBuilder()
        .setGap(gap)
        .setSignature(attack.signStatement(self, Purpose.PROBE_GAP, gap.build()));
    for (int witness : attack.listCorrectWitnesses(object)) {
      attack.sendMessage(witness, Channel.PROBE, message.build().toByteString());
      attack.countAction("gaps_feigned", 1);
    }
  }
}
