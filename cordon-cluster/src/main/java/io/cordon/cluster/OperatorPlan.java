package io.cordon.cluster;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Quorums;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OperatorPolicy;
import io.cordon.protocol.proto.RestoreObject;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.protocol.proto.SetReplicaCount;
import io.cordon.protocol.proto.SetStandbys;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** The result of an operator change, computed on copies so that a failure changes nothing. */
final class OperatorPlan {
  private static final int MAX_CLIENT_OVERRIDES = 1 << 16;

  final Membership.Builder membership;
  final TreeMap<Integer, Integer> replicaCounts = new TreeMap<>();
  final TreeMap<Integer, ByteString> restoredRoots = new TreeMap<>();
  OperatorPolicy policy;
  long confirmedTimeMs;

  private final ClusterState state;
  private final TreeMap<Integer, Client> clientOverrides = new TreeMap<>();
  private ServiceVersion service;

  private OperatorPlan(ClusterState state) {
    this.state = state;
    membership = state.roster.getMembership().toBuilder();
    policy = state.operators.getPolicy();
    confirmedTimeMs = state.operators.getConfirmedTimeMs();
    service = state.configs.getCurrent().getService();
    state
        .configs
        .getCurrent()
        .getClientOverridesList()
        .forEach(client -> clientOverrides.put(client.getId(), client));
  }

  static OperatorPlan createPlan(ClusterState state, OperatorChange change)
      throws InvalidMessageException {
    OperatorPlan plan = new OperatorPlan(state);
    for (int i = 0; i < change.getActionsCount(); i++) {
      try {
        plan.applyAction(change.getActions(i));
      } catch (InvalidMessageException e) {
        throw new InvalidMessageException("action %d: %s", i + 1, String.valueOf(e.getMessage()));
      }
    }
    GenesisValidator.validateMembership(plan.membership.build());
    plan.validateGroups();
    return plan;
  }

  /** Returns the planned configuration, with the version of the one in force. */
  ExecutionConfig buildConfig() {
    return state.configs.getCurrent().toBuilder()
        .setService(service)
        .clearClientOverrides()
        .addAllClientOverrides(clientOverrides.values())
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
      case SET_STANDBYS -> setStandbys(action.getSetStandbys());
      case SET_REPLICA_COUNT -> setReplicaCount(action.getSetReplicaCount());
      case RESTORE_OBJECT -> restoreObject(action.getRestoreObject());
      case CONFIRM_TIME_MS -> confirmedTimeMs = action.getConfirmTimeMs();
      case PUT_CLIENT -> putClient(action.getPutClient());
      case SET_SERVICE -> {
        GenesisValidator.validateService(action.getSetService());
        if (Integer.compareUnsigned(action.getSetService().getRevision(), service.getRevision())
            < 0) {
          throw new InvalidMessageException(
              "service revision is lower than the stored data's, %d", service.getRevision());
        }
        service = action.getSetService();
      }
      case SET_OPERATORS -> {
        GenesisValidator.validateOperators(action.getSetOperators());
        policy = action.getSetOperators();
      }
      case ACTION_NOT_SET -> throw new InvalidMessageException("the action is empty or unknown");
    }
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

  private void setReplicaCount(SetReplicaCount action) throws InvalidMessageException {
    if (!state.cluster.isKnownObject(action.getObject())) {
      throw new InvalidMessageException("object %d does not exist", action.getObject());
    }
    replicaCounts.put(action.getObject(), action.getReplicaCount());
  }

  private void restoreObject(RestoreObject action) throws InvalidMessageException {
    GroupState group = state.findGroup(action.getObject());
    if (group == null) {
      throw new InvalidMessageException("object %d does not exist", action.getObject());
    }
    if (group.hasQuorum()) {
      throw new InvalidMessageException(
          "object %d has a quorum, so a restore would discard confirmed writes", group.object);
    }
    if (action.getExpectedHeight() != group.chain.getHeight()) {
      throw new InvalidMessageException(
          "object %d is at height %d, expected %d",
          group.object, group.chain.getHeight(), action.getExpectedHeight());
    }
    if (action.getStateRoot().size() != Digests.DIGEST_BYTES) {
      throw new InvalidMessageException(
          "state_root has %d bytes, expected %d",
          action.getStateRoot().size(), Digests.DIGEST_BYTES);
    }
    restoredRoots.put(group.object, action.getStateRoot());
  }

  private void putClient(Client client) throws InvalidMessageException {
    GenesisValidator.validateClient(client);
    clientOverrides.put(client.getId(), client);
    if (clientOverrides.size() > MAX_CLIENT_OVERRIDES) {
      throw new InvalidMessageException(
          "more than %d clients differ from the genesis file", MAX_CLIENT_OVERRIDES);
    }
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

  private void validateGroups() throws InvalidMessageException {
    Roster roster = new Roster(membership.build());
    boolean fewerDomains =
        roster.getActiveDomains().size() < state.roster.getActiveDomains().size();
    for (GroupState group : state.groups) {
      int replicaCount = replicaCounts.getOrDefault(group.object, group.placement.getTargetCount());
      if (fewerDomains || replicaCounts.containsKey(group.object)) {
        GenesisValidator.validateReplicaCount(roster, group.object, replicaCount);
      }
      long remainingCount =
          group.members.stream().filter(member -> roster.isActiveHost(member.host)).count();
      int quorum =
          Quorums.getGroupQuorum(Math.min(replicaCount, group.getView().getReplicaCount()));
      if (remainingCount < group.members.size() && remainingCount < quorum) {
        throw new InvalidMessageException(
            "object %d would keep %d members and needs %d; drain the hosts first, or remove fewer at a time",
            group.object, remainingCount, quorum);
      }
    }
  }
}
