package io.cordon.setup;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.DelegateKeys;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.ServiceVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A description of a cluster from which a genesis file is built. Setters return this spec. */
public final class ClusterSpec {
  /**
   * One host.
   *
   * @param capacity 0 selects three times the host's even share of the replicas
   * @param publicKey null if {@code init} generates the key
   */
  public record HostSpec(
      String name,
      String domain,
      Endpoint endpoint,
      int capacity,
      @Nullable ByteString publicKey) {}

  /** One client. Its public key is null if {@code init} generates the key. */
  public record ClientSpec(
      String name,
      List<Role> roles,
      List<String> serviceRoles,
      int rateLimit,
      @Nullable ByteString publicKey) {
    public ClientSpec(
        String name, List<Role> roles, int rateLimit, @Nullable ByteString publicKey) {
      this(name, roles, List.of(), rateLimit, publicKey);
    }
  }

  public static final String DEFAULT_SERVICE_NAME = "prescriptions";

  /**
   * Unless they are set, {@code checkpoint_interval_ms} follows the genesis's shards, and {@code
   * round_interval_ms} its domains.
   */
  public static final Parameters DEFAULT_PARAMETERS =
      Limits.DEFAULT_PARAMETERS.toBuilder()
          .clearCheckpointIntervalMs()
          .clearRoundIntervalMs()
          .build();

  /** The parameters that a spec can set. All are integers. */
  public static final List<FieldDescriptor> PARAMETER_FIELDS =
      Parameters.getDescriptor().getFields().stream()
          .filter(field -> field.getNumber() != Parameters.PROOF_FREE_COPIES_FIELD_NUMBER)
          .toList();

  static final String LOOPBACK_ADDRESS = "127.0.0.1";
  static final int DEFAULT_PORT = 7400;
  private static final int MAX_LOOPBACK_ROUND_INTERVAL_MS = 200;

  String name = "local";
  String seed = "";
  ServiceSpec service =
      new ServiceSpec(
          ServiceVersion.newBuilder()
              .setName(DEFAULT_SERVICE_NAME)
              .setRevision(PrescriptionService.REVISION)
              .build(),
          null);
  private boolean hasExplicitService;
  boolean needsChangefeedClient;
  Parameters parameters = DEFAULT_PARAMETERS;
  int objectCount;

  /** 0 selects the default, which follows from the hosts. */
  int shardCount;

  List<Integer> replicaCounts = List.of();
  List<String> pinnedDomains = List.of();
  List<ByteString> initialStateRoots = List.of();
  List<ByteString> initialShardRoots = List.of();
  long minLogTimeMs;
  long confirmedTimeMs;
  List<ByteString> retiredKeys = List.of();

  /** 0 selects 1 for a domain of fewer than 3 hosts, and otherwise 3. */
  int standbyCount;

  final Map<String, Integer> standbyCountsByDomain = new HashMap<>();
  final Map<String, String> sitesByDomain = new HashMap<>();

  /** Domains are numbered in the order of their first hosts. */
  final List<HostSpec> hosts = new ArrayList<>();

  final List<ClientSpec> clients = new ArrayList<>();

  /** If not empty, these replace {@link #clients} and the auditor. Element i has id i. */
  List<Client> restoredClients = List.of();

  /** Whether the spec sets the following fields, or they have their defaults. */
  boolean hasOperators;

  int operatorCount = 3;
  int operatorThreshold = 2;

  /** If not empty, these replace the generated operator keys. */
  List<ByteString> operatorPublicKeys = List.of();

  DelegateKeys responders = DelegateKeys.getDefaultInstance();
  DelegateKeys registrars = DelegateKeys.getDefaultInstance();

  /** Only a trial cluster on this machine generates a responder key. */
  boolean generatesResponder;

  ClusterSpec() {}

