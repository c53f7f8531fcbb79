package io.cordon.protocol.runtime;

/** The parts of a host that can be short of processor time. */
public enum Workload {
  /** Saturated while its work waits for the processor. */
  REPLICAS,
  /** Saturated while it requests longer rounds, which keeps its work from waiting. */
  VALIDATOR
}
