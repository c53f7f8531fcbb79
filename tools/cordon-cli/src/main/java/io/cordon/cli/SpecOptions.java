package io.cordon.cli;

import io.cordon.protocol.files.InvalidFileException;
import io.cordon.setup.ClusterSpec;
import io.cordon.setup.SpecReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a cluster: a spec file, or counts for a cluster on loopback. */
final class SpecOptions {
  @Option(names = "--spec", paramLabel = "FILE", description = "The cluster's YAML spec.")
  @Nullable Path specFile;

  @Option(
      names = "--domains",
      paramLabel = "N",
      description = "Without --spec: domains on loopback.")
  @Nullable Integer domainCount;

  @Option(names = "--hosts-per-domain", paramLabel = "N", description = "Default: 1.")
  @Nullable Integer hostsPerDomain;

  @Option(names = "--objects", paramLabel = "N", description = "Default: 8.")
  @Nullable Integer objectCount;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "The number of shards, also with --spec. Default: follows from the hosts.")
  @Nullable Integer shardCount;

  @Option(
      names = "--replicas",
      split = ",",
      paramLabel = "N",
      description = "Group size; objects cycle through a list such as 5,6,7. Default: 5.")
  @Nullable List<Integer> replicaCounts;

  @Option(names = "--clients", paramLabel = "N", description = "Client keys. Default: 1.")
  @Nullable Integer clientCount;

  @Option(
      names = "--standbys",
      paramLabel = "N",
      description = "1, 3 or 5 for each domain. Default: 3, or 1 with fewer than 3 hosts.")
  @Nullable Integer standbyCount;

  @Option(
      names = "--pin-domain",
      paramLabel = "NAME",
      description = "Give this domain a replica of every object.")
  @Nullable List<String> pinnedDomains;

  boolean hasCountOptions() {
    return Stream.of(
            domainCount,
            hostsPerDomain,
            objectCount,
            replicaCounts,
            clientCount,
            standbyCount,
            pinnedDomains)
        .anyMatch(Objects::nonNull);
  }

  ClusterSpec readSpec(boolean readsService) throws InvalidFileException {
    ClusterSpec spec = readFileOrCounts(readsService);
    return shardCount == null ? spec : spec.setShardCount(shardCount);
  }

  private ClusterSpec readFileOrCounts(boolean readsService) throws InvalidFileException {
    if (specFile != null) {
      if (hasCountOptions()) {
        throw new IllegalArgumentException("--spec cannot be combined with the count options");
      }
      return SpecReader.readSpec(specFile, readsService);
    }
    if (domainCount == null) {
      throw new IllegalArgumentException("either --spec or --domains is required");
    }
    return ClusterSpec.createLoopback(
            domainCount,
            Objects.requireNonNullElse(hostsPerDomain, 1),
            Objects.requireNonNullElse(objectCount, 8),
            Objects.requireNonNullElse(replicaCounts, List.of(5)),
            Objects.requireNonNullElse(clientCount, 1))
        .setStandbyCount(Objects.requireNonNullElse(standbyCount, 0))
        .setPinnedDomains(Objects.requireNonNullElse(pinnedDomains, List.of()));
  }
}
