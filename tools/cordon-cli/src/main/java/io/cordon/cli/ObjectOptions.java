package io.cordon.cli;

import io.cordon.protocol.ClusterIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** The {@code --object} option of commands that handle backups. */
final class ObjectOptions {
  @Option(
      names = "--object",
      split = ",",
      paramLabel = "N",
      description =
          "Only these objects of the backup. 'restore objects' requires it; elsewhere the default is all.")
  List<Integer> objects = new ArrayList<>();

  List<Integer> listObjects(ClusterIdentity cluster) {
    objects.forEach(object -> checkObject(cluster, object));
    return objects.isEmpty()
        ? IntStream.range(0, cluster.getObjectCount()).boxed().toList()
        : objects.stream().distinct().toList();
  }

  static void checkObject(ClusterIdentity cluster, int object) {
    if (!cluster.isKnownObject(object)) {
      throw new IllegalArgumentException(
          "--object is %d, expected 0 to %d".formatted(object, cluster.getObjectCount() - 1));
    }
  }
}
