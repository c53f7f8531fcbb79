package io.cordon.pages;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The records of a version that the version which was written on top of it does not reach. */
final class ReplacedRecords {
  final Map<Integer, Integer> bytesBySegment = new HashMap<>();

  /** These are replaced with all their descendants, which are not in {@link #bytesBySegment}. */
  final List<RecordAddress> subtrees = new ArrayList<>();

  RecordAddress newerRoot = RecordAddress.NONE;

  void addRecord(RecordAddress address) {
    bytesBySegment.merge(address.segmentId(), address.length(), Integer::sum);
  }

  void addSubtree(RecordAddress address) {
    if (address.isGroup()) {
      subtrees.add(address);
    } else if (!address.equals(RecordAddress.NONE)) {
      addRecord(address);
    }
  }
}
