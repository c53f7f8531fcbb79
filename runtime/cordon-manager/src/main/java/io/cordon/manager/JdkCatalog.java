package io.cordon.manager;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import io.cordon.manager.serviceprocess.Jdk;
import io.cordon.protocol.crypto.Digests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the JDK that a service version names: the installed one, or a subdirectory of the directory
 * of jars. See journal/bugs/jdk-builds-differ.md.
 */
final class JdkCatalog {
  private static final Logger LOG = LoggerFactory.getLogger(JdkCatalog.class);

  /** The copy must not compete for the disk with a manager that is catching up after its start. */
  private static final Duration COPY_DELAY = Duration.ofMinutes(1);

  private final @Nullable Path directory;
  private final boolean signsResults;
  private final Map<List<ByteString>, Jdk.Selector> selectorsByDigests = new ConcurrentHashMap<>();
  private final Set<String> loggedReasons = ConcurrentHashMap.newKeySet();
  private final Set<ByteString> copiedDigests = ConcurrentHashMap.newKeySet();

  /** Unless {@code signsResults}, the installed JDK substitutes for a missing one. */
  JdkCatalog(@Nullable Path directory, boolean signsResults) {
    this.directory = directory;
    this.signsResults = signsResults;
  }

  /** Returns the same selector for equal {@code digests}. */
  Jdk.Selector getSelector(List<ByteString> digests) {
    return digests.isEmpty()
        ? Jdk.Selector.INSTALLED
        : selectorsByDigests.computeIfAbsent(digests, _ -> () -> selectJdk(digests));
  }

  /** Returns the JDKs by digest, the installed one first. */
  Map<ByteString, Jdk> listJdks() {
    List<Path> homes = new ArrayList<>(List.of(ChildJvms.getJavaHome()));
    if (directory != null && Files.isDirectory(directory)) {
      try (Stream<Path> files = Files.list(directory)) {
        files.filter(JdkCopies::isCompleteJdk).sorted().forEach(homes::add);
      } catch (IOException e) {
        logOnce(e.toString(), "cannot list the JDKs");
      }
    }
    Map<ByteString, Jdk> jdksByDigest = new LinkedHashMap<>();
    for (Path home : homes) {
      try {
        Jdk jdk = Jdk.readJdk(home);
        jdksByDigest.putIfAbsent(jdk.computeDigest(), jdk);
      } catch (IOException e) {
        logOnce(e.toString(), "ignoring a JDK");
      }
    }
    return jdksByDigest;
  }

  private Jdk selectJdk(List<ByteString> digests) throws IOException {
    Map<ByteString, Jdk> jdksByDigest = listJdks();
    for (Map.Entry<ByteString, Jdk> entry : jdksByDigest.entrySet()) {
      if (digests.contains(entry.getKey())) {
        retainJdk(entry.getKey(), entry.getValue());
        return entry.getValue();
      }
    }
    String reason =
        "the service version needs a JDK whose %s has the SHA-256 %s, but this host has %s; unpack that JDK in %s"
            .formatted(
                Jdk.IMAGE_PATH,
                digests.stream().map(Digests::formatHex).collect(joining(" or ")),
                jdksByDigest.keySet().stream().map(Digests::formatHex).collect(joining(" and ")),
                directory == null ? ServiceCatalog.DIRECTORY_NAME : directory);
    if (signsResults) {
      logOnce(reason, "executing no request, because another JDK can give other results");
      throw new IOException(reason);
    }
    logOnce(reason, "running the jar on another JDK, which can give other results");
    return Jdk.readInstalledJdk();
  }

  /** An update of the installed JDK must not remove the build that a service version names. */
  private void retainJdk(ByteString digest, Jdk jdk) {
    if (signsResults
        && directory instanceof Path parent
        && jdk.home().equals(ChildJvms.getJavaHome())
        && copiedDigests.add(digest)) {
      Thread.ofPlatform().name("cordon-jdk-copy").daemon().start(() -> copyJdk(jdk, parent));
    }
  }

  private void copyJdk(Jdk jdk, Path parent) {
    while (true) {
      try {
        Thread.sleep(COPY_DELAY);
        JdkCopies.copyJdk(jdk, parent);
        return;
      } catch (IOException e) {
        logOnce(e.toString(), "cannot copy the JDK, so its update would stop this host's replicas");
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        return;
      }
    }
  }

  private void logOnce(String reason, String message) {
    if (loggedReasons.add(reason)) {
      LOG.atWarn().addKeyValue("reason", reason).log(message);
    }
  }
}
