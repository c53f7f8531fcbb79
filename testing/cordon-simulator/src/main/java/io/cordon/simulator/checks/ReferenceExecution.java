package io.cordon.simulator.checks;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.execution.BatchExecutor;
import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.ObjectState;
import io.cordon.execution.RequestAuthenticator;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.ResultStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;

/**
 * Runs the production executor on one shard's history, only when a {@link BatchBudget} needs its
 * exact cost. The replay takes no result from it.
 */
final class ReferenceExecution {
  private record OrderedBatch(OrderEntry entry, Batch batch) {}

  private final BatchExecutor executor;
  private final Service service;
  private final Map<ByteString, ClientDirectory> clientsByDigest;
  private final Deque<OrderedBatch> pendingBatches = new ArrayDeque<>();
  private ObjectState state;

  ReferenceExecution(
      ClusterIdentity cluster,
      Service service,
      ObjectState initialState,
      Map<ByteString, ClientDirectory> clientsByDigest) {
    this.clientsByDigest = clientsByDigest;
    this.executor = new BatchExecutor(cluster, new RequestAuthenticator(cluster));
    this.service = service;
    this.state = initialState;
  }

  void addBatch(OrderEntry entry, Batch batch) {
    pendingBatches.add(new OrderedBatch(entry, batch));
  }

  /**
   * Executes the added batches, and counts the results of the last one before its first refusal.
   */
  int findFirstFullIndex() {
    ExecutedBatch executed;
    do {
      OrderedBatch next = pendingBatches.remove();
      ClientDirectory clients =
          Objects.requireNonNull(clientsByDigest.get(next.entry.getConfigDigest()));
      executed = executor.executeBatch(state, next.entry, next.batch, clients, service);
      state = executed.state();
    } while (!pendingBatches.isEmpty());
    return (int)
        executed.results().stream()
            .takeWhile(result -> result.getStatus() != ResultStatus.RESULT_STATUS_BATCH_FULL)
            .count();
  }
}
