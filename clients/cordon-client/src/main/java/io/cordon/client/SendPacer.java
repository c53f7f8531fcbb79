package io.cordon.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Puts a busy client's messages for one host into few packets, because a packet costs the host more
 * than a request. A message after a pause leaves at once. All calls are on one event loop.
 */
final class SendPacer {
  private static final long INTERVAL_MS = 8;

  private final BiConsumer<Long, Runnable> scheduler;
  private final Map<Integer, List<Runnable>> sendsByHost = new HashMap<>();

  /** {@code scheduler} runs a task after a delay in milliseconds. */
  SendPacer(BiConsumer<Long, Runnable> scheduler) {
    this.scheduler = scheduler;
  }

  void submitSend(int host, Runnable send) {
    if (sendsByHost.get(host) instanceof List<Runnable> waitingSends) {
      waitingSends.add(send);
    } else {
      runSends(host, List.of(send));
    }
  }

  private void runSends(int host, List<Runnable> sends) {
    if (sends.isEmpty()) {
      sendsByHost.remove(host);
      return;
    }
    List<Runnable> nextSends = new ArrayList<>();
    sendsByHost.put(host, nextSends);
    scheduler.accept(INTERVAL_MS, () -> runSends(host, nextSends));
    sends.forEach(Runnable::run);
  }
}
