package io.cordon.cluster.operator;

import com.google.protobuf.ByteString;
import io.cordon.cluster.operator.ChangeContext.ShardStatus;
import io.cordon.cluster.state.ConfigHistory;
import io.cordon.protocol.FrozenShards;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Quorums;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.AbandonHeights;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.FrozenShard;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.MoveHost;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OperatorPolicy;
import io.cordon.protocol.proto.RestoreObject;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.protocol.proto.SetSite;
import io.cordon.protocol.proto.SetStandbys;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** The result of an operator change, computed on copies so that a failure changes nothing. */
final class OperatorPlan {

  /** Bounds the encoding of one operator's signature in a signed change. */
  private static final int SIGNATURE_BYTES = 76;

  final Membership.Builder membership;
  final ClientPlan clients;
  final ShardPlan shards;
  final DelegatePlan delegates;
  final TreeMap<Integer, ByteString> restoredRoots = new TreeMap<>();
  final TreeMap<Integer, Long> firstAbandonedHeights = new TreeMap<>();
  final TreeMap<Integer, FrozenShard> frozenShards = new TreeMap<>();
  OperatorPolicy policy;
  int protocolVersion;

  /** 0 unless the change confirms a time. */
  long confirmedTimeMs;

  private final ChangeContext context;

  private ServiceVersion service;

  private OperatorPlan(ChangeContext context) {
    this.context = context;
    membership = context.roster().getMembership().toBuilder();
    policy = context.globalState().getOperators();
    protocolVersion = context.globalState().getProtocolVersion();
    service = context.globalState().getService();
    clients = new ClientPlan(context);
    shards = new ShardPlan(context);
    delegates = new DelegatePlan(context);
    context
        .globalState()
        .getFrozenShardsList()
        .forEach(item -> frozenShards.put(item.getShard(), item));
  }

  static OperatorPlan createPlan(ChangeContext context, OperatorChange change)
      throws InvalidMessageException {
    OperatorPlan plan = new OperatorPlan(context);
    int maxBytes =
        Limits.MAX_OPERATOR_CHANGE_BYTES - SIGNATURE_BYTES * plan.policy.getPublicKeysCount();
    if (change.getSerializedSize() > maxBytes) {
      throw new InvalidMessageException(
          "the change has %d bytes, limit %d; split it", change.getSerializedSize(), maxBytes);
    }
    for (int i = 0; i < change.getActionsCount(); i++) {
      try {
        plan.applyAction(change.getActions(i));
      } catch (InvalidMessageException e) {
        throw new InvalidMessageException("action %d: %s", i + 1, String.valueOf(e.getMessage()));
      }
    }
    if (!ProtocolFeature.UNCOUNTED_REMOVALS.isEnabled(context.globalState())) {
      GenesisValidator.validateEntryCounts(plan.membership.build());
    }
    GenesisValidator.validateMembership(plan.membership.build());
    Roster roster = new Roster(plan.membership.build());
    plan.shards.resolveReplicaCounts();
    plan.validateGroups(roster);
    if (!change.getAllowStall()
        && !roster.getMembership().equals(context.roster().getMembership())) {
      plan.validateLogQuorum(roster);
    }
    return plan;
  }

  /** Returns the planned configuration, with the version of the one in force. */
  ExecutionConfig buildConfig(ExecutionConfig current) {
    return current.toBuilder()
        .setService(service)
        .clearClientOverrides()
        .addAllClientOverrides(clients.overrides.values())
        .build();
  }

