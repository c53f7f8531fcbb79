package io.cordon.protocol.runtime;

/** A key of {@link Storage}. The owner of {@code table} defines the two numbers, both signed. */
public record StorageKey(Table table, long partition, long sequence)
    implements Comparable<StorageKey> {
  @Override
  public int compareTo(StorageKey other) {
    if (table != other.table) {
      return Integer.compare(table.getDiskId(), other.table.getDiskId());
    }
    if (partition != other.partition) {
      return Long.compare(partition, other.partition);
    }
    return Long.compare(sequence, other.sequence);
  }
}
