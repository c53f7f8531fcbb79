package io.cordon.testkit.report;

import io.cordon.testkit.check.CheckResult;
import io.cordon.testkit.check.HistoryEntry;
import io.cordon.testkit.check.Violation;
import io.cordon.testkit.files.Fault;
import io.cordon.testkit.load.HistoryClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Combines whichever records a command has into a {@link Report}. */
public final class ReportBuilder {
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final int MAX_TIMELINE_SECONDS = 86_400;

  private final List<HistoryEntry> entries;
  private final TimedRequests timed;
  private final CheckResult findings = new CheckResult();
  private @Nullable ManagementHistory history;
  private Report.@Nullable Management management;
  private @Nullable ProcessUsage usage;
  private Report.@Nullable Run run;

  public ReportBuilder(List<HistoryEntry> entries, int objectCount) {
    this.entries = entries;
    this.timed = new TimedRequests(entries, objectCount);
  }

  public long getStartNs() {
    return timed.getStartNs();
  }

  public void addFindings(CheckResult result) {
    findings.addAll(result);
  }

  /** Adds recoveries, and the checks that relate the history to the faults and the receipts. */
  public void addManagement(ManagementHistory history, List<AppliedFault> faults) {
    this.history = history;
    ManagementChecker checker = new ManagementChecker(history, faults);
    findings.violations().addAll(checker.findExcludedCorrectDomains());
    findings.violations().addAll(checker.findSignersOutsideViews(entries));
    RecoveryAnalysis recoveries = new RecoveryAnalysis(history, faults);
    long startMs = getStartNs() / HistoryClock.NANOS_PER_MILLI;
    List<Sanction> sanctions = Sanction.listForCorrectHosts(history, faults, startMs);
    List<Split> splits = Split.listSplits(history, startMs);
    checkSplits(splits, faults);
    Long faultNs =
        faults.stream()
            .filter(applied -> applied.fault().action() != Fault.Action.AWAIT_READY)
            .map(AppliedFault::timeNs)
            .min(Long::compare)
            .orElse(null);
    management =
        new Report.Management(
            recoveries.listRecoveries(timed),
            recoveries.countUnattributedConvictions(),
            history.getExcludedDomains(),
            history.getPurgatoryHosts(),
            checker.findCapturedObjects(),
            sanctions.stream()
                .filter(sanction -> sanction.object() == null)
                .map(Sanction::host)
                .collect(Collectors.toCollection(TreeSet::new)),
            sanctions,
            Sanction.listSubstitutions(history, startMs),
            splits,
            faultNs == null ? null : RequestWindow.summarizePeriod(timed, getStartNs(), faultNs),
            faultNs == null ? null : RequestWindow.summarizePeriod(timed, faultNs, Long.MAX_VALUE),
            HostileMemberStatistics.computeStatistics(timed, checker, faults));
  }

  /** A run in which a scheduled split did not happen has not tested it. */
  private void checkSplits(List<Split> splits, List<AppliedFault> faults) {
    long expectedCount = faults.stream().filter(applied -> applied.fault().split() != null).count();
    long completedCount = splits.stream().filter(split -> split.quorumMs() != null).count();
    if (completedCount < expectedCount) {
      String detail =
          "%d of %d scheduled splits gave their child a quorum"
              .formatted(completedCount, expectedCount);
      findings.undecided().add(new Violation("shards", null, detail));
    }
  }

  public void setUsage(ProcessUsage usage) {
    this.usage = usage;
  }

  public void setRun(Report.Run run) {
    this.run = run;
  }

  public Report buildReport() {
    LoadStatistics load = LoadStatistics.computeStatistics(timed);
    Set<Integer> captured = management == null ? Set.of() : management.capturedObjects();
    Predicate<Violation> isCaptured =
        finding -> finding.object() != null && captured.contains(finding.object());
    return new Report(
        load,
        management,
        findings.violations().stream().filter(isCaptured.negate()).toList(),
        Stream.concat(findings.violations().stream(), findings.undecided().stream())
            .filter(isCaptured)
            .toList(),
        findings.undecided().stream().filter(isCaptured.negate()).toList(),
        usage == null
            ? null
            : new Report.Managers(
                (double) Math.round((double) usage.cpuUs() / Math.max(1, load.requestsCertified())),
                usage.maxRssMib(),
                usage.signatureVerifications()),
        run,
        RequestWindow.listSteps(timed),
        buildTimeline());
  }

  private List<Report.Second> buildTimeline() {
    long startNs = timed.getStartNs();
    TreeMap<Long, List<HistoryEntry>> entriesBySecond =
        timed.getEntries().stream()
            .collect(
                Collectors.groupingBy(
                    entry -> (entry.invokeNs() - startNs) / NANOS_PER_SECOND,
                    TreeMap::new,
                    Collectors.toList()));
    if (entriesBySecond.isEmpty()) {
      return List.of();
    }
    List<ProcessUsage.Sample> samples = usage == null ? List.of() : usage.samples();
    long secondCount = Math.max(entriesBySecond.lastKey() + 1, samples.size());
    List<Report.Second> timeline = new ArrayList<>();
    for (int second = 0; second < Math.min(secondCount, MAX_TIMELINE_SECONDS); second++) {
      List<HistoryEntry> scheduled = entriesBySecond.getOrDefault((long) second, List.of());
      long timeMs = startNs / HistoryClock.NANOS_PER_MILLI + second * 1000L;
      timeline.add(
          new Report.Second(
              second,
              scheduled.size(),
              scheduled.stream().filter(Latency::hasSucceeded).count(),
              Latency.computeLatency(scheduled),
              history == null ? null : history.countLiveReplicas(timeMs),
              second < samples.size() ? samples.get(second) : null));
    }
    return timeline;
  }
}
