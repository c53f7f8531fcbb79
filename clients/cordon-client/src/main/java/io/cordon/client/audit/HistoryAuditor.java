package io.cordon.client.audit;

import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.CandidateChange;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Corroborator;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChangeOutcome;
import io.cordon.protocol.proto.PurgatoryChange;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.proto.ViewChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Replays a management history and reports violations of P2, P3, P4, host capacity and the rules of
 * shards. It shares no code with the state machine that wrote the history. For P3 it checks the
 * corroborations; the evidence itself is exported and verified separately.
 */
public final class HistoryAuditor {
  /** P4's bound, in active time during which a spare domain existed. */
  public static final long REPLACEMENT_LIMIT_MS = 30_000;

  /** A candidate that is placed later has too little of REPLACEMENT_LIMIT_MS for its transfer. */
  private static final long PLACEMENT_LIMIT_MS = 20_000;

  private static final class Vacancy {
    final long logTimeMs;
    final BitSet attemptedDomains = new BitSet();
    final BitSet unreadyDomains = new BitSet();
    long spareTimeMs;

    /** Set if the limit was exceeded while the group had no member. */
    @Nullable PendingWarning pendingWarning;

    Vacancy(long logTimeMs) {
      this.logTimeMs = logTimeMs;
    }
  }

  /** Replaces the finding at {@code findingIndex} if a restore ends the vacancy. */
  private record PendingWarning(int findingIndex, Finding warning) {}

  private record Candidate(int shard, int host, long commitIndex) {}

  private record Location(int shard, int host) {}

  private static final Set<Cause> DEMOTION_CAUSES =
      Set.of(Cause.CAUSE_SUBSTITUTED, Cause.CAUSE_DISPLACED);

  private final List<Finding> findings = new ArrayList<>();
  private final Map<Integer, View> views = new TreeMap<>();
  private final Map<Integer, Deque<Vacancy>> vacancies = new TreeMap<>();
  private final Map<Long, Candidate> candidates = new TreeMap<>();
  private final Map<Long, Location> demotedMembers = new TreeMap<>();
  private final Set<Long> joinedReplicaIds = new HashSet<>();
  private final Set<Long> startedInPurgatory = new HashSet<>();
  private final BitSet purgatory = new BitSet();
  private final BitSet drainingHosts = new BitSet();
  private final BitSet reportedHosts = new BitSet();
  private final BitSet reportedDomains = new BitSet();
  private final ShardAuditor shardAuditor;
  private final QuarantineAuditor quarantineAuditor = new QuarantineAuditor(findings::add);
  private Roster roster;

  private HistoryAuditor(Genesis genesis) {
    roster = new Roster(genesis.getMembership());
    shardAuditor = new ShardAuditor(genesis, findings::add);
  }

  /**
   * Audits a complete history.
   *
   * @param endLogTimeMs the log time up to which the history is known to have no further record
   */
  public static List<Finding> auditHistory(
      Genesis genesis, List<ManagementRecord> records, long endLogTimeMs) {
    HistoryAuditor auditor = new HistoryAuditor(genesis);
    for (int i = 0; i < records.size(); i++) {
      ManagementRecord record = records.get(i);
      auditor.applyRecord(record);
      if (i + 1 == records.size()) {
        auditor.finishCommit(record, endLogTimeMs - record.getLogTimeMs());
      } else if (records.get(i + 1).getCommitIndex() != record.getCommitIndex()) {
        auditor.finishCommit(
            record, records.get(i + 1).getActiveTimeMs() - record.getActiveTimeMs());
      }
    }
    return List.copyOf(auditor.findings);
  }

