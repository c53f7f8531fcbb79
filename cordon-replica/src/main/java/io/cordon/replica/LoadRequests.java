package io.cordon.replica;

import io.cordon.replica.host.ReplicaContext;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * The objects that backups and reported candidates need from a host without a feed, in order of
 * arrival. If their copies do not fit in memory together, they are loaded in that order.
 */
final class LoadRequests {
  /** A chunk takes 8 s on the slowest supported link. */
  private static final long IDLE_TIMEOUT_MS = 10_000;

  private final Map<Integer, Long> lastUseMsByObject = new LinkedHashMap<>();
  private final ReplicaContext context;
  private final IntFunction<List<Replica>> copiesByObject;

  LoadRequests(ReplicaContext context, IntFunction<List<Replica>> copiesByObject) {
    this.context = context;
    this.copiesByObject = copiesByObject;
  }

  /** A repeat postpones no expiry, so a copy that nobody can use does not block the others. */
  void addRequest(int object) {
    if (streamCopies(object).findAny().isPresent()) {
      lastUseMsByObject.putIfAbsent(object, context.getNowMs());
    }
  }

  void recordUse(int object) {
    lastUseMsByObject.replace(object, context.getNowMs());
  }

  void expireRequests() {
    long nowMs = context.getNowMs();
    lastUseMsByObject.replaceAll((object, lastUseMs) -> isProgressing(object) ? nowMs : lastUseMs);
    lastUseMsByObject.values().removeIf(lastUseMs -> nowMs - lastUseMs >= IDLE_TIMEOUT_MS);
  }

  /** Returns the requested copies of unknown role, in load order. */
  List<Replica> listCopies() {
    return lastUseMsByObject.keySet().stream().flatMap(this::streamCopies).toList();
  }

  /** Returns whether the host's disk is yet to yield further states of the requested object. */
  boolean isLoading(int object) {
    return isProgressing(object)
        || copiesByObject.apply(object).stream()
            .anyMatch(copy -> copy.execution.isWaitingForService());
  }

  /** Excludes a wait for the service jar, which may never end and must not block other requests. */
  private boolean isProgressing(int object) {
    return isOnDiskOnly(object)
        || copiesByObject.apply(object).stream()
            .filter(copy -> copy.loader.isStarted() && !RetirementPolicy.lacksState(copy))
            .anyMatch(copy -> !copy.execution.hasState() || copy.execution.isReplaying());
  }

  /** Returns whether the object's newest copy of unknown role is not loaded. */
  boolean isOnDiskOnly(int object) {
    return streamCopies(object).limit(1).anyMatch(newest -> !newest.loader.isStarted());
  }

  /** Returns the object's copies of unknown role, the newest first. */
  private Stream<Replica> streamCopies(int object) {
    return copiesByObject.apply(object).stream()
        .filter(copy -> !copy.role.hasGroup() && !RetirementPolicy.lacksState(copy))
        .sorted(Comparator.comparingLong(RetirementPolicy::getLastStoredHeight).reversed());
  }
}
