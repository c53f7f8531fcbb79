package io.cordon.replica.store;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.ResultHeader;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares certified checkpoints with one copy's own results, and keeps the state versions that
 * candidates, snapshots and evidence need. A checkpoint is <em>agreed</em> if the copy has its
 * root.
 */
public final class CheckpointTracker {
  /** A busy shard can have 32 checkpoints ordered and not certified, and an idle one fewer. */
  private static final int MAX_UNLISTED_STATES = 48;

  /** A replay can precede the feed. Steady load was measured to keep this many states. */
  private static final int MAX_STATES_WITHOUT_GROUP = 6;

  /** Half of the heights that a proof may replay from a kept state. */
  private static final int MAX_STATE_GAP_HEIGHTS = 4096;

  private static final long PIN_IDLE_MS = 5_000;
  private static final long MAX_PIN_MS = 120_000;

  /** A download at the lowest paced rate asks each of 40 sources for a chunk this often. */
  private static final long PIN_MS_PER_SERVED_CHUNK = 8_000;

  /** A slower download retains too much history. */
  private static final long MAX_PIN_MS_PER_CHUNK = 200;

  /** Each sample keeps a state version in memory, and a proof replays from the nearest one. */
  private static final long SAMPLE_INTERVAL_MS = Limits.AUDIT_WINDOW_MS / 3;

  /**
   * The oldest listed checkpoint at one time. A proof against a later receipt starts at or above
   * it.
   */
  private record Sample(long height, long timeMs) {}

  /** One peer's claim on the checkpoint that it is fetching. */
  private record Pin(long height, long createdAtMs, long usedAtMs, long extensionMs) {}

  private final ReplicaRole role;
  private final OrderLog order;
  private final TreeMap<Long, ObjectState> states = new TreeMap<>();
  private final Map<Integer, Pin> pinsByHost = new HashMap<>();

  /**
   * By height, the creation time that a new pin gets. It stops advancing once the checkpoint is no
   * longer listed, or peers could keep a state for ever by replacing their pins.
   */
  private final Map<Long, Long> pinStartTimesMs = new HashMap<>();

  private final ArrayDeque<Sample> auditSamples = new ArrayDeque<>();
  private @Nullable Checkpoint lastAgreed;
  private @Nullable Checkpoint firstDisputed;

  /** The highest state that was dropped before the listed checkpoints were known. */
  private long droppedWithoutGroupHeight = -1;

  /** The inputs of the last comparison. The group is null if another input has changed since. */
  private @Nullable Group comparedGroup;

  private long comparedHeight;

  public CheckpointTracker(ReplicaRole role, OrderLog order) {
    this.role = role;
    this.order = order;
  }

  public void addBaseState(long height, ObjectState state) {
    states.put(height, state);
    comparedGroup = null;
  }

  public void recordExecuted(OrderEntry entry, ObjectState state) {
    if (entry.getCheckpoint()) {
      states.put(entry.getHeight(), state);
    }
    if (entry.getCheckpoint() || entry.getHeight() <= role.getLatestCheckpoint().getHeight()) {
      comparedGroup = null;
    }
  }

  /** Compares the listed checkpoints that execution has reached, and drops unneeded states. */
  @SuppressWarnings("ReferenceEquality")
  public void compareCheckpoints() {
    long height = Math.min(order.getConfirmedHeight(), role.getLatestCheckpoint().getHeight());
    if (comparedGroup == role.getGroup() && comparedHeight == height) {
      return;
    }
    comparedGroup = role.getGroup();
    comparedHeight = height;
    Checkpoint agreed = null;
    Checkpoint disputed = null;
    for (Checkpoint checkpoint : role.getGroup().getCheckpointsList()) {
      if (isAgreed(checkpoint)) {
        agreed = checkpoint;
        disputed = null;
      } else if (disputed == null && hasOwnResult(checkpoint.getHeight())) {
        disputed = checkpoint;
      }
    }
    if (agreed != null) {
      lastAgreed = agreed;
      firstDisputed = disputed;
    } else if (firstDisputed == null) {
      firstDisputed = disputed;
    }
    dropStates();
  }

