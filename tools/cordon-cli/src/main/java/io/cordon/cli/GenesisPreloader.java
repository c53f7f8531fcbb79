package io.cordon.cli;

import io.cordon.manager.ClusterFiles;
import io.cordon.protocol.ClusterIdentity;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** Reads the genesis file while picocli builds the command. See journal/command-start-up.md. */
final class GenesisPreloader {
  private static final String OPTION = "--genesis";

  private static Map<String, Future<ClusterIdentity>> identitiesByPath = Map.of();

  private GenesisPreloader() {}

  static void startReading(List<String> arguments) {
    List<String> words =
        arguments.stream()
            .flatMap(argument -> List.of(argument.split("(?<=^" + OPTION + ")=", 2)).stream())
            .toList();
    int index = words.indexOf(OPTION) + 1;
    // A pipe could not be read again after a failure.
    if (index > 0 && index < words.size() && new File(words.get(index)).isFile()) {
      File file = new File(words.get(index));
      FutureTask<ClusterIdentity> task = new FutureTask<>(() -> readIdentity(file.toPath()));
      identitiesByPath = Map.of(file.getPath(), task);
      Thread.ofPlatform().daemon().name("cordon-genesis-preloader").start(task);
    }
  }

  /** Returns null if {@code file} was not read. The caller's own attempt then reports any error. */
  static @Nullable ClusterIdentity findIdentity(Path file) {
    try {
      return identitiesByPath.get(file.toString()) instanceof Future<ClusterIdentity> task
          ? task.get()
          : null;
    } catch (ExecutionException e) {
      // A class whose initialization failed would not report the cause again.
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      return null;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return null;
    }
  }

  private static ClusterIdentity readIdentity(Path file) throws IOException {
    return StartupCache.findCache() instanceof StartupCache cache
        ? cache.readIdentityWithEpochs(file)
        : ClusterFiles.readIdentityWithEpochs(file);
  }
}
