package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Term;
import io.cordon.protocol.proto.TermItem;
import io.cordon.protocol.proto.TermPhase;
import io.cordon.protocol.proto.TermReport;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.AgreementMessage;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Forks, once, each group with local ordering in which the coalition has 2q - n members. It signs
 * nothing false, and every receipt of both histories has correct signers.
 *
 * <p>The colluders complain until one of them is the primary. In that term they commit batches with
 * one half of the correct members, send nothing to the other half, and keep checkpoints out of the
 * log. Then they end the term and report that nothing was committed in it. With the other half that
 * is a quorum, so the next term orders other batches at the same heights.
 */
final class ForkAgreementBehavior implements Behavior {
  /** It is not among the drawn behaviors, because it does nothing while the log orders. */
  static final String NAME = "fork-agreement";

  private static final long START_DELAY_MS = 1_000;
  private static final long BRANCH_DURATION_MS = 3_000;
  private static final long COMPLAINT_INTERVAL_MS = 200;

  private final AttackContext attack;
  private final Map<Integer, Long> forkedTermsByObject = new HashMap<>();

  ForkAgreementBehavior(AttackContext attack) {
    this.attack = attack;
  }

  @Override
  public void start() {
    attack.repeatAction(COMPLAINT_INTERVAL_MS, this::sendComplaints);
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.REPLICA) {
      ReplicaMessage original = Frames.parseReplicaMessage(message);
      ReplicaMessage.Builder altered = original.toBuilder().clearAgreement();
      for (AgreementMessage item : original.getAgreementList()) {
        if (item.getComplaint() || !isCutOff(host, item.getObject())) {
          altered.addAgreement(item);
        }
      }
      next.acceptMessage(host, channel, altered.build().toByteString());
    } else if (channel == Channel.SUBMISSION) {
      Payload original = Frames.parsePayload(message);
      Payload.Builder altered = original.toBuilder().clearTermItems();
      original.getTermItemsList().forEach(item -> addAlteredItem(altered, item));
      next.acceptMessage(host, channel, altered.build().toByteString());
    } else {
      next.acceptMessage(host, channel, message);
    }
  }

  private void addAlteredItem(Payload.Builder payload, TermItem item) {
    for (int object = 0; object < attack.host().cluster().getObjectCount(); object++) {
      Term term = getTerm(object);
      if (Views.findByReplicaId(term.getView().getMembersList(), item.getReplicaId()) != null
          && item.getTerm() == term.getNumber()
          && isForkedTerm(object)) {
        if (item.hasReport()) {
          OrderHead head = attack.getView().getHead(object);
          attack.countAction("reports_forged", 1);
          payload.addTermItems(
              item.toBuilder()
                  .setReport(
                      TermReport.newBuilder()
                          .setCommittedHeight(head.getHeight())
                          .setPreparedHeight(head.getHeight())
                          .addOrderHashes(head.getOrderHash())));
        }
        return;
      }
    }
    payload.addTermItems(item);
  }

  private void sendComplaints() {
    long nowMs = attack.host().environment().getWallTimeMs();
    for (int object = 0; object < attack.host().cluster().getObjectCount(); object++) {
      Term term = getTerm(object);
      if (canFork(term)
          && nowMs >= attack.coalition().getStartTimeMs() + START_DELAY_MS
          && (isForkedTerm(object)
              ? nowMs >= term.getStartTimeMs() + BRANCH_DURATION_MS
              : !forkedTermsByObject.containsKey(object))) {
        ByteString message =
            ReplicaMessage.newBuilder()
                .addAgreement(
                    AgreementMessage.newBuilder()
                        .setObject(object)
                        .setTerm(term.getNumber())
                        .setComplaint(true))
                .build()
                .toByteString();
        for (Member member : term.getView().getMembersList()) {
          attack.sendMessage(member.getHost(), Channel.REPLICA, message);
        }
        attack.countAction("complaints", 1);
      }
    }
  }

  private boolean canFork(Term term) {
    View view = term.getView();
    return term.getPhase() == TermPhase.TERM_PHASE_OPEN
        && Views.findByHost(view.getMembersList(), attack.host().host()) != null
        && view.getMembersCount() - listCorrectHosts(view).size()
            >= 2 * Views.getQuorum(view) - view.getReplicaCount();
  }

  /** Every colluder derives the same answer from its feed. */
  private boolean isForkedTerm(int object) {
    Term term = getTerm(object);
    if (canFork(term)
        && !attack.isCorrectHost(term.getPrimaryHost())
        && term.getStartTimeMs() >= attack.coalition().getStartTimeMs() + START_DELAY_MS
        && forkedTermsByObject.putIfAbsent(object, term.getNumber()) == null) {
      attack.countAction("terms_forked", term.getPrimaryHost() == attack.host().host() ? 1 : 0);
    }
    return forkedTermsByObject.getOrDefault(object, -1L) == term.getNumber();
  }

  /** The first correct members complete a quorum, and the others get nothing. */
  private boolean isCutOff(int host, int object) {
    if (!attack.isCorrectHost(host) || !isForkedTerm(object)) {
      return false;
    }
    View view = getTerm(object).getView();
    List<Integer> correctHosts = listCorrectHosts(view);
    int neededCount = Views.getQuorum(view) - (view.getMembersCount() - correctHosts.size());
    return !correctHosts.subList(0, Math.max(0, neededCount)).contains(host);
  }

  private List<Integer> listCorrectHosts(View view) {
    return view.getMembersList().stream()
        .map(Member::getHost)
        .filter(attack::isCorrectHost)
        .toList();
  }

  private Term getTerm(int object) {
    return attack.getView().getGroup(object).getTerm();
  }
}
