package io.cordon.pages;

import io.cordon.execution.NodePosition;
import io.cordon.execution.NodeRecord;
import io.cordon.execution.Subtree;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Copy-on-write trees of records in a {@link SegmentLog}. Trees share a record only at the same
 * position, so comparing addresses at one position tells whether another tree reaches it.
 */
final class RecordTrees {
  private static final int PATH_LENGTH = 12;

  private record PathGroup(RecordAddress address, StoredGroup group) {}

  /** The last group that was read at each depth. The records of one key are read in succession. */
  private final @Nullable PathGroup[] lastPath = new PathGroup[PATH_LENGTH];

  /** By the older root. An address names one immutable tree, so an entry is never wrong. */
  private final Map<RecordAddress, ReplacedRecords> replacedByRoot = new HashMap<>();

  /** What the running write has replaced. Only {@link #writeVersion} uses it. */
  private ReplacedRecords replaced = new ReplacedRecords();

  private final SegmentLog log;
  private final GroupCache cache;
  private final int storeNumber;

  RecordTrees(SegmentLog log, GroupCache cache) {
    this.log = log;
    this.cache = cache;
    storeNumber = cache.registerStore();
  }

  /** Returns the subtree of {@code root} whose record starts at {@code target}, or null. */
  @Nullable StoredRoot findSubtree(StoredRoot root, NodePosition target) throws IOException {
    if (!root.position().containsPosition(target)) {
      return null;
    }
    int depth = root.position().getDepth();
    if (depth == target.getDepth()) {
      return root;
    }
    for (RecordAddress address = root.address(); address.isGroup(); ) {
      StoredGroup group = readGroup(address, depth);
      int index = group.nodeRecord.findChildAbove(depth, target);
      if (index < 0) {
        break;
      }
      address = group.getChildAddress(index);
      depth += group.nodeRecord.getChildLevel(index);
      if (depth == target.getDepth()) {
        return new StoredRoot(target, group.nodeRecord.getChildHash(index), address);
      }
    }
    return null;
  }

  NodeRecord readRecord(RecordAddress address, boolean bypassesCache) throws IOException {
    if (!address.isGroup()) {
      return new LocatedRecord(this, address, log.readRecord(address));
    }
    StoredGroup group = bypassesCache ? readGroupFromDisk(address) : readGroup(address);
    return new LocatedRecord(this, address, group.nodeRecord.getBytes());
  }

  /** Reads a group without adding it to the cache. */
  StoredGroup peekGroup(RecordAddress address) throws IOException {
    return cache.findGroup(storeNumber, address) instanceof StoredGroup group
        ? group
        : readGroupFromDisk(address);
  }

  /** See {@link GroupCache#replaceGroup}. */
  boolean replaceCachedGroup(RecordAddress oldAddress, RecordAddress address, StoredGroup group) {
    return cache.replaceGroup(storeNumber, oldAddress, address, group);
  }

  /** As {@link #writeSubtree}, and remembers what a release of {@code base} will free. */
  RecordAddress writeVersion(
      Subtree root, @Nullable StoredRoot base, NavigableMap<NodePosition, StoredRoot> staged)
      throws IOException {
    ReplacedRecords records = new ReplacedRecords();
    replaced = records;
    try {
      records.newerRoot = writeSubtree(root, base, staged);
    } finally {
      replaced = new ReplacedRecords();
    }
    if (base != null
        && staged.isEmpty()
        && base.address().isGroup()
        && !root.getHash().equals(base.hash())) {
      replacedByRoot.put(base.address(), records);
    }
    return records.newerRoot;
  }

  /**
   * Appends the records of {@code subtree} that differ from those of {@code base}, which has the
   * same position. A {@code staged} subtree replaces that part of the base.
   */
  RecordAddress writeSubtree(
      Subtree subtree, @Nullable StoredRoot base, NavigableMap<NodePosition, StoredRoot> staged)
      throws IOException {
    if (subtree.isEmpty()) {
      replaced.addSubtree(base == null ? RecordAddress.NONE : base.address());
      return RecordAddress.NONE;
    }
    if (staged.get(subtree.getPosition()) instanceof StoredRoot replacement) {
      if (replacement.hash().equals(subtree.getHash())) {
        return replacement.address();
      }
      log.flushRecords();
      return writeRecord(subtree, replacement, staged);
    }
    return base != null
            && base.hash().equals(subtree.getHash())
            && !subtree.getPosition().containsAny(staged.navigableKeySet())
        ? base.address()
        : writeRecord(subtree, base, staged);
  }

