package io.cordon.cli.setup;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.OperatorPolicy;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;

/**
 * The hosts, operators and group sizes of a cluster after its exclusions and operator changes.
 *
 * @param replicaCounts by object index
 */
public record CertifiedSpec(
    Genesis genesis, Roster roster, OperatorPolicy operators, List<Integer> replicaCounts) {
  /** Returns a spec that keeps every current key. Excluded domains are left out. */
  public String formatYaml() {
    Map<String, Object> spec = new LinkedHashMap<>();
    spec.put("name", genesis.getName());
    spec.put("objects", genesis.getObjectsCount());
    spec.put(
        "replicas",
        Set.copyOf(replicaCounts).size() == 1 ? replicaCounts.getFirst() : replicaCounts);
    spec.put(
        "pinned_domains",
        genesis.getObjects(0).getPinnedDomainsList().stream()
            .filter(roster::isActiveDomain)
            .map(domain -> roster.getDomain(domain).getName())
            .toList());
    spec.put("operators", describeOperators());
    spec.put("parameters", describeParameters());
    spec.put("domains", roster.getActiveDomains().stream().map(this::describeDomain).toList());
    DumperOptions options = new DumperOptions();
    options.setSplitLines(false);
    return "# For 'cordon restore cluster', which takes the clients and the service from the backup.\n"
        + new Yaml(options).dump(spec);
  }

  /** Refuses a spec that would trust a host or operator key again after the cluster retired it. */
  public void checkNoRetiredKey(ClusterSpec spec) {
    Set<ByteString> retiredKeys = new HashSet<>(genesis.getOperators().getPublicKeysList());
    operators.getPublicKeysList().forEach(retiredKeys::remove);
    for (int host = 0; host < roster.getHostCount(); host++) {
      if (!roster.isActiveHost(host)) {
        retiredKeys.add(roster.getHost(host).getPublicKey());
      }
    }
    List<String> owners = new ArrayList<>();
    spec.hosts.stream()
        .filter(host -> retiredKeys.contains(host.publicKey()))
        .forEach(host -> owners.add("host " + host.name()));
    for (int index = 0; index < spec.operatorPublicKeys.size(); index++) {
      if (retiredKeys.contains(spec.operatorPublicKeys.get(index))) {
        owners.add("operator " + index);
      }
    }
    if (!owners.isEmpty()) {
      throw new IllegalArgumentException(
          "the spec has keys that the cluster rotated, removed or excluded: "
              + String.join(", ", owners)
              + "; 'cordon spec export' writes the current spec");
    }
  }

  /** A backup does not list every retired operator key, so any difference could revive one. */
  public void checkSameOperators(ClusterSpec spec) {
    if (!spec.operatorPublicKeys.isEmpty()
        && (spec.operatorThreshold != operators.getThreshold()
            || !Set.copyOf(spec.operatorPublicKeys)
                .equals(Set.copyOf(operators.getPublicKeysList())))) {
      throw new IllegalArgumentException(
          "the spec's operator keys or threshold differ from the backup's; 'cordon spec export' writes the current spec, and --new-operators confirms newer ones");
    }
  }

  private Map<String, Object> describeOperators() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("threshold", operators.getThreshold());
    fields.put(
        "public_keys",
        operators.getPublicKeysList().stream().map(CertifiedSpec::formatKey).toList());
    return fields;
  }

  private Map<String, Object> describeParameters() {
    Map<String, Object> fields = new LinkedHashMap<>();
    genesis
        .getParameters()
        .getAllFields()
        .forEach((field, value) -> fields.put(field.getName(), value));
    // The only parameter for which 0 differs from the default.
    fields.put("spare_count", genesis.getParameters().getSpareCount());
    return fields;
  }

  private Map<String, Object> describeDomain(int domain) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("name", roster.getDomain(domain).getName());
    fields.put("standbys", roster.getStandbys(domain).size());
    fields.put(
        "hosts",
        Stream.concat(roster.getStandbys(domain).stream(), roster.getActiveHosts(domain).stream())
            .distinct()
            .map(host -> describeHost(roster.getHost(host)))
            .toList());
    return fields;
  }

  private static Map<String, Object> describeHost(Host host) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("name", host.getName());
    fields.put("address", host.getAddress());
    fields.put("port", host.getPort());
    fields.put("http_port", host.getHttpPort());
    fields.put("capacity", host.getCapacity());
    fields.put("public_key", formatKey(host.getPublicKey()));
    return fields;
  }

  private static String formatKey(ByteString key) {
    return Base64.getEncoder().encodeToString(key.toByteArray());
  }
}
