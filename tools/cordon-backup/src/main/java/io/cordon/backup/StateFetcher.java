package io.cordon.backup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateChunk;
import io.cordon.manager.StateFile;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.BackupChunk;
import io.cordon.protocol.proto.StateOffer;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Downloads one object's part of a shard's state, and verifies it against the shard's root. */
final class StateFetcher {
  private static final int PARALLEL_CHUNK_COUNT = 4;

  /** {@code directory} proves {@code root}, unless that is the shard's root. */
  record SavedState(ByteString root, long byteCount, @Nullable DirectoryProof directory) {}

  private record Chunk(ObjectState partialState, ByteString encoding) {}

  private final BackupHosts hosts;
  private final HedgedCalls calls;
  private final BackupDownloader.StateSink sink;
  private @Nullable DirectoryProof lastDirectory;

  /** This host keeps {@link #lastDirectory}'s state for the shard's further objects. */
  private int lastSource = -1;

  StateFetcher(BackupHosts hosts, HedgedCalls calls, BackupDownloader.StateSink sink) {
    this.hosts = hosts;
    this.calls = calls;
    this.sink = sink;
  }

  /** Writes the object's state within {@code shardState} to the sink. */
  SavedState saveObject(List<Integer> sources, View view, int object, StateOffer shardState)
      throws IOException, InterruptedException {
    BackupChunk.Builder first =
        BackupChunk.newBuilder()
            .setShard(view.getShard())
            .setHeight(shardState.getHeight())
            .setStateRoot(shardState.getStateRoot());
    ByteString root = shardState.getStateRoot();
    List<Integer> remaining = new ArrayList<>(sources);
    DirectoryProof directory = null;
    if (DirectoryProof.isRequired(view, root)) {
      directory = fetchDirectory(sources, first.clone().setDirectory(true).build());
      root = directory.getObjectRoot(object);
      first.setObject(object);
      if (remaining.remove((Integer) lastSource)) {
        remaining.addFirst(lastSource);
      }
    }
    ObjectState state = downloadFromAnyHost(remaining, object, root, first.build());
    return new SavedState(state.getRoot(), state.getByteCount(), directory);
  }

  private DirectoryProof fetchDirectory(List<Integer> sources, BackupChunk request)
      throws IOException, InterruptedException {
    ByteString shardRoot = request.getStateRoot();
    if (lastDirectory == null || !lastDirectory.shardRoot().equals(shardRoot)) {
      Map.Entry<Integer, DirectoryProof> reply =
          calls.callUntilSuccess(
              sources,
              host -> DirectoryProof.verifyEncoding(shardRoot, hosts.fetchChunk(host, request)));
      lastSource = reply.getKey();
      lastDirectory = reply.getValue();
    }
    return lastDirectory;
  }

  /** Returns a part of the state. Each host that fails is removed from {@code sources}. */
  private ObjectState downloadFromAnyHost(
      List<Integer> sources, int object, ByteString root, BackupChunk first)
      throws IOException, InterruptedException {
    if (ObjectState.EMPTY.hasRoot(root)) {
      writeChunks(object, 1, ObjectState.EMPTY::exportChunk);
      return ObjectState.EMPTY;
    }
    while (true) {
      Map.Entry<Integer, Chunk> source =
          calls.callUntilSuccess(sources, host -> fetchChunk(host, root, first));
      try {
        downloadState(source.getKey(), object, first, source.getValue());
        lastSource = source.getKey();
        return source.getValue().partialState();
      } catch (IOException e) {
        sources.remove(source.getKey());
        if (sources.isEmpty()) {
          throw new IOException(e.getMessage(), e);
        }
      }
    }
  }

  private void downloadState(int host, int object, BackupChunk first, Chunk firstChunk)
      throws IOException {
    int chunkCount = firstChunk.partialState().getChunkCount();
    ByteString root = firstChunk.partialState().getRoot();
    Deque<CompletableFuture<Chunk>> window =
        new ArrayDeque<>(List.of(CompletableFuture.completedFuture(firstChunk)));
    try (ExecutorService executor = Executors.newFixedThreadPool(PARALLEL_CHUNK_COUNT)) {
      try {
        writeChunks(
            object,
            chunkCount,
            index -> {
              while (window.size() < Math.min(2 * PARALLEL_CHUNK_COUNT, chunkCount - index)) {
                BackupChunk next = first.toBuilder().setIndex(index + window.size()).build();
                window.add(startFetch(host, root, next, executor));
              }
              return window.remove().join().encoding();
            });
      } catch (CompletionException e) {
        throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /** A local failure is unchecked, because no other source can help. */
  private void writeChunks(int object, int chunkCount, IntFunction<ByteString> chunks) {
    try {
      sink.writeState(object, output -> StateFile.writeChunks(output, chunkCount, chunks));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write object " + object + ": " + e.getMessage(), e);
    }
  }

  private CompletableFuture<Chunk> startFetch(
      int host, ByteString root, BackupChunk chunk, ExecutorService executor) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return fetchChunk(host, root, chunk);
          } catch (IOException | InvalidMessageException e) {
            throw new CompletionException(e);
          }
        },
        executor);
  }

  private Chunk fetchChunk(int host, ByteString root, BackupChunk chunk)
      throws IOException, InvalidMessageException {
    ByteString encoding = hosts.fetchChunk(host, chunk);
    return new Chunk(
        StateChunk.verifyChunk(root, chunk.getIndex(), encoding).getPartialState(), encoding);
  }
}