  private RecordAddress writeRecord(
      Subtree subtree, @Nullable StoredRoot base, NavigableMap<NodePosition, StoredRoot> staged)
      throws IOException {
    if (base != null && (subtree.isPage() || !base.address().isGroup())) {
      replaced.addSubtree(base.address());
    }
    SegmentLog.Generation generation = log.selectGeneration(subtree.isShortLived());
    if (subtree.isPage()) {
      RecordAddress address = log.appendPage(generation, subtree.readEntries());
      subtree.setLocator(address.toLocator());
      return address;
    }
    Subtree.Content content = subtree.readContent();
    NodeRecord nodeRecord = content.getRecord();
    StoredGroup baseGroup =
        base != null && base.address().isGroup() ? readBaseGroup(content, base.address()) : null;
    if (base != null && baseGroup != null) {
      replaced.addRecord(base.address());
      for (int index = 0; index < baseGroup.nodeRecord.getChildCount(); index++) {
        if (nodeRecord.findMatchingChild(baseGroup.nodeRecord, index) < 0) {
          replaced.addSubtree(baseGroup.getChildAddress(index));
        }
      }
    }
    StoredGroup group = StoredGroup.createDraft(nodeRecord);
    for (int index = 0; index < nodeRecord.getChildCount(); index++) {
      int baseIndex =
          baseGroup == null ? -1 : baseGroup.nodeRecord.findMatchingChild(nodeRecord, index);
      if (baseGroup == null || baseIndex < 0) {
        group.setChildAddress(
            index, writeSubtree(content.getChild(index), /* base= */ null, staged));
      } else if (staged.isEmpty()
          && nodeRecord.hasSameChildHash(index, baseGroup.nodeRecord, baseIndex)) {
        group.copyChildAddress(index, baseGroup, baseIndex);
      } else {
        Subtree child = content.getChild(index);
        StoredRoot baseChild =
            new StoredRoot(
                child.getPosition(),
                baseGroup.nodeRecord.getChildHash(baseIndex),
                baseGroup.getChildAddress(baseIndex));
        group.setChildAddress(index, writeSubtree(child, baseChild, staged));
      }
    }
    byte[] bytes = group.encodeGroup();
    RecordAddress address = log.appendRecord(generation, bytes, /* isGroup= */ true);
    content.setWrittenRecord(new LocatedRecord(this, address, bytes));
    if (base == null || !replaceCachedGroup(base.address(), address, group)) {
      cache.addGroup(storeNumber, address, group);
    }
    return address;
  }

  /** A group in memory usually still has the record that it replaces. */
  private StoredGroup readBaseGroup(Subtree.Content content, RecordAddress address)
      throws IOException {
    return content.findOrigin() instanceof LocatedRecord origin && origin.hasAddress(this, address)
        ? new StoredGroup(origin.getBytes())
        : peekGroup(address);
  }

  /**
   * Releases the records of the {@code removed} trees that no {@code retained} tree reaches. What
   * an unreadable group hides stays counted as live until its segment is compacted. The last of
   * {@code removed} goes first, and none may lie below a later one.
   */
  void releaseTrees(List<StoredRoot> removed, List<StoredRoot> retained) throws IOException {
    if (!removed.isEmpty()) {
      log.flushRecords();
    }
    List<StoredRoot> remaining = new ArrayList<>(retained);
    remaining.addAll(removed);
    while (remaining.size() > retained.size()) {
      StoredRoot root = remaining.removeLast();
      if (replacedByRoot.remove(root.address()) instanceof ReplacedRecords records
          && areAllDerived(remaining, records.newerRoot)) {
        records.bytesBySegment.forEach(log::releaseBytes);
        records.subtrees.forEach(address -> releaseSubtree(address, List.of()));
        continue;
      }
      try {
        List<RecordAddress> others = new ArrayList<>();
        for (StoredRoot other : remaining) {
          if (findSubtree(other, root.position()) instanceof StoredRoot subtree) {
            others.add(subtree.address());
          }
        }
        releaseSubtree(root.address(), others);
      } catch (IOException _) {
        // Counting too much as live is safe.
      }
    }
    replacedByRoot.keySet().retainAll(retained.stream().map(StoredRoot::address).toList());
  }

