package io.cordon.transport;

import static io.cordon.transport.TestNetwork.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NameResolverTest {
  private static final InetAddress OLD_ADDRESS = InetAddress.ofLiteral("127.0.0.2");
  private static final InetAddress NEW_ADDRESS = InetAddress.ofLiteral("127.0.0.3");

  private final String name = UUID.randomUUID() + ".test";
  private final IoLoop loop = new IoLoop("test-resolver");
  private final NameResolver resolver = new NameResolver(loop, this::findAddresses);
  private final BlockingQueue<Object> results = new LinkedBlockingQueue<>();
  private volatile CompletableFuture<Optional<InetAddress>> answer =
      CompletableFuture.completedFuture(Optional.of(OLD_ADDRESS));

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void aNameThatNeverResolvedFails() throws Exception {
    answer = CompletableFuture.completedFuture(Optional.empty());
    assertThat(resolveName()).asString().contains("UnknownHostException");
  }

  @Test
  void aFirstDialDuringAnOutageUsesThePrefetchedAddresses() throws Exception {
    loop.execute(() -> resolver.prefetchName(name, results::add));
    takeNext(results);
    answer = CompletableFuture.completedFuture(Optional.empty());
    assertThat(resolveName()).isEqualTo(List.of(OLD_ADDRESS));
  }

  @Test
  void aHangingLookupUsesTheLastAddressesUntilItHasNewOnes() throws Exception {
    resolveName();
    answer = new CompletableFuture<>();
    assertThat(resolveName()).isEqualTo(List.of(OLD_ADDRESS));
    answer.complete(Optional.of(NEW_ADDRESS));
    TestNetwork.waitUntil(() -> resolveName().equals(List.of(NEW_ADDRESS)));
  }

  private Object resolveName() throws InterruptedException {
    loop.execute(() -> resolver.resolveName(name, results::add, results::add));
    return takeNext(results);
  }

  private InetAddress[] findAddresses(String hostName) throws UnknownHostException {
    return new InetAddress[] {answer.join().orElseThrow(() -> new UnknownHostException(hostName))};
  }
}
