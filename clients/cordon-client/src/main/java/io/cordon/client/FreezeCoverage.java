package io.cordon.client;

import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderHead;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The domains that have answered for all their signatures on a frozen shard. A domain <i>covers</i>
 * a height if each host that it has had since that height was ordered has acknowledged the freeze,
 * with records that began earlier.
 */
public final class FreezeCoverage {
  private final long freezeId;
  private final int maxUncoveredCount;
  private final Map<Long, Long> logTimesMsByHeight = new HashMap<>();

  /** By domain. */
  private final Map<Integer, Long> recordsStartMs = new TreeMap<>();

  /**
   * @param history the certified management history up to the state that has {@code head}, {@code
   *     roster} and {@code freezeId}
   */
  public FreezeCoverage(
      long freezeId,
      Roster roster,
      OrderHead head,
      List<ManagementRecord> history,
      Map<Integer, HostStatus> statuses) {
    this.freezeId = freezeId;
    maxUncoveredCount = Endorsements.getRequiredDomainCount(roster) - roster.getMaxFaulty() - 1;
    for (OrderEntry entry : UncertifiedOrder.verifyEntries(head, statuses)) {
      logTimesMsByHeight.put(entry.getHeight(), entry.getLogTimeMs());
    }
    for (int domain : roster.getActiveDomains()) {
      for (int host : roster.getActiveHosts(domain)) {
        HostStatus status = statuses.getOrDefault(host, HostStatus.getDefaultInstance());
        recordsStartMs.merge(
            domain,
            isAcknowledged(status) ? status.getFreeze().getRecordsStartMs() : Long.MAX_VALUE,
            Math::max);
      }
    }
    Membership previous = Membership.getDefaultInstance();
    for (ManagementRecord record : history) {
      if (record.hasMembershipChange()) {
        recordRemovals(previous, record);
        previous = record.getMembershipChange().getMembership();
      }
    }
  }

  public long getFreezeId() {
    return freezeId;
  }

  public boolean isAcknowledged(HostStatus status) {
    return status.getFreeze().getFreezeId() == freezeId;
  }

  /**
   * Returns whether the domains that cover {@code height} include a correct signer of any receipt.
   */
  public boolean includesCorrectSigner(long height) {
    return logTimesMsByHeight.containsKey(height)
        && listUncoveredDomains(height).size() <= maxUncoveredCount;
  }

  public List<Integer> listUncoveredDomains(long height) {
    long logTimeMs = logTimesMsByHeight.getOrDefault(height, Long.MIN_VALUE);
    return recordsStartMs.keySet().stream()
        .filter(domain -> recordsStartMs.getOrDefault(domain, 0L) >= logTimeMs)
        .toList();
  }

  /** A removed host cannot answer. An excluded domain is one of the f hostile signers. */
  private void recordRemovals(Membership previous, ManagementRecord record) {
    Membership next = record.getMembershipChange().getMembership();
    for (int host = 0; host < next.getHostsCount(); host++) {
      int domain = next.getHosts(host).getDomain();
      boolean wasInactive =
          host < previous.getHostsCount()
              && (previous.getHosts(host).getRemoved()
                  || previous.getDomains(domain).hasExclusion());
      if (next.getHosts(host).getRemoved() && !wasInactive) {
        recordsStartMs.merge(domain, record.getLogTimeMs(), Math::max);
      }
    }
  }
}
