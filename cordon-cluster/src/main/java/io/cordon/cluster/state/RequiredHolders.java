package io.cordon.cluster.state;

import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Roster;
import java.util.Arrays;

/**
 * The domains that must hold a checkpoint before anything below it is deleted. The count follows
 * from the operators' configuration alone, so no report, fault or exclusion waives it.
 */
public final class RequiredHolders {
  private RequiredHolders() {}

  /** Returns f + 2, or 0 if the configured capacity is below f + 2 copies of every object. */
  public static int countRequiredHolders(Roster roster, int objectCount) {
    long[] capacities = new long[roster.getDomainCount()];
    for (int host = 0; host < roster.getHostCount(); host++) {
      int domain = roster.getDomainOf(host);
      if (!roster.getHost(host).getRemoved()
          && !roster.getDomain(domain).getRemoved()
          && !Placement.isDedicatedStandby(roster, host)) {
        capacities[domain] += roster.getHost(host).getCapacity();
      }
    }
    long copyCount =
        Arrays.stream(capacities).map(capacity -> Math.min(capacity, objectCount)).sum();
    int requiredCount = Endorsements.getRequiredDomainCount(roster);
    return copyCount >= (long) requiredCount * objectCount ? requiredCount : 0;
  }
}
