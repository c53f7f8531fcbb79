package io.cordon.manager.serviceprocess;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * In the service process, what a {@link Speculation} assumes about its shard's entries. A key is
 * absent until the parent has sent its value.
 */
final class SpeculativeState {
  /** One key of one object. It is comparable because clients can choose keys with equal hashes. */
  static final class Slot implements Comparable<Slot> {
    private final int object;
    private final byte[] key;
    private byte @Nullable [] startValue;
    private boolean isRequested;
    private byte @Nullable [] writtenValue;
    private int writeRound;

    private Slot(int object, byte[] key) {
      this.object = object;
      this.key = key;
    }

    @Override
    public int compareTo(Slot other) {
      return object != other.object
          ? Integer.compare(object, other.object)
          : Arrays.compare(key, other.key);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Slot slot && object == slot.object && Arrays.equals(key, slot.key);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(key) + object;
    }
  }

  private final Map<Slot, Slot> slots = new HashMap<>();
  private final List<Slot> requestedSlots = new ArrayList<>();
  private int round;

  /** Discards the writes of the previous round. */
  void startRound() {
    round++;
    requestedSlots.clear();
  }

  /** {@code key} must not change afterwards. */
  Slot getSlot(int object, byte[] key) {
    Slot slot = new Slot(object, key);
    return slots.putIfAbsent(slot, slot) instanceof Slot existing ? existing : slot;
  }

  int getSlotCount() {
    return slots.size();
  }

  byte @Nullable [] readValue(Slot slot) {
    if (slot.writeRound == round) {
      return slot.writtenValue;
    }
    if (!slot.isRequested) {
      slot.isRequested = true;
      requestedSlots.add(slot);
    }
    return slot.startValue;
  }

  void writeValue(Slot slot, byte @Nullable [] value) {
    slot.writtenValue = value;
    slot.writeRound = round;
  }

  /** Sends the keys that this round was the first to read. */
  void writeRequestedKeys(Connection connection) throws IOException {
    connection.output.writeInt(requestedSlots.size());
    for (Slot slot : requestedSlots) {
      connection.output.writeInt(slot.object);
      connection.writeBytes(slot.key);
    }
  }

  void readRequestedValues(Connection connection) throws IOException {
    for (Slot slot : requestedSlots) {
      slot.startValue = connection.readNullableBytes();
    }
  }
}
