package io.cordon.replica.store;

import io.cordon.pages.DiskBudget;
import io.cordon.pages.DiskSpaceException;
import io.cordon.protocol.runtime.Environment;
import java.util.HashMap;
import java.util.Map;

/**
 * The event loop's view of the {@link DiskBudget}. A refused write frees its space again, so the
 * free space alone does not show it. It counts until its repetition is overdue.
 */
public final class DiskPressure {
  private static final long VERSION_REFUSAL_LIFETIME_MS = 3_000;
  private static final long REFUSAL_LIFETIME_MS = 15_000;
  private static final long ADMISSION_INTERVAL_MS = 5_000;

  private final Environment environment;
  private final DiskBudget budget;
  private final Map<Integer, Long> nextAdmissionsMsByObject = new HashMap<>();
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

  public boolean isRefusingVersions() {
    return environment.getMonotonicTimeMs() < versionRefusalEndMs;
  }

  /** Returns why the host must refuse new requests, or an empty string. */
  public String findShortage() {
    if (budget.getFreeBytes() < budget.getReserveBytes()) {
      return "the disk is short of space: %d bytes are free, and its reserve is %d"
          .formatted(budget.getFreeBytes(), budget.getReserveBytes());
    }
    return isRefusingVersions()
        ? "the disk is short of space: the changed pages do not fit beside its reserve"
        : "";
  }

  /**
   * Returns whether a host that is short admits a request for {@code object} anyway. Only requests
   * cause checkpoints, and without those an old version would keep its space for ever.
   */
  public boolean admitsRequest(int object, StateVersions versions) {
    return versions.hasSeveralVersions()
        && environment.getMonotonicTimeMs()
            >= nextAdmissionsMsByObject.getOrDefault(object, Long.MIN_VALUE);
  }

  public void recordAdmission(int object) {
    if (!findShortage().isEmpty()) {
      nextAdmissionsMsByObject.put(
          object, environment.getMonotonicTimeMs() + ADMISSION_INTERVAL_MS);
    }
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
