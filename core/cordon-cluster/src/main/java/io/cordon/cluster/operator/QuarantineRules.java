package io.cordon.cluster.operator;

import com.google.protobuf.ByteString;
import io.cordon.cluster.placement.ViewChanges;
import io.cordon.cluster.state.ClusterState;
import io.cordon.protocol.Delegates;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Quarantines;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Delegate;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Quarantine;
import io.cordon.protocol.proto.QuarantineChange;
import io.cordon.protocol.proto.QuarantineRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Starts and ends quarantines. Only log time and operators end one, so it is stored apart from
 * purgatory, whose entries the log can shorten.
 */
final class QuarantineRules {
  /** Bounds the global state. Each key has its own limit, so that a stolen one blocks no other. */
  private static final int MAX_QUARANTINES_PER_KEY = 64;

  private final ClusterState state;
  private final ViewChanges viewChanges;
  private final QuarantineLimits limits;

  QuarantineRules(ClusterState state, ViewChanges viewChanges) {
    this.state = state;
    this.viewChanges = viewChanges;
    limits = new QuarantineLimits(state);
  }

  /** Returns the quarantines that a responder's change starts or extends. */
  List<Quarantine> planQuarantines(OperatorChange change) throws InvalidMessageException {
    if (change.getActionsCount() != 1 || !change.getActions(0).hasQuarantine()) {
      throw new InvalidMessageException("a responder key can only quarantine");
    }
    QuarantineRequest request = change.getActions(0).getQuarantine();
    validateRequest(request);
    Map<String, Quarantine> ownQuarantines = new HashMap<>();
    state.operators.getQuarantinesList().stream()
        .filter(other -> other.getResponderKey().equals(change.getDelegateKey()))
        .forEach(other -> ownQuarantines.put(Quarantines.getName(state.roster, other), other));
    Map<String, Quarantine> planned = new LinkedHashMap<>();
    long endMs = state.getLogTimeMs() + 1_000L * request.getDurationSeconds();
    for (String requestedName : request.getNamesList()) {
      Quarantine target = findTarget(requestedName);
      String name = Quarantines.getName(state.roster, target);
      Quarantine previous = ownQuarantines.computeIfAbsent(name, _ -> target);
      planned.put(
          name,
          previous.toBuilder()
              .setResponderKey(change.getDelegateKey())
              .setEndTimeMs(Math.max(endMs, previous.getEndTimeMs()))
              .setReason(request.getReason())
              .build());
    }
    if (ownQuarantines.size() > MAX_QUARANTINES_PER_KEY) {
      throw new InvalidMessageException(
          "the key would have %d quarantines, limit %d; name their domains",
          ownQuarantines.size(), MAX_QUARANTINES_PER_KEY);
    }
    limits.checkQuarantines(List.copyOf(planned.values()));
    return List.copyOf(planned.values());
  }

  void startQuarantines(List<Quarantine> planned) {
    List<Quarantine> quarantines = new ArrayList<>(state.operators.getQuarantinesList());
    for (Quarantine quarantine : planned) {
      quarantines.removeIf(other -> clearTerms(other).equals(clearTerms(quarantine)));
      quarantines.add(quarantine);
      recordChange(QuarantineChange.newBuilder().setQuarantine(quarantine).setStarted(true));
    }
    setQuarantines(quarantines);
  }

  /** Ends the quarantines that {@code names} lift, and those of revoked keys. */
  void liftQuarantines(List<String> names) {
    List<ByteString> keys =
        Delegates.listKeys(state.operators.getDelegatesList(), Delegate.Scope.SCOPE_RESPONDER);
    endQuarantines(
        quarantine ->
            !keys.contains(quarantine.getResponderKey())
                || names.stream()
                    .anyMatch(name -> Quarantines.isLiftedBy(state.roster, quarantine, name)),
        Cause.CAUSE_OPERATOR);
  }

  /** Follows log time and the commit's membership. */
  void updateQuarantines(boolean sweepDue) {
    if (state.operators.getQuarantineSlotsCount() == 0) {
      return;
    }
    if (state.changes.update.hasMembership()) {
      endQuarantines(
          quarantine -> state.roster.getDomain(quarantine.getDomain()).hasExclusion(),
          Cause.CAUSE_EXCLUDED);
      endQuarantines(
          quarantine -> Quarantines.listHosts(state.roster, quarantine).isEmpty(),
          Cause.CAUSE_OPERATOR);
      setQuarantines(List.copyOf(state.operators.getQuarantinesList()));
    }
    if (sweepDue) {
      endQuarantines(
          quarantine -> state.getLogTimeMs() >= quarantine.getEndTimeMs(), Cause.CAUSE_EXPIRED);
      limits.freeSlots();
    }
  }

  private void endQuarantines(Predicate<Quarantine> filter, Cause cause) {
    List<Quarantine> remaining = new ArrayList<>();
    for (Quarantine quarantine : state.operators.getQuarantinesList()) {
      if (filter.test(quarantine)) {
        recordChange(QuarantineChange.newBuilder().setQuarantine(quarantine).setCause(cause));
      } else {
        remaining.add(quarantine);
      }
    }
    if (remaining.size() < state.operators.getQuarantinesCount()) {
      setQuarantines(remaining);
    }
  }

  private void setQuarantines(List<Quarantine> quarantines) {
    state.operators.clearQuarantines().addAllQuarantines(quarantines);
    BitSet hosts = Quarantines.findHosts(state.roster, quarantines);
    for (int host = 0; host < state.hosts.size(); host++) {
      state.hosts.get(host).setQuarantined(hosts.get(host));
    }
    viewChanges.removeReplicas(hosts::get, Cause.CAUSE_QUARANTINED);
    limits.updateSlots();
    state.changes.markGlobalStateChanged();
  }

  private Quarantine findTarget(String name) throws InvalidMessageException {
    Roster roster = state.roster;
    Quarantine.Builder target = Quarantine.newBuilder().setStartTimeMs(state.getLogTimeMs());
    int host = roster.findHost(name).orElse(-1);
    int domain = roster.findDomain(name).orElse(-1);
    if (roster.isActiveHost(host)) {
      return target.setDomain(roster.getDomainOf(host)).setHost(host).build();
    }
    if (roster.isActiveDomain(domain)) {
      return target.setDomain(domain).build();
    }
    throw new InvalidMessageException("%s is no active host or domain", name);
  }

  private static void validateRequest(QuarantineRequest request) throws InvalidMessageException {
    if (request.getNamesCount() == 0) {
      throw new InvalidMessageException("the quarantine names no host or domain");
    }
    if (request.getDurationSeconds() < 1
        || request.getDurationSeconds() > Quarantines.MAX_DURATION_SECONDS) {
      throw new InvalidMessageException(
          "duration_seconds is %d, expected 1 to %d",
          request.getDurationSeconds(), Quarantines.MAX_DURATION_SECONDS);
    }
    if (request.getReason().isEmpty()
        || request.getReasonBytes().size() > Quarantines.MAX_REASON_BYTES
        || request.getReason().chars().anyMatch(Character::isISOControl)) {
      throw new InvalidMessageException(
          "reason must have 1 to %d bytes and no control character", Quarantines.MAX_REASON_BYTES);
    }
  }

  private static Quarantine clearTerms(Quarantine quarantine) {
    return quarantine.toBuilder().clearEndTimeMs().clearReason().build();
  }

  private void recordChange(QuarantineChange.Builder change) {
    state.addRecord(ManagementRecord.newBuilder().setQuarantineChange(change));
  }
}
