package io.cordon.simulator;

import io.cordon.fixtures.TestCluster;
import io.cordon.simulator.faults.FaultKind;
import java.util.List;

/**
 * What one seed simulates.
 *
 * @param faultKinds the kinds that the schedule draws from; empty for a run without faults
 * @param compromisedDomains the domains whose hosts run {@code behaviors} from some time on
 * @param outage whether hosts stay down, after the other faults end, until they are replaced
 */
public record Scenario(
    long seed,
    TestCluster cluster,
    int requestsPerSecond,
    List<FaultKind> faultKinds,
    long faultPhaseMs,
    long meanFaultGapMs,
    List<Integer> compromisedDomains,
    List<String> behaviors,
    boolean outage) {

  /** Returns whether nothing fails, so that every request must succeed and no view may change. */
  public boolean isFaultFree() {
    return faultKinds.isEmpty() && compromisedDomains.isEmpty() && !outage;
  }

  public String formatSummary() {
    return String.format(
        "seed %d: hosts per domain %s, group sizes %s, shards %s, %d ms rounds, %d requests/s,"
            + " faults %s every %d ms for %d ms, compromised domains %s with %s, outage %b",
        seed,
        cluster.getRoster().getActiveDomains().stream()
            .map(domain -> cluster.getRoster().getActiveHosts(domain).size())
            .toList(),
        cluster.getGenesis().getObjectsList().stream().map(o -> o.getReplicaCount()).toList(),
        cluster.getGenesis().getShardsList().stream().map(s -> s.getObjectRangesList()).toList(),
        cluster.getGenesis().getParameters().getRoundIntervalMs(),
        requestsPerSecond,
        faultKinds,
        meanFaultGapMs,
        faultPhaseMs,
        compromisedDomains,
        behaviors,
        outage);
  }
}