  private void applyRecord(ManagementRecord record) {
    switch (record.getEventCase()) {
      case VIEW_CHANGE -> applyViewChange(record);
      case CANDIDATE_CHANGE -> applyCandidate(record.getCandidateChange(), record.getCommitIndex());
      case PURGATORY_CHANGE -> {
        PurgatoryChange change = record.getPurgatoryChange();
        change.getHostsList().forEach(host -> purgatory.set(host, change.getEntered()));
      }
      case DRAIN_CHANGE ->
          drainingHosts.set(
              record.getDrainChange().getHost(), record.getDrainChange().getDraining());
      case MEMBERSHIP_CHANGE -> applyMembership(record.getMembershipChange().getMembership());
      case OPERATOR_CHANGE ->
          applyOperatorChange(record.getOperatorChange(), record.getLogTimeMs());
      case QUARANTINE_CHANGE -> quarantineAuditor.applyChange(record, roster);
      case SHARD_SPLIT -> shardAuditor.applySplit(record.getShardSplit());
      default -> {}
    }
  }

  private void applyOperatorChange(OperatorChangeOutcome outcome, long logTimeMs) {
    for (OperatorAction action : outcome.getChange().getChange().getActionsList()) {
      if (action.hasRestoreObject() && outcome.getError().isEmpty()) {
        int object = action.getRestoreObject().getObject();
        views.values().stream()
            .filter(view -> Views.getObjects(view).contains(object))
            .forEach(view -> applyRestore(view.getShard(), logTimeMs));
      }
    }
  }

  /** Only a restore shows that no host had a usable copy. The limit starts again with it. */
  private void applyRestore(int shard, long logTimeMs) {
    Deque<Vacancy> open = vacancies.getOrDefault(shard, new ArrayDeque<>());
    for (int i = 0; i < open.size(); i++) {
      if (open.removeFirst().pendingWarning instanceof PendingWarning pending) {
        findings.set(pending.findingIndex(), pending.warning());
      }
      open.add(new Vacancy(logTimeMs));
    }
  }

  /**
   * A candidate that joins and is removed in one commit is in no view. It keeps its copy only if
   * that commit has made it a learner again.
   */
  private void applyRemoval(Member member, long commitIndex) {
    if (candidates.get(member.getReplicaId()) instanceof Candidate candidate
        && candidate.commitIndex() != commitIndex) {
      candidates.remove(member.getReplicaId());
    }
  }

  private void applyCandidate(CandidateChange change, long commitIndex) {
    Member candidate = change.getCandidate();
    if (change.getCancelled()) {
      candidates.remove(candidate.getReplicaId());
      demotedMembers.remove(candidate.getReplicaId());
      return;
    }
    candidates.put(
        candidate.getReplicaId(),
        new Candidate(change.getShard(), candidate.getHost(), commitIndex));
    // Only a current member that becomes a learner on its own host can join again.
    if (views.get(change.getShard()) instanceof View view
        && Views.hasMember(view, candidate.getHost(), candidate.getReplicaId())) {
      demotedMembers.put(
          candidate.getReplicaId(), new Location(change.getShard(), candidate.getHost()));
    }
    if (purgatory.get(candidate.getHost())) {
      startedInPurgatory.add(candidate.getReplicaId());
    }
  }

  /** Only a substituted or displaced member keeps its id as a learner. */
  private void applyViewChange(ManagementRecord record) {
    ViewChange change = record.getViewChange();
    change.getRemovalsList().stream()
        .filter(removal -> !DEMOTION_CAUSES.contains(removal.getCause()))
        .forEach(removal -> demotedMembers.remove(removal.getMember().getReplicaId()));
    applyView(change.getView(), record.getLogTimeMs());
    change
        .getRemovalsList()
        .forEach(removal -> applyRemoval(removal.getMember(), record.getCommitIndex()));
  }

