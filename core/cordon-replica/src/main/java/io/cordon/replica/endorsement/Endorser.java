package io.cordon.replica.endorsement;

import io.cordon.protocol.Endorsements;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.EndorserResults;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ObjectStatus;
import io.cordon.protocol.proto.OrderStatus;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.changes.ChangeHistory;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.probe.WitnessSelection;
import io.cordon.replica.proto.BatchRequest;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.proto.HeightProof;
import io.cordon.replica.proto.ObjectHeight;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** Endorses the objects for which this host is its domain's witness, when their members ask. */
public final class Endorser {
  /** No query of a probe has this sequence. */
  static final long QUERY_SEQUENCE = -1;

  private static final long OFFER_INTERVAL_MS = 500;

  /** The partial copies of all objects take at most this part of the state memory. */
  private static final int COPY_MEMORY_DIVISOR = 4;

  private final ReplicaContext context;
  private final ChangeHistory changes;
  private final BiPredicate<Integer, Long> copyHasBatch;
  private final ProofBudget budget = new ProofBudget();
  private final ProposalBudget proposalBudget = new ProposalBudget();
  private final Map<Integer, ObjectEndorser> objects = new TreeMap<>();
  private final BitSet expectedSenders = new BitSet();
  private boolean placementChanged;

  /** {@code copyHasBatch} tells whether a local copy of an object has the batch of a height. */
  public Endorser(
      ReplicaContext context, ChangeHistory changes, BiPredicate<Integer, Long> copyHasBatch) {
    this.copyHasBatch = copyHasBatch;
    this.context = context;
    this.changes = changes;
  }

  public void start() {
    for (StorageKey key : context.environment.getLogStorage().listKeys(Table.ENDORSED_BATCHES)) {
      openObject((int) key.partition()).batches.recordStored(key.sequence());
    }
    for (StorageKey key : context.environment.getLogStorage().listKeys(Table.PROPOSED_BATCHES)) {
      openObject((int) key.partition()).storageVoter.recordStored(key);
    }
    context.environment.scheduleRepeating(ReplicaContext.TICK_MS, this::handleTick);
    context.environment.scheduleRepeating(
        OFFER_INTERVAL_MS, () -> objects.values().forEach(ObjectEndorser::sendOffers));
    context
        .environment
        .getMetrics()
        .registerGauge(
            "replica_waiting_proof_bytes",
            "Proofs that wait at this endorser",
            budget::getWaitingBytes);
    context
        .environment
        .getMetrics()
        .registerGauge(
            "replica_partial_copy_bytes",
            "State that this endorser keeps from proofs",
            this::countCopyBytes);
  }

  /** Returns the objects whose order entries the host needs as an endorser. */
  public Set<Integer> getFollowedObjects() {
    return objects.keySet();
  }

  /** Returns whether one of {@code host} and this host endorses an object of the other. */
  public boolean isExpectedSender(int host) {
    return host >= 0 && expectedSenders.get(host);
  }

  public Optional<EndorserResults> findResults(int object) {
    return Optional.ofNullable(objects.get(object)).map(ObjectEndorser::createResults);
  }

  public void applyUpdate(ClusterUpdate update) {
    placementChanged |= update.hasMembership() || update.hasGlobalState();
    for (GroupUpdate groupUpdate : update.getGroupsList()) {
      placementChanged |= groupUpdate.getPlacementChanged();
      if (groupUpdate.getPlacementChanged()) {
        answerLostBatchQuery(groupUpdate.getHead().getObject());
      }
      if (objects.get(groupUpdate.getHead().getObject()) instanceof ObjectEndorser endorser) {
        endorser.applyUpdate(update.getCommitIndex(), groupUpdate, /* isComplete= */ false);
      }
    }
  }

  public void applyStatus(OrderStatus status) {
    for (ObjectStatus objectStatus : status.getObjectsList()) {
      if (objectStatus.hasUpdate()
          && objects.get(objectStatus.getObject()) instanceof ObjectEndorser endorser) {
        endorser.applyUpdate(
            status.getCommitIndex(), objectStatus.getUpdate(), /* isComplete= */ true);
      }
    }
  }