  /**
   * Describes a cluster on this machine whose clients can register and dispense.
   *
   * @param replicaCounts group sizes, repeated over the objects
   */
  public static ClusterSpec createLoopback(
      int domainCount,
      int hostsPerDomain,
      int objectCount,
      List<Integer> replicaCounts,
      int clientCount) {
    ClusterSpec spec = new ClusterSpec();
    spec.objectCount = objectCount;
    spec.replicaCounts = List.copyOf(replicaCounts);
    spec.addLoopbackHosts(domainCount, hostsPerDomain, DEFAULT_PORT);
    spec.addClients(
        "client",
        clientCount,
        Client.newBuilder().addRoles(Role.ROLE_REGISTER).addRoles(Role.ROLE_DISPENSE).build(),
        0);
    spec.parameters = computeLoopbackParameters(domainCount, hostsPerDomain);
    spec.generatesResponder = true;
    return spec;
  }

  /**
   * Slows the rounds of a cluster that shares this machine, so that the log alone does not use all
   * its cores: in each round, every standby processes a block of every domain.
   */
  private static Parameters computeLoopbackParameters(int domainCount, int hostsPerDomain) {
    // A follower costs about half as much as a validator, because it verifies no signatures.
    int blockCount = domainCount * domainCount * (hostsPerDomain < 3 ? 1 : 2);
    int intervalMs =
        Math.clamp(
            blockCount / Runtime.getRuntime().availableProcessors(),
            Limits.getDefaultRoundIntervalMs(domainCount),
            MAX_LOOPBACK_ROUND_INTERVAL_MS);
    return DEFAULT_PARAMETERS.toBuilder()
        .setRoundIntervalMs(intervalMs)
        .setIdleRoundIntervalMs(
            Math.max(intervalMs, Limits.DEFAULT_PARAMETERS.getIdleRoundIntervalMs()))
        .build();
  }

  public ClusterSpec setSite(String domainName, String site) {
    sitesByDomain.put(domainName, site);
    return this;
  }

  public ClusterSpec setShardCount(int count) {
    checkCount("shards", count, objectCount);
    shardCount = count;
    return this;
  }

  public ClusterSpec setPinnedDomains(List<String> domainNames) {
    pinnedDomains = List.copyOf(domainNames);
    return this;
  }

  /** Bounds the first log time, so that wrong clocks on hosts expire no initial record. */
  public ClusterSpec setStartTime(long minLogTimeMs, long confirmedTimeMs) {
    this.minLogTimeMs = minLogTimeMs;
    this.confirmedTimeMs = confirmedTimeMs;
    return this;
  }

  /** Sets the root of each object's state at height 0, by object index. */
  public ClusterSpec setInitialStateRoots(List<ByteString> roots) {
    if (roots.size() != objectCount) {
      throw new IllegalArgumentException(
          "there are %d initial state roots for %d objects".formatted(roots.size(), objectCount));
    }
    initialStateRoots = List.copyOf(roots);
    return this;
  }

  /** Sets the root of each shard's state at height 0, for a genesis file that lists shards. */
  public ClusterSpec setInitialShardRoots(List<ByteString> roots) {
    initialShardRoots = List.copyOf(roots);
    return this;
  }

  public Parameters getParameters() {
    return parameters;
  }

  public ClusterSpec setParameters(Parameters newParameters) {
    parameters = newParameters;
    return this;
  }

  /** Sets the number of standbys of every domain: 1, 3 or 5, or 0 for the default. */
  public ClusterSpec setStandbyCount(int count) {
    standbyCount = count;
    return this;
  }

  /** Sets the requests per second that one host accepts from each client. */
  public ClusterSpec setClientRateLimit(int rateLimit) {
    clients.replaceAll(
        client ->
            new ClientSpec(
                client.name(),
                client.roles(),
                client.serviceRoles(),
                rateLimit,
                client.publicKey()));
    return this;
  }

  /** Sets each host's endpoint from its domain index and its index within the domain. */
  public ClusterSpec setEndpoints(BiFunction<Integer, Integer, Endpoint> getEndpoint) {
    List<String> domainNames = getDomainNames();
    int[] hostCounts = new int[domainNames.size()];
    hosts.replaceAll(
        host -> {
          int domain = domainNames.indexOf(host.domain());
          Endpoint endpoint = getEndpoint.apply(domain, hostCounts[domain]++);
          return new HostSpec(
              host.name(), host.domain(), endpoint, host.capacity(), host.publicKey());
        });
    return this;
  }

