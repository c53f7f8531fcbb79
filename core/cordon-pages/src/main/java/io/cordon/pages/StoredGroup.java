package io.cordon.pages;

import io.cordon.execution.NodeRecord;
import java.io.IOException;
import java.util.Arrays;

/** A group as it is on disk: its record, the address of each child, and a checksum. */
final class StoredGroup {
  /** A group up to this size has few children, which are usually pages. */
  static final int MAX_SMALL_BYTES = 768;

  /** Shares {@link #bytes}, and ignores what follows the summaries. */
  final NodeRecord nodeRecord;

  private final byte[] bytes;

  StoredGroup(byte[] bytes) {
    this.bytes = bytes;
    nodeRecord = new NodeRecord(bytes);
  }

  /** Returns a group whose addresses the caller sets before {@link #encodeGroup}. */
  static StoredGroup createDraft(NodeRecord nodeRecord) {
    int addedBytes = nodeRecord.getChildCount() * RecordAddress.BYTES + TrailingChecksum.BYTES;
    return new StoredGroup(
        Arrays.copyOf(nodeRecord.getBytes(), nodeRecord.getBytes().length + addedBytes));
  }

  static StoredGroup decodeGroup(RecordAddress address, byte[] bytes) throws IOException {
    if (!TrailingChecksum.hasValidChecksum(bytes)) {
      throw new UnreadableRecordException(address, "the group has a wrong checksum");
    }
    return new StoredGroup(bytes);
  }

  StoredGroup copyAsDraft() {
    return new StoredGroup(bytes.clone());
  }

  byte[] encodeGroup() {
    return TrailingChecksum.writeChecksum(bytes);
  }

  RecordAddress getChildAddress(int index) {
    return readChildAddress(nodeRecord, index);
  }

  /** {@code group} has the bytes of a stored group. */
  static RecordAddress readChildAddress(NodeRecord group, int index) {
    return RecordAddress.readAddress(group.getBytes(), getAddressOffset(group, index));
  }

  void setChildAddress(int index, RecordAddress address) {
    address.writeAddress(bytes, getAddressOffset(index));
  }

  void copyChildAddress(int index, StoredGroup source, int sourceIndex) {
    System.arraycopy(
        source.bytes,
        source.getAddressOffset(sourceIndex),
        bytes,
        getAddressOffset(index),
        RecordAddress.BYTES);
  }

  boolean hasSameChildAddress(int index, StoredGroup other, int otherIndex) {
    int start = getAddressOffset(index);
    int otherStart = other.getAddressOffset(otherIndex);
    return Arrays.equals(
        bytes,
        start,
        start + RecordAddress.BYTES,
        other.bytes,
        otherStart,
        otherStart + RecordAddress.BYTES);
  }

  private int getAddressOffset(int index) {
    return getAddressOffset(nodeRecord, index);
  }

  private static int getAddressOffset(NodeRecord group, int index) {
    return group.getBytes().length
        - TrailingChecksum.BYTES
        - (group.getChildCount() - index) * RecordAddress.BYTES;
  }
}
