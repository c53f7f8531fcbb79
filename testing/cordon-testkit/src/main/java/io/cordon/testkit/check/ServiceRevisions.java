package io.cordon.testkit.check;

import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorAction;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Bounds the service revision of a request by its log time. A revision never decreases, and a
 * request with the log time of a change can be ordered on either side of it.
 */
final class ServiceRevisions {
  private final NavigableMap<Long, Integer> revisionsByLogTimeMs = new TreeMap<>();
  private boolean audited;

  ServiceRevisions(int genesisRevision) {
    revisionsByLogTimeMs.put(Long.MIN_VALUE, genesisRevision);
  }

  /** Takes the records of the whole management history, in order. */
  void addRecord(ManagementRecord record) {
    audited = true;
    if (record.getOperatorChange().getError().isEmpty()) {
      for (OperatorAction action :
          record.getOperatorChange().getChange().getChange().getActionsList()) {
        if (action.hasSetService()) {
          revisionsByLogTimeMs.put(record.getLogTimeMs(), action.getSetService().getRevision());
        }
      }
    }
  }

  int getMinRevision(long logTimeMs) {
    return Objects.requireNonNullElse(
            revisionsByLogTimeMs.lowerEntry(logTimeMs), revisionsByLogTimeMs.firstEntry())
        .getValue();
  }

  /** Without the management history, operators can have selected any later revision. */
  int getMaxRevision(long logTimeMs) {
    return audited ? revisionsByLogTimeMs.floorEntry(logTimeMs).getValue() : Integer.MAX_VALUE;
  }
}