  private void applyView(View view, long logTimeMs) {
    int shard = view.getShard();
    View previous = views.put(shard, view);
    boolean startsChild = shardAuditor.applyView(view);
    List<Member> previousMembers = previous == null ? List.of() : previous.getMembersList();
    Set<Integer> domains = new HashSet<>();
    for (Member member : view.getMembersList()) {
      int domain = roster.getDomainOf(member.getHost());
      if (!domains.add(domain)) {
        String detail = "view %d has two members in domain %s";
        addFinding("P2", shard, detail.formatted(view.getNumber(), getDomainName(domain)));
      }
      if (Views.findByReplicaId(previousMembers, member.getReplicaId()) == null) {
        checkJoin(view, member);
      }
    }
    // Only the net change counts, so that swapping a member does not restart a vacancy's clock.
    Deque<Vacancy> open = vacancies.computeIfAbsent(shard, _ -> new ArrayDeque<>());
    int lostCount =
        (startsChild ? view.getReplicaCount() : previousMembers.size()) - view.getMembersCount();
    for (int i = 0; i < lostCount; i++) {
      open.add(new Vacancy(logTimeMs));
    }
    while (open.size() > Math.max(0, view.getReplicaCount() - view.getMembersCount())) {
      open.removeFirst();
    }
    if (open.isEmpty()) {
      vacancies.remove(shard);
    }
  }

  private void checkJoin(View view, Member member) {
    long replicaId = member.getReplicaId();
    candidates.remove(replicaId);
    String join =
        "replica %d on host %s joined view %d"
            .formatted(replicaId, roster.getHost(member.getHost()).getName(), view.getNumber());
    if (purgatory.get(member.getHost())) {
      addFinding("P2", view.getShard(), join + " while its manager was in purgatory");
    } else if (startedInPurgatory.contains(replicaId)) {
      addFinding("P2", view.getShard(), join + " but was started in purgatory");
    }
    boolean wasDemoted =
        new Location(view.getShard(), member.getHost()).equals(demotedMembers.remove(replicaId));
    if (!joinedReplicaIds.add(replicaId) && !wasDemoted) {
      addFinding("P2", view.getShard(), join + " with an id that was used before");
    }
  }

  private void applyMembership(Membership membership) {
    for (int domain : roster.getActiveDomains()) {
      if (membership.getDomains(domain).hasExclusion()) {
        long corroboratorCount =
            membership.getDomains(domain).getExclusion().getCorroboratorsList().stream()
                .map(Corroborator::getDomain)
                .filter(other -> other != domain && roster.isActiveDomain(other))
                .distinct()
                .count();
        if (corroboratorCount <= roster.getMaxFaulty()) {
          addFinding(
              "P3",
              null,
              "domain %s was excluded with %d corroborating domains, expected %d"
                  .formatted(getDomainName(domain), corroboratorCount, roster.getMaxFaulty() + 1));
        }
      }
    }
    roster = new Roster(membership);
  }

  /** Checks the state after the commit of {@code record}, which lasted {@code durationMs}. */
  private void finishCommit(ManagementRecord record, long durationMs) {
    shardAuditor.finishCommit(record.getCommitIndex());
    int[] loads = new int[roster.getHostCount()];
    candidates
        .values()
        .forEach(
            candidate -> loads[candidate.host()] += shardAuditor.countObjects(candidate.shard()));
    for (View view : views.values()) {
      for (Member member : view.getMembersList()) {
        loads[member.getHost()] += shardAuditor.countObjects(view.getShard());
        int domain = roster.getDomainOf(member.getHost());
        if (roster.getDomain(domain).hasExclusion() && !reportedDomains.get(domain)) {
          reportedDomains.set(domain);
          addFinding(
              "P4", view.getShard(), "excluded domain " + getDomainName(domain) + " is a member");
        }
      }
    }
    for (int host = 0; host < loads.length; host++) {
      Host entry = roster.getHost(host);
      if (loads[host] > entry.getCapacity() && !reportedHosts.get(host)) {
        reportedHosts.set(host);
        String detail = "host %s has copies of %d objects at commit %d, capacity %d";
        addFinding(
            "capacity",
            null,
            detail.formatted(
                entry.getName(), loads[host], record.getCommitIndex(), entry.getCapacity()));
      }
    }
    vacancies.forEach((shard, open) -> advanceVacancyTimes(shard, open, loads, durationMs));
    quarantineAuditor.checkLoads(loads, roster, record.getCommitIndex());
  }

