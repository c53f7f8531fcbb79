package io.cordon.replica.execution;

import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ServiceFailures;
import io.cordon.execution.StateReadException;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.replica.execution.ExecutionPipeline.Step;
import io.cordon.replica.execution.ExecutionPipeline.StepExecutor;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Consecutive heights on a worker. The event loop can take the outcomes of a task that hangs. */
final class ExecutionTask {
  final Queue<ExecutedBatch> outcomes = new ConcurrentLinkedQueue<>();
  final AtomicInteger executedCount = new AtomicInteger();
  int tickCount;
  int observedCount;

  /** The ticks since the task has started or last finished a height. */
  int stalledTicks;

  @Nullable OrderEntry hungEntry;

  /** Whether a read voided the height after the outcomes. That is no fault of the service. */
  boolean readFailed;

  /** Returns the failure of this host, such as a lack of memory, that ended the task early. */
  Optional<String> executeSteps(StepExecutor executor, ObjectState startState, List<Step> steps) {
    ObjectState state = startState;
    try {
      for (Step step : steps) {
        ExecutedBatch executed = executor.executeStep(step, state);
        outcomes.add(executed);
        executedCount.incrementAndGet();
        state = executed.state();
      }
      return Optional.empty();
    } catch (StateReadException _) {
      readFailed = true;
      return Optional.empty();
    } catch (VirtualMachineError | LinkageError e) {
      return Optional.of(ServiceFailures.describeFailure(e));
    }
  }
}
