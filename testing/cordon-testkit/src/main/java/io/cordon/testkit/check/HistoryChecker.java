package io.cordon.testkit.check;

import static java.util.Objects.requireNonNull;

import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.ObjectSpec;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.ServiceSetting;
import io.cordon.protocol.proto.View;
import io.cordon.testkit.check.HistoryEntry.Execution;
import io.cordon.testkit.generate.Population;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks P1 on a history that holds every write since genesis. */
public final class HistoryChecker {
  public static final long DEFAULT_SEARCH_BUDGET = 100_000_000;

  private static final int MAX_FINDINGS_PER_OBJECT = 20;
  private static final long DEFAULT_RETENTION_MS = Duration.ofDays(365).toMillis();

  /** An unknown request is taken to execute at most this long before an object's first result. */
  private static final long MAX_UNOBSERVED_MS = Duration.ofDays(1).toMillis();

  private static final Comparator<HistoryEntry> EXECUTION_ORDER =
      Comparator.<HistoryEntry>comparingLong(entry -> entry.getExecution().height())
          .thenComparingInt(entry -> entry.getExecution().index());

  private final Genesis genesis;
  private final long clockErrorNs;
  private final long searchBudget;
  private final long retentionMs;
  private final ServiceRevisions revisions;
  private final Map<String, Integer> domainsByHost = new HashMap<>();
  private final int[] minReplicaCounts;
  private @Nullable Population preload;

  /** {@code clockErrorNs} is the largest difference between the clocks that timed the history. */
  public HistoryChecker(Genesis genesis, long clockErrorNs, long searchBudget) {
    this.genesis = genesis;
    this.clockErrorNs = clockErrorNs;
    this.searchBudget = searchBudget;
    this.retentionMs =
        genesis.getService().getSettingsList().stream()
            .filter(setting -> setting.getName().equals("record_retention_ms"))
            .map(ServiceSetting::getValue)
            .map(Long::parseLong)
            .findFirst()
            .orElse(DEFAULT_RETENTION_MS);
    revisions = new ServiceRevisions(genesis.getService().getRevision());
    minReplicaCounts =
        genesis.getObjectsList().stream().mapToInt(ObjectSpec::getReplicaCount).toArray();
    addHosts(genesis.getMembership());
  }

  /**
   * Also accepts the hosts, group sizes and service revisions that the certified {@code records}
   * introduce.
   */
  public void addManagementRecords(List<ManagementRecord> records) {
    for (ManagementRecord record : records) {
      revisions.addRecord(record);
      if (record.hasMembershipChange()) {
        addHosts(record.getMembershipChange().getMembership());
      } else if (record.hasViewChange()) {
        View view = record.getViewChange().getView();
        for (int object : Views.getObjects(view).streamObjects().toArray()) {
          minReplicaCounts[object] = Math.min(minReplicaCounts[object], view.getReplicaCount());
        }
      }
    }
  }

  private void addHosts(Membership membership) {
    for (Host host : membership.getHostsList()) {
      domainsByHost.put(host.getName().toLowerCase(Locale.ROOT), host.getDomain());
    }
  }

  /** Sets the prescriptions that exist at genesis. */
  public void setPreload(Population population) {
    preload = population;
  }

  public CheckResult checkHistory(List<HistoryEntry> history) {
    Map<Integer, List<HistoryEntry>> entriesByObject = new TreeMap<>();
    for (HistoryEntry entry : history) {
      int object = entry.request().getObjectIndex(genesis.getObjectsCount());
      entriesByObject.computeIfAbsent(object, _ -> new ArrayList<>()).add(entry);
    }
    CheckResult result = new CheckResult();
    entriesByObject.entrySet().parallelStream()
        .map(entry -> checkObject(entry.getKey(), entry.getValue()))
        .forEachOrdered(result::addAll);
    return result;
  }

  private CheckResult checkObject(int object, List<HistoryEntry> entries) {
    CheckResult result = new CheckResult();
    List<HistoryEntry> certified =
        entries.stream()
            .filter(entry -> entry.execution() != null)
            .sorted(EXECUTION_ORDER)
            .toList();
    Consumer<String> reporter =
        detail -> result.violations().add(new Violation("P1", object, detail));
    for (HistoryEntry entry : certified) {
      String problem = findReceiptProblem(object, entry);
      if (problem != null) {
        reporter.accept(entry.describeRequest() + " " + problem);
      }
    }
    checkOrder(certified, reporter);
    for (PrescriptionHistory history : splitByPrescription(certified, entries)) {
      if (result.violations().size() + result.undecided().size() < MAX_FINDINGS_PER_OBJECT) {
        new PrescriptionChecker(history, object, searchBudget).checkPrescription(result);
      }
    }
    return new CheckResult(
        result.violations().stream().limit(MAX_FINDINGS_PER_OBJECT).toList(), result.undecided());
  }

