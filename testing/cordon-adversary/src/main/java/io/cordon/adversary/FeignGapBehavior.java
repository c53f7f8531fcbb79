package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.cluster.ReplicaIds;
import io.cordon.protocol.Batches;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.Vote;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.Answer;
import io.cordon.replica.proto.Demand;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ProbeRequest;
import io.cordon.replica.proto.SignedGap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Votes for as few batches as ordering needs, and then claims to lack the others. A witness excuses
 * it during each handover and replay, and it names the next gap just before that excuse ends. It
 * supplies only the headers and checkpoint reports below its gaps.
 */
final class FeignGapBehavior implements Behavior {
  private static final long POLL_INTERVAL_MS = 50;

  private record Key(int object, int witnessHost) {}

  /** The gap that one witness knows. */
  private static final class Excuse {
    final List<SignedHeader> heldHeaders = new ArrayList<>();
    final Set<ByteString> awaitedDigests = new HashSet<>();
    long gapHeight;
    long suppliedHeight;
    long replayMs;
    long endMs = Long.MIN_VALUE;
  }

  private final AttackContext attack;
  private final long answerDelayMs;
  private final Set<CheckpointReport> heldReports = new LinkedHashSet<>();
  private final Map<Key, Excuse> excuses = new LinkedHashMap<>();

  FeignGapBehavior(AttackContext attack) {
    this.attack = attack;
    answerDelayMs = new ProbeTolerance(attack).getAnswerDelayMs();
  }

  @Override
  public void start() {
    attack.repeatAction(
        POLL_INTERVAL_MS,
        () -> {
          excuses.keySet().removeIf(key -> attack.findOwnMember(key.object()) == null);
          excuses.forEach(this::renewExcuse);
          submitDueReports();
        });
  }

