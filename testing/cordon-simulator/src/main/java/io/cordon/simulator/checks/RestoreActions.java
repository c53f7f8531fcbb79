package io.cordon.simulator.checks;

import io.cordon.execution.ObjectState;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.RestoreObject;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Identifies the entries that restore a shard, from the changes that the run's operators have sent.
 * Such an entry needs no votes and discards the state, so the cluster's own flag must not decide.
 */
final class RestoreActions {
  private final Predicate<OperatorChange> isSentByOperators;
  private final ShardLineage lineage;

  /** The restores that the current commit has applied, and whose entries have not been seen. */
  private final List<RestoreObject> unorderedRestores = new ArrayList<>();

  RestoreActions(Predicate<OperatorChange> isSentByOperators, ShardLineage lineage) {
    this.isSentByOperators = isSentByOperators;
    this.lineage = lineage;
  }

  void startCommit(List<ManagementRecord> records) {
    records.stream()
        .map(ManagementRecord::getOperatorChange)
        .filter(outcome -> outcome.getError().isEmpty())
        .map(outcome -> outcome.getChange().getChange())
        .filter(isSentByOperators)
        .flatMap(change -> change.getActionsList().stream())
        .filter(OperatorAction::hasRestoreObject)
        .forEach(action -> unorderedRestores.add(action.getRestoreObject()));
  }

  /**
   * Returns whether {@code entry} is that of a restore. {@code isEmptyAbove} tests that its shard
   * has ordered no request above a height.
   */
  boolean tryMatchEntry(OrderEntry entry, LongPredicate isEmptyAbove) {
    // Runs restore only the empty state.
    return unorderedRestores.removeIf(
        restore ->
            lineage.getOwner(restore.getObject()) == entry.getShard()
                && restore.getStateRoot().equals(ObjectState.EMPTY.getRoot())
                && entry
                    .getBatchDigest()
                    .equals(Digests.computeDigest(Purpose.RESTORED_STATE, restore.getStateRoot()))
                && restore.getExpectedHeight() < entry.getHeight()
                && isEmptyAbove.test(restore.getExpectedHeight()));
  }

  void checkAllOrdered() {
    Invariant.ONE_BATCH_PER_HEIGHT.checkCondition(
        unorderedRestores.isEmpty(), "applied restores have no order entry: %s", unorderedRestores);
  }
}
