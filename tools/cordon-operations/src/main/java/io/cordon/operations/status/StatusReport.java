package io.cordon.operations.status;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.client.DomainExclusion;
import io.cordon.client.HostStatuses;
import io.cordon.client.Refusals;
import io.cordon.client.VerifiedState;
import io.cordon.gateway.Json;
import io.cordon.operations.ShardNames;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Copies;
import io.cordon.protocol.FrozenShards;
import io.cordon.protocol.Limits;
import io.cordon.protocol.PendingSplits;
import io.cordon.protocol.Quarantines;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Corroborator;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.PurgatoryEntry;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.ShardLearners;
import io.cordon.protocol.proto.SplitRequest;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the JSON of {@code cordon status}. Fields under {@code reported}, and {@code reachable},
 * are uncertified statements of single hosts; the others are certified.
 */
final class StatusReport {
  private final ClusterIdentity cluster;
  private final @Nullable VerifiedState state;
  private final Roster roster;
  private final GlobalState globalState;
  private final BitSet quarantinedHosts;
  private final @Nullable KeyAges keyAges;
  private final Map<Integer, HostStatus> statuses;
  private final Map<Integer, Integer> replicaCountsByHost = new HashMap<>();
  private final Map<Integer, Integer> learnerCountsByHost = new HashMap<>();
  private final List<String> problems = new ArrayList<>();

  StatusReport(
      ClusterIdentity cluster, @Nullable VerifiedState state, Map<Integer, HostStatus> statuses) {
    this.cluster = cluster;
    this.state = state;
    this.statuses = statuses;
    roster = state == null ? cluster.getGenesisRoster() : state.getRoster();
    globalState = state == null ? GlobalState.getDefaultInstance() : state.getGlobalState();
    keyAges = state == null ? null : new KeyAges(state);
    quarantinedHosts = Quarantines.findHosts(roster, globalState.getQuarantinesList());
    for (View view : state == null ? List.<View>of() : state.listViews()) {
      // A host's capacity counts objects.
      int objectCount = Views.getObjects(view).getObjectCount();
      for (Member member : view.getMembersList()) {
        replicaCountsByHost.merge(member.getHost(), objectCount, Integer::sum);
      }
      ShardLearners learners = Views.getLearners(globalState, view.getShard());
      Stream.of(
              learners.getCompleteHostsList(),
              learners.getIncompleteHostsList(),
              learners.getSuccessorHostsList())
          .flatMap(List::stream)
          .forEach(host -> learnerCountsByHost.merge(host, objectCount, Integer::sum));
    }
  }

  /**
   * Builds the report once.
   *
   * @param stateError why there is no certified state or its epoch is unconfirmed, or else empty
   * @param selectedObject the only object to list, or null for all
   */
  ObjectNode buildReport(String stateError, long nowMs, @Nullable Integer selectedObject) {
    boolean logRunning = state != null && state.isRecent(cluster.getParameters(), nowMs);
    ObjectNode report =
        Json.createObject()
            .put("name", cluster.getGenesis().getName())
            .put("cluster_id", Digests.formatHex(cluster.getClusterId()))
            .put("certified", state != null)
            .put("log_running", logRunning)
            .put("epoch", roster.getEpoch())
            .put("max_faulty_domains", roster.getMaxFaulty())
            .put("domain_quorum", roster.getQuorum());
    ArrayNode groups = Json.createObject().arrayNode();
    if (state == null || !stateError.isEmpty()) {
      problems.add(stateError);
    }
    if (state != null) {
      report
          .put("commit_index", state.getStatement().getCommitIndex())
          .put("log_time_ms", state.getLogTimeMs())
          .put("state_age_ms", nowMs - state.getLogTimeMs())
          .put("operator_sequence", globalState.getOperatorSequence())
          .put("exclusion_alarm", globalState.getExclusionAlarm());
      ArrayNode pendingDomains = report.putArray("pending_exclusions");
      globalState
          .getPendingExclusionsList()
          .forEach(pending -> pendingDomains.add(roster.getDomain(pending.getDomain()).getName()));
      addConfiguration(report);
      addPendingSplits(report.put("shard_count", state.getShardCount()).putArray("pending_splits"));
      groups.addAll(describeGroups(state, selectedObject, logRunning));
    }
    if (!logRunning) {
      problems.addFirst(explainStall());
    } else if (globalState.getTimeUnconfirmed()) {
      problems.addFirst(Limits.UNCONFIRMED_TIME_REASON);
    }
    report.put("serving", problems.isEmpty()).set("problems", Json.convertToTree(problems));
    addDomains(report.putArray("domains"));
    addHosts(report.putArray("hosts"));
    report.put(
        "copies_complete",
        state != null
            && groups.valueStream().allMatch(group -> group.path("copies_complete").asBoolean()));
    report.set("groups", groups);
    addPurgatory(report.putArray("purgatory"));
    addExclusions(report.putArray("exclusions"));
    new SecurityStatus(roster, globalState).addFields(report);
    return report;
  }

