package io.cordon.cluster.operator;

import com.google.protobuf.ByteString;
import io.cordon.cluster.checkpoint.LostBatches;
import io.cordon.cluster.placement.ViewChanges;
import io.cordon.cluster.proto.DomainRecord;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.ConfirmedHolders;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.ServiceHistory;
import io.cordon.cluster.suspicion.Epochs;
import io.cordon.cluster.upgrade.ReleasedSchemas;
import io.cordon.protocol.ChangeLedgers;
import io.cordon.protocol.Delegates;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.ChangeFragment;
import io.cordon.protocol.proto.Delegate;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OperatorChangeOutcome;
import io.cordon.protocol.proto.OperatorPolicy;
import io.cordon.protocol.proto.OperatorSignature;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Verifies operator changes and applies them, whole or not at all. */
public final class OperatorChanges {
  /** Bounds the cluster state: 32 KiB, or 64 replacements of the largest policy. */
  private static final int MAX_FORMER_KEYS = 1024;

  private final ClusterState state;
  private final Epochs epochs;
  private final Restoration restoration;
  private final LostBatches lostBatches;
  private final RemovalDelay removalDelay;
  private final QuarantineRules quarantines;
  private final DelegatedChanges delegatedChanges;

  public OperatorChanges(
      ClusterState state, Epochs epochs, ViewChanges viewChanges, LostBatches lostBatches) {
    this.lostBatches = lostBatches;
    this.restoration = new Restoration(state, viewChanges);
    this.removalDelay = new RemovalDelay(state);
    this.state = state;
    this.epochs = epochs;
    quarantines = new QuarantineRules(state, viewChanges);
    delegatedChanges = new DelegatedChanges(state, quarantines, this::writeClients);
  }

  /** Checks the sequence number and signatures, not the actions. */
  public void verifyChange(SignedOperatorChange signedChange) throws InvalidMessageException {
    if (Delegates.isDelegated(signedChange.getChange())) {
      delegatedChanges.verifyChange(signedChange);
      return;
    }
    checkSequence(signedChange.getChange(), state.getLogTimeMs(), /* clockAhead= */ false);
    verifySignatures(signedChange);
  }

  /**
   * {@code timestampMs} and {@code clockAhead} are the submitting domain's. They show a stall or a
   * downtime before log time does, and wrong values affect only that domain's copy of the change.
   */
  private void checkSequence(OperatorChange change, long timestampMs, boolean clockAhead)
      throws InvalidMessageException {
    boolean needsCurrentTime =
        state.isEnabled(ProtocolFeature.CURRENT_CHANGE_EXPIRY)
            && change.getExpiryMs() != 0
            && !(change.getActionsCount() == 1 && change.getActions(0).hasConfirmTimeMs());
    long timeMs =
        needsCurrentTime ? Math.max(timestampMs, state.getLogTimeMs()) : state.getLogTimeMs();
    ChangeLedgers.checkChange(
        state.operators.getLedger(), change, state.operators.getSequence(), timeMs);
    if (needsCurrentTime && (clockAhead || state.progress.getTimeUnconfirmed())) {
      throw new InvalidMessageException(
          "log time is unconfirmed, so the change may have expired; first apply a change whose only action is confirm_time");
    }
  }

  /** Correct domains post copies of a change that another domain's copy has preceded. */
  private boolean hasValidSequence(OperatorChange change, long timestampMs, boolean clockAhead) {
    try {
      checkSequence(change, timestampMs, clockAhead);
      return true;
    } catch (InvalidMessageException e) {
      return false;
    }
  }

  private void verifySignatures(SignedOperatorChange signedChange) throws InvalidMessageException {
    OperatorPolicy policy = state.operators.getPolicy();
    if (signedChange.getSerializedSize() > Limits.MAX_OPERATOR_CHANGE_BYTES) {
      throw new InvalidMessageException(
          "the change has %d bytes, limit %d",
          signedChange.getSerializedSize(), Limits.MAX_OPERATOR_CHANGE_BYTES);
    }

    ByteString digest = MessageDigests.hashOperatorChange(signedChange.getChange());
    // The history repeats the signatures, so surplus ones must not make its pages undecodable.
    if (signedChange.getSignaturesCount() > policy.getPublicKeysCount()) {
      throw new InvalidMessageException(
          "change has %d signatures, but there are %d operator keys",
          signedChange.getSignaturesCount(), policy.getPublicKeysCount());
    }
    BitSet triedKeys = new BitSet();
    int validCount = 0;
    for (OperatorSignature signature : signedChange.getSignaturesList()) {
      int index = signature.getKeyIndex();
      if (index >= 0 && index < policy.getPublicKeysCount() && !triedKeys.get(index)) {
        triedKeys.set(index);
        if (state.cluster.isValidSignature(
            policy.getPublicKeys(index),
            Purpose.OPERATOR_CHANGE,
            digest,
            signature.getSignature())) {
          validCount++;
        }
      }
    }
    if (validCount < policy.getThreshold()) {
      throw new InvalidMessageException(
          "the change has valid signatures of %d operators, expected %d",
          validCount, policy.getThreshold());
    }
  }