  @Override
  public void receiveFromPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.PROBE && attack.isCorrectHost(host)) {
      ProbeMessage decoded = Frames.parseProbeMessage(message);
      for (Demand demand : decoded.getDemandsList()) {
        excuses.computeIfAbsent(new Key(demand.getObject(), host), _ -> new Excuse());
      }
      decoded.getRelayedBatchesList().forEach(batch -> recordHandover(host, batch));
    }
    if (channel != Channel.PROBE || attack.isCorrectHost(host)) {
      next.acceptMessage(host, channel, message);
    }
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    ByteString remainder = message;
    if (channel == Channel.SUBMISSION) {
      Payload original = Frames.parsePayload(message);
      List<Vote> votes =
          original.getVotesList().stream()
              .filter(
                  vote ->
                      isNeededVoter(
                          ReplicaIds.getObject(vote.getReplicaId()), vote.getBatchDigest()))
              .toList();
      heldReports.addAll(original.getCheckpointReportsList());
      remainder =
          original.toBuilder()
              .clearVotes()
              .addAllVotes(votes)
              .clearCheckpointReports()
              .build()
              .toByteString();
    } else if (channel == Channel.REPLICA) {
      remainder =
          Frames.parseReplicaMessage(message).toBuilder().clearHeaders().build().toByteString();
    } else if (channel == Channel.PROBE) {
      ProbeMessage.Builder altered = Frames.parseProbeMessage(message).toBuilder();
      for (Answer.Builder answer : altered.getAnswersBuilderList()) {
        if (excuses.get(new Key(answer.getObject(), host)) instanceof Excuse excuse) {
          excuse.heldHeaders.addAll(answer.getHeadersList());
          answer.clearHeaders();
        }
      }
      remainder = altered.build().toByteString();
    }
    next.acceptMessage(host, channel, remainder);
  }

  /** The colluders take turns, by digest, to supply the votes that correct members cannot. */
  private boolean isNeededVoter(int object, ByteString digest) {
    List<Member> hostile = attack.listHostileMembers(object);
    int neededCount =
        Views.getQuorum(attack.getView().getGroup(object).getView())
            - attack.listCorrectMembers(object).size();
    return attack.findOwnMember(object) instanceof Member self
        && Math.floorMod(hostile.indexOf(self) + digest.byteAt(0), hostile.size()) < neededCount;
  }

  private void submitDueReports() {
    List<CheckpointReport> dueReports = heldReports.stream().filter(this::isReportDue).toList();
    if (!dueReports.isEmpty()) {
      dueReports.forEach(heldReports::remove);
      attack.submitPayload(Payload.newBuilder().addAllCheckpointReports(dueReports));
    }
  }

  /** A report must have committed when the first of its excuses ends. */
  private boolean isReportDue(CheckpointReport report) {
    int object = ReplicaIds.getObject(report.getReplicaId());
    long commitTimeMs = attack.getNowMs() + answerDelayMs;
    return attack.findOwnMember(object) == null
        || excuses.entrySet().stream()
            .filter(item -> item.getKey().object() == object)
            .map(Map.Entry::getValue)
            .anyMatch(
                excuse ->
                    report.getHeight() < excuse.gapHeight
                        || (report.getHeight() <= excuse.suppliedHeight
                            && excuse.awaitedDigests.isEmpty()
                            && commitTimeMs >= excuse.endMs));
  }

  private void recordHandover(int witnessHost, Batch batch) {
    if (excuses.get(new Key(batch.getObject(), witnessHost)) instanceof Excuse excuse) {
      ByteString digest = MessageDigests.hashBatch(batch);
      excuse.awaitedDigests.remove(digest);
      excuse.replayMs += Batches.getSizeKib(batch);
      excuse.endMs = attack.getNowMs() + excuse.replayMs + answerDelayMs;
      attack.observations().listEntriesAbove(batch.getObject(), excuse.suppliedHeight).stream()
          .filter(entry -> entry.getBatchDigest().equals(digest))
          .findFirst()
          .ifPresent(entry -> excuse.suppliedHeight = entry.getHeight());
    }
  }

  private void renewExcuse(Key key, Excuse excuse) {
    // The excuse lasts while the witness fetches, which its budget for this domain can prolong.
    long extensionMs = excuse.awaitedDigests.isEmpty() ? 0 : answerDelayMs + excuse.replayMs;
    if (attack.getNowMs() >= excuse.endMs + extensionMs) {
      nameNextGap(key, excuse);
    }
    List<SignedHeader> dueHeaders =
        excuse.heldHeaders.stream()
            .filter(signed -> signed.getHeader().getHeight() < excuse.gapHeight)
            .toList();
    if (excuse.heldHeaders.removeAll(dueHeaders)) {
      sendToWitness(
          key,
          ProbeMessage.newBuilder()
              .addAnswers(Answer.newBuilder().setObject(key.object()).addAllHeaders(dueHeaders)));
    }
  }

  private void nameNextGap(Key key, Excuse excuse) {
    long settledHeight = attack.getView().getGroup(key.object()).getSettledHeight();
    List<OrderEntry> unvotedEntries =
        attack
            .observations()
            .listEntriesAbove(key.object(), Math.max(settledHeight, excuse.suppliedHeight))
            .stream()
            .filter(
                entry ->
                    entry.getBatchKib() > 0 && !isNeededVoter(key.object(), entry.getBatchDigest()))
            .toList();
    excuse.awaitedDigests.clear();
    excuse.gapHeight =
        unvotedEntries.isEmpty() ? Long.MAX_VALUE : unvotedEntries.getFirst().getHeight();
    if (unvotedEntries.isEmpty() || !(attack.findOwnMember(key.object()) instanceof Member self)) {
      return;
    }
    unvotedEntries.stream()
        .filter(entry -> entry.getHeight() == excuse.gapHeight)
        .forEach(entry -> excuse.awaitedDigests.add(entry.getBatchDigest()));
    excuse.replayMs = 0;
    excuse.endMs = attack.getNowMs() + answerDelayMs;
    attack.countAction("gaps_feigned", 1);
    SignedGap gap = FalseProbeBehavior.signGap(attack, self, excuse.gapHeight);
    sendToWitness(
        key,
        ProbeMessage.newBuilder()
            .addRequests(ProbeRequest.newBuilder().setObject(key.object()).setGap(gap)));
  }

  private void sendToWitness(Key key, ProbeMessage.Builder message) {
    attack.sendMessage(key.witnessHost(), Channel.PROBE, message.build().toByteString());
  }
}
