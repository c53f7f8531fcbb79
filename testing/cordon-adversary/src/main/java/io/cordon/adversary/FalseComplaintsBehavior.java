package io.cordon.adversary;

import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import java.util.List;

/** Keeps its domain's complaint about every correct member of every group in the log. */
record FalseComplaintsBehavior(AttackContext attack) implements Behavior {
  private static final int COMPLAINTS_PER_SUBMISSION = 256;

  @Override
  public void start() {
    attack.repeatAction(attack.getSubmissionIntervalMs(), this::submitComplaints);
  }

  private void submitComplaints() {
    List<Long> replicaIds =
        attack.listAllMembers().stream()
            .filter(member -> attack.isCorrectHost(member.getHost()))
            .map(Member::getReplicaId)
            .toList();
    List<Long> selected = attack.drawElements(replicaIds, COMPLAINTS_PER_SUBMISSION);
    attack.countAction("complaints", selected.size());
    attack.submitPayload(Payload.newBuilder().addAllComplaintReplicaIds(selected));
  }
}
