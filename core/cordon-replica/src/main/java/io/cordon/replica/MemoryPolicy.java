package io.cordon.replica;

import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.store.DiskPressure;
import io.cordon.replica.store.StateVersions;
import java.util.List;

/**
 * Bounds the memory of the pages that no cache can evict, because they are not written: those that
 * a copy has changed since its last version, and those that only its older states have.
 */
final class MemoryPolicy {
  private static final int DELETION_TICKS = 10;

  private final ReplicaContext context;
  private long nextVersionCheckMs = Long.MIN_VALUE;
  private boolean hasExcessVersions;
  private boolean hasExcessUnwrittenPages;
  private int tickCount;

  MemoryPolicy(ReplicaContext context) {
    this.context = context;
  }

  /** Uncertified versions cannot be dropped, so a host without memory admits no further ones. */
  boolean lacksVersionMemory(Replica member) {
    return hasExcessVersions && member.checkpoints.hasCertificationBacklog();
  }

  /** Returns whether the copy must not execute until its checkpoint is written. */
  boolean awaitsWrite(Replica copy) {
    return hasExcessUnwrittenPages && copy.store.versions.hasUnwrittenCheckpoint();
  }

  /** From half of the limit on, or what the disk has space for, every checkpoint is written. */
  void handleTick(List<Replica> copies, DiskPressure disk) {
    long limitBytes = context.environment.getStateMemoryBytes();
    long unwrittenBytes =
        copies.stream().mapToLong(copy -> copy.store.versions.getUnwrittenBytes()).sum();
    boolean isForced = unwrittenBytes > Math.min(limitBytes / 2, disk.getMaxUnwrittenBytes());
    boolean deletesVersions = ++tickCount % DELETION_TICKS == 0;
    for (Replica copy : copies) {
      StateVersions versions = copy.store.versions;
      if (deletesVersions) {
        versions.deleteUnusedVersions(copy.checkpoints.getStateHeights());
      }
      versions.writeDueVersion(isForced || (versions.hasShrunk() && disk.isLow()));
    }
    hasExcessUnwrittenPages = unwrittenBytes > limitBytes;
    limitStateVersions(copies, limitBytes);
  }

  /**
   * Measuring versions traverses them, and each copy adds about one in a checkpoint interval. They
   * count twice, because execution tasks, unfinished proofs and outbound queues hold such pages
   * too.
   */
  private void limitStateVersions(List<Replica> copies, long limitBytes) {
    if (context.getNowMs() < nextVersionCheckMs) {
      return;
    }
    nextVersionCheckMs =
        context.getNowMs() + context.cluster.getParameters().getCheckpointIntervalMs();
    hasExcessVersions =
        copies.stream()
                .anyMatch(
                    copy ->
                        copy.checkpoints.hasIntermediateStates()
                            || copy.checkpoints.hasCertificationBacklog())
            && copies.stream()
                    .mapToLong(
                        copy ->
                            copy.store.versions.getUnwrittenBytes()
                                + 2 * copy.checkpoints.countVersionBytes()
                                + copy.endorsements.countProofBytes())
                    .sum()
                > limitBytes;
    if (hasExcessVersions) {
      copies.forEach(copy -> copy.checkpoints.dropIntermediateStates());
    }
  }
}
