package io.cordon.transport;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Resolves the hosts' names off the event loop. If a lookup fails or is slow, the name's last
 * addresses apply. An outdated address is harmless, because connections are pinned to keys.
 */
final class NameResolver {
  private static final long SLOW_LOOKUP_MS = 200;
  private static final int MAX_CONCURRENT_LOOKUPS = 16;

  /** Shared by the event loops of a process. */
  private static final Map<String, List<InetAddress>> LAST_ADDRESSES = new ConcurrentHashMap<>();

  /** Blocks until it has the addresses of {@code name}. */
  interface Lookup {
    InetAddress[] findAddresses(String name) throws UnknownHostException;
  }

  private final IoLoop loop;
  private final Lookup lookup;
  private final Map<String, CompletableFuture<List<InetAddress>>> lookupsByName = new HashMap<>();

  private final Executor dialThreads = createThreads(MAX_CONCURRENT_LOOKUPS);
  private final Executor prefetchThread = createThreads(1);

  NameResolver(IoLoop loop, Lookup lookup) {
    this.loop = loop;
    this.lookup = lookup;
  }

  /**
   * Call it on the event loop, where exactly one of the callbacks runs. It fails only for a name
   * that has never been resolved.
   */
  void resolveName(
      String name, Consumer<List<InetAddress>> successCallback, Consumer<String> failureCallback) {
    if (NetUtil.createInetAddressFromIpAddressString(name) instanceof InetAddress literal) {
      successCallback.accept(List.of(literal));
      return;
    }
    CompletableFuture<List<InetAddress>> result =
        lookupsByName.computeIfAbsent(name, this::startLookup);
    if (LAST_ADDRESSES.get(name) instanceof List<InetAddress> lastAddresses) {
      CompletableFuture<List<InetAddress>> timedResult = result.exceptionally(_ -> lastAddresses);
      loop.schedule(SLOW_LOOKUP_MS, () -> timedResult.complete(lastAddresses));
      result = timedResult;
    }
    // The callbacks run as tasks, because a future would hide their exceptions.
    var _ =
        result.whenComplete(
            (addresses, failure) ->
                loop.execute(
                    failure == null
                        ? () -> successCallback.accept(addresses)
                        : () -> failureCallback.accept(failure.toString())));
  }

  /**
   * Resolves {@code name} once, without delaying any dial, so that its first dial can be during an
   * outage of DNS. On success, {@code callback} runs on the event loop.
   */
  void prefetchName(String name, Consumer<List<InetAddress>> callback) {
    if (NetUtil.createInetAddressFromIpAddressString(name) instanceof InetAddress literal) {
      callback.accept(List.of(literal));
      return;
    }
    prefetchThread.execute(
        () -> {
          try {
            if (!loop.isClosing()) {
              List<InetAddress> addresses =
                  LAST_ADDRESSES.get(name) instanceof List<InetAddress> lastAddresses
                      ? lastAddresses
                      : lookUpName(name);
              loop.execute(() -> callback.accept(addresses));
            }
          } catch (UnknownHostException _) {
            // A dial repeats the lookup, and reports its failure.
          }
        });
  }

  private CompletableFuture<List<InetAddress>> startLookup(String name) {
    CompletableFuture<List<InetAddress>> result = new CompletableFuture<>();
    dialThreads.execute(
        () -> {
          Runnable completion;
          try {
            List<InetAddress> addresses = lookUpName(name);
            completion = () -> result.complete(addresses);
          } catch (UnknownHostException e) {
            completion = () -> result.completeExceptionally(e);
          }
          loop.execute(() -> lookupsByName.remove(name));
          loop.execute(completion);
        });
    return result;
  }

  private List<InetAddress> lookUpName(String name) throws UnknownHostException {
    List<InetAddress> addresses = List.of(lookup.findAddresses(name));
    LAST_ADDRESSES.put(name, addresses);
    return addresses;
  }

  /** Platform threads, because a lookup would block the carrier of a virtual thread. */
  private static Executor createThreads(int threadCount) {
    ThreadPoolExecutor threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            5,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("cordon-resolver-", 0).factory());
    threads.allowCoreThreadTimeOut(true);
    return threads;
  }
}
