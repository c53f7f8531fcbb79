package io.cordon.cli.backup;

import static java.util.Objects.requireNonNull;

import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.MaintenanceCalls;
import io.cordon.client.VerifiedState;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateAssembler;
import io.cordon.execution.StateChunk;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.BackupChunk;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Member;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Downloads objects at certified checkpoints. It verifies every byte, so it trusts no host. */
public final class BackupDownloader {
  private static final long QUERY_TIMEOUT_MS = 10_000;
  private static final long RETRY_INTERVAL_MS = 200;
  private static final int PARALLEL_CHUNK_COUNT = 4;

  private final CordonClient client;
  private final MaintenanceCalls calls;
  private final ClientKey key;
  private final long timeoutMs;
  private final boolean allowsStale;
  private VerifiedState start;

  /**
   * Fixes the writes that the backup must hold: all that were confirmed before this call.
   *
   * @param timeoutMs the time in which a download of each object must start
   * @param allowsStale whether to accept any settled checkpoint, as in a stalled cluster
   */
  public BackupDownloader(CordonClient client, ClientKey key, long timeoutMs, boolean allowsStale)
      throws IOException, InterruptedException {
    this.client = client;
    this.calls = client.getMaintenanceCalls();
    this.key = key;
    this.timeoutMs = timeoutMs;
    this.allowsStale = allowsStale;

    long startNs = System.nanoTime();
    start = client.fetchStatus(QUERY_TIMEOUT_MS);
    long startTimeMs = client.getMaxLogTimeMs();
    while (!allowsStale && start.getLogTimeMs() < startTimeMs) {
      waitForRetry(
          startNs,
          Math.max(timeoutMs, QUERY_TIMEOUT_MS),
          "the log certifies no new state; --allow-stale accepts the last one");
      start = client.fetchStatus(QUERY_TIMEOUT_MS);
    }
  }

  /**
   * Each attempt takes the newest checkpoint and another member, which keeps it while it is read.
   */
  public ObjectBackup downloadObject(int object) throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    int firstIndex = ThreadLocalRandom.current().nextInt(Limits.MAX_HOSTS);
    for (int attempt = 0; ; attempt++) {
      try {
        CertifiedSnapshot snapshot = fetchSnapshot(object);
        Checkpoint checkpoint = snapshot.reader().getSettledCheckpoint(object);
        if (ObjectState.EMPTY.hasRoot(checkpoint.getStateRoot())) {
          return new ObjectBackup(object, snapshot, ObjectState.EMPTY);
        }
        List<Member> members = snapshot.reader().getView(object).getMembersList();
        if (members.isEmpty()) {
          throw new IOException("it has no member");
        }
        int host = members.get((firstIndex + attempt) % members.size()).getHost();
        return new ObjectBackup(object, snapshot, downloadState(host, object, checkpoint));
      } catch (IOException | InvalidMessageException e) {
        waitForRetry(
            startNs, timeoutMs, "object " + object + " cannot be backed up: " + e.getMessage());
      }
    }
  }

  private CertifiedSnapshot fetchSnapshot(int object) throws IOException, InvalidMessageException {
    CertifiedSnapshot snapshot =
        CertifiedSnapshot.verifyProof(
            client.getCluster(), calls.fetchStateProof(calls.shuffleStandbys().getFirst(), key));
    if (snapshot.proof().getEpochsCount() < start.getRoster().getEpoch()
        || snapshot.getStatement().getCommitIndex() < start.getStatement().getCommitIndex()) {
      throw new IOException("a standby returned an old state");
    }
    if (snapshot.proof().getEpochsCount() > start.getRoster().getEpoch()) {
      // A new member's address is in the new membership.
      client.fetchStatus(QUERY_TIMEOUT_MS);
    }
    long height = snapshot.reader().getSettledCheckpoint(object).getHeight();
    if (!allowsStale && height < start.getHead(object).getHeight()) {
      throw new IOException(
          "its settled checkpoint is at height %d, expected at least %d; --allow-stale accepts it"
              .formatted(height, start.getHead(object).getHeight()));
    }
    return snapshot;
  }

  private ObjectState downloadState(int host, int object, Checkpoint checkpoint)
      throws IOException, InvalidMessageException, InterruptedException {
    BackupChunk first =
        BackupChunk.newBuilder()
            .setObject(object)
            .setHeight(checkpoint.getHeight())
            .setStateRoot(checkpoint.getStateRoot())
            .build();
    StateAssembler assembler = new StateAssembler(checkpoint.getStateRoot());
    assembler.addChunk(fetchChunk(host, first));
    try (ExecutorService executor = Executors.newFixedThreadPool(PARALLEL_CHUNK_COUNT)) {
      List<Future<StateChunk>> chunks =
          IntStream.range(1, assembler.getChunkCount())
              .mapToObj(
                  index ->
                      executor.submit(
                          () -> fetchChunk(host, first.toBuilder().setIndex(index).build())))
              .toList();
      try {
        for (Future<StateChunk> chunk : chunks) {
          assembler.addChunk(chunk.get());
        }
      } catch (ExecutionException e) {
        throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
      } finally {
        executor.shutdownNow();
      }
    }
    return assembler.buildState();
  }

  private StateChunk fetchChunk(int host, BackupChunk chunk)
      throws IOException, InvalidMessageException {
    return StateChunk.verifyChunk(
        chunk.getStateRoot(), chunk.getIndex(), calls.fetchChunk(host, key, chunk));
  }

  private static void waitForRetry(long startNs, long timeoutMs, String reason)
      throws IOException, InterruptedException {
    if (System.nanoTime() - startNs >= TimeUnit.MILLISECONDS.toNanos(timeoutMs)) {
      throw new IOException(reason);
    }
    Thread.sleep(RETRY_INTERVAL_MS);
  }
}