  private void applyAction(OperatorAction action) throws InvalidMessageException {
    switch (action.getActionCase()) {
      case ADD_DOMAIN -> membership.addDomainsBuilder().setName(action.getAddDomain());
      case REMOVE_DOMAIN -> removeAllHosts(findDomain(action.getRemoveDomain())).setRemoved(true);
      case READMIT_DOMAIN -> readmitDomain(action.getReadmitDomain());
      case ADD_HOST ->
          membership.addHosts(
              action.getAddHost().getHost().toBuilder()
                  .setDomain(findDomain(action.getAddHost().getDomain()))
                  .clearRemoved());
      case REMOVE_HOST ->
          membership.getHostsBuilder(findHost(action.getRemoveHost())).setRemoved(true);
      case MOVE_HOST -> moveHost(action.getMoveHost());
      case SET_PROTOCOL_VERSION -> setProtocolVersion(action.getSetProtocolVersion());
      case SET_STANDBYS -> setStandbys(action.getSetStandbys());
      case SET_SITE -> setSite(action.getSetSite());
      case SET_REPLICA_COUNT ->
          shards.setReplicaCount(
              action.getSetReplicaCount().getObject(),
              action.getSetReplicaCount().getReplicaCount());
      case RESTORE_OBJECT -> restoreShard(action.getRestoreObject());
      case CONFIRM_TIME_MS -> confirmedTimeMs = action.getConfirmTimeMs();
      case ABANDON_HEIGHTS -> abandonHeights(action.getAbandonHeights());
      case FREEZE_OBJECT -> freezeShard(action.getFreezeObject());
      case UNFREEZE_OBJECT -> unfreezeShard(action.getUnfreezeObject());
      case PUT_CLIENT, ENROL_CLIENT, ROTATE_CLIENT_KEY -> clients.applyAction(action);
      case QUARANTINE, LIFT_QUARANTINE, SET_RESPONDERS, SET_REGISTRARS ->
          delegates.applyAction(action);
      case SPLIT_SHARD -> shards.splitShard(action.getSplitShard());
      case SET_SERVICE -> {
        GenesisValidator.validateService(action.getSetService());
        if (Integer.compareUnsigned(action.getSetService().getRevision(), service.getRevision())
            < 0) {
          throw new InvalidMessageException(
              "service revision is lower than the stored data's, %d", service.getRevision());
        }
        service = action.getSetService();
        if (ProtocolFeature.CURRENT_CONTAINMENT.isEnabled(protocolVersion)
            && ConfigHistory.isOlderJar(service)) {
          throw new InvalidMessageException(
              "service containment_version is %d, expected %d; prepare the change with this release",
              service.getContainmentVersion(), Limits.CONTAINMENT_VERSION);
        }
      }
      case SET_OPERATORS -> {
        GenesisValidator.validateOperators(action.getSetOperators());
        policy = action.getSetOperators();
      }
      case ACTION_NOT_SET -> throw new InvalidMessageException("the action is empty or unknown");
    }
  }

  private void moveHost(MoveHost action) throws InvalidMessageException {
    membership
        .getHostsBuilder(findHost(action.getHost()))
        .setAddress(action.getAddress())
        .setPort(action.getPort())
        .setHttpPort(action.getHttpPort());
  }

  /** The outcome must not depend on the versions that this build supports. */
  private void setProtocolVersion(int version) throws InvalidMessageException {
    if (ProtocolFeature.AUTOMATIC_ACTIVATION.isEnabled(context.globalState())) {
      throw new InvalidMessageException(
          "set_protocol_version is obsolete, because each release activates its own version");
    }
    int expectedVersion = context.globalState().getProtocolVersion() + 1;
    if (version != expectedVersion) {
      throw new InvalidMessageException(
          "protocol version is %d, expected the next one, %d", version, expectedVersion);
    }
    protocolVersion = version;
  }

  private void readmitDomain(String name) throws InvalidMessageException {
    int domain = findDomain(name);
    if (!membership.getDomains(domain).hasExclusion()) {
      throw new InvalidMessageException("domain %s is not excluded", name);
    }
    removeAllHosts(domain).clearExclusion();
  }

  private Domain.Builder removeAllHosts(int domain) {
    for (Host.Builder host : membership.getHostsBuilderList()) {
      if (host.getDomain() == domain) {
        host.setRemoved(true);
      }
    }
    return membership.getDomainsBuilder(domain).clearStandbys();
  }

  private void setStandbys(SetStandbys action) throws InvalidMessageException {
    List<Integer> standbys = new ArrayList<>();
    for (String name : action.getHostsList()) {
      standbys.add(findHost(name));
    }
    membership
        .getDomainsBuilder(findDomain(action.getDomain()))
        .clearStandbys()
        .addAllStandbys(standbys);
  }

  private void setSite(SetSite action) throws InvalidMessageException {
    if (!ProtocolFeature.SHARDS.isEnabled(context.globalState())) {
      throw new InvalidMessageException("the action is empty or unknown");
    }
    membership.getDomainsBuilder(findDomain(action.getDomain())).setSite(action.getSite());
  }

  private void restoreShard(RestoreObject action) throws InvalidMessageException {
    ShardStatus status = context.getShardOf(action.getObject());
    if (Views.hasQuorum(status.view())) {
      throw new InvalidMessageException(
          "object %d has a quorum, so a restore would discard confirmed writes",
          action.getObject());
    }
    if (action.getExpectedHeight() < status.minRestoreHeight()
        || action.getExpectedHeight() > status.height()) {
      throw new InvalidMessageException(
          "object %d is at height %d, expected %d",
          action.getObject(), status.height(), action.getExpectedHeight());
    }
    if (action.getStateRoot().size() != Digests.DIGEST_BYTES) {
      throw new InvalidMessageException(
          "state_root has %d bytes, expected %d",
          action.getStateRoot().size(), Digests.DIGEST_BYTES);
    }
    restoredRoots.put(status.view().getShard(), action.getStateRoot());
    frozenShards.remove(status.view().getShard());
  }

