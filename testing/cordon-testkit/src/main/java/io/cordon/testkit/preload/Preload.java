package io.cordon.testkit.preload;

import com.google.protobuf.ByteString;
import io.cordon.execution.ChunkReader;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ObjectSummary;
import io.cordon.execution.ShardStateWriter;
import io.cordon.manager.StateFile;
import io.cordon.protocol.InitialShard;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ObjectSpec;
import io.cordon.testkit.files.InputException;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.generate.Population;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * {@code preload.json}: a population and the state root that it gives each object.
 *
 * @param stateRoots in hexadecimal, by object index
 * @param stateSummaries likewise, from format version 2. They give the root of any set of objects.
 */
public record Preload(
    int formatVersion,
    Population population,
    List<String> stateRoots,
    @Nullable List<String> stateSummaries) {
  public static final String FILE_NAME = "preload.json";
  private static final int FORMAT_VERSION = 2;

  /** Builds every object's state once, on all cores, and writes the preload and its index. */
  public static Preload generatePreload(Population population, int objectCount, Path directory)
      throws IOException {
    List<Integer> objects = IntStream.range(0, objectCount).boxed().toList();
    RankIndex index = RankIndex.computeIndex(population, objectCount, objects);
    index.writeIndex(Files.createDirectories(directory));
    List<ObjectSummary> summaries =
        objects.parallelStream()
            .map(object -> PreloadContext.buildState(population, index, object, objectCount))
            .map(ObjectSummary::summarizeState)
            .toList();
    Preload preload =
        new Preload(
            FORMAT_VERSION,
            population,
            summaries.stream().map(summary -> Digests.formatHex(summary.getRoot())).toList(),
            summaries.stream().map(summary -> Digests.formatHex(summary.encodeSummary())).toList());
    Files.writeString(directory.resolve(FILE_NAME), Json.formatIndented(preload) + "\n");
    return preload;
  }

  public static Preload readPreload(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    Preload preload = Json.readFile(file, Preload.class);
    if (preload.formatVersion < 1 || preload.formatVersion > FORMAT_VERSION) {
      throw new InputException(
          "%s has format_version %d, expected 1 to %d"
              .formatted(file, preload.formatVersion, FORMAT_VERSION));
    }
    return preload;
  }

  /** Reads the preload, which must be the one from which {@code genesis} was made. */
  public static Preload readPreload(Path directory, Genesis genesis) throws IOException {
    Preload preload = readPreload(directory);
    if (!preload
        .parseStateRoots()
        .equals(genesis.getObjectsList().stream().map(ObjectSpec::getInitialStateRoot).toList())) {
      throw new InputException(
          "the state roots in " + directory.resolve(FILE_NAME) + " differ from the genesis file's");
    }
    return preload;
  }

  public List<ByteString> parseStateRoots() {
    return stateRoots.stream().map(ByteString::fromHex).toList();
  }

  /** Returns the root of each shard that {@code genesis} lists. */
  public List<ByteString> computeShardRoots(Genesis genesis) {
    return genesis.getShardsCount() == 0
        ? List.of()
        : InitialShard.listShards(genesis).stream()
            .map(shard -> ShardStateWriter.computeRoot(decodeSummaries(shard.getObjects())))
            .toList();
  }

  /**
   * Writes the state files of {@code shards}, with one object in memory at a time. If {@code
   * directory} lacks their index files, one pass over the population's ids serves all of them.
   */
  public void writeStates(Path directory, List<InitialShard> shards, Path outputDirectory)
      throws IOException {
    List<Integer> objects =
        shards.stream().flatMap(shard -> shard.getObjects().streamObjects().boxed()).toList();
    RankIndex index =
        RankIndex.hasIndex(directory, objects)
            ? RankIndex.readIndex(directory, objects)
            : RankIndex.computeIndex(population, stateRoots.size(), objects);
    for (InitialShard shard : shards) {
      boolean hasDirectory = !shard.objectRanges().isEmpty();
      Path file = StateFile.getShardPath(outputDirectory, shard.shard(), hasDirectory);
      if (hasDirectory) {
        StateFile.writeShardState(
            file,
            new ShardStateWriter(
                decodeSummaries(shard.getObjects()),
                object -> createReader(directory, index, object)));
      } else {
        StateFile.writeState(file, buildState(directory, index, shard.shard()));
      }
    }
  }

  /** Builds the state for the first chunk, when the previous object's reader is unreachable. */
  private ChunkReader createReader(Path directory, RankIndex index, int object) {
    return new ChunkReader() {
      private @Nullable ChunkReader chunks;

      @Override
      public ByteString readNextChunk() throws IOException {
        if (chunks == null) {
          chunks = ChunkReader.createFromState(buildState(directory, index, object));
        }
        return chunks.readNextChunk();
      }
    };
  }

  private ObjectState buildState(Path directory, RankIndex index, int object) throws IOException {
    ObjectState state = PreloadContext.buildState(population, index, object, stateRoots.size());
    if (!state.hasRoot(ByteString.fromHex(stateRoots.get(object)))) {
      throw new IOException(
          "object %d does not have the root in %s; its index file is damaged, or another version generated the preload"
              .formatted(object, directory.resolve(FILE_NAME)));
    }
    return state;
  }

  private Map<Integer, ObjectSummary> decodeSummaries(ObjectSet objects) {
    if (stateSummaries == null || stateSummaries.size() != stateRoots.size()) {
      throw new InputException(
          FILE_NAME + " lacks the state_summaries that shards need; run generate-preload again");
    }
    Map<Integer, ObjectSummary> summaries = new TreeMap<>();
    for (int object : objects.streamObjects().toArray()) {
      try {
        summaries.put(
            object, ObjectSummary.decodeSummary(ByteString.fromHex(stateSummaries.get(object))));
      } catch (InvalidMessageException e) {
        throw new InputException(FILE_NAME + ": " + e.getMessage());
      }
    }
    return summaries;
  }
}