  /** Returns whether {@code roots} are {@code first}, and versions that derive only from it. */
  private boolean areAllDerived(List<StoredRoot> roots, RecordAddress first) {
    List<RecordAddress> chain = new ArrayList<>(List.of(first));
    while (replacedByRoot.get(chain.getLast()) instanceof ReplacedRecords next) {
      chain.add(next.newerRoot);
    }
    List<RecordAddress> addresses = roots.stream().map(StoredRoot::address).toList();
    return addresses.contains(first) && chain.containsAll(addresses);
  }

  private void releaseSubtree(RecordAddress address, List<RecordAddress> others) {
    if (address.equals(RecordAddress.NONE) || others.contains(address)) {
      return;
    }
    if (findReadableGroup(address) instanceof StoredGroup group) {
      releaseChildren(group, others);
    }
    log.releaseRecord(address);
  }

  private void releaseChildren(StoredGroup group, List<RecordAddress> others) {
    List<StoredGroup> otherGroups = new ArrayList<>();
    for (RecordAddress other : others) {
      if (findReadableGroup(other) instanceof StoredGroup otherGroup) {
        otherGroups.add(otherGroup);
      } else if (other.isGroup()) {
        return;
      }
    }
    for (int index = 0; index < group.nodeRecord.getChildCount(); index++) {
      if (!isChildShared(group, index, otherGroups)) {
        releaseSubtree(
            group.getChildAddress(index), listMatchingChildren(group, index, otherGroups));
      }
    }
  }

  private static boolean isChildShared(StoredGroup group, int index, List<StoredGroup> others) {
    for (StoredGroup other : others) {
      int otherIndex = other.nodeRecord.findMatchingChild(group.nodeRecord, index);
      if (otherIndex >= 0 && group.hasSameChildAddress(index, other, otherIndex)) {
        return true;
      }
    }
    return false;
  }

  private static List<RecordAddress> listMatchingChildren(
      StoredGroup group, int index, List<StoredGroup> others) {
    List<RecordAddress> addresses = new ArrayList<>();
    for (StoredGroup other : others) {
      int otherIndex = other.nodeRecord.findMatchingChild(group.nodeRecord, index);
      if (otherIndex >= 0 && !addresses.contains(other.getChildAddress(otherIndex))) {
        addresses.add(other.getChildAddress(otherIndex));
      }
    }
    return addresses;
  }

  private @Nullable StoredGroup findReadableGroup(RecordAddress address) {
    try {
      return address.isGroup() ? peekGroup(address) : null;
    } catch (IOException _) {
      return null;
    }
  }

  private StoredGroup readGroup(RecordAddress address, int depth) throws IOException {
    int pathIndex = depth / NodeRecord.GROUP_LEVELS % PATH_LENGTH;
    if (lastPath[pathIndex] instanceof PathGroup last && last.address.equals(address)) {
      return last.group;
    }
    StoredGroup group = readGroup(address);
    lastPath[pathIndex] = new PathGroup(address, group);
    return group;
  }

  private StoredGroup readGroup(RecordAddress address) throws IOException {
    StoredGroup group = cache.findGroup(storeNumber, address);
    if (group == null) {
      group = readGroupFromDisk(address);
      cache.addGroup(storeNumber, address, group);
    }
    return group;
  }

  private StoredGroup readGroupFromDisk(RecordAddress address) throws IOException {
    return StoredGroup.decodeGroup(address, log.readRecord(address));
  }
}