  private void freezeShard(int object) throws InvalidMessageException {
    int shard = context.getShardOf(object).view().getShard();
    frozenShards.putIfAbsent(
        shard,
        FrozenShard.newBuilder()
            .setShard(shard)
            .setFreezeId(context.globalState().getOperatorSequence())
            .build());
  }

  private void unfreezeShard(int object) throws InvalidMessageException {
    if (frozenShards.remove(context.findShardOf(object).orElse(-1)) == null) {
      throw new InvalidMessageException("object %d is not frozen", object);
    }
  }

  private void abandonHeights(AbandonHeights action) throws InvalidMessageException {
    ShardStatus status = context.getShardOf(action.getObject());
    if (action.getFirstHeight() <= status.certifiedHeight()
        || action.getFirstHeight() > status.height()) {
      throw new InvalidMessageException(
          "first_height is %d, but object %d is certified up to height %d and ordered up to %d",
          action.getFirstHeight(), action.getObject(), status.certifiedHeight(), status.height());
    }
    boolean allowsLaterView = ProtocolFeature.LATER_RECOVERY_VIEWS.isEnabled(context.globalState());
    if (action.getExpectedFreezeId() != 0) {
      if (action.getExpectedFreezeId()
          != FrozenShards.getFreezeId(context.globalState(), status.view().getShard())) {
        throw new InvalidMessageException(
            "freeze %d of object %d has ended, so it may have new receipts; run 'cordon service recover' again",
            action.getExpectedFreezeId(), action.getObject());
      }
    } else if (status.view().getNumber() < action.getExpectedView()
        || (!allowsLaterView && status.view().getNumber() != action.getExpectedView())
        || status.certifiedHeight() > action.getExpectedCertifiedHeight()) {
      throw new InvalidMessageException(
          "object %d is no longer at view %d and certified height %d, so it may have new receipts; run 'cordon service recover' again",
          action.getObject(), action.getExpectedView(), action.getExpectedCertifiedHeight());
    }
    firstAbandonedHeights.put(status.view().getShard(), action.getFirstHeight());
    frozenShards.remove(status.view().getShard());
  }

  private int findDomain(String name) throws InvalidMessageException {
    return new Roster(membership.build())
        .findDomain(name)
        .orElseThrow(() -> new InvalidMessageException("domain %s does not exist", name));
  }

  private int findHost(String name) throws InvalidMessageException {
    return new Roster(membership.build())
        .findHost(name)
        .orElseThrow(() -> new InvalidMessageException("host %s does not exist", name));
  }

  private void validateGroups(Roster roster) throws InvalidMessageException {
    boolean fewerDomains =
        roster.getActiveDomains().size() < context.roster().getActiveDomains().size();
    for (ShardStatus status : context.shards()) {
      View view = status.view();
      for (var planned : shards.listPlannedCounts(status).entrySet()) {
        if (fewerDomains || shards.setsReplicaCountOf(planned.getValue())) {
          GenesisValidator.validateReplicaCount(roster, planned.getValue(), planned.getKey());
        }
      }
      int replicaCount = shards.replicaCounts.getOrDefault(view.getShard(), status.targetCount());
      long remainingCount =
          view.getMembersList().stream()
              .filter(member -> roster.isActiveHost(member.getHost()))
              .count();
      int quorum = Quorums.getGroupQuorum(Math.min(replicaCount, view.getReplicaCount()));
      if (remainingCount < view.getMembersCount() && remainingCount < quorum) {
        throw new InvalidMessageException(
            "object %d would keep %d members and needs %d; drain the hosts first, or remove fewer at a time",
            Views.getObjects(view).getFirstObject(), remainingCount, quorum);
      }
    }
  }

  /** A stalled log cannot commit the change that would repair it. */
  private void validateLogQuorum(Roster roster) throws InvalidMessageException {
    List<String> stoppedNames =
        roster.getActiveDomains().stream()
            .filter(domain -> !keepsRunning(roster, domain))
            .map(domain -> roster.getDomain(domain).getName())
            .toList();
    int domainCount = roster.getActiveDomains().size();
    if (domainCount - stoppedNames.size() < roster.getQuorum()) {
      throw new InvalidMessageException(
          "the log would need %d of %d domains, but these would not be running: %s; start or remove the stopped domains, change fewer at a time, or prepare with --allow-stall",
          roster.getQuorum(), domainCount, String.join(" ", stoppedNames));
    }
  }

  /** A host that the change adds or moves can start only after the change. */
  private boolean keepsRunning(Roster roster, int domain) {
    List<Integer> standbys = roster.getStandbys(domain);
    long runningCount =
        standbys.stream()
            .filter(context.roster()::isActiveHost)
            .filter(host -> roster.getHost(host).equals(context.roster().getHost(host)))
            .filter(host -> !context.globalState().getDownHostsList().contains(host))
            .count();
    return context.runningDomains().contains(domain)
        && runningCount >= Quorums.getMajority(standbys.size());
  }
}