  /** Puts the hosts on 127.0.0.1, with two consecutive ports each from {@code basePort}. */
  public ClusterSpec setLoopbackPorts(int basePort) {
    Iterator<Integer> ports = IntStream.iterate(basePort, port -> port + 1).iterator();
    return setEndpoints((_, _) -> new Endpoint(LOOPBACK_ADDRESS, ports.next(), ports.next()));
  }

  public ServiceSpec getService() {
    return service;
  }

  public ClusterSpec setService(ServiceSpec newService) {
    service = newService;
    hasExplicitService = true;
    return this;
  }

  public boolean hasExplicitService() {
    return hasExplicitService;
  }

  /** Returns whether a host or an operator brings a key, which is then not generated. */
  public boolean hasPublicKeys() {
    return !operatorPublicKeys.isEmpty()
        || hosts.stream().anyMatch(host -> host.publicKey() != null);
  }

  public int getObjectCount() {
    return objectCount;
  }

  /** Enrols clients named {@code backup} and {@code changefeed}, unless others have those roles. */
  public ClusterSpec addMaintenanceClients() {
    if (clients.stream().noneMatch(client -> client.roles().contains(Role.ROLE_BACKUP))) {
      clients.add(new ClientSpec(GenesisBuilder.BACKUP_NAME, List.of(Role.ROLE_BACKUP), 0, null));
    }
    needsChangefeedClient =
        clients.stream()
            .noneMatch(
                client ->
                    client.roles().contains(Role.ROLE_CHANGEFEED)
                        || GenesisBuilder.CHANGEFEED_NAME.equals(client.name()));
    return this;
  }

  /**
   * Uses another cluster's clients, because stored data names clients by id. Unused ids are
   * revoked.
   */
  public ClusterSpec setRestoredClients(NavigableMap<Integer, Client> clientsById) {
    checkCount("highest client id + 1", clientsById.lastKey() + 1, 2 * GenesisBuilder.MAX_CLIENTS);
    restoredClients =
        IntStream.rangeClosed(0, clientsById.lastKey())
            .mapToObj(
                id ->
                    clientsById.getOrDefault(
                        id, Client.newBuilder().setId(id).setRevoked(true).build()))
            .toList();
    return this;
  }

  public int getHostCount() {
    return hosts.size();
  }

  List<String> getDomainNames() {
    return hosts.stream().map(HostSpec::domain).distinct().toList();
  }

  void addLoopbackHosts(int domainCount, int hostsPerDomain, int basePort) {
    checkCount("domain count", domainCount, Limits.MAX_DOMAINS);
    checkCount("hosts per domain", hostsPerDomain, Limits.MAX_HOSTS / domainCount);
    for (int domain = 0; domain < domainCount; domain++) {
      String domainName = "d%02d".formatted(domain);
      for (int index = 0; index < hostsPerDomain; index++) {
        Endpoint unset = new Endpoint(LOOPBACK_ADDRESS, 0, 0);
        hosts.add(
            new HostSpec("%s-h%02d".formatted(domainName, index), domainName, unset, 0, null));
      }
    }
    setLoopbackPorts(basePort);
  }

  void addClients(String namePrefix, int count, Client template, int rateLimit) {
    checkCount("client count", count, GenesisBuilder.MAX_CLIENTS - clients.size());
    for (int i = 0; i < count; i++) {
      clients.add(
          new ClientSpec(
              "%s-%04d".formatted(namePrefix, i),
              template.getRolesList(),
              template.getServiceRolesList(),
              rateLimit,
              null));
    }
  }

  static void checkCount(String description, int count, int max) {
    if (count < 1 || count > max) {
      throw new IllegalArgumentException(
          "%s is %d, expected 1 to %d".formatted(description, count, max));
    }
  }
}
