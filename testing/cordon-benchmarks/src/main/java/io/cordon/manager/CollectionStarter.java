package io.cordon.manager;

/** Gives a benchmark the manager's {@link CollectionTrigger}. */
public final class CollectionStarter {
  private CollectionStarter() {}

  public static void startTrigger() {
    CollectionTrigger.startThread();
  }
}
