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
import io.cordon.protocol.proto.OrderStatus;
import io.cordon.protocol.proto.ShardStatus;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.changes.ChangeHistory;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.probe.WitnessSelection;
import io.cordon.replica.proto.BatchRequest;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.proto.HeightProof;
import io.cordon.replica.proto.ShardHeight;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** Endorses the shards for which this host is its domain's witness, when their members ask. */
public final class Endorser {
  /** No query of a probe has this sequence. */
  static final long QUERY_SEQUENCE = -1;

  private static final long OFFER_INTERVAL_MS = 500;

  /** The partial copies of all shards take at most this part of the state memory. */
  private static final int COPY_MEMORY_DIVISOR = 4;

  private final ReplicaContext context;
  private final ChangeHistory changes;
  private final BiPredicate<Integer, Long> copyHasBatch;
  private final ProofBudget budget = new ProofBudget();
  private final ProposalBudget proposalBudget = new ProposalBudget();
  private final Map<Integer, ShardEndorser> shards = new TreeMap<>();
  private final BitSet expectedSenders = new BitSet();
  private boolean placementChanged;

  /** {@code copyHasBatch} tells whether a local copy of a shard has the batch of a height. */
  public Endorser(
      ReplicaContext context, ChangeHistory changes, BiPredicate<Integer, Long> copyHasBatch) {
    this.copyHasBatch = copyHasBatch;
    this.context = context;
    this.changes = changes;
  }

