package io.cordon.cluster;

import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the replicas that a management history has started. */
final class Placements {
  private Placements() {}

  /** Returns the candidates with a new id, from {@code firstRecord} on. Each needs a copy. */
  static List<Member> listNewCandidates(LogDriver driver, int firstRecord) {
    Set<Long> knownIds = new HashSet<>();
    List<Member> candidates = new ArrayList<>();
    for (ManagementRecord record : driver.records) {
      record
          .getViewChange()
          .getView()
          .getMembersList()
          .forEach(member -> knownIds.add(member.getReplicaId()));
      Member candidate = record.getCandidateChange().getCandidate();
      if (record.hasCandidateChange()
          && knownIds.add(candidate.getReplicaId())
          && record.getSequence() >= firstRecord) {
        candidates.add(candidate);
      }
    }
    return candidates;
  }
}