  /** Checks what does not depend on other requests. */
  private @Nullable String findReceiptProblem(int object, HistoryEntry entry) {
    Execution execution = entry.getExecution();
    if (execution.object() != object) {
      return "was executed by object " + execution.object();
    }
    if (revisions.getMinRevision(execution.logTimeMs()) >= PrescriptionService.UNDO_REVISION
        && execution.result().lacksUndoFields()) {
      return "returned " + execution.result() + " without fill_released or next_fill_at_ms";
    }
    int maxRevision = revisions.getMaxRevision(execution.logTimeMs());
    if (maxRevision < PrescriptionService.REPEATED_CANCEL_REVISION
        && execution.result().alreadyCancelled()) {
      return "returned " + execution.result() + " under service revision " + maxRevision;
    }
    Set<Integer> domains = new HashSet<>();
    for (String signer : execution.signers()) {
      Integer domain = domainsByHost.get(signer);
      if (domain == null) {
        return "is signed by '"
            + signer
            + "', which is not a host of the genesis file or an audited epoch";
      } else if (!domains.add(domain)) {
        return "has two signers from one domain: " + execution.signers();
      }
    }
    int replicaCount = minReplicaCounts[object];
    if (3 * domains.size() <= 2 * replicaCount) {
      return "has %d signers, not more than two thirds of %d"
          .formatted(domains.size(), replicaCount);
    }
    ModelResult rejection = predictRejection(entry.request());
    return rejection == null || rejection.equals(execution.result())
        ? null
        : "returned " + execution.result() + " instead of " + rejection;
  }

  private void checkOrder(List<HistoryEntry> certified, Consumer<String> reporter) {
    HistoryEntry lastInvoked = null;
    for (int index = 1; index < certified.size(); index++) {
      HistoryEntry previous = certified.get(index - 1);
      HistoryEntry entry = certified.get(index);
      if (lastInvoked == null || previous.invokeNs() > lastInvoked.invokeNs()) {
        lastInvoked = previous;
      }
      long elapsedMs = entry.getExecution().logTimeMs() - previous.getExecution().logTimeMs();
      boolean isSameBatch = entry.getExecution().height() == previous.getExecution().height();
      if (EXECUTION_ORDER.compare(previous, entry) == 0) {
        reporter.accept(
            entry.describeRequest() + " has the position of " + previous.describeRequest());
      } else if (elapsedMs < 0 || (isSameBatch && elapsedMs != 0)) {
        reporter.accept(
            "log time changes by %d ms from %s to %s"
                .formatted(elapsedMs, previous.describeRequest(), entry.describeRequest()));
      } else if (entry.completeNs() + clockErrorNs < lastInvoked.invokeNs()) {
        reporter.accept(
            "real-time order: %s is ordered before %s, which had completed before it was sent"
                .formatted(lastInvoked.describeRequest(), entry.describeRequest()));
      }
    }
  }

  private Collection<PrescriptionHistory> splitByPrescription(
      List<HistoryEntry> certified, List<HistoryEntry> entries) {
    // A request had executed by the time that it, or any request ordered after it, completed.
    long[] latestExecutionsNs = new long[certified.size()];
    long latestNs = Long.MAX_VALUE;
    for (int index = certified.size() - 1; index >= 0; index--) {
      latestNs = Math.min(latestNs, certified.get(index).completeNs() + clockErrorNs);
      latestExecutionsNs[index] = latestNs;
    }
    Map<String, PrescriptionHistory> histories = new LinkedHashMap<>();
    for (int index = 0; index < certified.size(); index++) {
      HistoryEntry entry = certified.get(index);
      if (predictRejection(entry.request()) == null) {
        long earliestMs = certified.getFirst().getExecution().logTimeMs() - MAX_UNOBSERVED_MS;
        histories
            .computeIfAbsent(
                entry.request().prescriptionId(),
                id ->
                    new PrescriptionHistory(
                        getInitialState(id), earliestMs, retentionMs, revisions))
            .addCertified(entry, latestExecutionsNs[index]);
      }
    }
    entries.stream()
        .filter(entry -> entry.outcome() == HistoryEntry.Outcome.UNKNOWN)
        .filter(entry -> entry.request().isWrite() && predictRejection(entry.request()) == null)
        .filter(entry -> histories.containsKey(entry.request().prescriptionId()))
        .sorted(Comparator.comparingLong(HistoryEntry::invokeNs))
        .forEach(
            entry ->
                requireNonNull(histories.get(entry.request().prescriptionId())).addUnknown(entry));
    return histories.values();
  }

  private ModelState getInitialState(String prescriptionId) {
    if (preload == null) {
      return ModelState.ABSENT;
    }
    OptionalInt rank = preload.findRank(prescriptionId);
    return rank.isEmpty()
        ? ModelState.ABSENT
        : ModelState.createPreloaded(preload.getRegistration(rank.getAsInt()));
  }

  /** Returns the answer to an invalid or forbidden request, which needs no state. */
  private @Nullable ModelResult predictRejection(ModelRequest request) {
    List<Role> roles =
        request.pharmacy() < genesis.getClientsCount()
            ? genesis.getClients(request.pharmacy()).getRolesList()
            : List.of();
    boolean isPermitted =
        switch (request.type()) {
          case REGISTER, CANCEL, REINSTATE, UNASSIGN -> roles.contains(Role.ROLE_REGISTER);
          case AUTHORIZE, REVERSE, REBILL ->
              roles.contains(request.needsRegistrant() ? Role.ROLE_REGISTER : Role.ROLE_DISPENSE);
          case GET, TRANSFER ->
              roles.contains(Role.ROLE_REGISTER) || roles.contains(Role.ROLE_DISPENSE);
          case HISTORY ->
              roles.contains(Role.ROLE_REGISTER)
                  || roles.contains(Role.ROLE_DISPENSE)
                  || roles.contains(Role.ROLE_AUDIT);
          case INVALID -> false;
        };
    String field = request.invalidField();
    return isPermitted
        ? null
        : new ModelResult(
            field == null ? "FORBIDDEN" : "INVALID_ARGUMENT",
            ModelResult.ABSENT,
            ModelResult.ABSENT,
            field == null ? "" : field,
            null);
  }
}
