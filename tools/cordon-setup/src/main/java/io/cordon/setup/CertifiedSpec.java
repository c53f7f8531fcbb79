package io.cordon.setup;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Delegates;
import io.cordon.protocol.InitialShard;
import io.cordon.protocol.Limits;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Delegate;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.ObjectSpec;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorPolicy;
import io.cordon.protocol.proto.ServiceVersion;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;

/**
 * The hosts, operators and group sizes of a cluster after its exclusions and operator changes.
 *
 * @param replicaCounts the sizes that operators have set, by object index
 * @param pendingExclusions the domains that are proven faulty, and active only because f are
 *     excluded
 */
public record CertifiedSpec(
    Genesis genesis,
    Roster roster,
    OperatorPolicy operators,
    List<Delegate> delegates,
    List<ByteString> formerOperatorKeys,
    ServiceVersion service,
    List<Integer> replicaCounts,
    List<Integer> pendingExclusions) {
  /**
   * Returns a spec that keeps every current key. Excluded domains are left out, and no group is
   * larger than the number of remaining domains. {@code jarFile} is the service's jar, or null for
   * a built-in service.
   */
  public String formatYaml(@Nullable Path jarFile) {
    Map<String, Object> spec = new LinkedHashMap<>();
    spec.put("name", genesis.getName());
    spec.put("objects", genesis.getObjectsCount());
    int domainCount = listTrustedDomains().size();
    List<Integer> counts =
        replicaCounts.stream().map(count -> Math.min(count, domainCount)).toList();
    // A cluster from before shards never chose their number, so its successor gets the default.
    if (ProtocolFeature.SHARDS.isEnabled(genesis.getFormatVersion())) {
      spec.put("shards", Math.max(countInitialShards(), Set.copyOf(counts).size()));
    }
    spec.put("replicas", Set.copyOf(counts).size() == 1 ? counts.getFirst() : counts);
    spec.put(
        "pinned_domains",
        genesis.getObjects(0).getPinnedDomainsList().stream()
            .filter(listTrustedDomains()::contains)
            .map(domain -> roster.getDomain(domain).getName())
            .toList());
    spec.put("operators", describeOperators());
    for (Delegate.Scope scope :
        List.of(Delegate.Scope.SCOPE_RESPONDER, Delegate.Scope.SCOPE_REGISTRAR)) {
      List<ByteString> keys = Delegates.listKeys(delegates, scope);
      if (!keys.isEmpty()) {
        spec.put(
            Delegates.formatScope(scope) + "s",
            keys.stream().map(CertifiedSpec::formatKey).toList());
      }
    }
    spec.put("service", describeService(jarFile));
    spec.put("parameters", describeParameters());
    spec.put("domains", listTrustedDomains().stream().map(this::describeDomain).toList());
    DumperOptions options = new DumperOptions();
    options.setSplitLines(false);
    return "# For 'cordon restore cluster', which takes the clients and the service from the backup.\n"
        + new Yaml(options).dump(spec);
  }

  /** Returns the group sizes after the applied operator changes in {@code records}. */
  public static List<Integer> computeReplicaCounts(
      Genesis genesis, List<ManagementRecord> records) {
    List<Integer> counts =
        new ArrayList<>(
            genesis.getObjectsList().stream().map(ObjectSpec::getReplicaCount).toList());
    records.stream()
        .map(ManagementRecord::getOperatorChange)
        .filter(outcome -> outcome.getError().isEmpty())
        .flatMap(outcome -> outcome.getChange().getChange().getActionsList().stream())
        .filter(OperatorAction::hasSetReplicaCount)
        .map(OperatorAction::getSetReplicaCount)
        .forEachOrdered(action -> counts.set(action.getObject(), action.getReplicaCount()));
    return counts;
  }

  /** Returns the domains that are not removed, not excluded and not about to be. */
  public List<Integer> listTrustedDomains() {
    return roster.getActiveDomains().stream()
        .filter(domain -> !pendingExclusions.contains(domain))
        .toList();
  }

  public CertifiedKeys collectKeys() {
    Set<ByteString> retiredKeys = new LinkedHashSet<>(genesis.getOperators().getPublicKeysList());
    operators.getPublicKeysList().forEach(retiredKeys::remove);
    retiredKeys.addAll(genesis.getRetiredKeysList());
    retiredKeys.addAll(formerOperatorKeys);
    for (int host = 0; host < roster.getHostCount(); host++) {
      if (!roster.isActiveHost(host) || pendingExclusions.contains(roster.getDomainOf(host))) {
        retiredKeys.add(roster.getHost(host).getPublicKey());
      }
    }
    return new CertifiedKeys(operators, retiredKeys);
  }

  private Map<String, Object> describeOperators() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("threshold", operators.getThreshold());
    fields.put(
        "public_keys",
        operators.getPublicKeysList().stream().map(CertifiedSpec::formatKey).toList());
    return fields;
  }

  private Map<String, Object> describeService(@Nullable Path jarFile) {
    Map<String, String> settings = new LinkedHashMap<>();
    service
        .getSettingsList()
        .forEach(setting -> settings.put(setting.getName(), setting.getValue()));
    Map<String, Object> fields =
        new TreeMap<>(Map.of("name", service.getName(), "settings", settings));
    if (jarFile != null) {
      fields.put("jar", jarFile.toAbsolutePath().toString());
      if (service.getJdkDigestsCount() > 0) {
        fields.put(
            "jdk_digests", service.getJdkDigestsList().stream().map(Digests::formatHex).toList());
      }
    }
    return fields;
  }

  private Map<String, Object> describeParameters() {
    Map<String, Object> fields = new LinkedHashMap<>();
    genesis
        .getParameters()
        .getAllFields()
        .forEach((field, value) -> fields.put(field.getName(), value));
    fields.remove("spare_count");
    // These follow the successor's shards.
    fields.remove("proof_free_copies");
    fields.remove(
        "checkpoint_interval_ms",
        Limits.createDefaultParameters(countInitialShards()).getCheckpointIntervalMs());
    return fields;
  }

  private int countInitialShards() {
    return InitialShard.listShards(genesis).size();
  }

  private Map<String, Object> describeDomain(int domain) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("name", roster.getDomain(domain).getName());
    if (!roster.getDomain(domain).getSite().isEmpty()) {
      fields.put("site", roster.getDomain(domain).getSite());
    }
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
