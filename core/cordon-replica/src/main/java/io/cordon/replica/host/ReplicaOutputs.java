package io.cordon.replica.host;

import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.BlockRecord;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderQuery;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.RecordQuery;
import java.util.function.Consumer;

/** What the replicas of a host need from the host's other cores. */
public interface ReplicaOutputs {
  /**
   * Passes items to the domain's validator, at most once per event loop iteration. Delivery may
   * fail: the caller repeats each item until an update shows its effect.
   */
  void submitPayload(Payload payload);

  /**
   * Returns the time until submitted votes next leave this host. Under load that is once a round,
   * just before the validator's block.
   */
  long getSubmissionDelayMs();

  /**
   * Returns the round interval that the validators' processors allow, or 0 while the log is idle.
   */
  long getMinBlockIntervalMs();

  /**
   * Asks the domain's validator, whose answer may be lost. See {@code ReplicaHost#onOrderStatus}.
   */
  void sendOrderQuery(OrderQuery query);

  /**
   * Returns false from a start until the other domains are known to continue the stored history. If
   * they have lost it, a header of it would be evidence against this host.
   */
  default boolean isHistoryConfirmed() {
    return true;
  }

  /**
   * Asks a standby of the domain for the configuration that {@code entry} names. The answer may be
   * lost. See {@code ReplicaHost#onConfig}.
   */
  void fetchConfig(OrderEntry entry);

  /** Returns the roster of the newest verified epoch, which a host follows even without a feed. */
  Roster getEpochRoster();

  /** Distributes evidence that this host has built. */
  void submitAccusation(Evidence evidence);

  /** Returns whether this host is already distributing evidence against {@code domain}. */
  boolean isAccusing(int domain);

  /** Requests the latest certified state with its order heads. The callback may never run. */
  void fetchCertifiedState(Consumer<CertifiedState> callback);

  /**
   * Requests authentic block records, from more standbys with {@code retry}. The callback runs for
   * each that arrives.
   */
  void fetchRecords(RecordQuery query, boolean retry, Consumer<BlockRecord> callback);
}
