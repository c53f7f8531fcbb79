package io.cordon.testkit.scenario;

import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.Quorums;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.View;
import io.cordon.testkit.check.CheckResult;
import io.cordon.testkit.check.Violation;
import io.cordon.testkit.load.HistoryClock;
import io.cordon.testkit.load.LoadRunner;
import io.cordon.testkit.report.ManagementHistory;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fails a run whose cluster crashed or stayed unavailable. Safety checks alone would pass it,
 * because a cluster that answers nothing gives no wrong answer.
 */
final class LivenessChecker {
  static final long RECOVERY_LIMIT_MS = 30_000;

  private final ClusterProcesses cluster;
  private final FaultInjector faults;
  private final Genesis genesis;
  private final int maxFaulty;

  LivenessChecker(ClusterProcesses cluster, FaultInjector faults, Genesis genesis) {
    this.cluster = cluster;
    this.faults = faults;
    this.genesis = genesis;
    this.maxFaulty = Quorums.getMaxFaulty(genesis.getMembership().getDomainsCount());
  }

  /**
   * Waits until every group is full of reachable members and no split is pending, for at most 30 s.
   */
  void waitForRecoveries(CordonClient client) throws InterruptedException {
    long deadlineNs = HistoryClock.addMillis(HistoryClock.getTimeNs(), RECOVERY_LIMIT_MS);
    // Until the suspicion timeout has passed, full groups do not show that a fault was harmless.
    HistoryClock.sleepUntil(
        Math.min(
            deadlineNs,
            HistoryClock.addMillis(
                faults.getLastEventNs(), genesis.getParameters().getSuspicionTimeoutMs() + 3_000)));
    while (HistoryClock.getTimeNs() < deadlineNs && !hasRecovered(client)) {
      Thread.sleep(250);
    }
  }

  CheckResult checkLiveness(
      @Nullable ManagementHistory history, LoadRunner.ReadBack readBack, long endNs) {
    CheckResult result = new CheckResult();
    for (ClusterProcesses.UnexpectedExit exit : cluster.getUnexpectedExits()) {
      String detail =
          "%s exited with code %d; see %s"
              .formatted(exit.host().getName(), exit.exitCode(), exit.host().logFile);
      (exit.host().isCompromised() ? result.undecided() : result.violations())
          .add(new Violation("crash", null, detail));
    }
    if (history == null) {
      return result;
    }
    for (View view : history.listFinalViews()) {
      ObjectSet objects = Views.getObjects(view);
      List<LocalHost> members =
          history.getMemberNames(view).stream().map(cluster::getHost).toList();
      if (faults.countImpairedDomains() <= maxFaulty
          && members.stream().filter(LocalHost::isHealthy).count() >= Views.getQuorum(view)) {
        String detail =
            "the read-back failed although the log and the group have healthy quorums, so a lost write would not be seen";
        readBack.unreadObjects().stream()
            .filter(objects::contains)
            .forEach(object -> result.undecided().add(new Violation("P1", object, detail)));
      }
      for (LocalHost member : members) {
        if (faults.getMaxImpairedDomainCount() <= maxFaulty
            && member.process == null
            && HistoryClock.addMillis(member.killedAtNs, RECOVERY_LIMIT_MS) < endNs) {
          result
              .violations()
              .add(
                  new Violation(
                      "P4",
                      objects.getFirstObject(),
                      member.getName() + " is still a member 30 s after it was killed"));
        }
      }
    }
    return result;
  }

  private boolean hasRecovered(CordonClient client) throws InterruptedException {
    VerifiedState state;
    try {
      state = client.fetchStatus(1_000);
    } catch (IOException e) {
      return false;
    }
    List<LocalHost> hosts = cluster.getHosts();
    return state.getGlobalState().getSplitRequestsCount() == 0
        && state.listViews().stream()
            .allMatch(
                view ->
                    view.getMembersCount() >= view.getReplicaCount()
                        && view.getMembersList().stream()
                            .allMatch(member -> hosts.get(member.getHost()).isReachable()));
  }
}