  /** Handles the items of {@code message} that are for an endorser. */
  public void handleMessage(int host, EndorsementMessage message) {
    Map<Integer, Optional<Member>> sendersByObject = new TreeMap<>();
    for (HeightProof proof : message.getProofsList()) {
      sendersByObject
          .computeIfAbsent(proof.getObject(), object -> findSender(host, object))
          .ifPresent(sender -> openObject(proof.getObject()).addProof(sender, proof));
    }
    for (ObjectHeight request : message.getRequestsList()) {
      sendersByObject
          .computeIfAbsent(request.getObject(), object -> findSender(host, object))
          .ifPresent(
              sender -> openObject(request.getObject()).addRequest(sender, request.getHeight()));
    }
    for (Batch batch : message.getProposalsList()) {
      sendersByObject
          .computeIfAbsent(batch.getObject(), object -> findSender(host, object))
          .ifPresent(
              sender -> openObject(batch.getObject()).storageVoter.acceptProposal(sender, batch));
    }
    sendersByObject.forEach(
        (object, sender) -> sender.ifPresent(_ -> openObject(object).advanceRequests()));
    for (BatchRequest request : message.getBatchRequestsList()) {
      if (objects.get(request.getObject()) instanceof ObjectEndorser endorser) {
        endorser.serveBatchRequest(host, request);
      }
    }
  }

  /** A lost answer needs no repeat: the query expires, and the replicas' claims start another. */
  private void answerLostBatchQuery(int object) {
    Group group = context.clusterState.getGroup(object);
    if (Endorsements.hasOpenQuery(context.clusterState, object)
        && !copyHasBatch.test(object, group.getLostBatchQuery().getHeight())
        && !(objects.get(object) instanceof ObjectEndorser endorser
            && endorser.batches.hasBatch(group.getLostBatchQuery().getHeight()))) {
      context
          .outbox
          .getPayload()
          .addMissingBatches(Endorsements.createQueryAnswer(group, context.localHost));
    }
  }

  /**
   * Returns the member or learner of {@code object} on {@code host}, if this host endorses that
   * object.
   */
  private Optional<Member> findSender(int host, int object) {
    return context.cluster.isKnownObject(object) && isEndorserOf(object)
        ? Optional.ofNullable(Views.findReplicaOn(context.clusterState.getGroup(object), host))
        : Optional.empty();
  }

  private boolean isEndorserOf(int object) {
    LocalClusterState state = context.clusterState;
    return Endorsements.isRequired(state, getView(object))
        && state.getRoster().isActiveHost(context.localHost)
        && WitnessSelection.selectWitness(
                state, state.getRoster().getDomainOf(context.localHost), object)
            == context.localHost;
  }

  private View getView(int object) {
    return context.clusterState.getGroup(object).getView();
  }

  private ObjectEndorser openObject(int object) {
    return objects.computeIfAbsent(
        object, _ -> new ObjectEndorser(context, changes, budget, proposalBudget, object));
  }

  private void handleTick() {
    objects.values().forEach(ObjectEndorser::handleTick);
    objects.values().removeIf(ObjectEndorser::isIdle);
    long maxCopyBytes = context.environment.getStateMemoryBytes() / COPY_MEMORY_DIVISOR;
    while (countCopyBytes() > maxCopyBytes) {
      Collections.max(objects.values(), Comparator.comparingLong(ObjectEndorser::getCopyBytes))
          .dropCopy();
    }
    if (placementChanged) {
      placementChanged = false;
      expectedSenders.clear();
      IntStream.range(0, context.cluster.getObjectCount()).forEach(this::addExpectedSenders);
    }
  }

  private long countCopyBytes() {
    return objects.values().stream().mapToLong(ObjectEndorser::getCopyBytes).sum();
  }

  private void addExpectedSenders(int object) {
    LocalClusterState state = context.clusterState;
    Group group = state.getGroup(object);
    if (!isEndorserOf(object)) {
      return;
    }
    if (Views.findByHost(group.getView().getMembersList(), context.localHost) == null) {
      group.getView().getMembersList().stream()
          .map(Member::getHost)
          .filter(state.getRoster()::isActiveHost)
          .forEach(expectedSenders::set);
    } else {
      state.getRoster().getActiveDomains().stream()
          .map(domain -> WitnessSelection.selectWitness(state, domain, object))
          .filter(state.getRoster()::isActiveHost)
          .forEach(expectedSenders::set);
    }
  }
}
