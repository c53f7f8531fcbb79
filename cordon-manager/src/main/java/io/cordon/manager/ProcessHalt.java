package io.cordon.manager;

/** Ends the process without allocating, so that it works when the heap is exhausted. */
final class ProcessHalt {
  private final Runtime runtime = Runtime.getRuntime();

  ProcessHalt() {
    try {
      // Runtime.halt would initialize this class, which allocates.
      Class.forName("java.lang.Shutdown");
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }

  void haltProcess(int exitStatus) {
    runtime.halt(exitStatus);
  }
}
