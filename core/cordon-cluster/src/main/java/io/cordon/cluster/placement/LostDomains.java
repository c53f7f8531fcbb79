package io.cordon.cluster.placement;

import io.cordon.cluster.proto.HostRecord;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.RepairGoals;
import java.util.BitSet;

/**
 * The domains whose hosts are all down or in purgatory. Most return, so their copies are rebuilt
 * elsewhere only after repairDelayMs, unless a shard needs them.
 */
final class LostDomains {
  private final ClusterState state;
  private final BitSet awaitedDomains = new BitSet();
  private int lostCount;

  LostDomains(ClusterState state) {
    this.state = state;
    state.roster.getActiveDomains().forEach(this::classifyDomain);
  }

  /** Returns the number of copies up to which {@code group} gets new learners now. */
  int getRepairCopyCount(GroupState group) {
    int copyCount = state.getCopyCount(group);
    if (lostCount == 0) {
      return copyCount;
    }
    int awaitedCount =
        (int)
            group.getRanking().stream()
                .filter(state.roster::isActiveDomain)
                .limit(copyCount)
                .filter(domain -> awaitedDomains.get(domain))
                .filter(domain -> group.findMemberInDomain(domain) == null)
                .count();
    return Math.clamp(
        copyCount - awaitedCount,
        state.getUrgentCopyCount(group),
        RepairGoals.getRepairCopyCount(
            state.roster, copyCount, group.placement.getTargetCount(), lostCount));
  }

  private void classifyDomain(int domain) {
    long lossTimeMs = 0;
    for (int host : state.roster.getActiveHosts(domain)) {
      HostRecord.Builder record = state.hosts.get(host);
      if (!record.hasPurgatory() && !record.getDown()) {
        return;
      }
      lossTimeMs = Math.max(lossTimeMs, record.getPurgatory().getStartTimeMs());
    }
    lostCount++;
    awaitedDomains.set(domain, state.getLogTimeMs() < lossTimeMs + state.timeouts.repairDelayMs);
  }
}
