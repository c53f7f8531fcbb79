package io.cordon.benchmarks.pages;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.api.Service;
import io.cordon.execution.BatchExecutor;
import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.NodeCache;
import io.cordon.execution.ObjectState;
import io.cordon.execution.PageStore;
import io.cordon.execution.RequestAuthenticator;
import io.cordon.execution.StateScrubber;
import io.cordon.execution.StoredStates;
import io.cordon.fixtures.TestCluster;
import io.cordon.pages.PageDirectory;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.crypto.SessionKeys;
import io.cordon.protocol.crypto.Signer;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import io.cordon.storage.LogOpener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.apache.commons.math3.stat.descriptive.DescriptiveStatistics;
import org.apache.commons.math3.stat.descriptive.SynchronizedDescriptiveStatistics;

/**
 * The data path of one host's copies: parsing, tags, the write-ahead log, execution, signing and
 * versions. It has no sockets, feed, votes or change files. One thread drives it.
 */
final class CopyHost {
  private static final long NODE_CACHE_BYTES = 229 << 20;
  private static final long VERSION_INTERVAL_MS = Long.getLong("version.ms", 4_000);
  private static final int RETAINED_VERSIONS = 3;
  private static final int RETAINED_HEIGHTS = 500;
  private static final ByteString TAG_KEY = ByteString.copyFrom(new byte[SessionKeys.KEY_BYTES]);

  private static final class Copy {
    final PageStore store;
    final StoredStates states;
    final OrderEntry.Builder entry = OrderEntry.newBuilder();
    volatile ObjectState state;
    long nextVersionMs;
    CompletableFuture<?> write = CompletableFuture.completedFuture(null);

    Copy(PageStore store, NodeCache cache) {
      this.store = store;
      states = new StoredStates(store, cache);
      state = states.openState(store.listRoots().getLast());
    }
  }

  private final Executor worker = createThread("worker");
  private final Executor versionWriter = createThread("versions");
  private final List<Copy> copies = new ArrayList<>();
  private final Semaphore syncs = new Semaphore(0);
  private final Service service;
  private final ClientDirectory clients;
  private final BatchExecutor executor;
  private final Signer signer;
  private final Storage log;
  private final ByteString.Output answerBytes = ByteString.newOutput();
  private final CodedOutputStream answers = CodedOutputStream.newInstance(answerBytes);
  private final DescriptiveStatistics versionMs = new SynchronizedDescriptiveStatistics();

  CopyHost(ClusterIdentity cluster, Service service, PageDirectory pages, Path logDirectory)
      throws IOException {
    this.service = service;
    clients = new ClientDirectory(cluster.getGenesis(), cluster.getInitialConfig());
    executor = new BatchExecutor(cluster, new RequestAuthenticator(cluster));
    signer = new Signer(Ed25519.INSTANCE, cluster.getClusterId(), TestCluster.getHostKey(0));
    log = LogOpener.openLog(logDirectory, Runnable::run);
    NodeCache cache = new NodeCache(NODE_CACHE_BYTES);
    int shardCount = cluster.getGenesis().getShardsCount();
    int objectsPerShard = cluster.getObjectCount() / shardCount;
    for (int shard = 0; shard < shardCount; shard++) {
      Copy copy = new Copy(pages.openStore(shard), cache);
      copy.entry
          .setShard(shard)
          .addAllObjectRanges(
              ObjectSet.ofRange(shard * objectsPerShard, (shard + 1) * objectsPerShard)
                  .encodeRanges())
          .setConfigDigest(clients.getConfigDigest())
          .setAuthenticated(true)
          .setRecordsChanges(true);
      copies.add(copy);
    }
  }

  /** Returns every result payload so far, each after its length. */
  CodedInputStream readAnswers() throws IOException {
    answers.flush();
    return answerBytes.toByteString().newCodedInput();
  }

  /** Returns the elapsed times of the written versions. The caller can clear them. */
  DescriptiveStatistics getVersionMs() {
    return versionMs;
  }

