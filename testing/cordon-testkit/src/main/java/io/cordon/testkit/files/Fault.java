package io.cordon.testkit.files;

import io.cordon.protocol.proto.SplitShard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of a fault schedule.
 *
 * @param hosts the targets, with each domain expanded to its hosts
 * @param split present exactly if the action is {@link Action#SPLIT}
 */
public record Fault(
    double atMs,
    Action action,
    List<String> hosts,
    Disk disk,
    long durationMs,
    boolean oneWay,
    List<String> behaviors,
    @Nullable SplitShard split) {

  /** What happens to the targets. */
  public enum Action {
    KILL,
    RESTART,
    PAUSE,
    PARTITION,
    HEAL,
    COMPROMISE,
    FILL_DISK,
    LIMIT_CPU,
    /** An operator change, which has no target hosts. */
    SPLIT,
    /** No fault: it delays the rest of the schedule until the targets are ready. */
    AWAIT_READY;

    /** Returns whether the fault ends by itself after {@code duration_ms}. */
    public boolean hasDuration() {
      return this == PAUSE || this == FILL_DISK || this == LIMIT_CPU;
    }
  }

  /** The data with which a restarted host comes back. */
  public enum Disk {
    KEEP,
    EMPTY,
    OLD,
    DAMAGED,
    /** The data of another host, which the manager must refuse. */
    FOREIGN
  }

  public Fault shiftSchedule(double offsetMs) {
    return new Fault(atMs + offsetMs, action, hosts, disk, durationMs, oneWay, behaviors, split);
  }
}
