package io.cordon.testkit.preload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.cordon.api.ObjectRouter;
import io.cordon.testkit.generate.Population;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * The ranks of the prescriptions in each object, as varint differences. Ids are routed by a hash,
 * so only a pass over all of them can find those of one object.
 */
final class RankIndex {
  private static final int BLOCK_RANK_COUNT = 1 << 20;

  private final Map<Integer, ByteString> encodingsByObject = new HashMap<>();

  private RankIndex() {}

  private static final class Encoder {
    final ByteString.Output bytes = ByteString.newOutput();
    final CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    int lastRank;
  }

  static RankIndex computeIndex(Population population, int objectCount, List<Integer> objects)
      throws IOException {
    Encoder[] encoders = new Encoder[objectCount];
    objects.forEach(object -> encoders[object] = new Encoder());
    int rank = 0;
    while (rank < population.prescriptionCount()) {
      int[] routes =
          IntStream.range(
                  rank, rank + Math.min(BLOCK_RANK_COUNT, population.prescriptionCount() - rank))
              .parallel()
              .map(
                  i ->
                      ObjectRouter.getObjectIndex(population.getId(i).getBytes(UTF_8), objectCount))
              .toArray();
      for (int object : routes) {
        Encoder encoder = encoders[object];
        if (encoder != null) {
          encoder.output.writeUInt32NoTag(rank - encoder.lastRank);
          encoder.lastRank = rank;
        }
        rank++;
      }
    }
    RankIndex index = new RankIndex();
    for (int object : objects) {
      encoders[object].output.flush();
      index.encodingsByObject.put(object, encoders[object].bytes.toByteString());
    }
    return index;
  }

  static boolean hasIndex(Path directory, List<Integer> objects) {
    return objects.stream().allMatch(object -> Files.exists(getPath(directory, object)));
  }

  static RankIndex readIndex(Path directory, List<Integer> objects) throws IOException {
    RankIndex index = new RankIndex();
    for (int object : objects) {
      index.encodingsByObject.put(
          object, ByteString.copyFrom(Files.readAllBytes(getPath(directory, object))));
    }
    return index;
  }

  void writeIndex(Path directory) throws IOException {
    for (Map.Entry<Integer, ByteString> entry : encodingsByObject.entrySet()) {
      Files.write(getPath(directory, entry.getKey()), entry.getValue().toByteArray());
    }
  }

  void forEachRank(int object, IntConsumer consumer) {
    CodedInputStream input = requireNonNull(encodingsByObject.get(object)).newCodedInput();
    try {
      int rank = 0;
      while (!input.isAtEnd()) {
        rank += input.readUInt32();
        consumer.accept(rank);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("the index of object " + object + " is damaged", e);
    }
  }

  private static Path getPath(Path directory, int object) {
    return directory.resolve("object-" + object + ".ranks");
  }
}