  /** Returns one element for each object, in their order. A shard's objects share its values. */
  private Collection<ObjectNode> describeGroups(
      VerifiedState certified, @Nullable Integer selectedObject, boolean logRunning) {
    Map<Integer, ObjectNode> groupsByObject = new TreeMap<>();
    for (View view :
        selectedObject == null
            ? certified.listViews()
            : List.of(certified.getViewOfObject(selectedObject))) {
      boolean isForming = PendingSplits.isForming(globalState, view, certified.getLogTimeMs());
      ObjectNode group = describeGroup(certified, view).put("forming", isForming);
      Views.getObjects(view)
          .streamObjects()
          .filter(object -> selectedObject == null || selectedObject == object)
          .forEach(
              object ->
                  groupsByObject.put(
                      object, Json.createObject().put("object", object).setAll(group)));
      if (!isForming) {
        checkGroup(view, logRunning);
      }
    }
    return groupsByObject.values();
  }

  /** Returns the first element of a report's {@code groups} for each shard, in shard order. */
  static List<JsonNode> listShards(JsonNode report) {
    Map<Integer, JsonNode> groupsByShard = new TreeMap<>();
    report
        .path("groups")
        .forEach(group -> groupsByShard.putIfAbsent(group.path("shard").asInt(), group));
    return List.copyOf(groupsByShard.values());
  }

  private void checkGroup(View view, boolean logRunning) {
    if (Views.getLearners(globalState, view.getShard()).getLacksHolders()) {
      problems.add(Copies.describeMissingHolders(view.getShard(), roster));
    }
    if (!Views.hasQuorum(view)) {
      problems.add(
          "%s refuses requests: it has %d members, and its quorum is %d"
              .formatted(
                  ShardNames.describeShard(view), view.getMembersCount(), Views.getQuorum(view)));
    }
    if (FrozenShards.isFrozen(globalState, view.getShard())) {
      problems.add(FrozenShards.describeFreeze(ShardNames.describeShard(view)));
    }
    if (logRunning && !globalState.getTimeUnconfirmed()) {
      explainUnavailability(view, roster, statuses).ifPresent(problems::add);
    }
  }

  private void addPendingSplits(ArrayNode splits) {
    for (SplitRequest request : globalState.getSplitRequestsList()) {
      ObjectNode split =
          splits.addObject().put("objects", PendingSplits.getObjects(request).toString());
      if (request.getReplicaCount() > 0) {
        split.put("replica_count", request.getReplicaCount());
      }
    }
  }

  private void addConfiguration(ObjectNode report) {
    report
        .putObject("service")
        .put("name", globalState.getService().getName())
        .put("revision", globalState.getService().getRevision())
        .put("jar_sha256", Digests.formatHex(globalState.getService().getJarDigest()));
    ArrayNode keys =
        report
            .putObject("operators")
            .put("threshold", globalState.getOperators().getThreshold())
            .putArray("public_keys");
    globalState.getOperators().getPublicKeysList().forEach(key -> keys.add(key.toByteArray()));
  }

  private String explainStall() {
    List<String> missing =
        roster.getActiveDomains().stream()
            .filter(domain -> findValidator(domain).isEmpty())
            .map(domain -> roster.getDomain(domain).getName())
            .toList();
    int runningCount = roster.getActiveDomains().size() - missing.size();
    if (runningCount < roster.getQuorum()) {
      return "the log is stalled: it needs %d domains, and %d have a reachable validator; missing: %s"
          .formatted(roster.getQuorum(), runningCount, String.join(" ", missing));
    }
    Set<String> silentDomains =
        statuses.values().stream()
            .filter(HostStatus::getValidator)
            .flatMap(status -> status.getSilentDomainsList().stream())
            .filter(roster::isActiveDomain)
            .map(domain -> roster.getDomain(domain).getName())
            .collect(Collectors.toCollection(TreeSet::new));
    return silentDomains.isEmpty()
        ? "there is no recent certified state although enough validators answer; the cluster may"
            + " be starting"
        : "the log is stalled: enough validators answer, but some receive no blocks from "
            + String.join(" ", silentDomains);
  }

