package io.cordon.evidence;

import io.cordon.api.Service;
import io.cordon.execution.BatchExecutor;
import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.ExecutionLimits;
import io.cordon.execution.MissingStateException;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.ServiceVersion;
import java.util.List;
import java.util.Optional;

/** Executes the heights of a piece of evidence. It is thread-safe. */
final class Replayer {
  private final BatchExecutor executor;
  private final ServiceResolver resolver;

  Replayer(BatchExecutor executor, ServiceResolver resolver) {
    this.executor = executor;
    this.resolver = resolver;
  }

  /** Returns the header of the last of {@code inputs}, which is not empty. */
  ResultHeader replayHeights(
      ObjectState startState, List<ExecutionInput> inputs, long unitLimit, WorkMeter meter)
      throws InvalidMessageException, UndecidedException {
    ObjectState state = startState;
    ResultHeader header = ResultHeader.getDefaultInstance();
    long usedUnits = 0;
    for (ExecutionInput input : inputs) {
      EvidenceLimits.checkLimit("execution unit count", usedUnits, unitLimit);
      ExecutedBatch executed = executeHeight(state, input, meter);
      usedUnits += executed.usedUnits();
      state = executed.state();
      header = executed.header();
    }
    return header;
  }

  private ExecutedBatch executeHeight(ObjectState state, ExecutionInput input, WorkMeter meter)
      throws InvalidMessageException, UndecidedException {
    ServiceVersion version = input.clients().getConfig().getService();
    Optional<Service> service = resolver.findService(version, input.entry(), input.batch());
    if (service.isEmpty()) {
      throw new UndecidedException(
          "the service version of height " + input.entry().getHeight() + " is not available");
    }
    meter.addSignatures(input.batch().getRequestsCount());
    meter.addBytes(version.getSerializedSize());
    long usedUnits = ExecutionLimits.MAX_BATCH_UNITS;
    try {
      ExecutedBatch executed =
          executor.executeBatch(
              state, input.entry(), input.batch(), input.clients(), service.get());
      usedUnits = executed.usedUnits();
      return executed;
    } catch (MissingStateException e) {
      throw new InvalidMessageException(
          "the state proof omits a part that height %d touches", input.entry().getHeight());
    } catch (VirtualMachineError | LinkageError e) {
      // A liar can invent a state on which the service fails like this. It must not stop the host.
      throw new UndecidedException(
          "the service failed on this host with " + e.getClass().getName());
    } finally {
      meter.addExecutionUnits(usedUnits);
    }
  }
}
