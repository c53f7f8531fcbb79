package io.cordon.operations.events;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.gateway.Json;
import io.cordon.operations.change.ChangeFiles;
import io.cordon.operations.change.ChangeSignatures;
import io.cordon.protocol.Abuses;
import io.cordon.protocol.ChangeLedgers;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Delegates;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChangeOutcome;
import io.cordon.protocol.proto.OperatorPolicy;
import io.cordon.protocol.proto.PurgatoryChange;
import io.cordon.protocol.proto.Quarantine;
import io.cordon.protocol.proto.QuarantineChange;
import io.cordon.protocol.proto.Removal;
import io.cordon.protocol.proto.ShardSplit;
import io.cordon.protocol.proto.SuspicionChange;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.proto.ViewChange;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Turns the records of one management history, from its first and in their order, into events. */
final class EventDecoder {
  /** The causes of a member's removal that are sanctions. */
  private static final Set<Cause> CONVICTION_CAUSES =
      Set.of(
          Cause.CAUSE_DOMAIN_SILENT,
          Cause.CAUSE_HOST_SILENT,
          Cause.CAUSE_OBLIGATION_MISSED,
          Cause.CAUSE_EXCLUDED,
          Cause.CAUSE_TWIN_BLOCKS,
          Cause.CAUSE_COMPLAINTS);

  private final ClusterIdentity cluster;
  private final Map<Integer, View> viewsByShard = new HashMap<>();
  private final Map<Integer, ShardSplit> splitsByChild = new HashMap<>();
  private final List<ObjectNode> events = new ArrayList<>();
  private ManagementRecord record = ManagementRecord.getDefaultInstance();
  private Roster roster;
  private OperatorPolicy operators;

  EventDecoder(ClusterIdentity cluster) {
    this.cluster = cluster;
    roster = cluster.getGenesisRoster();
    operators = cluster.getGenesis().getOperators();
  }

  /** The placement of learners, and a member's join, are no events. */
  List<ObjectNode> decodeRecord(ManagementRecord next) {
    record = next;
    events.clear();
    switch (record.getEventCase()) {
      case VIEW_CHANGE -> decodeView(record.getViewChange());
      case PURGATORY_CHANGE -> decodePurgatory(record.getPurgatoryChange());
      case MEMBERSHIP_CHANGE ->
          decodeMembership(new Roster(record.getMembershipChange().getMembership()));
      case OPERATOR_CHANGE -> decodeOperatorChange(record.getOperatorChange());
      case QUARANTINE_CHANGE -> decodeQuarantine(record.getQuarantineChange());
      case SUSPICION_CHANGE -> decodeSuspicion(record.getSuspicionChange());
      case DRAIN_CHANGE ->
          addHostEvent(
              record.getDrainChange().getDraining() ? "drain_started" : "drain_ended",
              record.getDrainChange().getHost());
      case CHECKPOINT_VOIDED ->
          addEvent("checkpoint_voided")
              .put("shard", record.getCheckpointVoided().getShard())
              .put("height", record.getCheckpointVoided().getHeight());
      // The child's first view, which follows in the same commit, has the objects.
      case SHARD_SPLIT ->
          splitsByChild.put(record.getShardSplit().getChild(), record.getShardSplit());
      default -> {}
    }
    return List.copyOf(events);
  }

  private void decodeView(ViewChange change) {
    View view = change.getView();
    for (Removal removal : change.getRemovalsList()) {
      String type = CONVICTION_CAUSES.contains(removal.getCause()) ? "conviction" : "member_left";
      addShard(addHostEvent(type, removal.getMember().getHost()), view)
          .put("cause", formatCause(removal.getCause()));
    }
    if (splitsByChild.get(view.getShard()) instanceof ShardSplit split) {
      if (!viewsByShard.containsKey(view.getShard())) {
        addShard(addEvent("shard_split"), view)
            .put("parent_shard", split.getParent())
            .put("height", split.getHeight());
      }
      // A child has no quorum to lose or restore until its first members have joined.
      if (Views.hasQuorum(view)) {
        splitsByChild.remove(view.getShard());
      }
    } else if (viewsByShard.get(view.getShard()) instanceof View previous
        && Views.hasQuorum(previous) != Views.hasQuorum(view)) {
      addShard(addEvent(Views.hasQuorum(view) ? "quorum_restored" : "quorum_lost"), view);
    }
    viewsByShard.put(view.getShard(), view);
  }

  private void decodePurgatory(PurgatoryChange change) {
    for (int host : change.getHostsList()) {
      if (change.getEntered()) {
        addHostEvent("purgatory_entered", host).put("cause", formatCause(change.getCause()));
      } else {
        addHostEvent("purgatory_left", host);
      }
    }
  }