  private Optional<String> findValidator(int domain) {
    return roster.getStandbys(domain).stream()
        .filter(host -> statuses.getOrDefault(host, HostStatus.getDefaultInstance()).getValidator())
        .map(this::getHostName)
        .findFirst();
  }

  private void addDomains(ArrayNode domains) {
    for (int index = 0; index < roster.getDomainCount(); index++) {
      Domain domain = roster.getDomain(index);
      List<Integer> hosts = roster.getActiveHosts(index);
      if (domain.getRemoved()) {
        continue;
      }
      String activeState = hosts.stream().allMatch(this::isInPurgatory) ? "purgatory" : "active";
      activeState = hosts.stream().allMatch(quarantinedHosts::get) ? "quarantined" : activeState;
      ObjectNode entry =
          domains
              .addObject()
              .put("name", domain.getName())
              .put("site", domain.getSite())
              .put("state", domain.hasExclusion() ? "excluded" : activeState)
              .put("host_count", hosts.size())
              .put("replica_count", hosts.stream().mapToLong(this::countReplicas).sum())
              .put("reachable", hosts.stream().filter(statuses::containsKey).count());
      if (keyAges != null) {
        entry.put("key_age_ms", keyAges.getDomainAgeMs(index));
      }
      entry.set("standbys", listHostNames(domain.getStandbysList()));
      entry.putObject("reported").put("validator", findValidator(index).orElse(null));
    }
  }

  private void addHosts(ArrayNode hosts) {
    for (int index = 0; index < roster.getHostCount(); index++) {
      Host host = roster.getHost(index);
      if (host.getRemoved()) {
        continue;
      }
      HostStatus status = statuses.get(index);
      ObjectNode entry =
          hosts
              .addObject()
              .put("name", host.getName())
              .put("domain", roster.getDomain(host.getDomain()).getName())
              .put("address", host.getAddress())
              .put("port", host.getPort())
              .put("public_key", host.getPublicKey().toByteArray())
              .put("state", getHostState(index))
              .put("replica_count", countReplicas(index))
              .put("copy_count", countReplicas(index) + learnerCountsByHost.getOrDefault(index, 0))
              .put("capacity", host.getCapacity())
              .put("reachable", status != null);
      if (keyAges != null) {
        entry.put("key_age_ms", keyAges.getHostAgeMs(index));
      }
      if (status != null) {
        entry
            .putObject("reported")
            .put("not_ready_reason", Refusals.sanitizeText(status.getNotReadyReason()))
            .put("validator", status.getValidator())
            .put("epoch", status.getEpoch())
            .put("round", status.getRound())
            .put("commit_index", status.getCommitIndex());
      }
    }
  }

  private String getHostState(int host) {
    if (!roster.isActiveHost(host)) {
      return "excluded";
    }
    if (quarantinedHosts.get(host)) {
      return "quarantined";
    }
    if (isInPurgatory(host)) {
      return "purgatory";
    }
    if (globalState.getDrainingHostsList().contains(host)) {
      return "draining";
    }
    return globalState.getDownHostsList().contains(host) ? "down" : "active";
  }

  private ObjectNode describeGroup(VerifiedState certified, View view) {
    ObjectNode group =
        Json.createObject()
            .put("shard", view.getShard())
            .put("shard_objects", Views.getObjects(view).toString())
            .put("view", view.getNumber())
            .put("height", certified.getHead(view.getShard()).getHeight())
            .put("replica_count", view.getReplicaCount())
            .put("quorum", Views.getQuorum(view))
            .put("has_quorum", Views.hasQuorum(view));
    ArrayNode members = group.putArray("members");
    for (Member member : view.getMembersList()) {
      ObjectNode entry =
          members
              .addObject()
              .put("host", getHostName(member.getHost()))
              .put("domain", roster.getDomain(member.getDomain()).getName())
              .put("replica_id", member.getReplicaId())
              .put("join_height", member.getJoinHeight());
      ReplicaStatus replica = HostStatuses.findReplica(statuses, member);
      if (replica != null) {
        entry
            .putObject("reported")
            .put("phase", Refusals.sanitizeText(replica.getPhase()))
            .put("serving", replica.getServing())
            .put("executed_height", replica.getExecutedHeight())
            .put("state_bytes", replica.getStateBytes());
      }
    }
    addLearners(group, view);
    return group;
  }