  public void start() {
    for (StorageKey key : context.environment.getLogStorage().listKeys(Table.ENDORSED_BATCHES)) {
      openShard((int) key.partition()).batches.recordStored(key.sequence());
    }
    for (StorageKey key : context.environment.getLogStorage().listKeys(Table.PROPOSED_BATCHES)) {
      openShard((int) key.partition()).storageVoter.recordStored(key);
    }
    context.environment.scheduleRepeating(ReplicaContext.TICK_MS, this::handleTick);
    context.environment.scheduleRepeating(
        OFFER_INTERVAL_MS, () -> shards.values().forEach(ShardEndorser::sendOffers));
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

  /** Returns the shards whose order entries the host needs as an endorser. */
  public Set<Integer> getFollowedShards() {
    return shards.keySet();
  }

  /** Returns whether one of {@code host} and this host endorses a shard of the other. */
  public boolean isExpectedSender(int host) {
    return host >= 0 && expectedSenders.get(host);
  }

  public Optional<EndorserResults> findResults(int shard) {
    return Optional.ofNullable(shards.get(shard)).map(ShardEndorser::createResults);
  }

  public void applyUpdate(ClusterUpdate update) {
    placementChanged |= update.hasMembership() || update.hasGlobalState();
    for (GroupUpdate groupUpdate : update.getGroupsList()) {
      placementChanged |= groupUpdate.getPlacementChanged();
      if (groupUpdate.getPlacementChanged()) {
        answerLostBatchQuery(groupUpdate.getHead().getShard());
      }
      if (shards.get(groupUpdate.getHead().getShard()) instanceof ShardEndorser endorser) {
        endorser.applyUpdate(update.getCommitIndex(), groupUpdate, /* isComplete= */ false);
      }
    }
  }

  public void applyStatus(OrderStatus status) {
    for (ShardStatus shardStatus : status.getShardsList()) {
      if (shardStatus.hasUpdate()
          && shards.get(shardStatus.getShard()) instanceof ShardEndorser endorser) {
        endorser.applyUpdate(
            status.getCommitIndex(), shardStatus.getUpdate(), /* isComplete= */ true);
      }
    }
  }

  /** Handles the items of {@code message} that are for an endorser. */
  public void handleMessage(int host, EndorsementMessage message) {
    Map<Integer, Optional<Member>> sendersByShard = new TreeMap<>();
    for (HeightProof proof : message.getProofsList()) {
      sendersByShard
          .computeIfAbsent(proof.getShard(), shard -> findSender(host, shard))
          .ifPresent(sender -> openShard(proof.getShard()).addProof(sender, proof));
    }
    for (ShardHeight request : message.getRequestsList()) {
      sendersByShard
          .computeIfAbsent(request.getShard(), shard -> findSender(host, shard))
          .ifPresent(
              sender -> openShard(request.getShard()).addRequest(sender, request.getHeight()));
    }
    for (Batch batch : message.getProposalsList()) {
      sendersByShard
          .computeIfAbsent(batch.getShard(), shard -> findSender(host, shard))
          .ifPresent(
              sender -> openShard(batch.getShard()).storageVoter.acceptProposal(sender, batch));
    }
    sendersByShard.forEach(
        (shard, sender) -> sender.ifPresent(_ -> openShard(shard).advanceRequests()));
    for (BatchRequest request : message.getBatchRequestsList()) {
      if (shards.get(request.getShard()) instanceof ShardEndorser endorser) {
        endorser.serveBatchRequest(host, request);
      }
    }
  }

  /** A lost answer needs no repeat: the query expires, and the replicas' claims start another. */
  private void answerLostBatchQuery(int shard) {
    Group group = context.clusterState.getGroup(shard);
    if (Endorsements.hasOpenQuery(context.clusterState, shard)
        && !copyHasBatch.test(shard, group.getLostBatchQuery().getHeight())
        && !(shards.get(shard) instanceof ShardEndorser endorser
            && endorser.batches.hasBatch(group.getLostBatchQuery().getHeight()))) {
      context
          .outbox
          .getPayload()
          .addMissingBatches(Endorsements.createQueryAnswer(group, context.localHost));
    }
  }

  /**
   * Returns the member or learner of {@code shard} on {@code host}, if this host endorses that
   * shard.
   */
  private Optional<Member> findSender(int host, int shard) {
    return context.clusterState.isKnownShard(shard) && isEndorserOf(shard)
        ? Optional.ofNullable(Views.findReplicaOn(context.clusterState.getGroup(shard), host))
        : Optional.empty();
  }

  private boolean isEndorserOf(int shard) {
    LocalClusterState state = context.clusterState;
    return Endorsements.isRequired(state, getView(shard))
        && state.getRoster().isActiveHost(context.localHost)
        && WitnessSelection.selectEndorser(
                state, state.getRoster().getDomainOf(context.localHost), shard)
            == context.localHost;
  }

  private View getView(int shard) {
    return context.clusterState.getGroup(shard).getView();
  }

  private ShardEndorser openShard(int shard) {
    return shards.computeIfAbsent(
        shard, _ -> new ShardEndorser(context, changes, budget, proposalBudget, shard));
  }

  private void handleTick() {
    shards.values().forEach(ShardEndorser::handleTick);
    shards.values().removeIf(ShardEndorser::isIdle);
    long maxCopyBytes = context.environment.getStateMemoryBytes() / COPY_MEMORY_DIVISOR;
    while (countCopyBytes() > maxCopyBytes) {
      Collections.max(shards.values(), Comparator.comparingLong(ShardEndorser::getCopyBytes))
          .dropCopy();
    }
    if (placementChanged) {
      placementChanged = false;
      expectedSenders.clear();
      IntStream.range(0, context.clusterState.getShardCount()).forEach(this::addExpectedSenders);
    }
  }

  private long countCopyBytes() {
    return shards.values().stream().mapToLong(ShardEndorser::getCopyBytes).sum();
  }

  private void addExpectedSenders(int shard) {
    LocalClusterState state = context.clusterState;
    Group group = state.getGroup(shard);
    if (!isEndorserOf(shard)) {
      return;
    }
    if (Views.findByHost(group.getView().getMembersList(), context.localHost) == null) {
      group.getView().getMembersList().stream()
          .map(Member::getHost)
          .filter(state.getRoster()::isActiveHost)
          .forEach(expectedSenders::set);
    } else {
      state.getRoster().getActiveDomains().stream()
          .map(domain -> WitnessSelection.selectEndorser(state, domain, shard))
          .filter(state.getRoster()::isActiveHost)
          .forEach(expectedSenders::set);
    }
  }
}