  private void decodeQuarantine(QuarantineChange change) {
    Quarantine quarantine = change.getQuarantine();
    ObjectNode event =
        addEvent(change.getStarted() ? "quarantine_started" : "quarantine_ended")
            .put("domain", roster.getDomain(quarantine.getDomain()).getName());
    if (quarantine.hasHost()) {
      event.put("host", roster.getHost(quarantine.getHost()).getName());
    }
    if (change.getStarted()) {
      event
          .put("until", Instant.ofEpochMilli(quarantine.getEndTimeMs()).toString())
          .put("reason", quarantine.getReason())
          .putArray("signers")
          .add(ChangeSignatures.formatKey(quarantine.getResponderKey()));
    } else {
      event.put("cause", formatCause(change.getCause()));
    }
    event.put("responder", ChangeSignatures.formatKey(quarantine.getResponderKey()));
  }

  private void decodeSuspicion(SuspicionChange change) {
    ObjectNode event =
        addEvent(change.getStarted() ? "suspicion_started" : "suspicion_ended")
            .put("domain", roster.getDomain(change.getSuspicion().getDomain()).getName())
            .put("cause", Abuses.formatAbuse(change.getSuspicion().getAbuse()));
    change
        .getReporterDomainsList()
        .forEach(
            domain -> event.withArrayProperty("signers").add(roster.getDomain(domain).getName()));
  }

  private void decodeMembership(Roster next) {
    Roster previous = roster;
    roster = next;
    for (int index = 0; index < next.getDomainCount(); index++) {
      Domain domain = next.getDomain(index);
      if (!previous.isKnownDomain(index)) {
        addDomainEvent("domain_added", domain);
      } else if (domain.getRemoved() && !previous.getDomain(index).getRemoved()) {
        addDomainEvent("domain_removed", domain);
      } else if (domain.hasExclusion() && !previous.getDomain(index).hasExclusion()) {
        ArrayNode signers = addDomainEvent("exclusion", domain).putArray("signers");
        domain
            .getExclusion()
            .getCorroboratorsList()
            .forEach(signer -> signers.add(next.getDomain(signer.getDomain()).getName()));
      } else if (!domain.hasExclusion() && previous.getDomain(index).hasExclusion()) {
        addDomainEvent("readmission", domain);
      }
    }
    for (int host = 0; host < next.getHostCount(); host++) {
      if (!previous.isKnownHost(host)) {
        addHostEvent("host_added", host);
      } else if (next.getHost(host).getRemoved() && !previous.getHost(host).getRemoved()) {
        addHostEvent("host_removed", host);
      }
    }
  }

  private void decodeOperatorChange(OperatorChangeOutcome outcome) {
    boolean isApplied = outcome.getError().isEmpty();
    ObjectNode event =
        addEvent(
                Delegates.isDelegated(outcome.getChange().getChange())
                    ? "delegated_change"
                    : "operator_change")
            .put("sequence", ChangeLedgers.getRecordedSequence(outcome))
            .put("applied", isApplied);
    if (!isApplied) {
      event.put("error", outcome.getError());
    }
    ArrayNode signers = event.putArray("signers");
    ChangeSignatures.listSigners(cluster, operators, outcome.getChange())
        .values()
        .forEach(signers::add);
    ArrayNode actions = event.putArray("actions");
    for (OperatorAction action : outcome.getChange().getChange().getActionsList()) {
      actions.add(ChangeFiles.formatAction(action));
      if (isApplied && action.hasSetOperators()) {
        operators = action.getSetOperators();
      }
    }
  }

  private ObjectNode addDomainEvent(String type, Domain domain) {
    return addEvent(type).put("domain", domain.getName()).put("epoch", roster.getEpoch());
  }

  private ObjectNode addHostEvent(String type, int host) {
    return addEvent(type)
        .put("domain", roster.getDomain(roster.getDomainOf(host)).getName())
        .put("host", roster.getHost(host).getName());
  }

  private ObjectNode addEvent(String type) {
    events.add(
        Json.createObject()
            .put("time", Instant.ofEpochMilli(record.getLogTimeMs()).toString())
            .put("type", type)
            .put("id", record.getSequence() + "." + events.size()));
    return events.getLast();
  }

  private static ObjectNode addShard(ObjectNode event, View view) {
    return event.put("shard", view.getShard()).put("objects", Views.getObjects(view).toString());
  }

  private static String formatCause(Cause cause) {
    return cause.name().replace("CAUSE_", "").toLowerCase(Locale.ROOT);
  }
}