  public boolean isAgreed(Checkpoint checkpoint) {
    if (states.get(checkpoint.getHeight()) instanceof ObjectState state) {
      return state.hasRoot(checkpoint.getStateRoot());
    }
    return order.findHeader(checkpoint.getHeight()) instanceof ResultHeader header
        && header.getStateRoot().equals(checkpoint.getStateRoot());
  }

  public @Nullable Checkpoint getLastAgreed() {
    return lastAgreed;
  }

  /** Returns the first certified checkpoint after the last agreed one whose root the copy lacks. */
  public @Nullable Checkpoint getFirstDisputed() {
    return firstDisputed;
  }

  public @Nullable ObjectState findState(long height) {
    return states.get(height);
  }

  /** Returns the newest kept state at or below {@code height}, with its height. */
  public Map.@Nullable Entry<Long, ObjectState> findFloorState(long height) {
    return states.floorEntry(height);
  }

  /** Returns the state that {@code host} is fetching, and keeps it while the host continues. */
  public @Nullable ObjectState pinState(int host, long height, ByteString root, long nowMs) {
    ObjectState state = states.get(height);
    if (state == null || !state.hasRoot(root)) {
      return null;
    }
    Pin pin = pinsByHost.get(host);
    long startMs =
        pinStartTimesMs.merge(
            height, nowMs, (earlierMs, _) -> isListed(height) ? nowMs : earlierMs);
    comparedGroup = null;
    pinsByHost.put(
        host,
        pin != null && pin.height() == height
            ? new Pin(height, pin.createdAtMs(), nowMs, pin.extensionMs())
            : new Pin(height, startMs, nowMs, /* extensionMs= */ 0));
    return state;
  }

  /**
   * Records that {@code host} gets a chunk, so that the pin of a large state lasts for its
   * transfer.
   */
  public void extendPin(int host) {
    if (pinsByHost.get(host) instanceof Pin pin
        && states.get(pin.height()) instanceof ObjectState state) {
      long extensionMs =
          Math.min(
              pin.extensionMs() + PIN_MS_PER_SERVED_CHUNK,
              state.getChunkCount() * MAX_PIN_MS_PER_CHUNK);
      pinsByHost.put(host, new Pin(pin.height(), pin.createdAtMs(), pin.usedAtMs(), extensionMs));
    }
  }

  /** An overdue pin is removed and its state dropped in one step, so it cannot be renewed. */
  public void expirePins(long nowMs) {
    if (pinsByHost
        .values()
        .removeIf(
            pin ->
                nowMs - pin.usedAtMs() > PIN_IDLE_MS
                    || nowMs - pin.createdAtMs() > MAX_PIN_MS + pin.extensionMs())) {
      dropStates();
    }
  }

  /**
   * Keeps a state below each height of the last {@link Limits#AUDIT_WINDOW_MS}, and drops older
   * ones.
   */
  public void retainAuditedStates(long nowMs) {
    if ((role.isMember() || role.isCandidate())
        && (auditSamples.isEmpty() || nowMs - auditSamples.getLast().timeMs() >= SAMPLE_INTERVAL_MS)
        && states.ceilingKey(role.getGroup().getCheckpoints(0).getHeight())
            instanceof Long height) {
      auditSamples.addLast(new Sample(height, nowMs));
    }
    if (auditSamples.removeIf(
        sample -> nowMs - sample.timeMs() > Limits.AUDIT_WINDOW_MS + SAMPLE_INTERVAL_MS)) {
      dropStates();
    }
  }

  /** Returns the lowest height whose successors a proof or a peer that fetches a state needs. */
  public long getLowestPinnedHeight() {
    return Math.min(
        auditSamples.stream().mapToLong(Sample::height).min().orElse(Long.MAX_VALUE),
        pinsByHost.values().stream().mapToLong(Pin::height).min().orElse(Long.MAX_VALUE));
  }

  /** Returns whether a replay that preceded the feed has dropped a state that may be needed. */
  public boolean hasDroppedListedState() {
    return role.hasGroup()
        && role.getGroup().getCheckpoints(0).getHeight() <= droppedWithoutGroupHeight;
  }

