package io.cordon.cli;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import io.cordon.gateway.Json;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLContext;

/**
 * Extracts and loads a client's native libraries while the command parses its options and files.
 * See journal/command-start-up.md.
 */
final class LibraryPreloader {
  private static CompletableFuture<?> networkLoading = CompletableFuture.completedFuture(null);

  private LibraryPreloader() {}

  /** Each library stores a failure, and reports it on its first use. */
  static void startLoading() {
    startThread(() -> AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError());
    startThread(() -> Json.convertToTree(Map.of("", List.of(""))));
    // Netty's initialization would do this, after loading its own library.
    startThread(new FutureTask<>(() -> SSLContext.getInstance("TLS")));
    networkLoading =
        CompletableFuture.runAsync(
            () -> {
              OpenSsl.isAvailable();
              Epoll.isAvailable();
            },
            LibraryPreloader::startThread);
  }

  /** Must precede any other use of Netty, whose classes initialize each other in cycles. */
  static void waitForNetworkLibraries() {
    networkLoading.join();
  }

  private static void startThread(Runnable task) {
    Thread.ofPlatform().daemon().name("cordon-preloader").start(task);
  }
}