  /** A fragment that does not continue the domain's buffer discards it. */
  public void applyFragment(DomainBlock block, ChangeFragment fragment) {
    DomainRecord.Builder record = state.domains.get(block.domain());
    ByteString prefix = fragment.getOffset() == 0 ? ByteString.EMPTY : record.getChangePrefix();
    ByteString encoding = prefix.concat(fragment.getData());
    record.clearChangePrefix();
    if (fragment.getOffset() != prefix.size()
        || encoding.size() > Limits.MAX_OPERATOR_CHANGE_BYTES) {
      return;
    }
    if (fragment.getLast()) {
      applySubmission(block, encoding);
    } else {
      record.setChangePrefix(encoding);
    }
  }

  /** A domain that posts a forged change has its changes ignored for a while. */
  private void applySubmission(DomainBlock block, ByteString encoding) {
    DomainRecord.Builder record = state.domains.get(block.domain());
    if ((state.operators.hasPendingChange() && state.operators.getDelegatesCount() == 0)
        || state.getActiveMs() < record.getNextOperatorCheckMs()) {
      return;
    }
    try {
      SignedOperatorChange change =
          ReleasedSchemas.parseMessage(
              SignedOperatorChange.parser(), encoding, state.operators.getProtocolVersion());
      if (Delegates.isDelegated(change.getChange())) {
        delegatedChanges.offerChange(change);
      } else if (!state.operators.hasPendingChange()
          && hasValidSequence(change.getChange(), block.timestampMs(), record.getClockAhead())) {
        verifySignatures(change);
        state.operators.setPendingChange(change);
      }
    } catch (InvalidMessageException e) {
      record.setNextOperatorCheckMs(state.getActiveMs() + state.timeouts.maxLagMs);
    }
  }

  /** Applies the commit's changes, and ends the quarantines that are due. */
  public void applyChanges(boolean sweepDue) {
    if (state.operators.getFirstTimeMs() == 0 && state.isEnabled(ProtocolFeature.DELEGATES)) {
      state.operators.setFirstTimeMs(state.getLogTimeMs());
    }
    delegatedChanges.applyAcceptedChanges();
    applyPendingChange();
    quarantines.updateQuarantines(sweepDue);
  }

  /** A refused change is recorded too, so it cannot take effect later. */
  private void applyPendingChange() {
    if (!state.operators.hasPendingChange() || state.changes.update.hasMembership()) {
      return;
    }
    SignedOperatorChange change = state.operators.getPendingChange();
    // A delayed change can expire.
    if (state.operators.hasPendingRemoval()
        && !hasValidSequence(change.getChange(), state.getLogTimeMs(), /* clockAhead= */ false)) {
      state.operators.clearPendingChange();
      removalDelay.clearRemoval();
      return;
    }
    if (removalDelay.delayChange(change.getChange())) {
      return;
    }
    long sequence = state.operators.getSequence();
    state.operators.clearPendingChange().setSequence(sequence + 1);
    if (ProtocolFeature.INDEPENDENT_CHANGES.isEnabled(state.operators.getProtocolVersion())) {
      state.operators.setLedger(
          ChangeLedgers.recordChange(state.operators.getLedger(), change.getChange(), sequence));
    }
    state.changes.markGlobalStateChanged();
    OperatorChangeOutcome.Builder outcome =
        OperatorChangeOutcome.newBuilder()
            .setChange(change)
            .setSequenceOffset(sequence - change.getChange().getSequence());
    OperatorPlan plan = null;
    try {
      RetiredKeys.checkChange(state.cluster.getGenesis(), change.getChange());
      OperatorPlan validPlan = ChangeContext.createContext(state).createPlan(change.getChange());
      removalDelay.validateShards();
      new RecoveryViews(state).validateChange(change.getChange());
      restoration.validateRestores(validPlan.restoredRoots.keySet());
      plan = validPlan;
      outcome.addAllEnrolledClientIds(plan.clients.enrolledIds);
    } catch (InvalidMessageException e) {
      outcome.setError(String.valueOf(e.getMessage()));
    }
    removalDelay.clearRemoval();
    state.addRecord(ManagementRecord.newBuilder().setOperatorChange(outcome));
    if (plan != null) {
      applyPlan(plan, change.getChange());
      ChangeContext.createContext(state)
          .findAllowedLossShards(change.getChange())
          .forEach(shard -> ConfirmedHolders.recordWaiver(state, shard));
    }
  }

