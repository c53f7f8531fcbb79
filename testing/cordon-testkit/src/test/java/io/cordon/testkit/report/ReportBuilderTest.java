package io.cordon.testkit.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.MembershipChange;
import io.cordon.protocol.proto.ViewChange;
import io.cordon.testkit.TestGenesis;
import io.cordon.testkit.check.CheckResult;
import io.cordon.testkit.check.HistoryEntry;
import io.cordon.testkit.check.ModelRequest;
import io.cordon.testkit.check.ModelResult;
import io.cordon.testkit.check.Violation;
import io.cordon.testkit.files.Fault;
import io.cordon.testkit.load.HistoryClock;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReportBuilderTest {
  private static final long NS = HistoryClock.NANOS_PER_MILLI;
  private static final List<String> SIGNERS = List.of("d00-h00", "d01-h00", "d02-h00", "d03-h00");

  private final Genesis genesis = TestGenesis.createGenesis(1).build();
  private final List<HistoryEntry> entries = new ArrayList<>();
  private final List<ManagementRecord> records = new ArrayList<>();
  private final List<AppliedFault> faults = new ArrayList<>();
  private final CheckResult findings = new CheckResult();

  @BeforeEach
  void addInitialView() {
    addView(0, List.of(0, 1, 2, 3, 4), -1, Cause.CAUSE_UNSPECIFIED);
  }

  @Test
  void aFailedRequestIsSlowerThanAnyOtherAndUntimedOnesDoNotCount() {
    addRequest(-1, 4000, SIGNERS);
    for (int index = 0; index < 98; index++) {
      addRequest(index * 100, 10, SIGNERS);
    }
    addRequest(10_000, 4999, SIGNERS);
    addRequest(20_000, 1, null);
    LoadStatistics load = buildReport().load();
    assertThat(load.requestsSent()).isEqualTo(100);
    assertThat(load.requestsFailed()).isEqualTo(1);
    assertThat(load.latencyMs()).isEqualTo(new Latency(10, 4999, 5000, 5000));
  }

  @Test
  void anOutageSpansQuickRefusalsButNotIdleTime() {
    addRequest(0, 10, SIGNERS);
    for (int second = 60; second < 68; second++) {
      addRequest(second * 1000, 1, null);
    }
    addRequest(68_000, 100, SIGNERS);
    addRequest(69_000, 100, SIGNERS);
    assertThat(buildReport().load().maxObjectOutageMs()).isEqualTo(8100);
  }

  @Test
  void failuresCountAsAShareOfTheRequestsFromTheFirstFaultOn() {
    for (int second = 0; second < 10; second++) {
      addRequest(second * 1000, 10, second == 1 || second == 7 ? null : SIGNERS);
    }
    addFault(6000, Fault.Action.PAUSE, 0);
    Report report = buildReport();
    assertThat(report.management().fromFault())
        .isEqualTo(new RequestWindow(6000, 4, 1, 25, new Latency(10, 5000, 5000, 5000)));
    assertThat(report.management().beforeFault().requestsSent()).isEqualTo(6);
    assertThat(report.windows()).extracting(RequestWindow::startMs).containsExactly(0L, 5000L);
    assertThat(report.windows()).allMatch(window -> window.failedPercent() == 20);
  }

  @Test
  void aCapturedChildCapturesOnlyItsOwnObjects() {
    records.clear();
    addShardView(0, 0, List.of(0, 4), 0, 1, 2, 3, 4);
    ManagementRecord.Builder split = createRecord(1000);
    split.getShardSplitBuilder().setChild(1);
    records.add(split.build());
    addShardView(1000, 0, List.of(0, 2), 0, 1, 2, 3, 4);
    addShardView(1000, 1, List.of(2, 4));
    addShardView(1700, 1, List.of(2, 4), 2, 3, 4, 5, 6);
    addFault(3000, Fault.Action.COMPROMISE, 3, 4, 5, 6);
    addRequest(500, 10, SIGNERS);
    Report report = buildReport();
    assertThat(report.management().capturedObjects()).containsExactly(2, 3);
    assertThat(report.management().splits()).containsExactly(new Split(1000, 0, 1, "2-3", 700L));
    assertThat(report.violations()).isEmpty();
  }

  @Test
  void attributesEachRecoveryToItsFault() {
    addRequest(0, 900, SIGNERS);
    addRequest(1500, 70, SIGNERS);
    addRequest(7000, 20, SIGNERS);
    addFault(1000, Fault.Action.KILL, 4);
    addFault(2000, Fault.Action.PAUSE, 0);
    addFault(3000, Fault.Action.KILL, 3);
    addFault(4900, Fault.Action.RESTART, 4);
    addView(5000, List.of(0, 1, 2, 3), 4, Cause.CAUSE_DOMAIN_SILENT);
    addView(5400, List.of(0, 1, 2, 3, 5), -1, Cause.CAUSE_UNSPECIFIED);
    addView(6000, List.of(0, 1, 2, 3, 6), 5, Cause.CAUSE_DISPLACED);
    addView(7000, List.of(0, 1, 2, 6), 3, Cause.CAUSE_DOMAIN_SILENT);
    addView(8000, List.of(0, 1, 6), 2, Cause.CAUSE_OBLIGATION_MISSED);
    Report report = buildReport();
    assertThat(report.management().recoveries())
        .containsExactly(
            new RecoveryAnalysis.Recovery(1000, "kill", 1, 4000, 4400L, 6020L, null, 70.0),
            new RecoveryAnalysis.Recovery(3000, "kill", 1, 4000, null, null, null, 20.0));
    assertThat(report.management().unattributedConvictions()).isEqualTo(1);
    assertThat(report.timeline())
        .extracting(Report.Second::liveReplicaCount)
        .containsExactly(5, 5, 5, 5, 5, 4, 5, 4);
  }

  @Test
  void copiesAreRestoredWhenTheLastLostCopyHasACompleteSuccessor() {
    addLearnerChange(100, 10, /* complete= */ true);
    addLearnerChange(100, 12, /* complete= */ true);
    addFault(1000, Fault.Action.KILL, 4, 6);
    addView(5000, List.of(0, 1, 2, 3, 5), 4, Cause.CAUSE_HOST_SILENT);
    addCandidateChange(5000, 9, /* cancelled= */ false);
    assertThat(getCopiesRestoredMs()).as("a promoted learner counts once").isNull();
    addLearnerChange(5500, 9, /* complete= */ true);
    assertThat(getCopiesRestoredMs()).isEqualTo(4500);

    addCandidateChange(6000, 12, /* cancelled= */ true);
    addLearnerChange(6500, 9, /* complete= */ false);
    addLearnerChange(7000, 13, /* complete= */ true);
    assertThat(getCopiesRestoredMs()).as("an expired learner does not count").isNull();
    addLearnerChange(8000, 9, /* complete= */ true);
    StringWriter summary = new StringWriter();
    buildReport().printSummary(new PrintWriter(summary));
    assertThat(summary.toString()).contains("replaced in 4000 ms, copies restored in 7000 ms");
  }

  @Test
  void onlyACompromisedDomainMayBeExcluded() {
    Membership.Builder membership = genesis.getMembership().toBuilder();
    membership.getDomainsBuilder(2).getExclusionBuilder();
    records.add(
        ManagementRecord.newBuilder()
            .setMembershipChange(MembershipChange.newBuilder().setMembership(membership))
            .build());
    addFault(1, Fault.Action.KILL, 2);
    assertThat(buildReport().violations()).singleElement().asString().contains("P3", "d02");
    addFault(2, Fault.Action.COMPROMISE, 2);
    assertThat(buildReport().getExitCode()).isZero();
  }

  @Test
  void signersMustHaveSharedAView() {
    addRequest(0, 10, List.of("d00-h00", "d01-h00", "d02-h00", "d06-h00"));
    assertThat(buildReport().violations())
        .singleElement()
        .asString()
        .contains("never members of one view");
  }

  @Test
  void aViolationIsSetApartOnlyOnceAQuorumIsCompromised() {
    findings.violations().add(new Violation("P1", 0, "lost write"));
    for (int domain = 0; domain < 3; domain++) {
      addFault(1000, Fault.Action.COMPROMISE, domain);
    }
    addView(2000, List.of(0, 1, 2, 3), 4, Cause.CAUSE_DOMAIN_SILENT);
    addFault(3000, Fault.Action.COMPROMISE, 4);
    assertThat(buildReport().getExitCode()).isEqualTo(1);
    addFault(4000, Fault.Action.COMPROMISE, 3);
    assertThat(buildReport().management().capturedObjects()).containsExactly(0);
    assertThat(buildReport().getExitCode()).isEqualTo(3);
  }

  @Test
  void listsSanctionsUntilAFaultOtherThanAPauseExplainsThem() {
    addRequest(0, 10, SIGNERS);
    addFault(1000, Fault.Action.PAUSE, 4);
    addFault(1000, Fault.Action.KILL, 3);
    addFault(9000, Fault.Action.COMPROMISE, 2);
    addView(5000, List.of(0, 1, 2, 3), 4, Cause.CAUSE_HOST_SILENT);
    addView(6000, List.of(0, 1, 2), 3, Cause.CAUSE_HOST_SILENT);
    addView(6500, List.of(0, 2, 5), 1, Cause.CAUSE_DISPLACED);
    ManagementRecord.Builder record = ManagementRecord.newBuilder().setLogTimeMs(7000);
    record
        .getPurgatoryChangeBuilder()
        .addHosts(4)
        .setEntered(true)
        .setCause(Cause.CAUSE_DOMAIN_SILENT);
    records.add(record.build());
    assertThat(buildReport().management().correctHostSanctions())
        .containsExactly(
            new Sanction(5000, "d04-h00", 0, "host-silent"),
            new Sanction(7000, "d02-h00", null, "domain-silent"));
  }

  @Test
  void countsRequestsFromTheFirstCompromiseByTheLargestNumberOfHostileMembers() {
    addRequest(0, 1, null);
    addRequest(1500, 1, null);
    addRequest(4000, 30, SIGNERS);
    addFault(1000, Fault.Action.COMPROMISE, 3);
    addFault(1000, Fault.Action.COMPROMISE, 4);
    addView(2000, List.of(0, 1, 2, 3), 4, Cause.CAUSE_EXCLUDED);
    addFault(3000, Fault.Action.COMPROMISE, 2);
    assertThat(buildReport().management().requestsByHostileMembers())
        .containsExactly(
            new HostileMemberStatistics(2, 1, 2, 1, 500.0, new Latency(30, 5000, 5000, 5000)));
  }

  @Test
  void anUndecidedCheckFailsTheRun() {
    findings.undecided().add(new Violation("P1", 0, "out of budget"));
    assertThat(buildReport().getExitCode()).isEqualTo(1);
  }

  private Report buildReport() {
    ReportBuilder builder = new ReportBuilder(entries, 1);
    builder.addFindings(findings);
    builder.addManagement(new ManagementHistory(genesis, records, 100_000), faults);
    return builder.buildReport();
  }

  private void addRequest(long atMs, long latencyMs, @Nullable List<String> signers) {
    ModelResult result = new ModelResult("NOT_FOUND", -1, -1, "", null);
    entries.add(
        new HistoryEntry(
            Path.of("history.jsonl"),
            entries.size() + 1,
            new ModelRequest(ModelRequest.Type.GET, 0, "RX", null),
            atMs,
            atMs * NS,
            (atMs + latencyMs) * NS,
            signers == null ? HistoryEntry.Outcome.REFUSED : HistoryEntry.Outcome.CERTIFIED,
            signers == null
                ? null
                : new HistoryEntry.Execution(result, 0, entries.size(), 0, atMs, signers)));
  }

  private void addFault(long atMs, Fault.Action action, int... domains) {
    List<String> hosts = IntStream.of(domains).mapToObj(domain -> "d0" + domain + "-h00").toList();
    faults.add(
        new AppliedFault(
            new Fault(atMs, action, hosts, Fault.Disk.KEEP, 0, false, List.of(), null), atMs * NS));
  }

  private void addView(long timeMs, List<Integer> domains, int removedDomain, Cause cause) {
    ViewChange.Builder change = ViewChange.newBuilder();
    change.getViewBuilder().setReplicaCount(5);
    domains.forEach(domain -> change.getViewBuilder().addMembers(createMember(2 * domain)));
    if (removedDomain >= 0) {
      change.addRemovalsBuilder().setCause(cause).getMemberBuilder().setHost(2 * removedDomain);
    }
    records.add(createRecord(timeMs).setViewChange(change).build());
  }

  private void addShardView(long timeMs, int shard, List<Integer> objectRanges, int... domains) {
    ViewChange.Builder change = ViewChange.newBuilder();
    change.getViewBuilder().setShard(shard).setReplicaCount(5).addAllObjectRanges(objectRanges);
    IntStream.of(domains)
        .forEach(domain -> change.getViewBuilder().addMembers(createMember(2 * domain)));
    records.add(createRecord(timeMs).setViewChange(change).build());
  }

  private void addLearnerChange(long timeMs, int host, boolean complete) {
    ManagementRecord.Builder record = createRecord(timeMs);
    record.getLearnerChangeBuilder().setLearner(createMember(host)).setComplete(complete);
    records.add(record.build());
  }

  private void addCandidateChange(long timeMs, int host, boolean cancelled) {
    ManagementRecord.Builder record = createRecord(timeMs);
    record.getCandidateChangeBuilder().setCandidate(createMember(host)).setCancelled(cancelled);
    records.add(record.build());
  }

  private @Nullable Long getCopiesRestoredMs() {
    return buildReport().management().recoveries().getFirst().copiesRestoredMs();
  }

  private static ManagementRecord.Builder createRecord(long timeMs) {
    return ManagementRecord.newBuilder().setCommitIndex(timeMs).setLogTimeMs(timeMs);
  }

  private static Member createMember(int host) {
    return Member.newBuilder().setReplicaId(host).setHost(host).setDomain(host / 2).build();
  }
}
