package io.cordon.cli;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.setup.ObjectLists;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** The {@code --object} option of commands that handle backups. */
final class ObjectOptions {
  @Option(
      names = "--object",
      paramLabel = "LIST",
      description =
          "Only these objects of the backup, such as 0-14,17. 'restore objects' requires it; elsewhere the default is all.")
  List<String> objects = new ArrayList<>();

  List<Integer> listObjects(ClusterIdentity cluster) {
    return objects.isEmpty()
        ? IntStream.range(0, cluster.getObjectCount()).boxed().toList()
        : ObjectLists.parseObjects("--object", String.join(",", objects), cluster.getObjectCount())
            .streamObjects()
            .boxed()
            .toList();
  }

  static void checkObject(ClusterIdentity cluster, int object) {
    if (!cluster.isKnownObject(object)) {
      throw new IllegalArgumentException(
          "--object is %d, expected 0 to %d".formatted(object, cluster.getObjectCount() - 1));
    }
  }
}
