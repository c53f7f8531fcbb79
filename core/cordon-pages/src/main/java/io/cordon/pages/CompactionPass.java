package io.cordon.pages;

import io.cordon.execution.NodePosition;
import io.cordon.execution.NodeRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Empties the segments with the most garbage, by copying their live records in steps from left to
 * right. It traverses all versions together, so that they keep sharing records. In that order a
 * group is rewritten once for all its moved descendants.
 *
 * <p>A version that is written between two steps shares records only at the same position, and
 * never appends to a victim. So no version reaches a victim to the left of {@link #nextPosition}.
 */
final class CompactionPass {
  /** Bounds the time for which a step delays the store's next version. */
  private static final int MAX_READS_PER_STEP = 8192;

  private static final int MIN_READS_PER_STEP = 32;

  /** A victim is deleted only between steps, so a host with little data needs small steps. */
  private static final int LIVE_BYTES_PER_READ = 32 << 10;

  /** Every pass rewrites most groups, so a few large passes write less than many small ones. */
  private static final double MAX_VICTIM_UTILIZATION = 0.85;

  /** A step does not end within a subtree of this size, so its records need no positions. */
  private static final int MAX_UNDIVIDED_BYTES = 32 << 10;

  /**
   * The distinct records at one position, which is that of child {@code index} of {@code parent}.
   */
  private record Children(StoredGroup parent, int index, List<RecordAddress> addresses) {}

  private interface Relocation {
    RecordAddress relocateChild(RecordAddress child) throws IOException;
  }

  private final SegmentLog log;
  private final RecordTrees trees;
  private final BlockReader victims;
  private final Set<Integer> victimIds = new HashSet<>();

  /** {@link #victimIds} in ascending order, for the lookup of each record. */
  private int[] sortedVictimIds = new int[0];

  private NodePosition nextPosition = NodePosition.ROOT;
  private int remainingReads;
  private boolean suspended;

  /** Some segment is at or below the mean utilization, so a pass always reclaims space. */
  CompactionPass(SegmentLog log, RecordTrees trees) {
    this.log = log;
    this.trees = trees;
    victims = new BlockReader(log);
    double maxUtilization =
        Math.max(
            MAX_VICTIM_UTILIZATION,
            (double) log.getCommittedLiveBytes() / log.getCommittedFileBytes());
    for (SegmentLog.Usage usage : log.listUsage()) {
      if ((double) usage.liveBytes() / usage.fileBytes() <= maxUtilization) {
        victimIds.add(usage.segmentId());
      }
    }
  }

  /**
   * Precedes each step. A victim is freed only when the pass ends, so this keeps only the emptiest
   * ones whose records fit half of {@code availableBytes}; rewritten groups can take the other
   * half. Returns false if not even one fits.
   */
  boolean limitVictims(long availableBytes) {
    List<SegmentLog.Usage> candidates =
        log.listUsage().stream()
            .filter(usage -> victimIds.contains(usage.segmentId()))
            .sorted(
                Comparator.comparingDouble(usage -> (double) usage.liveBytes() / usage.fileBytes()))
            .toList();
    victimIds.clear();
    long copiedBytes = 0;
    for (SegmentLog.Usage usage : candidates) {
      long maxBytes = victimIds.isEmpty() ? availableBytes : availableBytes / 2;
      if (copiedBytes + usage.liveBytes() <= maxBytes) {
        copiedBytes += usage.liveBytes();
        victimIds.add(usage.segmentId());
      }
    }
    log.sealSegments(victimIds);
    sortedVictimIds = victimIds.stream().mapToInt(id -> id).sorted().toArray();
    return candidates.isEmpty() || !victimIds.isEmpty();
  }

  /** Returns whether the last step was the final one. */
  boolean isFinished() {
    return !suspended;
  }

  /** Copies the next records, and returns {@code versions} with their new addresses. */
  List<StoredRoot> runStep(List<StoredRoot> versions, long hostLiveBytes) throws IOException {
    remainingReads =
        Math.clamp(hostLiveBytes / LIVE_BYTES_PER_READ, MIN_READS_PER_STEP, MAX_READS_PER_STEP);
    suspended = false;
    Map<RecordAddress, RecordAddress> roots = new LinkedHashMap<>();
    versions.forEach(version -> roots.put(version.address(), version.address()));
    relocateRecords(NodePosition.ROOT, roots);
    if (isFinished()) {
      victimIds.forEach(log::releaseSegment);
    }
    return versions.stream()
        .map(
            version ->
                new StoredRoot(
                    version.position(),
                    version.hash(),
                    Objects.requireNonNull(roots.get(version.address()))))
        .toList();
  }

  /** The keys of {@code records} are the records at {@code position}. Sets their new addresses. */
  private void relocateRecords(NodePosition position, Map<RecordAddress, RecordAddress> records)
      throws IOException {
    if (suspended || position.endsBefore(nextPosition)) {
      return;
    }
    if (remainingReads <= 0 && position.compareTo(nextPosition) > 0) {
      nextPosition = position;
      suspended = true;
      return;
    }
    Map<RecordAddress, StoredGroup> groups = new LinkedHashMap<>();
    for (Map.Entry<RecordAddress, RecordAddress> entry : records.entrySet()) {
      if (entry.getKey().isGroup()) {
        remainingReads--;
        groups.put(entry.getKey(), readGroup(entry.getKey()));
      } else {
        entry.setValue(relocateSubtree(entry.getKey()));
      }
    }
    Map<RecordAddress, RecordAddress> movedChildren = relocateChildren(position, groups.values());
    for (Map.Entry<RecordAddress, StoredGroup> entry : groups.entrySet()) {
      records.put(
          entry.getKey(),
          relocateGroup(
              entry.getKey(), entry.getValue(), child -> movedChildren.getOrDefault(child, child)));
    }
  }

  private Map<RecordAddress, RecordAddress> relocateChildren(
      NodePosition position, Collection<StoredGroup> groups) throws IOException {
    Map<Integer, Children> childrenByOrder = new TreeMap<>();
    for (StoredGroup group : groups) {
      for (int index = 0; index < group.nodeRecord.getChildCount(); index++) {
        RecordAddress child = group.getChildAddress(index);
        if (child.isGroup() || isInVictim(child)) {
          int order = group.nodeRecord.getChildOrder(index);
          if (!childrenByOrder.containsKey(order)) {
            childrenByOrder.put(order, new Children(group, index, new ArrayList<>(2)));
          }
          List<RecordAddress> addresses = childrenByOrder.get(order).addresses;
          if (!addresses.contains(child)) {
            addresses.add(child);
          }
        }
      }
    }
    // A subtree to the left of nextPosition is finished, which only relocateRecords checks.
    boolean isUnvisited = position.compareTo(nextPosition) >= 0;
    Map<RecordAddress, RecordAddress> movedChildren = new HashMap<>();
    for (Children children : childrenByOrder.values()) {
      NodeRecord parent = children.parent.nodeRecord;
      if (isUnvisited
          && !suspended
          && remainingReads > 0
          && children.addresses.size() == 1
          && parent.getChildByteCount(children.index) <= MAX_UNDIVIDED_BYTES) {
        RecordAddress child = children.addresses.getFirst();
        movedChildren.put(child, relocateSubtree(child));
      } else {
        Map<RecordAddress, RecordAddress> records = new LinkedHashMap<>();
        children.addresses.forEach(child -> records.put(child, child));
        relocateRecords(parent.getChildPosition(position, children.index), records);
        movedChildren.putAll(records);
      }
    }
    return movedChildren;
  }

  /** Relocates a whole subtree that no other record at its position shares a descendant with. */
  private RecordAddress relocateSubtree(RecordAddress address) throws IOException {
    if (address.isGroup()) {
      remainingReads--;
      return relocateGroup(address, readGroup(address), this::relocateSubtree);
    }
    if (!isInVictim(address)) {
      return address;
    }
    remainingReads--;
    log.releaseRecord(address);
    return victims.copyPage(address);
  }

  private RecordAddress relocateGroup(
      RecordAddress address, StoredGroup group, Relocation relocation) throws IOException {
    boolean changed = isInVictim(address);
    StoredGroup draft = group.copyAsDraft();
    for (int index = 0; index < group.nodeRecord.getChildCount(); index++) {
      RecordAddress child = group.getChildAddress(index);
      RecordAddress moved = relocation.relocateChild(child);
      if (!moved.equals(child)) {
        draft.setChildAddress(index, moved);
        changed = true;
      }
    }
    if (!changed) {
      return address;
    }
    log.releaseRecord(address);
    RecordAddress newAddress =
        log.appendRecord(SegmentLog.Generation.RELOCATED, draft.encodeGroup(), /* isGroup= */ true);
    if (address.length() > StoredGroup.MAX_SMALL_BYTES) {
      trees.replaceCachedGroup(address, newAddress, draft);
    }
    return newAddress;
  }

  /** A large group is far behind its first descendant, and so outside the current block. */
  private StoredGroup readGroup(RecordAddress address) throws IOException {
    return isInVictim(address) && address.length() <= StoredGroup.MAX_SMALL_BYTES
        ? StoredGroup.decodeGroup(address, victims.readRecord(address))
        : trees.peekGroup(address);
  }

  private boolean isInVictim(RecordAddress address) {
    return Arrays.binarySearch(sortedVictimIds, address.segmentId()) >= 0;
  }
}
