package io.cordon.testkit.report;

import io.cordon.protocol.Views;
import io.cordon.testkit.check.HistoryEntry;
import io.cordon.testkit.check.Violation;
import io.cordon.testkit.files.Fault;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The checks that need both the management history and knowledge of the faults or receipts. */
final class ManagementChecker {
  private final ManagementHistory history;
  private final Map<String, Long> compromiseTimesMs = new HashMap<>();

  ManagementChecker(ManagementHistory history, List<AppliedFault> faults) {
    this.history = history;
    for (AppliedFault applied : faults) {
      if (applied.fault().action() == Fault.Action.COMPROMISE) {
        applied
            .fault()
            .hosts()
            .forEach(host -> compromiseTimesMs.putIfAbsent(host, applied.getTimeMs()));
      }
    }
  }

  /** Returns the objects that at some time had q compromised members. */
  SortedSet<Integer> findCapturedObjects() {
    return history.getViewsByObject().entrySet().stream()
        .filter(
            views ->
                views.getValue().stream()
                    .anyMatch(span -> countCompromised(span) >= Views.getQuorum(span.view())))
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the largest number of compromised members that {@code object} had at one time. */
  int getMaxCompromisedCount(int object) {
    return history.getViewsByObject().getOrDefault(object, List.of()).stream()
        .mapToInt(span -> (int) countCompromised(span))
        .max()
        .orElse(0);
  }

  List<Violation> findExcludedCorrectDomains() {
    Set<String> compromised = history.getDomainsOf(compromiseTimesMs.keySet());
    return history.getExcludedDomains().stream()
        .filter(domain -> !compromised.contains(domain))
        .map(domain -> new Violation("P3", null, "the correct domain " + domain + " was excluded"))
        .toList();
  }

  /** Reports, once for each set of signers, a receipt whose signers are no quorum of any view. */
  List<Violation> findSignersOutsideViews(List<HistoryEntry> entries) {
    List<Violation> violations = new ArrayList<>();
    Map<Integer, Set<List<String>>> seenByObject = new HashMap<>();
    for (HistoryEntry entry : entries) {
      HistoryEntry.Execution execution = entry.execution();
      if (execution != null
          && execution.logTimeMs() < history.getLogTimeMs()
          && seenByObject
              .computeIfAbsent(execution.object(), _ -> new HashSet<>())
              .add(execution.signers())
          && history.getViewsByObject().getOrDefault(execution.object(), List.of()).stream()
              .noneMatch(
                  span ->
                      execution.signers().size() >= Views.getQuorum(span.view())
                          && history
                              .getMemberNames(span.view())
                              .containsAll(execution.signers()))) {
        String detail =
            "%s is signed by %s, which were never members of one view, or too few for its quorum"
                .formatted(entry.describeRequest(), execution.signers());
        violations.add(new Violation("P1", execution.object(), detail));
      }
    }
    return violations;
  }

  private long countCompromised(ManagementHistory.ViewSpan span) {
    return history.getMemberNames(span.view()).stream()
        .filter(host -> compromiseTimesMs.getOrDefault(host, Long.MAX_VALUE) < span.endMs())
        .count();
  }
}
