package io.cordon.testkit.report;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.PurgatoryChange;
import io.cordon.protocol.proto.Removal;
import io.cordon.testkit.files.Fault;
import io.cordon.testkit.files.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A host's entry into purgatory or, with the first {@code object} of a shard, the conviction or
 * substitution of its replica.
 */
public record Sanction(long atMs, String host, @Nullable Integer object, String cause) {
  private static final Set<Cause> UNSANCTIONED_CAUSES =
      Set.of(
          Cause.CAUSE_SUBSTITUTED,
          Cause.CAUSE_DISPLACED,
          Cause.CAUSE_OPERATOR,
          Cause.CAUSE_RESIGNED);

  /**
   * Lists the sanctions of hosts whose domain had had no fault until then, other than a pause.
   *
   * @param startMs the Unix time from which {@code atMs} counts
   */
  static List<Sanction> listForCorrectHosts(
      ManagementHistory history, List<AppliedFault> faults, long startMs) {
    Map<String, Long> faultTimesMs = new HashMap<>();
    for (AppliedFault applied : faults) {
      if (applied.fault().action() != Fault.Action.PAUSE
          && applied.fault().action() != Fault.Action.HEAL
          && applied.fault().action() != Fault.Action.AWAIT_READY) {
        long atMs = applied.getTimeMs() - RecoveryAnalysis.LOG_TIME_LAG_MS - startMs;
        history
            .getDomainsOf(applied.fault().hosts())
            .forEach(domain -> faultTimesMs.putIfAbsent(domain, atMs));
      }
    }
    return history.getRecords().stream()
        .flatMap(record -> listSanctions(history, record, startMs).stream())
        .filter(
            sanction ->
                history.getDomainsOf(List.of(sanction.host)).stream()
                    .allMatch(
                        domain ->
                            sanction.atMs < faultTimesMs.getOrDefault(domain, Long.MAX_VALUE)))
        .toList();
  }

  /** Lists the members, of any domain, that became learners without an offence. */
  static List<Sanction> listSubstitutions(ManagementHistory history, long startMs) {
    return history.getRecords().stream()
        .flatMap(
            record ->
                listRemovals(history, record, startMs, Cause.CAUSE_SUBSTITUTED::equals).stream())
        .toList();
  }

  private static List<Sanction> listSanctions(
      ManagementHistory history, ManagementRecord record, long startMs) {
    long atMs = record.getLogTimeMs() - startMs;
    List<Sanction> sanctions = new ArrayList<>();
    PurgatoryChange change = record.getPurgatoryChange();
    if (change.getEntered()) {
      for (int host : change.getHostsList()) {
        sanctions.add(
            new Sanction(atMs, history.getHostName(host), null, formatCause(change.getCause())));
      }
    }
    sanctions.addAll(
        listRemovals(history, record, startMs, cause -> !UNSANCTIONED_CAUSES.contains(cause)));
    return sanctions;
  }

  private static List<Sanction> listRemovals(
      ManagementHistory history, ManagementRecord record, long startMs, Predicate<Cause> filter) {
    long atMs = record.getLogTimeMs() - startMs;
    List<Sanction> sanctions = new ArrayList<>();
    for (Removal removal : record.getViewChange().getRemovalsList()) {
      if (filter.test(removal.getCause())) {
        sanctions.add(
            new Sanction(
                atMs,
                history.getHostName(removal.getMember().getHost()),
                Views.getObjects(record.getViewChange().getView()).getFirstObject(),
                formatCause(removal.getCause())));
      }
    }
    return sanctions;
  }

  private static String formatCause(Cause cause) {
    return Json.formatEnum(cause).replace("cause-", "");
  }
}
