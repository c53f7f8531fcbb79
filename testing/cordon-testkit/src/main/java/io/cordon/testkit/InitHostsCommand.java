package io.cordon.testkit;

import io.cordon.protocol.files.TextFiles;
import io.cordon.setup.ClusterDirectory;
import io.cordon.setup.ClusterInitializer;
import io.cordon.setup.ClusterSpec;
import io.cordon.setup.Endpoint;
import io.cordon.setup.GenesisBuilder;
import io.cordon.setup.ServiceSpec;
import io.cordon.testkit.files.InputException;
import io.cordon.testkit.preload.Preload;
import io.cordon.testkit.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init-hosts",
    description = "Create a preloaded test cluster from a list of addresses.",
    sortOptions = false)
final class InitHostsCommand implements Callable<Integer> {
  private static final Pattern ADDRESS = Pattern.compile("([\\w.-]+)(?::(\\d{1,5}))?");
  private static final int DEFAULT_PORT = 7400;
  private static final int MAX_FILE_BYTES = 1 << 20;

  @Option(
      names = "--hosts",
      required = true,
      paramLabel = "FILE",
      description = "One ADDRESS or ADDRESS:PORT a line. The port after it serves HTTP.")
  Path hostFile;

  @Option(
      names = "--hosts-per-domain",
      required = true,
      paramLabel = "N",
      description = "Consecutive lines that form one domain.")
  int hostsPerDomain;

  @Option(
      names = "--replicas",
      required = true,
      split = ",",
      paramLabel = "N",
      description = "Group size. Objects cycle through a list such as 5,6,7.")
  List<Integer> replicaCounts;

  @Option(names = "--shards", paramLabel = "N", description = "Default: as for cordon init.")
  @Nullable Integer shardCount;

  @Option(
      names = "--sites",
      paramLabel = "N",
      description = "Label N consecutive runs of domains as the sites s0, s1 and so on.")
  int siteCount;

  @Option(
      names = "--preload",
      required = true,
      paramLabel = "DIR",
      description = "The output of generate-preload, which sets the objects and clients.")
  Path preloadDirectory;

  @Option(
      names = "--pin-domain",
      paramLabel = "NAME",
      description = "Give this domain a replica of every object.")
  List<String> pinnedDomains = new ArrayList<>();

  @Option(
      names = "--service-jar",
      paramLabel = "FILE",
      description = "Run the prescription service from this jar. Default: the built-in service.")
  @Nullable Path serviceJar;

  @Option(
      names = "--parameter",
      paramLabel = "NAME=VALUE",
      description = "Override a genesis parameter, such as round_interval_ms=25.")
  Map<String, Integer> parameters = new LinkedHashMap<>();

  @Mixin DirectoryOptions outputDirectory;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    InputException.requireAtLeast("--hosts-per-domain", hostsPerDomain, 1);
    List<Endpoint> endpoints = readEndpoints();
    if (endpoints.size() % hostsPerDomain != 0) {
      throw new InputException(
          "%s has %d hosts, not a multiple of --hosts-per-domain %d"
              .formatted(hostFile, endpoints.size(), hostsPerDomain));
    }
    Preload preload = Preload.readPreload(preloadDirectory);
    try {
      ClusterSpec spec =
          ClusterSpec.createLoopback(
              endpoints.size() / hostsPerDomain,
              hostsPerDomain,
              preload.stateRoots().size(),
              replicaCounts,
              preload.population().pharmacyCount());
      spec.setEndpoints((domain, host) -> endpoints.get(domain * hostsPerDomain + host))
          .addMaintenanceClients()
          .setPinnedDomains(pinnedDomains)
          .setParameters(Scenario.overrideParameters(ClusterSpec.DEFAULT_PARAMETERS, parameters));
      if (shardCount != null) {
        spec.setShardCount(shardCount);
      }
      if (serviceJar != null) {
        spec.setService(ServiceSpec.readJar(serviceJar));
      }
      labelSites(spec, endpoints.size() / hostsPerDomain);
      spec.setInitialShardRoots(
          preload.computeShardRoots(GenesisBuilder.buildGenesis(spec).genesis()));
      spec.setInitialStateRoots(preload.parseStateRoots());
      ClusterDirectory directory = ClusterInitializer.initializeCluster(spec, outputDirectory.path);
      output.printProgress(
          "wrote " + endpoints.size() + " hosts to " + directory.getHostsDirectory());
    } catch (IllegalArgumentException e) {
      throw new InputException("the cluster is not valid: " + e.getMessage());
    }
    return 0;
  }

  private void labelSites(ClusterSpec spec, int domainCount) {
    if (siteCount < 0 || siteCount > domainCount) {
      throw new InputException(
          "--sites must be from 0 to the number of domains (%d), got %d"
              .formatted(domainCount, siteCount));
    }
    for (int domain = 0; siteCount > 0 && domain < domainCount; domain++) {
      spec.setSite("d%02d".formatted(domain), "s" + domain * siteCount / domainCount);
    }
  }

  private List<Endpoint> readEndpoints() throws IOException {
    List<String> lines = TextFiles.readText(hostFile, MAX_FILE_BYTES).lines().toList();
    List<Endpoint> endpoints = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      Matcher matcher = ADDRESS.matcher(lines.get(index).strip());
      if (matcher.matches()) {
        int port = matcher.group(2) == null ? DEFAULT_PORT : Integer.parseInt(matcher.group(2));
        endpoints.add(new Endpoint(matcher.group(1), port, port + 1));
      } else if (!lines.get(index).isBlank()) {
        throw new InputException(
            hostFile + " line " + (index + 1) + ": expected ADDRESS or ADDRESS:PORT");
      }
    }
    return endpoints;
  }
}
