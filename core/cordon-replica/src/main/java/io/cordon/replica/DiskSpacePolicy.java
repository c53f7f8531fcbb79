package io.cordon.replica;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.View;
import io.cordon.replica.store.DiskPressure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects the copies that a host gives up when compaction does not free enough space. */
final class DiskSpacePolicy {
  private static final long MAX_UNWRITABLE_MS = 60_000;

  /** The length of each member's turn to resign. */
  private static final int TURN_COMMIT_COUNT = 32;

  /** A member resigns only in the first commits of its turn. The next one sees that resignation. */
  private static final int RESIGNATION_COMMIT_COUNT = 8;

  private DiskSpacePolicy() {}

  /** Returns a retired copy that can neither catch up nor be needed, if the disk is low. */
  static @Nullable Replica selectStaleCopy(List<Replica> copies, DiskPressure disk) {
    if (!disk.isLow()) {
      return null;
    }
    return copies.stream()
        .filter(copy -> copy.role.isRetired() && RetirementPolicy.isDeletable(copy))
        .filter(copy -> !RetirementPolicy.isReusable(copy) || disk.isRefusingVersions())
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns a copy whose changes do not fit beside its snapshot, although a new copy would fit. A
   * long replay or a period without writes can cause that, and only a transfer ends it.
   */
  static @Nullable Replica selectUnwritableCopy(
      List<Replica> copies, DiskPressure disk, long capacityBytes, long commitIndex) {
    if (!disk.isRefusingVersions() || RetirementPolicy.countActiveBytes(copies) > capacityBytes) {
      return null;
    }
    List<Replica> unwritable = copies.stream().filter(DiskSpacePolicy::isUnwritable).toList();
    // The space of the previous one can suffice for the others.
    return unwritable.stream().allMatch(RetirementPolicy::isActive)
        ? unwritable.stream()
            .filter(copy -> hasQuorumWithout(copy) && hasTurn(copy, commitIndex))
            .findFirst()
            .orElse(null)
        : null;
  }

  static boolean isUnwritable(Replica copy) {
    return copy.store.versions.getFailingMs() >= MAX_UNWRITABLE_MS;
  }

  /** Equal disks fill at the same time, and their members must not all use the same surplus. */
  private static boolean hasTurn(Replica copy, long commitIndex) {
    View view = copy.role.getGroup().getView();
    return !copy.role.isMember()
        || (commitIndex % TURN_COMMIT_COUNT < RESIGNATION_COMMIT_COUNT
            && view.getMembers((int) (commitIndex / TURN_COMMIT_COUNT % view.getMembersCount()))
                    .getReplicaId()
                == copy.role.getReplicaId());
  }

  private static boolean hasQuorumWithout(Replica copy) {
    View view = copy.role.getGroup().getView();
    return view.getMembersCount() > Views.getQuorum(view) - (copy.role.isMember() ? 0 : 1);
  }
}
