package io.cordon.backup;

import io.cordon.client.MaintenanceCalls;
import io.cordon.protocol.InvalidMessageException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Sends one blocking call to many hosts, so that hosts which time out delay it little. */
final class HedgedCalls {
  /** It returns or throws within a timeout of its own. */
  interface Call<T> {
    T callHost(int host) throws IOException, InvalidMessageException;
  }

  private static final long HEDGE_DELAY_MS = 500;
  private static final int MAX_REPORTED_ERRORS = 8;

  /**
   * The hosts whose last call failed after the hedge delay. They are asked last, and not waited
   * for.
   */
  private final Set<Integer> unresponsiveHosts = ConcurrentHashMap.newKeySet();

  private final IntToLongFunction receivedBytes;

  /** {@code receivedBytes} gives the bytes that a host has sent so far. */
  HedgedCalls(IntToLongFunction receivedBytes) {
    this.receivedBytes = receivedBytes;
  }

  /** Returns the first result and its host. Each failure or hedge delay adds the next host. */
  <T> Map.Entry<Integer, T> callUntilSuccess(List<Integer> hosts, Call<T> call)
      throws IOException, InterruptedException {
    return collectResults(hosts, call, /* needsAll= */ false).firstEntry();
  }

  /** Returns the results by host, or throws if there is none. */
  <T> Map<Integer, T> callAllHosts(List<Integer> hosts, Call<T> call)
      throws IOException, InterruptedException {
    return collectResults(hosts, call, /* needsAll= */ true);
  }

  private record Reply<T>(int host, @Nullable T result, String error) {}

  private <T> NavigableMap<Integer, T> collectResults(
      List<Integer> hosts, Call<T> call, boolean needsAll)
      throws IOException, InterruptedException {
    Set<Integer> lastHosts = Set.copyOf(unresponsiveHosts);
    Deque<Integer> unasked =
        new ArrayDeque<>(hosts.stream().sorted(Comparator.comparing(lastHosts::contains)).toList());
    CompletionService<Reply<T>> replies =
        new ExecutorCompletionService<>(Thread::startVirtualThread);
    Map<Integer, Future<Reply<T>>> outstanding = new TreeMap<>();
    NavigableMap<Integer, T> results = new TreeMap<>();
    Set<String> errors = new LinkedHashSet<>();
    while ((needsAll || results.isEmpty()) && unasked.size() + outstanding.size() > 0) {
      for (int count = needsAll ? unasked.size() : Math.min(1, unasked.size());
          count > 0;
          count--) {
        int host = unasked.removeFirst();
        outstanding.put(host, replies.submit(() -> executeCall(host, call)));
      }
      Future<Reply<T>> completed = pollReply(replies, outstanding.keySet());
      if (completed != null) {
        Reply<T> reply = getReply(completed);
        outstanding.keySet().remove(reply.host());
        if (reply.result() != null) {
          results.put(reply.host(), reply.result());
        } else {
          errors.add(reply.error());
        }
      } else if (unasked.isEmpty() && lastHosts.containsAll(outstanding.keySet())) {
        errors.add(outstanding.size() + " hosts: no reply in time");
        break;
      }
    }
    if (results.isEmpty()) {
      throw new IOException(
          hosts.isEmpty()
              ? "no host has a replica"
              : String.join("; ", errors.stream().limit(MAX_REPORTED_ERRORS).toList()));
    }
    return results;
  }

  /** Waits for as long as replies are arriving, because further calls would share their link. */
  private <T> @Nullable Future<T> pollReply(CompletionService<T> replies, Set<Integer> hosts)
      throws InterruptedException {
    while (true) {
      long minBytes =
          sumReceivedBytes(hosts) + HEDGE_DELAY_MS * MaintenanceCalls.MIN_BYTES_PER_MS / 2;
      Future<T> completed = replies.poll(HEDGE_DELAY_MS, TimeUnit.MILLISECONDS);
      if (completed != null || sumReceivedBytes(hosts) < minBytes) {
        return completed;
      }
    }
  }

  private long sumReceivedBytes(Set<Integer> hosts) {
    return hosts.stream().mapToLong(receivedBytes::applyAsLong).sum();
  }

  private <T> Reply<T> executeCall(int host, Call<T> call) {
    long startNs = System.nanoTime();
    try {
      T result = call.callHost(host);
      unresponsiveHosts.remove(host);
      return new Reply<>(host, result, "");
    } catch (IOException | InvalidMessageException e) {
      if (BackupDownloader.hasElapsed(startNs, HEDGE_DELAY_MS)) {
        unresponsiveHosts.add(host);
      } else {
        unresponsiveHosts.remove(host);
      }
      return new Reply<>(host, null, String.valueOf(e.getMessage()));
    }
  }

  private static <T> Reply<T> getReply(Future<Reply<T>> completed) throws InterruptedException {
    try {
      return completed.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("a call threw an unchecked exception", e);
    }
  }
}
