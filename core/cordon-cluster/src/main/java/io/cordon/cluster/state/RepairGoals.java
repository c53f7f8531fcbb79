package io.cordon.cluster.state;

import io.cordon.protocol.Roster;

/** How many of its copies a shard rebuilds while domains are lost. */
public final class RepairGoals {
  /** With f + 2 required domains, three copies can then be slow without delaying a request. */
  private static final int MIN_CORRECT_COPIES = 5;

  /** A loss is broad from one in this many domains, and from two. */
  private static final int DOMAINS_PER_BROAD_LOSS = 8;

  private RepairGoals() {}

  /** Returns the copies below which repair is urgent: f resignations would not leave a group. */
  public static int getUrgentCopyCount(Roster roster, int copyCount, int replicaCount) {
    return Math.min(copyCount, roster.getMaxFaulty() + Math.max(MIN_CORRECT_COPIES, replicaCount));
  }

  /**
   * Returns the copies up to which a shard is repaired. After a broad loss it keeps its share of
   * the domains, so that the load and the exposure of the remaining ones do not rise.
   *
   * @param lostDomainCount the active domains whose hosts are all down or in purgatory
   */
  public static int getRepairCopyCount(
      Roster roster, int copyCount, int replicaCount, int lostDomainCount) {
    int domainCount = roster.getActiveDomains().size();
    if (lostDomainCount < Math.max(2, Math.ceilDiv(domainCount, DOMAINS_PER_BROAD_LOSS))) {
      return copyCount;
    }
    return Math.max(
        getUrgentCopyCount(roster, copyCount, replicaCount),
        Math.ceilDiv(copyCount * (domainCount - lostDomainCount), domainCount));
  }
}