  /** Each spare domain can fill one vacancy, the oldest first. */
  private void advanceVacancyTimes(int shard, Deque<Vacancy> open, int[] loads, long durationMs) {
    int olderCount = 0;
    for (Vacancy vacancy : open) {
      BitSet spareDomains = findSpareDomains(shard, loads);
      spareDomains.andNot(vacancy.unreadyDomains);
      if (spareDomains.cardinality() <= olderCount++
          || vacancy.spareTimeMs > REPLACEMENT_LIMIT_MS) {
        continue;
      }
      for (Candidate candidate : candidates.values()) {
        if (candidate.shard() == shard && vacancy.spareTimeMs <= PLACEMENT_LIMIT_MS) {
          vacancy.attemptedDomains.set(roster.getDomainOf(candidate.host()));
        }
      }
      vacancy.spareTimeMs += Math.max(0, durationMs);
      if (vacancy.spareTimeMs > REPLACEMENT_LIMIT_MS) {
        reportVacancy(shard, vacancy, spareDomains);
      }
    }
  }

  /** If the log has tried every spare domain, and all can be compromised, P4 does not apply. */
  private void reportVacancy(int shard, Vacancy vacancy, BitSet spareDomains) {
    String detail =
        "a replica convicted at log time %d was not replaced within %d ms"
            .formatted(vacancy.logTimeMs, REPLACEMENT_LIMIT_MS);
    List<String> names = spareDomains.stream().mapToObj(this::getDomainName).toList();
    if (vacancy.unreadyDomains.cardinality() + spareDomains.cardinality() > roster.getMaxFaulty()
        || !spareDomains.stream().allMatch(vacancy.attemptedDomains::get)) {
      if (Objects.requireNonNull(views.get(shard)).getMembersCount() == 0) {
        String reason = ": the group had no member, and operators restored it";
        vacancy.pendingWarning =
            new PendingWarning(
                findings.size(), shardAuditor.createFinding("P4", shard, detail + reason, names));
      }
      addFinding("P4", shard, detail + " despite a spare domain");
      return;
    }
    findings.add(
        shardAuditor.createFinding(
            "P4",
            shard,
            "%s: the spare in %s never became ready, and there was no other spare domain"
                .formatted(detail, String.join(", ", names)),
            names));
    // The limit starts again if another domain becomes available.
    vacancy.unreadyDomains.or(spareDomains);
    vacancy.spareTimeMs = 0;
  }

  private BitSet findSpareDomains(int shard, int[] loads) {
    BitSet spareDomains = new BitSet();
    int objectCount = shardAuditor.countObjects(shard);
    for (int host = 0; host < loads.length; host++) {
      boolean hasCapacity = loads[host] + objectCount <= roster.getHost(host).getCapacity();
      if (hasCapacity && roster.isActiveHost(host) && acceptsReplicas(host)) {
        spareDomains.set(roster.getDomainOf(host));
      }
    }
    for (Candidate candidate : candidates.values()) {
      if (candidate.shard() == shard && acceptsReplicas(candidate.host())) {
        spareDomains.set(roster.getDomainOf(candidate.host()));
      }
    }
    for (Member member : Objects.requireNonNull(views.get(shard)).getMembersList()) {
      spareDomains.clear(roster.getDomainOf(member.getHost()));
    }
    return spareDomains;
  }

  private boolean acceptsReplicas(int host) {
    return !purgatory.get(host)
        && !drainingHosts.get(host)
        && !quarantineAuditor.isQuarantined(host, roster);
  }

  private String getDomainName(int domain) {
    return roster.getDomain(domain).getName();
  }

  private void addFinding(String promise, @Nullable Integer shard, String detail) {
    findings.add(
        shard == null
            ? new Finding(promise, null, detail)
            : shardAuditor.createFinding(promise, shard, detail, List.of()));
  }
}