  /**
   * Returns the horizon of the configuration that {@code change} creates. An idle shard stores no
   * horizon, so a longer retention would otherwise revive its deleted entries.
   */
  static long computeMinHorizonMs(long previousHorizonMs, OperatorChange change, long logTimeMs) {
    return change.hasPreviousRetentionMs()
        ? Math.max(previousHorizonMs, logTimeMs - Math.max(0, change.getPreviousRetentionMs()))
        : previousHorizonMs;
  }

  /** A restore, which has the state but not the history, refuses these keys. */
  private void recordFormerKeys(OperatorPlan plan) {
    List<ByteString> keys = new ArrayList<>(state.operators.getFormerKeysList());
    keys.addAll(state.operators.getPolicy().getPublicKeysList());
    state.operators.getDelegatesList().stream()
        .map(Delegate::getPublicKey)
        .filter(key -> Delegates.findDelegate(plan.delegates.delegates, key).isEmpty())
        .forEach(keys::add);
    keys.removeAll(plan.policy.getPublicKeysList());
    state
        .operators
        .clearFormerKeys()
        .addAllFormerKeys(keys.subList(Math.max(0, keys.size() - MAX_FORMER_KEYS), keys.size()));
  }

  private void applyPlan(OperatorPlan plan, OperatorChange change) {
    if (state.isEnabled(ProtocolFeature.FORMER_OPERATOR_KEYS)) {
      recordFormerKeys(plan);
    }
    state.operators.setPolicy(plan.policy).setProtocolVersion(plan.protocolVersion);
    state.operators.clearFrozenShards().addAllFrozenShards(plan.frozenShards.values());
    if (plan.confirmedTimeMs != 0) {
      state.operators.setConfirmedTimeMs(plan.confirmedTimeMs);
    }
    plan.firstAbandonedHeights.forEach(
        (shard, firstHeight) ->
            lostBatches.abandonHeights(
                state.groups.get(shard), firstHeight, /* abandonsRange= */ true));
    plan.restoredRoots.forEach(
        (shard, root) -> restoration.restoreShard(state.groups.get(shard), root));
    plan.shards.replicaCounts.forEach(
        (shard, replicaCount) -> state.setTargetCount(state.groups.get(shard), replicaCount));
    state.operators.addAllSplitRequests(plan.shards.splitRequests);
    activateConfig(plan.buildConfig(state.configs.getCurrent()), change);
    plan.delegates.applyToState(state);
    quarantines.liftQuarantines(plan.delegates.liftedNames);
    if (!plan.membership.build().equals(state.roster.getMembership())) {
      Roster previous = state.roster;
      epochs.startEpoch(plan.membership, Cause.CAUSE_OPERATOR);
      if (state.isEnabled(ProtocolFeature.REMOVAL_BUDGET)) {
        new RemovalBudget(previous, state.roster).recordLoss(state);
      }
    }
  }

  private void writeClients(ClientPlan clients) {
    activateConfig(
        state.configs.getCurrent().toBuilder()
            .clearClientOverrides()
            .addAllClientOverrides(clients.overrides.values())
            .build(),
        OperatorChange.getDefaultInstance());
  }

  /** {@code config} has the version of the one in force. */
  private void activateConfig(ExecutionConfig config, OperatorChange change) {
    if (!config.equals(state.configs.getCurrent())) {
      ServiceHistory.activateConfig(
          state,
          config.toBuilder()
              .setVersion(config.getVersion() + 1)
              .setMinHorizonMs(
                  computeMinHorizonMs(config.getMinHorizonMs(), change, state.getLogTimeMs()))
              .build());
      discardUnusedConfigs();
    }
  }

  private void discardUnusedConfigs() {
    Set<Long> neededVersions = new HashSet<>();
    for (GroupState group : state.groups) {
      // Voiding can list any retained checkpoint again, and the feed supplies any retained entry.
      long oldestHeight =
          Math.min(group.checkpoints.certified.firstKey(), group.chain.getFirstHeight() - 1);
      group.chain.lastHeightByConfig.values().removeIf(lastHeight -> lastHeight <= oldestHeight);
      neededVersions.addAll(group.chain.lastHeightByConfig.keySet());
    }
    state.configs.retainVersions(neededVersions);
  }
}
