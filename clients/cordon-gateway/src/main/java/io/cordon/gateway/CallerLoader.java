package io.cordon.gateway;

import io.cordon.gateway.CallerFiles.Content;
import io.cordon.protocol.ClusterIdentity;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link Callers} equal to their files. An unusable file disables only its own caller. It is
 * not thread-safe.
 */
public final class CallerLoader {
  /** Absent tokens are created concurrently, so that the file system combines their syncs. */
  private static final int TOKEN_THREAD_COUNT = 8;

  /**
   * The last read of one caller's files. With an error, {@code content} is from an earlier read.
   *
   * @param lastTokens those of the last read without an error
   */
  private record Entry(
      List<FileVersion> versions,
      @Nullable Content content,
      @Nullable String error,
      List<String> lastTokens) {}

  private final ClusterIdentity cluster;
  private final Callers callers = new Callers();
  private Map<CallerFiles, Entry> entries = Map.of();

  public CallerLoader(ClusterIdentity cluster) {
    this.cluster = cluster;
  }

  /** Returns the same instance each time. */
  public Callers getCallers() {
    return callers;
  }

  /**
   * Replaces the callers with those of {@code listing}.
   *
   * @param readsUnchangedFiles false skips the callers whose files have the same attributes as
   *     before
   */
  public void loadCallers(List<CallerFiles> listing, boolean readsUnchangedFiles) {
    Map<CallerFiles, Entry> newEntries = new LinkedHashMap<>();
    Map<CallerFiles, CompletableFuture<Entry>> reads = new LinkedHashMap<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(TOKEN_THREAD_COUNT)) {
      listing.forEach(files -> reads.put(files, startRead(files, readsUnchangedFiles, executor)));
    }
    reads.forEach((files, read) -> newEntries.put(files, read.join()));
    if (newEntries.equals(entries)) {
      return;
    }
    entries = newEntries;
    List<String> errors = new ArrayList<>();
    for (Entry entry : entries.values()) {
      if (entry.error() != null) {
        errors.add(entry.error());
      }
    }
    callers.replaceCallers(
        indexCredentials("token", Content::tokens, errors),
        indexCredentials("certificate", Content::certificates, errors),
        errors);
  }

  private CompletableFuture<Entry> startRead(
      CallerFiles files, boolean readsUnchangedFiles, Executor executor) {
    // The versions precede the content, so a concurrent write causes another read.
    List<FileVersion> versions = files.readVersions();
    Entry previous = entries.getOrDefault(files, new Entry(List.of(), null, null, List.of()));
    if (!readsUnchangedFiles
        && previous.error() == null
        && previous.versions().equals(versions)
        && !versions.contains(FileVersion.ABSENT)) {
      return CompletableFuture.completedFuture(previous);
    }
    return CompletableFuture.supplyAsync(
        () -> readEntry(files, versions, previous),
        versions.contains(FileVersion.ABSENT) ? executor : Runnable::run);
  }

  private Entry readEntry(CallerFiles files, List<FileVersion> versions, Entry previous) {
    try {
      Content content = files.readContent(cluster);
      files.checkSeparateTokens(previous.lastTokens(), content.tokens());
      return new Entry(versions, content, null, content.tokens());
    } catch (IOException e) {
      // A file may be partly written, so only a second failure in a row disables the caller.
      return new Entry(
          versions,
          previous.error() == null ? previous.content() : null,
          String.valueOf(e.getMessage()),
          previous.lastTokens());
    }
  }

  /** Omits a credential that two callers share, because either could then act as the other. */
  private <T> Map<T, Caller> indexCredentials(
      String kind, Function<Content, List<T>> listCredentials, List<String> errors) {
    Map<T, Caller> callersByCredential = new HashMap<>();
    Map<T, CallerFiles> firstHolders = new HashMap<>();
    entries.forEach(
        (files, entry) -> {
          if (!(entry.content() instanceof Content content)) {
            return;
          }
          for (T credential : listCredentials.apply(content)) {
            if (firstHolders.putIfAbsent(credential, files) instanceof CallerFiles other) {
              callersByCredential.remove(credential);
              errors.add(
                  "%s and %s share a %s, so it is not accepted"
                      .formatted(other.keyFile(), files.keyFile(), kind));
            } else {
              callersByCredential.put(credential, content.caller());
            }
          }
        });
    return callersByCredential;
  }
}
