package io.cordon.testkit.preload;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.manager.StateFile;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ObjectSpec;
import io.cordon.testkit.files.InputException;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.generate.Population;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/**
 * {@code preload.json}: a population and the state root that it gives each object.
 *
 * @param stateRoots in hexadecimal, by object index
 */
public record Preload(int formatVersion, Population population, List<String> stateRoots) {
  public static final String FILE_NAME = "preload.json";
  private static final int FORMAT_VERSION = 1;

  /** Builds every object's state once, on all cores, and writes the preload and its index. */
  public static Preload generatePreload(Population population, int objectCount, Path directory)
      throws IOException {
    List<Integer> objects = IntStream.range(0, objectCount).boxed().toList();
    RankIndex index = RankIndex.computeIndex(population, objectCount, objects);
    index.writeIndex(Files.createDirectories(directory));
    List<String> roots =
        objects.parallelStream()
            .map(object -> PreloadContext.buildState(population, index, object, objectCount))
            .map(state -> HexFormat.of().formatHex(state.getRoot().toByteArray()))
            .toList();
    Preload preload = new Preload(FORMAT_VERSION, population, roots);
    Files.writeString(directory.resolve(FILE_NAME), Json.formatIndented(preload) + "\n");
    return preload;
  }

  public static Preload readPreload(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    Preload preload = Json.readFile(file, Preload.class);
    if (preload.formatVersion != FORMAT_VERSION) {
      throw new InputException(
          "%s has format_version %d, expected %d"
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

  /**
   * Writes the state files of {@code objects}. If {@code directory} lacks their index files, one
   * pass over the population's ids serves all of them.
   */
  public void writeStates(Path directory, List<Integer> objects, Path outputDirectory)
      throws IOException {
    int objectCount = stateRoots.size();
    RankIndex index =
        RankIndex.hasIndex(directory, objects)
            ? RankIndex.readIndex(directory, objects)
            : RankIndex.computeIndex(population, objectCount, objects);
    for (int object : objects) {
      ObjectState state = PreloadContext.buildState(population, index, object, objectCount);
      if (!state.hasRoot(ByteString.fromHex(stateRoots.get(object)))) {
        throw new IOException(
            "object "
                + object
                + " does not have the root in "
                + directory.resolve(FILE_NAME)
                + "; its index file is damaged, or another version generated the preload");
      }
      StateFile.writeState(StateFile.getPath(outputDirectory, object), state);
    }
  }
}
