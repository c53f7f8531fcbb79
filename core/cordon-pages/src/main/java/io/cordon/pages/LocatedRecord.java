package io.cordon.pages;

import io.cordon.execution.NodeRecord;

/** The bytes that one store has, or had, at one address. A group's are a {@link StoredGroup}. */
final class LocatedRecord extends NodeRecord {
  private final RecordTrees store;
  private final int segmentId;
  private final int offset;

  LocatedRecord(RecordTrees store, RecordAddress address, byte[] bytes) {
    super(bytes);
    this.store = store;
    segmentId = address.segmentId();
    offset = address.offset();
  }

  @Override
  public long getLocator() {
    return getAddress().toLocator();
  }

  @Override
  public long getChildLocator(int index) {
    return StoredGroup.readChildAddress(this, index).toLocator();
  }

  boolean hasAddress(RecordTrees otherStore, RecordAddress address) {
    return store.equals(otherStore) && getAddress().equals(address);
  }

  private RecordAddress getAddress() {
    return new RecordAddress(segmentId, offset, getBytes().length, getChildCount() > 0);
  }
}