  /** Returns a view of the heights of the kept states. */
  public Set<Long> getStateHeights() {
    return Collections.unmodifiableSet(states.keySet());
  }

  public int getStateCount() {
    return states.size();
  }

  /** Returns the memory that the older versions take beside the newest. */
  public long countVersionBytes() {
    long byteCount = 0;
    ObjectState older = null;
    for (ObjectState state : states.values()) {
      byteCount += older == null ? 0 : older.countUnsharedBytes(state);
      older = state;
    }
    return byteCount;
  }

  /** Returns whether a further checkpoint was executed while the previous one is uncertified. */
  public boolean hasCertificationBacklog() {
    return role.hasGroup()
        && states.higherKey(role.getLatestCheckpoint().getHeight()) instanceof Long height
        && height < states.lastKey();
  }

  public boolean hasIntermediateStates() {
    return !listIntermediateHeights().isEmpty();
  }

  public void dropIntermediateStates() {
    for (long height : listIntermediateHeights()) {
      if (states.higherKey(height) instanceof Long nextHeight
          && nextHeight - states.headMap(height).lastKey() <= MAX_STATE_GAP_HEIGHTS) {
        states.remove(height);
      }
    }
  }

  /**
   * Returns the kept checkpoints between the settled one and the two newest, except the one that a
   * new candidate downloads. A proof or a voiding can replay from the settled one.
   */
  private List<Long> listIntermediateHeights() {
    if (!role.hasGroup() || lastAgreed == null || firstDisputed != null) {
      return List.of();
    }
    long endHeight = lastAgreed.getHeight();
    long transferHeight = Views.getLastUndisputed(role.getGroup()).getHeight();
    List<Long> heights =
        role.getGroup().getCheckpointsList().stream()
            .map(Checkpoint::getHeight)
            .filter(height -> height > role.getGroup().getSettledHeight() && height < endHeight)
            .toList();
    // A candidate's feed can be one checkpoint behind.
    return heights.reversed().stream()
        .skip(1)
        .filter(
            height ->
                states.containsKey(height)
                    && height > states.firstKey()
                    && height != transferHeight
                    && !isPinned(height))
        .toList();
  }

  private boolean hasOwnResult(long height) {
    return states.containsKey(height) || order.findHeader(height) != null;
  }

  /**
   * Keeps the listed, pinned and last agreed states, and the newest of the others that may yet be
   * certified. A replay passes many checkpoints below the listed ones, and needs only its newest.
   */
  private void dropStates() {
    long agreedHeight = lastAgreed == null ? -1 : lastAgreed.getHeight();
    long floorHeight =
        role.hasGroup()
                && states.floorKey(role.getGroup().getCheckpoints(0).getHeight() - 1)
                    instanceof Long replayedHeight
            ? Math.max(agreedHeight, replayedHeight)
            : agreedHeight;
    int maxUnlistedCount = role.hasGroup() ? MAX_UNLISTED_STATES : MAX_STATES_WITHOUT_GROUP;
    int unlistedCount = 0;
    for (long height : List.copyOf(states.descendingKeySet())) {
      if (height != agreedHeight
          && !isListed(height)
          && !isPinned(height)
          && (height < floorHeight || ++unlistedCount > maxUnlistedCount)) {
        states.remove(height);
        if (!role.hasGroup()) {
          droppedWithoutGroupHeight = Math.max(droppedWithoutGroupHeight, height);
        }
      }
    }
    pinStartTimesMs.keySet().retainAll(states.keySet());
  }

  private boolean isListed(long height) {
    Group group = role.getGroup();
    for (int index = group.getCheckpointsCount() - 1; index >= 0; index--) {
      if (group.getCheckpoints(index).getHeight() == height) {
        return true;
      }
    }
    return false;
  }

  private boolean isPinned(long height) {
    for (Sample sample : auditSamples) {
      if (sample.height() == height) {
        return true;
      }
    }
    return !pinsByHost.isEmpty()
        && pinsByHost.values().stream().anyMatch(pin -> pin.height() == height);
  }
}
