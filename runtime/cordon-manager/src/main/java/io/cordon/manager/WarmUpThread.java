package io.cordon.manager;

import io.cordon.cluster.FaultWarmUp;
import io.cordon.protocol.ClusterIdentity;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Warms up a host's fault handling at low priority, after the busiest part of its start. */
final class WarmUpThread {
  /** The kernel keeps 15 characters, and {@link BackgroundPriority} matches them. */
  static final String NAME = "cordon-warm-up";

  private static final Logger LOG = LoggerFactory.getLogger(WarmUpThread.class);

  /**
   * Cuts a standby's event loop delay during its first fault by about 40%. jvm.options sets it for
   * a manager with its own machine. It is off otherwise, because managers that share a machine
   * would only take each other's cores. See journal/jvm-options.md.
   */
  private static final boolean ENABLED = Boolean.getBoolean("cordon.warm.up");

  private static final Duration DELAY = Duration.ofSeconds(10);

  private WarmUpThread() {}

  static void startThread(ClusterIdentity cluster, int host) {
    if (ENABLED) {
      boolean standby = cluster.getKnownChain().getRoster().isStandby(host);
      Thread.ofPlatform().name(NAME).daemon().start(() -> warmUp(cluster, standby));
    }
  }

  private static void warmUp(ClusterIdentity cluster, boolean standby) {
    try {
      Thread.sleep(DELAY);
      BackgroundPriority.lowerPriority();
      TrainedClasses.initializeClasses();
      if (standby) {
        FaultWarmUp.simulateFaults(cluster.getGenesis());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException e) {
      // The scratch state is discarded, so the manager is only slower at its first fault.
      LOG.error("warm-up failed", e);
    }
  }
}
