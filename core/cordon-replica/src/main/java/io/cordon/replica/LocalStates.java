package io.cordon.replica;

import com.google.protobuf.ByteString;
import io.cordon.execution.ChangeHeads;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateReadException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.proto.BackupChunk;
import io.cordon.protocol.proto.ChangeHead;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.StateOffer;
import io.cordon.protocol.proto.StateOffers;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.store.OrderLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Offers a backup or an archive the states of the host's copies, whether or not they are certified.
 */
public final class LocalStates {
  /** More than the listed and unlisted checkpoints that one copy keeps. */
  private static final int MAX_OFFERS = 512;

  /** A chunk takes 8 s on the slowest supported link, and shares that link with hedged calls. */
  private static final long PIN_IDLE_MS = 30_000;

  private static final long LEASE_MS = 1_000;

  /** The one state that a client is downloading. A busy copy drops it within seconds. */
  private record Pin(int shard, long height, ObjectState state, long expiryMs) {}

  private final Map<Integer, Pin> pinsByClient = new HashMap<>();
  private final ReplicaContext context;
  private final ReplicaSet replicas;

  LocalStates(ReplicaContext context, ReplicaSet replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  public StateOffers listOffers(int shard, int object) {
    List<Replica> copies =
        listCopies(shard).stream().filter(copy -> hasObject(copy, shard, object)).toList();
    List<StateOffer> offers = new ArrayList<>();
    for (Replica copy : copies) {
      collectStates(copy)
          .forEach(
              (height, state) ->
                  offers.add(
                      StateOffer.newBuilder()
                          .setHeight(height)
                          .setStateRoot(state.getRoot())
                          .build()));
    }
    offers.sort(Comparator.comparingLong(StateOffer::getHeight).reversed());
    return StateOffers.newBuilder()
        .addAllOffers(offers.stream().distinct().limit(MAX_OFFERS).toList())
        .setLoading(copies.stream().anyMatch(LocalStates::isLoading))
        .setBlockedCopyHeight(getBlockedCopyHeight(copies))
        .build();
  }

  /**
   * Passes the chunk to {@code callback}, or returns false if the host does not offer its state.
   */
  boolean exportChunk(int client, BackupChunk chunk, Consumer<ByteString> callback) {
    if (!(createPin(client, chunk) instanceof Pin pin) || !isInRange(pin.state(), chunk)) {
      return false;
    }
    if (pinsByClient.put(client, pin) == null) {
      expirePin(client);
    }
    context.exportQueue.addJob(-1 - client, () -> tryExportChunk(pin.state(), chunk), callback);
    return true;
  }

  /** No object has more chunks than its shard. */
  private static boolean isInRange(ObjectState state, BackupChunk chunk) {
    return chunk.getIndex() >= 0 && chunk.getIndex() < state.getChunkCount();
  }

  /** Returns no bytes, which are a refusal, if the part does not exist or cannot be read. */
  static ByteString tryExportChunk(ObjectState shardState, BackupChunk chunk) {
    try {
      if (chunk.getDirectory()) {
        return shardState.hasDirectory() ? shardState.exportDirectory() : ByteString.EMPTY;
      } else if (chunk.getObject() < 0 || chunk.getObject() >= Limits.MAX_OBJECTS) {
        return ByteString.EMPTY;
      }
      ObjectState state =
          chunk.hasObject() ? shardState.getObjectState(chunk.getObject()) : shardState;
      return isInRange(state, chunk) ? state.exportChunk(chunk.getIndex()) : ByteString.EMPTY;
    } catch (StateReadException _) {
      return ByteString.EMPTY;
    }
  }

  /** After a split, the client and this host can disagree about the shard that has a state. */
  private List<Replica> listCopies(int shard) {
    return context.cluster.hasObjectDirectories()
        ? replicas.listCopies()
        : replicas.getCopies(shard);
  }

  /**
   * Returns whether all states of the copy have {@code object}. A state that has dropped it would
   * pass for one in which it is empty. Shards only lose objects, so the newest set decides.
   */
  private boolean hasObject(Replica copy, int requestedShard, int object) {
    int shard = copy.role.getShard();
    if (!context.cluster.hasObjectDirectories()) {
      return true;
    } else if (copy.order.findPosition(copy.order.getLastHeight())
        instanceof OrderLog.Position last) {
      return ObjectSet.decodeRanges(shard, last.entry.getObjectRangesList()).contains(object);
    }
    return context.clusterState.isInitialized() && context.clusterState.isKnownShard(shard)
        ? context.clusterState.getShardMap().getObjects(shard).contains(object)
        : shard == requestedShard;
  }

  /**
   * Passes the object's last block in the newest local state to {@code callback}, or nothing if the
   * host has no readable state of it.
   */
  public void readLastBlock(int client, int object, Consumer<Optional<ChangePath>> callback) {
    TreeMap<Long, ObjectState> states = new TreeMap<>();
    if (context.cluster.isKnownObject(object)) {
      replicas
          .getCopies(context.clusterState.getShardMap().getShardOf(object))
          .forEach(copy -> states.putAll(collectStates(copy)));
    }
    if (states.isEmpty()) {
      callback.accept(Optional.empty());
    } else {
      ObjectState newest = states.lastEntry().getValue();
      context.exportQueue.addJob(-1 - client, () -> tryReadLastBlock(newest, object), callback);
    }
  }

  private Optional<ChangePath> tryReadLastBlock(ObjectState state, int object) {
    try {
      ChangeHead head = ChangeHeads.readHead(state, context.cluster.getClusterId(), object);
      return Optional.of(
          ChangePath.newBuilder()
              .setObject(object)
              .setSequence(head.getSequence())
              .setDigest(head.getDigests(0))
              .build());
    } catch (StateReadException _) {
      return Optional.empty();
    }
  }

  /** Keeps the pinned states readable until a later tick. */
  void renewLeases() {
    for (Pin pin : pinsByClient.values()) {
      replicas
          .getCopies(pin.shard())
          .forEach(copy -> copy.store.versions.retainState(pin.height(), LEASE_MS));
    }
  }

  /** Returns whether the host's disk is yet to yield further states of the copy. */
  private static boolean isLoading(Replica copy) {
    return copy.execution.isWaitingForService()
        || (!RetirementPolicy.lacksState(copy)
            && (!copy.execution.hasState() || copy.execution.isReplaying()));
  }

  private static long getBlockedCopyHeight(List<Replica> copies) {
    return copies.stream()
        .filter(copy -> copy.execution.isFaulted() || copy.execution.getBlockedMs() > 0)
        .filter(copy -> !collectStates(copy).isEmpty())
        .mapToLong(RetirementPolicy::getLastStoredHeight)
        .max()
        .orElse(0);
  }

  private @Nullable Pin createPin(int client, BackupChunk chunk) {
    long expiryMs = context.getNowMs() + PIN_IDLE_MS;
    if (pinsByClient.get(client) instanceof Pin pin && pin.state().hasRoot(chunk.getStateRoot())) {
      return new Pin(pin.shard(), pin.height(), pin.state(), expiryMs);
    }
    for (Replica copy : listCopies(chunk.getShard())) {
      if (collectStates(copy).get(chunk.getHeight()) instanceof ObjectState state
          && state.hasRoot(chunk.getStateRoot())) {
        return new Pin(copy.role.getShard(), chunk.getHeight(), state, expiryMs);
      }
    }
    return null;
  }

  /** Removes the client's pin at its expiry, which each chunk postpones. */
  private void expirePin(int client) {
    if (pinsByClient.get(client) instanceof Pin pin && pin.expiryMs() > context.getNowMs()) {
      context.environment.schedule(pin.expiryMs() - context.getNowMs(), () -> expirePin(client));
    } else {
      pinsByClient.remove(client);
    }
  }

  /**
   * Returns the copy's kept checkpoints and its newest state by height, unless the log contradicts
   * them.
   */
  private static Map<Long, ObjectState> collectStates(Replica copy) {
    if (!(copy.execution.findState() instanceof ObjectState newest)
        || copy.order.isForked()
        || copy.order.isReplayRequired()
        || copy.role.hasVoidOrigin()) {
      return Map.of();
    }
    TreeMap<Long, ObjectState> states = new TreeMap<>();
    states.put(copy.execution.getExecutedHeight(), newest);
    while (copy.checkpoints.findFloorState(states.firstKey() - 1)
        instanceof Map.Entry<Long, ObjectState> kept) {
      states.put(kept.getKey(), kept.getValue());
    }
    return copy.checkpoints.getFirstDisputed() instanceof Checkpoint disputed
        ? states.headMap(disputed.getHeight())
        : states;
  }
}