  /** Writes each copy's state, reads all of it back from the files, and returns its size. */
  long scrubStates() {
    long byteCount = 0;
    for (Copy copy : copies) {
      writeVersion(copy, copy.state);
      StateScrubber.Step step =
          new StateScrubber(copy.states).verifyNextRecords(copy.state.getRoot(), Long.MAX_VALUE);
      checkInvariant(step.failures().isEmpty(), "a store is damaged: %s", step.failures());
      byteCount += step.byteCount();
    }
    return byteCount;
  }

  long getStateBytes() {
    return copies.stream().mapToLong(copy -> copy.state.getByteCount()).sum();
  }

  /** Receives, orders, executes and signs one batch of each shard. */
  void runRound(List<byte[]> encodedBatches, long logTimeMs, boolean syncsLog)
      throws InvalidMessageException, IOException {
    List<Batch> batches = new ArrayList<>();
    for (byte[] encoded : encodedBatches) {
      ByteString bytes = UnsafeByteOperations.unsafeWrap(encoded);
      Batch batch = Messages.parseMessage(Batch.parser(), bytes);
      OrderEntry.Builder entry = copies.get(batch.getShard()).entry;
      entry
          .setHeight(entry.getHeight() + 1)
          .setLogTimeMs(logTimeMs)
          .setBatchDigest(MessageDigests.hashBatch(batch));
      appendRecord(Table.REPLICA_BATCHES, entry, bytes);
      batches.add(batch);
    }
    CompletableFuture.runAsync(() -> batches.forEach(CopyHost::computeTags), worker).join();
    waitForSync(syncsLog);
    List<ResultHeaders.Unsigned> headers = new ArrayList<>();
    for (Batch batch : batches) {
      Copy copy = copies.get(batch.getShard());
      OrderEntry entry = copy.entry.build();
      ExecutedBatch executed =
          CompletableFuture.supplyAsync(
                  () -> executor.executeBatch(copy.state, entry, batch, clients, service), worker)
              .join();
      recordAnswers(executed);
      copy.state = executed.state();
      copy.entry.setPreviousOrderHash(executed.header().getOrderHash());
      appendRecord(Table.REPLICA_ORDER, copy.entry, entry.toByteString());
      headers.add(new ResultHeaders.Unsigned(batch.getShard(), executed.header()));
      if (logTimeMs >= copy.nextVersionMs) {
        startVersion(copy, logTimeMs);
      }
    }
    waitForSync(syncsLog);
    ResultHeaders.signHeaders(signer, /* host= */ 0, headers);
  }

  void waitForVersions() {
    copies.forEach(copy -> copy.write.join());
  }

  private static Executor createThread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory());
  }

  private static void computeTags(Batch batch) {
    for (SignedRequest request : batch.getRequestsList()) {
      SessionKeys.computeTag(TAG_KEY, MessageDigests.hashRequest(request.getRequest()));
    }
  }

  private void appendRecord(Table table, OrderEntry.Builder entry, ByteString value) {
    long partition = entry.getShard() + 1L;
    log.put(new StorageKey(table, partition, entry.getHeight()), value);
    if (entry.getHeight() % RETAINED_HEIGHTS == 0) {
      log.deleteRange(table, partition, 0, entry.getHeight() - RETAINED_HEIGHTS);
    }
  }

  private void waitForSync(boolean syncsLog) {
    if (syncsLog) {
      log.sync(syncs::release);
      syncs.acquireUninterruptibly();
    }
  }

  private void recordAnswers(ExecutedBatch executed) throws IOException {
    for (Result result : executed.results()) {
      checkInvariant(
          result.getStatus() == ResultStatus.RESULT_STATUS_EXECUTED, "a request was not executed");
      answers.writeBytesNoTag(result.getPayload());
    }
  }

  private void startVersion(Copy copy, long logTimeMs) {
    ObjectState state = copy.state;
    copy.nextVersionMs = logTimeMs + VERSION_INTERVAL_MS;
    copy.write.join();
    copy.write = CompletableFuture.runAsync(() -> writeVersion(copy, state), versionWriter);
  }

  private void writeVersion(Copy copy, ObjectState state) {
    long startNs = System.nanoTime();
    try {
      copy.store.listRoots().reversed().stream()
          .skip(RETAINED_VERSIONS - 1)
          .forEach(copy.store::deleteVersion);
      copy.states.writeState(state);
      versionMs.addValue((System.nanoTime() - startNs) / 1e6);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
