package io.cordon.pages;

import io.cordon.execution.NodePosition;
import java.io.IOException;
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

  private final SegmentLog log;
  private final RecordTrees trees;
  private final BlockReader victims;
  private final Set<Integer> victimIds = new HashSet<>();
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
    remainingReads -= records.size();
    Map<RecordAddress, StoredGroup> groups = new LinkedHashMap<>();
    for (Map.Entry<RecordAddress, RecordAddress> entry : records.entrySet()) {
      RecordAddress address = entry.getKey();
      if (address.isGroup()) {
        groups.put(
            address,
            isInVictim(address)
                ? StoredGroup.decodeGroup(address, victims.readRecord(address))
                : trees.peekGroup(address));
      } else if (isInVictim(address)) {
        entry.setValue(replaceRecord(address, victims.readRecord(address)));
      }
    }
    Map<RecordAddress, RecordAddress> movedChildren = relocateChildren(position, groups.values());
    for (Map.Entry<RecordAddress, StoredGroup> entry : groups.entrySet()) {
      records.put(entry.getKey(), relocateGroup(entry.getKey(), entry.getValue(), movedChildren));
    }
  }

  private Map<RecordAddress, RecordAddress> relocateChildren(
      NodePosition position, Collection<StoredGroup> groups) throws IOException {
    Map<NodePosition, Map<RecordAddress, RecordAddress>> childrenByPosition = new TreeMap<>();
    for (StoredGroup group : groups) {
      for (int index = 0; index < group.nodeRecord.getChildCount(); index++) {
        RecordAddress child = group.getChildAddress(index);
        if (child.isGroup() || isInVictim(child)) {
          childrenByPosition
              .computeIfAbsent(
                  group.nodeRecord.getChildPosition(position, index), _ -> new LinkedHashMap<>())
              .put(child, child);
        }
      }
    }
    Map<RecordAddress, RecordAddress> movedChildren = new HashMap<>();
    for (Map.Entry<NodePosition, Map<RecordAddress, RecordAddress>> entry :
        childrenByPosition.entrySet()) {
      relocateRecords(entry.getKey(), entry.getValue());
      movedChildren.putAll(entry.getValue());
    }
    return movedChildren;
  }

  private RecordAddress relocateGroup(
      RecordAddress address, StoredGroup group, Map<RecordAddress, RecordAddress> movedChildren)
      throws IOException {
    boolean changed = isInVictim(address);
    StoredGroup draft = group.copyAsDraft();
    for (int index = 0; index < group.nodeRecord.getChildCount(); index++) {
      RecordAddress child = group.getChildAddress(index);
      if (movedChildren.get(child) instanceof RecordAddress moved && !moved.equals(child)) {
        draft.setChildAddress(index, moved);
        changed = true;
      }
    }
    return changed ? replaceRecord(address, draft.encodeGroup()) : address;
  }

  private RecordAddress replaceRecord(RecordAddress address, byte[] bytes) throws IOException {
    log.releaseRecord(address);
    return log.appendRecord(SegmentLog.Generation.RELOCATED, bytes, address.isGroup());
  }

  private boolean isInVictim(RecordAddress address) {
    return victimIds.contains(address.segmentId());
  }
}
