package io.cordon.testkit.distributed;

import io.cordon.protocol.Quorums;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.View;
import io.cordon.testkit.check.CheckResult;
import io.cordon.testkit.check.Violation;
import io.cordon.testkit.load.HistoryClock;
import io.cordon.testkit.load.LoadRunner;
import io.cordon.testkit.report.AppliedFault;
import io.cordon.testkit.report.ManagementHistory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Fails a run whose managers crashed or whose dead members stayed, which safety checks pass. */
public final class AvailabilityChecker {
  private static final long RECOVERY_LIMIT_MS = 30_000;

  private final Map<String, Long> killTimesMs = new HashMap<>();
  private final Set<String> partitionedHosts = new HashSet<>();
  private final Set<String> compromisedHosts = new HashSet<>();

  public AvailabilityChecker(List<AppliedFault> faults) {
    for (AppliedFault applied : faults) {
      for (String host : applied.fault().hosts()) {
        switch (applied.fault().action()) {
          case KILL -> killTimesMs.put(host, applied.timeNs() / HistoryClock.NANOS_PER_MILLI);
          case RESTART -> killTimesMs.remove(host);
          case PARTITION -> partitionedHosts.add(host);
          case HEAL -> partitionedHosts.remove(host);
          case COMPROMISE -> compromisedHosts.add(host);
          case PAUSE -> {}
        }
      }
    }
  }

  public boolean isCompromised(String host) {
    return compromisedHosts.contains(host);
  }

  public static CheckResult checkReadBack(LoadRunner.ReadBack readBack) {
    CheckResult result = new CheckResult();
    if (readBack.selected() == 0 && readBack.written() > 0) {
      result
          .undecided()
          .add(
              new Violation(
                  "P1", null, "the read-back was skipped, so a lost write would not be seen"));
    }
    for (int object : readBack.unreadObjects()) {
      result
          .undecided()
          .add(
              new Violation(
                  "P1", object, "the read-back failed, so a lost write would not be seen"));
    }
    return result;
  }

  public CheckResult checkHosts(
      Genesis genesis, ManagementHistory history, Set<String> answeringHosts) {
    CheckResult result = new CheckResult();
    Set<String> impairedHosts = new HashSet<>(killTimesMs.keySet());
    impairedHosts.addAll(partitionedHosts);
    impairedHosts.addAll(compromisedHosts);
    Set<String> excludedDomains = history.getExcludedDomains();
    for (Host host : genesis.getMembership().getHostsList()) {
      String name = host.getName();
      if (!answeringHosts.contains(name)
          && !impairedHosts.contains(name)
          && !excludedDomains.containsAll(history.getDomainsOf(List.of(name)))) {
        result
            .violations()
            .add(
                new Violation(
                    "crash",
                    null,
                    name + " did not answer at the audit, and no fault explains it"));
      }
    }
    if (history.getDomainsOf(impairedHosts).size()
        > Quorums.getMaxFaulty(genesis.getMembership().getDomainsCount())) {
      return result;
    }
    for (View view : history.listFinalViews()) {
      int object = Views.getObjects(view).getFirstObject();
      for (String member : history.getMemberNames(view)) {
        Long killTimeMs = killTimesMs.get(member);
        if (killTimeMs != null && killTimeMs + RECOVERY_LIMIT_MS < history.getLogTimeMs()) {
          result
              .violations()
              .add(
                  new Violation(
                      "P4", object, member + " is still a member 30 s after it was killed"));
        }
      }
    }
    return result;
  }
}