  private void addLearners(ObjectNode group, View view) {
    ShardLearners learners = Views.getLearners(globalState, view.getShard());
    int copyCount = view.getMembersCount() + learners.getCompleteHostsCount();
    int targetCount = Math.max(view.getReplicaCount(), learners.getTargetReplicaCount());
    int expectedCount = Copies.getCopyCount(cluster.getParameters(), roster, targetCount);
    ArrayNode entries =
        group
            .put("target_replica_count", targetCount)
            .put("copy_count", expectedCount)
            .put("complete_copy_count", copyCount)
            .put("copies_complete", copyCount >= expectedCount)
            .putArray("learners");
    learners
        .getCompleteHostsList()
        .forEach(host -> entries.addObject().put("host", getHostName(host)).put("complete", true));
    learners
        .getIncompleteHostsList()
        .forEach(host -> entries.addObject().put("host", getHostName(host)).put("complete", false));
    learners
        .getSuccessorHostsList()
        .forEach(
            host ->
                entries
                    .addObject()
                    .put("host", getHostName(host))
                    .put("complete", false)
                    .put("successor", true));
  }

  /** A view keeps members that cannot serve until they are convicted, or if it has no others. */
  static Optional<String> explainUnavailability(
      View view, Roster roster, Map<Integer, HostStatus> statuses) {
    List<String> reasons = new ArrayList<>();
    for (Member member : view.getMembersList()) {
      String host = roster.getHost(member.getHost()).getName();
      HostStatus status = statuses.get(member.getHost());
      ReplicaStatus replica = HostStatuses.findReplica(statuses, member);
      if (status == null) {
        reasons.add(host + ": unreachable");
      } else if (replica == null || !replica.getServing()) {
        String phase = replica == null ? "missing" : replica.getPhase();
        reasons.add(
            Refusals.sanitizeText(
                "%s: replica %s%s"
                    .formatted(
                        host,
                        phase,
                        status.getNotReadyReason().isEmpty()
                            ? ""
                            : " (" + status.getNotReadyReason() + ")")));
      }
    }
    int servingCount = view.getMembersCount() - reasons.size();
    return !Views.hasQuorum(view) || servingCount >= Views.getQuorum(view)
        ? Optional.empty()
        : Optional.of(
            "%s cannot certify requests: %d members serve, and its quorum is %d; %s"
                .formatted(
                    ShardNames.describeShard(view),
                    servingCount,
                    Views.getQuorum(view),
                    String.join("; ", reasons)));
  }

  private void addPurgatory(ArrayNode purgatory) {
    for (PurgatoryEntry entry : globalState.getPurgatoryList()) {
      purgatory
          .addObject()
          .put("host", getHostName(entry.getHost()))
          .put("start_time_ms", entry.getStartTimeMs());
    }
  }

  private void addExclusions(ArrayNode exclusions) {
    if (state == null) {
      return;
    }
    for (DomainExclusion exclusion : DomainExclusion.listExclusions(state.getChain())) {
      ArrayNode corroborators =
          exclusions
              .addObject()
              .put("domain", exclusion.domainName())
              .put("epoch", exclusion.epoch())
              .put("log_time_ms", exclusion.details().getLogTimeMs())
              .put("readmitted", roster.isActiveDomain(exclusion.domain()))
              .putArray("corroborators");
      for (Corroborator corroborator : exclusion.details().getCorroboratorsList()) {
        corroborators.add(roster.getDomain(corroborator.getDomain()).getName());
      }
    }
  }

  private boolean isInPurgatory(int host) {
    return globalState.getPurgatoryList().stream().anyMatch(entry -> entry.getHost() == host);
  }

  private long countReplicas(int host) {
    return replicaCountsByHost.getOrDefault(host, 0);
  }

  private JsonNode listHostNames(List<Integer> hosts) {
    return Json.convertToTree(hosts.stream().map(this::getHostName).toList());
  }

  private String getHostName(int host) {
    return roster.getHost(host).getName();
  }
}
