package io.cordon.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.cluster.state.RequiredHolders;
import io.cordon.gateway.Json;
import io.cordon.manager.ClusterFiles;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Role;
import io.cordon.setup.ClusterDirectory;
import io.cordon.setup.ClusterSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The summary of a cluster directory that a command has written. */
final class NewClusterReport {
  private NewClusterReport() {}

  static void printCluster(ClusterDirectory directory, OutputOptions output) throws IOException {
    ClusterIdentity cluster = ClusterFiles.readIdentity(directory.getGenesisFile());
    Roster roster = cluster.getGenesisRoster();
    List<String> warnings = listWarnings(cluster);
    ObjectNode report =
        Json.createObject()
            .put("cluster_id", Digests.formatHex(cluster.getClusterId()))
            .put("genesis", directory.getGenesisFile().toString())
            .put("domain_count", roster.getDomainCount())
            .put("host_count", roster.getHostCount())
            .put("object_count", cluster.getObjectCount())
            .put("shard_count", cluster.getInitialShards().size())
            .put("max_faulty_domains", roster.getMaxFaulty())
            .set("warnings", Json.convertToTree(warnings));
    List<String> lines = new ArrayList<>();
    lines.add(
        "Wrote %s: %d domains (f = %d), %d hosts, %d objects in %d shards."
            .formatted(
                directory.getRoot(),
                roster.getDomainCount(),
                roster.getMaxFaulty(),
                roster.getHostCount(),
                cluster.getObjectCount(),
                cluster.getInitialShards().size()));
    lines.add("Cluster id: " + report.path("cluster_id").asText());
    warnings.forEach(warning -> lines.add("Warning: " + warning));
    output.printReport(report, lines);
  }

  private static List<String> listWarnings(ClusterIdentity cluster) {
    Genesis genesis = cluster.getGenesis();
    List<String> warnings = new ArrayList<>();
    if (cluster.getGenesisRoster().getMaxFaulty() == 0) {
      warnings.add("with fewer than 4 domains, no domain may fail or be compromised");
    }
    RequiredHolders.describeWaiver(genesis).ifPresent(warnings::add);
    int domainCount = cluster.getGenesisRoster().getDomainCount();
    if (genesis.getObjectsList().stream().anyMatch(o -> o.getReplicaCount() == domainCount)) {
      warnings.add("a group spans every domain, so a lost domain's replica cannot be replaced");
    }
    if (genesis.getService().getName().equals(ClusterSpec.DEFAULT_SERVICE_NAME)
        && genesis.getClientsList().stream()
            .noneMatch(c -> c.getRolesList().contains(Role.ROLE_REGISTER))) {
      warnings.add("no client has the register role");
    }
    return warnings;
  }
}
