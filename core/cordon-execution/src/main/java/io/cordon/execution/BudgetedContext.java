package io.cordon.execution;

import io.cordon.api.ServiceContext;

/** A context that tells a proxy which operations cannot exceed the request's budget. */
public interface BudgetedContext extends ServiceContext {
  /** Returns a negative value after a failed operation. */
  long getRemainingUnits();

  /**
   * Reports the steps of the finished call, in units of {@link ExecutionLimits#STEP_BLOCK_SIZE}.
   */
  void recordStepBlocks(int blockCount);
}
