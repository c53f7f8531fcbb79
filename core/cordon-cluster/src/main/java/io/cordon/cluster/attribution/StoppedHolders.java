package io.cordon.cluster.attribution;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import java.util.BitSet;

/**
 * Finds the hosts whose complete learners report nothing, while their shards certify checkpoints. A
 * saturated host looks the same to a witness, but its late reports keep arriving.
 */
record StoppedHolders(ClusterState state) {
  /** A member that stops is substituted, and is then such a learner. */
  BitSet findHosts() {
    BitSet stoppedHosts = new BitSet();
    BitSet reportingHosts = new BitSet();
    long oldestReportMs = state.getActiveMs() - state.timeouts.progressMs;
    for (GroupState group : state.groups) {
      long certifiedHeight = group.checkpoints.getLatestHeight();
      for (CandidateRecord.Builder learner : group.candidates) {
        int host = learner.getMember().getHost();
        if (!Candidates.isComplete(learner)) {
          continue;
        }
        if (learner.getLastReportMs() >= oldestReportMs) {
          reportingHosts.set(host);
        } else if (learner.getReportedHeight() < certifiedHeight
            && state.getActiveMs() >= state.hosts.get(host).getGraceEndMs()) {
          stoppedHosts.set(host);
        }
      }
    }
    stoppedHosts.andNot(reportingHosts);
    return stoppedHosts;
  }
}
