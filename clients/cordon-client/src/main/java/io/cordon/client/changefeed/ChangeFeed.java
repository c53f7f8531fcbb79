package io.cordon.client.changefeed;

import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.Outcome;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Role;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Every executed request that wrote state, verified and in each object's order. It is for one
 * thread, and starts calls only within {@link #pollPage}.
 */
public final class ChangeFeed implements AutoCloseable {
  private static final long HEAD_TIMEOUT_MS = 5_000;
  private static final long CLIENT_RETRY_MS = 200;

  private final CordonClient client;
  private final ClientKey key;
  private final long timeoutMs;
  private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
  private final ExecutorService fetchThreads = Executors.newVirtualThreadPerTaskExecutor();
  private final FeedReader reader;

  private ChangeFeed(CordonClient client, ClientKey key, FeedCursor cursor, FeedOptions options) {
    this.client = client;
    this.key = key;
    timeoutMs = options.timeoutMs();
    reader = new FeedReader(cursor, options, new ClientCalls());
  }

  /** Starts after {@code cursor}. {@code key} needs the changefeed role. */
  public static ChangeFeed open(
      CordonClient client, ClientKey key, FeedCursor cursor, FeedOptions options)
      throws FeedException {
    cursor.checkCluster(client.getCluster());
    if (!hasRole(client, key) && client.refreshClients() && !hasRole(client, key)) {
      throw new FeedException(
          FeedException.Reason.FORBIDDEN,
          "client %s does not have the changefeed role"
              .formatted(
                  client
                      .findClient(key.clientId())
                      .map(Client::getName)
                      .orElse(Integer.toString(key.clientId()))));
    }
    return new ChangeFeed(client, key, cursor, options);
  }

  /** Returns what arrives within {@code waitMs}, and earlier if the page is full or the last. */
  public FeedPage pollPage(long waitMs) throws FeedException, InterruptedException {
    long endMs = getTimeMs() + waitMs;
    while (true) {
      while (callbacks.poll() instanceof Runnable callback) {
        callback.run();
      }
      reader.advanceReaders();
      long remainingMs = endMs - getTimeMs();
      if (remainingMs <= 0 || reader.isPageComplete()) {
        FeedPage page = reader.takePage();
        // The next blocks arrive while the caller processes this page.
        reader.advanceReaders();
        return page;
      }
      if (callbacks.poll(Math.min(remainingMs, FeedReader.TICK_MS), TimeUnit.MILLISECONDS)
          instanceof Runnable callback) {
        callback.run();
      }
    }
  }

  /**
   * Returns whether a feed that does not follow has returned every write confirmed before {@link
   * #open}.
   */
  public boolean isFinished() {
    return reader.isFinished();
  }

  /** Returns the number of blocks below the certified heads that have not been downloaded. */
  public long getBacklogBlockCount() {
    return reader.getBacklogBlockCount();
  }

  /** Describes the object that has made no progress for longest, if that is 10 s or more. */
  public Optional<String> describeStall() {
    return reader.describeStall();
  }

  /** See {@link FeedReader#listStoppedObjects}. */
  public List<Integer> listStoppedObjects(long minDurationMs) {
    return reader.listStoppedObjects(minDurationMs);
  }

  /** Returns the name of a change's client. It asks the cluster about a newly enrolled one. */
  public String getClientName(int clientId) throws IOException {
    long endMs = getTimeMs() + timeoutMs;
    // A receipt can precede the certificate of its client's enrolment.
    while (client.findClient(clientId).isEmpty()) {
      if (getTimeMs() >= endMs || Thread.currentThread().isInterrupted()) {
        throw new IOException("no certified state lists client " + clientId);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(CLIENT_RETRY_MS));
      client.refreshClients();
    }
    return client.findClient(clientId).orElseThrow().getName();
  }

  /** The client stays open. */
  @Override
  public void close() {
    fetchThreads.shutdownNow();
  }

  private static boolean hasRole(CordonClient client, ClientKey key) {
    return client
        .findClient(key.clientId())
        .filter(entry -> entry.getRolesList().contains(Role.ROLE_CHANGEFEED))
        .isPresent();
  }

  private static long getTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private final class ClientCalls implements FeedEnvironment {
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

    @Override
    public long getMonotonicTimeMs() {
      return getTimeMs();
    }

    @Override
    public RandomGenerator getRandom() {
      return random;
    }

    @Override
    public long getReceivedBytes(int host) {
      return client.getMaintenanceCalls().getReceivedBytes(host);
    }

    @Override
    public void readHead(int object, Consumer<Outcome> callback) {
      var _ =
          client
              .readChangeHead(key, object, HEAD_TIMEOUT_MS)
              .thenAccept(outcome -> callbacks.add(() -> callback.accept(outcome)));
    }

    @Override
    public void fetchBlocks(
        int host, ChangePath path, Consumer<ChangeBlocks> onReply, Consumer<String> onFailure) {
      fetchThreads.execute(
          () -> {
            try {
              ChangeBlocks reply = client.getMaintenanceCalls().fetchChangeBlocks(host, key, path);
              callbacks.add(() -> onReply.accept(reply));
            } catch (IOException e) {
              callbacks.add(() -> onFailure.accept(String.valueOf(e.getMessage())));
            }
          });
    }
  }
}
