package io.cordon.replica.store;

import io.cordon.execution.ObjectState;
import io.cordon.pages.DiskBudget;
import io.cordon.pages.DiskSpaceException;
import io.cordon.protocol.runtime.Environment;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The event loop's view of the {@link DiskBudget}. A refused write frees its space again, so the
 * free space alone does not show it. It counts until its repetition is overdue.
 */
public final class DiskPressure {
  private static final long VERSION_REFUSAL_LIFETIME_MS = 3_000;
  private static final long REFUSAL_LIFETIME_MS = 15_000;
  private static final long ADMISSION_INTERVAL_MS = 5_000;

  /** A purge that has used its space waits for checkpoints, each of which needs a request. */
  private static final long CHECKPOINT_REQUEST_INTERVAL_MS = 1_000;

  /** Other hosts of the group can purge at the same time. */
  private static final int CONCURRENT_PURGE_COUNT = 4;

  /** {@code startBytes} is the size of the state at the interval's first admission. */
  private record AdmissionInterval(long endMs, long startBytes, long lastAdmissionMs) {}

  private final Environment environment;
  private final DiskBudget budget;
  private final Map<Integer, AdmissionInterval> intervalsByShard = new HashMap<>();

  /** The smallest size of each state during the present shortage. */
  private final Map<Integer, Long> minStateBytesByShard = new HashMap<>();

  private long versionRefusalEndMs = Long.MIN_VALUE;
  private long refusalEndMs = Long.MIN_VALUE;

  DiskPressure(Environment environment, DiskBudget budget) {
    this.environment = environment;
    this.budget = budget;
  }

  /** Returns whether the host should free all the space that it can. */
  public boolean isLow() {
    return budget.isLow() || environment.getMonotonicTimeMs() < refusalEndMs;
  }

  /** Returns whether data from other hosts can be stored without approaching the reserve. */
  public boolean hasSpaceForImports() {
    return budget.getAvailableBytes(DiskBudget.Purpose.IMPORT) > 0;
  }

  /** Follows a write that the budget has not counted. It blocks, so a disk thread calls it. */
  public void sampleFreeSpace() {
    budget.takeSample();
  }

  public boolean isRefusingVersions() {
    return environment.getMonotonicTimeMs() < versionRefusalEndMs;
  }

  /** Returns why the host must refuse new requests, or an empty string. */
  public String findShortage() {
    if (budget.getFreeBytes() < budget.getReserveBytes()) {
      return "the disk is short of space: %d bytes are free, and its reserve is %d"
          .formatted(budget.getFreeBytes(), budget.getReserveBytes());
    }
    if (isRefusingVersions()) {
      return "the disk is short of space: the changed pages do not fit beside its reserve";
    }
    minStateBytesByShard.clear();
    return "";
  }

  /**
   * Returns whether a host that is short admits a request for {@code shard} anyway, because only
   * requests cause checkpoints and purge. It admits one in each interval, and further ones while
   * they shrink the state. A purge must be able to undo the state's growth during the shortage, or
   * each request could leave the reason for the next.
   *
   * @param isIdle whether the copy has answered all requests that it has admitted
   */
  public boolean admitsRequest(
      int shard, StateVersions versions, ObjectState state, long logTimeMs, boolean isIdle) {
    long minStateBytes = minStateBytesByShard.merge(shard, state.getByteCount(), Math::min);
    boolean hasExpiredData =
        versions.hasExpiredData(state, logTimeMs, state.getByteCount() - minStateBytes);
    if (!(findInterval(shard) instanceof AdmissionInterval interval)) {
      return hasExpiredData || versions.hasReclaimableVersion();
    }
    long elapsedMs = environment.getMonotonicTimeMs() - interval.lastAdmissionMs();
    return hasExpiredData
        && isIdle
        && state.getByteCount() < interval.startBytes()
        && (hasSpaceToPurge(versions) || elapsedMs >= CHECKPOINT_REQUEST_INTERVAL_MS);
  }

  /** Returns the field of the batch of a request that a host admits while it is short. */
  public int getExtraPurgeUnits(StateVersions versions) {
    long units = hasSpaceToPurge(versions) ? getMaxUnwrittenBytes() / CONCURRENT_PURGE_COUNT : 0;
    return Math.clamp(units, 1, Integer.MAX_VALUE);
  }

  /** A purge rewrites pages, and frees none until the old versions are deleted. */
  private boolean hasSpaceToPurge(StateVersions versions) {
    return versions.getUnwrittenBytes() < getMaxUnwrittenBytes();
  }

  /** Follows each admission of a host that is short. */
  public void recordAdmission(int shard, long stateBytes) {
    long nowMs = environment.getMonotonicTimeMs();
    intervalsByShard.put(
        shard,
        findInterval(shard) instanceof AdmissionInterval interval
            ? new AdmissionInterval(interval.endMs(), interval.startBytes(), nowMs)
            : new AdmissionInterval(nowMs + ADMISSION_INTERVAL_MS, stateBytes, nowMs));
  }

  private @Nullable AdmissionInterval findInterval(int shard) {
    AdmissionInterval interval = intervalsByShard.get(shard);
    return interval != null && environment.getMonotonicTimeMs() < interval.endMs()
        ? interval
        : null;
  }

  /** Returns the size of the changed pages above which a later version might not fit. */
  public long getMaxUnwrittenBytes() {
    return budget.getAvailableBytes(DiskBudget.Purpose.VERSION) / 4;
  }

  void recordRefusal(DiskSpaceException refusal) {
    long nowMs = environment.getMonotonicTimeMs();
    refusalEndMs = nowMs + REFUSAL_LIFETIME_MS;
    if (refusal.getPurpose() == DiskBudget.Purpose.VERSION) {
      versionRefusalEndMs = nowMs + VERSION_REFUSAL_LIFETIME_MS;
    }
  }
}
