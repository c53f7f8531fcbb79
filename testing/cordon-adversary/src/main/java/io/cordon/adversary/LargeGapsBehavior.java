package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.node.proto.FeedMessage;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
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
import java.util.Map;
import java.util.TreeSet;

/**
 * Tries to get correct voters blamed for gaps. Each member has large batches ordered without its
 * vote, and names their heights to every witness. It delays its reports, so that those heights stay
 * unsettled, and its answers, so that witnesses ask all voters.
 */
final class LargeGapsBehavior implements Behavior {
  private static final long INTERVAL_MS = 300;
  private static final long ANSWER_DELAY_MS = 250;
  private static final int HEIGHT_COUNT = 6;
  private static final int MAX_BATCH_KIB = ProbedCopy.MAX_GAP_KIB / HEIGHT_COUNT;

  /** A height that a gap names this often alone fills a voter's answer. */
  static final int FILLING_REPEAT_COUNT = HEIGHT_COUNT + 1;

  private final AttackContext attack;
  private final int repeatCount;
  private final Map<Integer, TreeSet<Long>> heightsByShard = new HashMap<>();

  LargeGapsBehavior(AttackContext attack, int repeatCount) {
    this.attack = attack;
    this.repeatCount = repeatCount;
  }

  @Override
  public void start() {
    attack.repeatAction(INTERVAL_MS, () -> attack.listOwnHolders().forEach(this::frameVoters));
  }

  @Override
  public void receiveFromPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.FEED) {
      Messages.parseTrusted(FeedMessage.parser(), message).getPage().getUpdatesList().stream()
          .flatMap(update -> update.getGroupsList().stream())
          .flatMap(group -> group.getEntriesList().stream())
          .filter(entry -> entry.getBatchKib() == getBatchKib(entry.getShard()))
          .forEach(this::recordEntry);
    }
    next.acceptMessage(host, channel, message);
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.PROBE) {
      attack
          .host()
          .environment()
          .schedule(ANSWER_DELAY_MS, () -> next.acceptMessage(host, channel, message));
      return;
    }
    if (channel != Channel.SUBMISSION) {
      next.acceptMessage(host, channel, message);
      return;
    }
    Payload original = Frames.parsePayload(message);
    Payload.Builder remainder = original.toBuilder().clearVotes().clearCheckpointReports();
    original.getVotesList().stream()
        .filter(vote -> vote.getBatchKib() != getBatchKib(ReplicaIds.getShard(vote.getReplicaId())))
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

  /** Each colluder recognizes its own batches by their size. */
  private int getBatchKib(int shard) {
    return MAX_BATCH_KIB
        - Views.listHolders(attack.getView().getGroup(shard)).stream()
            .map(Member::getHost)
            .filter(attack.coalition()::containsHost)
            .toList()
            .indexOf(attack.host().host());
  }

  private void recordEntry(OrderEntry entry) {
    TreeSet<Long> heights = heightsByShard.computeIfAbsent(entry.getShard(), _ -> new TreeSet<>());
    heights.add(entry.getHeight());
    if (heights.size() > HEIGHT_COUNT) {
      heights.pollFirst();
    }
  }

  private void frameVoters(Member self) {
    int shard = ReplicaIds.getShard(self.getReplicaId());
    new HostileProposer(attack)
        .proposeBatch(self, getBatchKib(shard) << 10, _ -> true, /* omitsVotes= */ true);
    if (!(heightsByShard.get(shard) instanceof TreeSet<Long> heights)) {
      return;
    }
    Gap.Builder gap = Gap.newBuilder().setReplicaId(self.getReplicaId());
    heights.forEach(height -> gap.addAllHeights(Collections.nCopies(repeatCount, height)));
    ProbeMessage.Builder message = ProbeMessage.newBuilder();
    message
        .addRequestsBuilder()
        .setShard(shard)
        .getGapBuilder()
        .setGap(gap)
        .setSignature(attack.signStatement(self, Purpose.PROBE_GAP, gap.build()));
    for (int witness : attack.listCorrectWitnesses(shard)) {
      attack.sendMessage(witness, Channel.PROBE, message.build().toByteString());
      attack.countAction("gaps_feigned", 1);
    }
  }
}
