package io.cordon.testkit.report;

import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Removal;
import io.cordon.protocol.proto.View;
import io.cordon.testkit.files.Fault;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.load.HistoryClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Attributes convictions to faults, and finds when their vacancies were filled. */
public final class RecoveryAnalysis {
  private static final long AFFECTED_WINDOW_MS = 10_000;

  /**
   * Log time trails the wall clock by a few rounds, so a quick conviction can appear to be early.
   */
  static final long LOG_TIME_LAG_MS = 500;

  private static final Set<Cause> PLANNED_CAUSES =
      Set.of(Cause.CAUSE_DISPLACED, Cause.CAUSE_OPERATOR);

  /**
   * The consequences of one fault. {@code recoveryMs} is null while a vacancy is open, and {@code
   * copiesRestoredMs} while a shard has fewer complete copies than its copy count. {@code
   * recoveryMs} ends at a log time, and {@code wallRecoveryMs} when the first client has a receipt
   * of that log time or a later one.
   */
  public record Recovery(
      double faultAtMs,
      String action,
      int replicaCount,
      long convictionMs,
      @Nullable Long recoveryMs,
      @Nullable Long wallRecoveryMs,
      @Nullable Long copiesRestoredMs,
      @Nullable Double affectedP99Ms) {}

  private static final class Conviction {
    final ObjectSet objects;
    final long timeMs;
    final @Nullable AppliedFault fault;
    long replacedMs = Long.MAX_VALUE;

    Conviction(ObjectSet objects, long timeMs, @Nullable AppliedFault fault) {
      this.objects = objects;
      this.timeMs = timeMs;
      this.fault = fault;
    }
  }

  private final ManagementHistory history;
  private final List<AppliedFault> faults;
  private final List<Conviction> convictions = new ArrayList<>();

  RecoveryAnalysis(ManagementHistory history, List<AppliedFault> faults) {
    this.history = history;
    this.faults = faults;
    Map<Integer, Deque<Conviction>> vacanciesByShard = new HashMap<>();
    for (ManagementRecord record : history.getRecords()) {
      if (!record.hasViewChange()) {
        continue;
      }
      View view = record.getViewChange().getView();
      long timeMs = record.getLogTimeMs();
      Deque<Conviction> vacancies =
          vacanciesByShard.computeIfAbsent(view.getShard(), _ -> new ArrayDeque<>());
      for (Removal removal : record.getViewChange().getRemovalsList()) {
        // A substitution is no conviction, but it recovers from a fault that explains it.
        if (!PLANNED_CAUSES.contains(removal.getCause())
            && (removal.getCause() != Cause.CAUSE_SUBSTITUTED
                || findFault(removal, timeMs) != null)) {
          vacancies.addLast(
              new Conviction(Views.getObjects(view), timeMs, findFault(removal, timeMs)));
          convictions.add(vacancies.getLast());
        }
      }
      while (vacancies.size() > Math.max(0, view.getReplicaCount() - view.getMembersCount())) {
        vacancies.removeFirst().replacedMs = timeMs;
      }
    }
  }

  /** Returns the number of convicted replicas in domains that no fault had touched. */
  long countUnattributedConvictions() {
    return convictions.stream().filter(conviction -> conviction.fault == null).count();
  }

  List<Recovery> listRecoveries(TimedRequests requests) {
    List<Recovery> recoveries = new ArrayList<>();
    for (AppliedFault fault : faults) {
      List<Conviction> caused =
          convictions.stream().filter(conviction -> fault.equals(conviction.fault)).toList();
      if (caused.isEmpty()) {
        continue;
      }
      long replacedMs =
          caused.stream().mapToLong(conviction -> conviction.replacedMs).max().orElseThrow();
      Latency affected =
          requests.computeLatency(
              caused.stream()
                  .flatMap(conviction -> conviction.objects.streamObjects().boxed())
                  .collect(Collectors.toSet()),
              fault.timeNs(),
              HistoryClock.addMillis(fault.timeNs(), AFFECTED_WINDOW_MS));
      recoveries.add(
          new Recovery(
              fault.fault().atMs(),
              Json.formatEnum(fault.fault().action()),
              caused.stream().mapToInt(conviction -> conviction.objects.getObjectCount()).sum(),
              caused.getFirst().timeMs - fault.getTimeMs(),
              replacedMs == Long.MAX_VALUE ? null : replacedMs - fault.getTimeMs(),
              requests.findFirstReceiptNs(replacedMs) instanceof Long receiptNs
                  ? (receiptNs - fault.timeNs()) / HistoryClock.NANOS_PER_MILLI
                  : null,
              computeCopiesRestoredMs(fault, caused.getLast().timeMs),
              affected == null ? null : affected.p99()));
    }
    return recoveries;
  }

  /** The log can remove the learners of a failed host later than its members. */
  private @Nullable Long computeCopiesRestoredMs(AppliedFault fault, long lastConvictionMs) {
    long lastLossMs = lastConvictionMs;
    for (CopyHistory.LostCopy copy : history.getCopies().getLostCopies()) {
      if (copy.startMs() <= fault.getTimeMs()
          && fault.fault().hosts().contains(history.getHostName(copy.learner().getHost()))
          && fault.equals(
              findFault(Removal.newBuilder().setMember(copy.learner()).build(), copy.endMs()))) {
        lastLossMs = Math.max(lastLossMs, copy.endMs());
      }
    }
    Long restoredTimeMs = history.getCopies().findRestoredTimeMs(lastLossMs);
    return restoredTimeMs == null ? null : restoredTimeMs - fault.getTimeMs();
  }

  /** Returns the latest fault that can explain the removal: on its host, or else in its domain. */
  private @Nullable AppliedFault findFault(Removal removal, long timeMs) {
    String host = history.getHostName(removal.getMember().getHost());
    Set<String> domain = history.getDomainsOf(List.of(host));
    List<AppliedFault> candidates =
        faults.reversed().stream()
            .filter(fault -> canCause(fault, removal.getCause(), timeMs))
            .filter(fault -> history.getDomainsOf(fault.fault().hosts()).containsAll(domain))
            .toList();
    // The loss of a whole domain is caused by the last fault in it, whichever host that hit.
    boolean isDomainWide = removal.getCause() == Cause.CAUSE_DOMAIN_SILENT;
    return candidates.stream()
        .filter(fault -> !isDomainWide && fault.fault().hosts().contains(host))
        .findFirst()
        .or(() -> candidates.stream().findFirst())
        .orElse(null);
  }

  private boolean canCause(AppliedFault applied, Cause cause, long timeMs) {
    Fault fault = applied.fault();
    if (applied.getTimeMs() > timeMs + LOG_TIME_LAG_MS) {
      return false;
    }
    return switch (fault.action()) {
      case HEAL, AWAIT_READY, SPLIT -> false;
      case COMPROMISE -> true;
      case RESTART ->
          cause == Cause.CAUSE_RESIGNED || (cause != Cause.CAUSE_EXCLUDED && !followsKill(applied));
      case KILL, PAUSE, PARTITION, FILL_DISK, LIMIT_CPU -> cause != Cause.CAUSE_EXCLUDED;
    };
  }

  /** The silence of a killed host that is slow to start again is still due to the kill. */
  private boolean followsKill(AppliedFault restart) {
    return faults.subList(0, faults.indexOf(restart)).reversed().stream()
        .map(AppliedFault::fault)
        .filter(fault -> !Collections.disjoint(fault.hosts(), restart.fault().hosts()))
        .findFirst()
        .map(fault -> fault.action() == Fault.Action.KILL)
        .orElse(false);
  }
}
