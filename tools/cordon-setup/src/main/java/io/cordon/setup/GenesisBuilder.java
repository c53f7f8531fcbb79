package io.cordon.setup;

import com.google.protobuf.ByteString;
import io.cordon.cluster.operator.GenesisValidator;
import io.cordon.cluster.state.RequiredHolders;
import io.cordon.protocol.Copies;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.ObjectSpec;
import io.cordon.protocol.proto.OperatorPolicy;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.ShardSpec;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a spec into a valid genesis, and generates the keys that the spec does not supply. */
public final class GenesisBuilder {
  static final String BACKUP_NAME = "backup";
  static final String CHANGEFEED_NAME = "changefeed";
  static final int MAX_CLIENTS = 200_000;
  static final String AUDITOR_NAME = "auditor";

  /** Leaves room for the loss of a third of the domains and for candidates. */
  private static final int CAPACITY_FACTOR = 3;

  private static final int MIN_CAPACITY = 8;
  private static final int DEFAULT_STANDBY_COUNT = 3;

  /** A genesis, and the generated private keys by their public keys. */
  public record GeneratedGenesis(Genesis genesis, Map<ByteString, ByteString> privateKeys) {}

  private final ClusterSpec spec;
  private final List<String> domainNames;
  private final Map<ByteString, ByteString> privateKeys = new HashMap<>();

  private GenesisBuilder(ClusterSpec spec) {
    this.spec = spec;
    domainNames = spec.getDomainNames();
  }

  /**
   * Builds the genesis. Its seed depends only on the spec's name and seed, so {@code plan} shows
   * the placement that {@code init} creates. Its last client is the auditor.
   *
   * @throws IllegalArgumentException if the spec does not describe a valid cluster
   */
  public static GeneratedGenesis buildGenesis(ClusterSpec spec) {
    GenesisBuilder builder = new GenesisBuilder(spec);
    ByteString seedText = ByteString.copyFromUtf8(spec.name + "\n" + spec.seed);
    List<ObjectSpec> objects = builder.buildObjects();
    Membership membership = builder.buildMembership();
    List<ObjectSet> shards = builder.listShards(objects, membership);
    Parameters parameters = builder.buildParameters(shards.size());
    Genesis genesis =
        builder
            .createWithDelegates()
            .setFormatVersion(Limits.GENESIS_FORMAT_VERSION)
            .setName(spec.name)
            .setMinLogTimeMs(spec.minLogTimeMs)
            .setConfirmedTimeMs(spec.confirmedTimeMs)
            .addAllRetiredKeys(spec.retiredKeys)
            .setSeed(Digests.computeDigest(Purpose.PLACEMENT, seedText))
            .setParameters(parameters)
            .setMembership(builder.addDefaultCapacities(membership, parameters, objects, shards))
            .addAllShards(builder.buildShardSpecs(shards))
            .addAllObjects(objects)
            .addAllClients(builder.buildClients())
            .setOperators(builder.buildOperators())
            .setService(spec.service.version())
            .setNonce(spec.restoredClients.isEmpty() ? ByteString.EMPTY : generateNonce())
            .build();
    try {
      GenesisValidator.validateGenesis(genesis);
      RequiredHolders.validateCapacity(genesis);
    } catch (InvalidMessageException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    spec.service.validateSettings();
    return new GeneratedGenesis(genesis, builder.privateKeys);
  }

  private Genesis.Builder createWithDelegates() {
    Genesis.Builder genesis = Genesis.newBuilder();
    if (spec.generatesResponder) {
      genesis.getRespondersBuilder().addPublicKeys(getOrGenerateKey(null));
    } else if (spec.responders.getPublicKeysCount() > 0) {
      genesis.setResponders(spec.responders);
    }
    return spec.registrars.getPublicKeysCount() > 0
        ? genesis.setRegistrars(spec.registrars)
        : genesis;
  }

  private static ByteString generateNonce() {
    byte[] nonce = new byte[Digests.DIGEST_BYTES];
    new SecureRandom().nextBytes(nonce);
    return ByteString.copyFrom(nonce);
  }

  private List<ObjectSpec> buildObjects() {
    ClusterSpec.checkCount("object count", spec.objectCount, Limits.MAX_OBJECTS);
    ClusterSpec.checkCount("number of group sizes", spec.replicaCounts.size(), Limits.MAX_OBJECTS);
    for (int replicaCount : spec.replicaCounts) {
      ClusterSpec.checkCount(
          "with " + domainNames.size() + " domains, the replica count",
          replicaCount,
          Math.min(domainNames.size(), Limits.MAX_REPLICA_COUNT));
    }
    List<Integer> pinnedDomains = spec.pinnedDomains.stream().map(this::findDomain).toList();
    return IntStream.range(0, spec.objectCount)
        .mapToObj(
            object ->
                ObjectSpec.newBuilder()
                    .setReplicaCount(spec.replicaCounts.get(object % spec.replicaCounts.size()))
                    .addAllPinnedDomains(pinnedDomains)
                    .setInitialStateRoot(
                        spec.initialStateRoots.isEmpty()
                            ? ByteString.EMPTY
                            : spec.initialStateRoots.get(object))
                    .build())
        .toList();
  }

  private List<ObjectSet> listShards(List<ObjectSpec> objects, Membership membership) {
    ShardLayout layout = new ShardLayout(objects);
    return layout.listShards(
        spec.shardCount > 0
            ? spec.shardCount
            : layout.getDefaultShardCount(
                new Roster(membership),
                spec.parameters.toBuilder().setProofFreeCopies(true).build()));
  }

  private List<ShardSpec> buildShardSpecs(List<ObjectSet> shards) {
    if (shards.size() == spec.objectCount) {
      return List.of();
    }
    List<ByteString> roots = spec.initialShardRoots;
    if (!roots.isEmpty() && roots.size() != shards.size()) {
      throw new IllegalArgumentException(
          "there are %d initial state roots for %d shards".formatted(roots.size(), shards.size()));
    }
    return IntStream.range(0, shards.size())
        .mapToObj(
            shard ->
                ShardSpec.newBuilder()
                    .addAllObjectRanges(shards.get(shard).encodeRanges())
                    .setInitialStateRoot(roots.isEmpty() ? ByteString.EMPTY : roots.get(shard))
                    .build())
        .toList();
  }

  private Parameters buildParameters(int shardCount) {
    Parameters.Builder parameters =
        spec.parameters.toBuilder().setProofFreeCopies(shardCount < spec.objectCount);
    if (parameters.getRoundIntervalMs() == 0) {
      parameters.setRoundIntervalMs(Limits.getDefaultRoundIntervalMs(domainNames.size()));
    }
    if (parameters.getCheckpointIntervalMs() == 0) {
      parameters.setCheckpointIntervalMs(
          Limits.createDefaultParameters(shardCount).getCheckpointIntervalMs());
    }
    return parameters.build();
  }

  /** A capacity counts objects. The default is a multiple of the largest shard. */
  private Membership addDefaultCapacities(
      Membership membership,
      Parameters parameters,
      List<ObjectSpec> objects,
      List<ObjectSet> shards) {
    int copyCount =
        shards.stream()
            .map(shard -> objects.get(shard.getFirstObject()).getReplicaCount())
            .mapToInt(count -> Copies.getCopyCount(parameters, domainNames.size(), count))
            .sum();
    int maxObjectCount = shards.stream().mapToInt(ObjectSet::getObjectCount).max().orElseThrow();
    Roster roster = new Roster(membership);
    Membership.Builder result = membership.toBuilder();
    for (Host.Builder host : result.getHostsBuilderList()) {
      int domainShare =
          objects.getFirst().getPinnedDomainsList().contains(host.getDomain())
              ? shards.size()
              : Math.ceilDiv(copyCount, domainNames.size());
      int hostCount = roster.getActiveHosts(host.getDomain()).size();
      if (host.getCapacity() == 0) {
        host.setCapacity(
            maxObjectCount
                * Math.max(MIN_CAPACITY, Math.ceilDiv(CAPACITY_FACTOR * domainShare, hostCount)));
      }
    }
    return result.build();
  }

  private Membership buildMembership() {
    Membership.Builder membership = Membership.newBuilder();
    for (int domain = 0; domain < domainNames.size(); domain++) {
      String name = domainNames.get(domain);
      List<ClusterSpec.HostSpec> hosts =
          spec.hosts.stream().filter(host -> host.domain().equals(name)).toList();
      int firstHost = membership.getHostsCount();
      int standbyCount = getStandbyCount(name, hosts.size());
      membership.addDomains(
          Domain.newBuilder()
              .setName(name)
              .setSite(spec.sitesByDomain.getOrDefault(name, ""))
              .addAllStandbys(
                  IntStream.range(firstHost, firstHost + standbyCount).boxed().toList()));
      for (ClusterSpec.HostSpec host : hosts) {
        membership.addHosts(
            Host.newBuilder()
                .setName(host.name())
                .setDomain(domain)
                .setPublicKey(getOrGenerateKey(host.publicKey()))
                .setAddress(host.endpoint().address())
                .setPort(host.endpoint().port())
                .setHttpPort(host.endpoint().httpPort())
                .setCapacity(host.capacity()));
      }
    }
    return membership.build();
  }

  static int getDefaultStandbyCount(int hostCount) {
    return hostCount < DEFAULT_STANDBY_COUNT ? 1 : DEFAULT_STANDBY_COUNT;
  }

  private int getStandbyCount(String domainName, int hostCount) {
    int count = spec.standbyCountsByDomain.getOrDefault(domainName, spec.standbyCount);
    if (count == 0) {
      return getDefaultStandbyCount(hostCount);
    }
    if (count < 0 || count > hostCount) {
      throw new IllegalArgumentException(
          "domain %s has %d hosts, so it cannot have %d standbys"
              .formatted(domainName, hostCount, count));
    }
    return count;
  }

  private List<Client> buildClients() {
    if (!spec.restoredClients.isEmpty()) {
      return spec.restoredClients;
    }
    List<ClusterSpec.ClientSpec> specs = new ArrayList<>(spec.clients);
    specs.add(new ClusterSpec.ClientSpec(AUDITOR_NAME, List.of(Role.ROLE_AUDIT), 0, null));
    if (spec.needsChangefeedClient) {
      specs.add(
          new ClusterSpec.ClientSpec(CHANGEFEED_NAME, List.of(Role.ROLE_CHANGEFEED), 0, null));
    }
    Set<String> names = new HashSet<>();
    List<Client> clients = new ArrayList<>();
    for (ClusterSpec.ClientSpec client : specs) {
      if (!names.add(client.name())) {
        throw new IllegalArgumentException("client name " + client.name() + " is already in use");
      }
      clients.add(
          Client.newBuilder()
              .setId(clients.size())
              .setName(client.name())
              .setPublicKey(getOrGenerateKey(client.publicKey()))
              .addAllRoles(client.roles())
              .addAllServiceRoles(client.serviceRoles())
              .setRateLimit(client.rateLimit())
              .build());
    }
    return clients;
  }

  private OperatorPolicy buildOperators() {
    OperatorPolicy.Builder policy =
        OperatorPolicy.newBuilder()
            .setThreshold(spec.operatorThreshold)
            .addAllPublicKeys(spec.operatorPublicKeys);
    while (policy.getPublicKeysCount() < spec.operatorCount) {
      policy.addPublicKeys(getOrGenerateKey(null));
    }
    return policy.build();
  }

  private int findDomain(String name) {
    int domain = domainNames.indexOf(name.toLowerCase(Locale.ROOT));
    if (domain < 0) {
      throw new IllegalArgumentException("pinned domain " + name + " does not exist");
    }
    return domain;
  }

  private ByteString getOrGenerateKey(@Nullable ByteString suppliedPublicKey) {
    if (suppliedPublicKey != null) {
      return suppliedPublicKey;
    }
    ByteString privateKey = Ed25519.generatePrivateKey();
    ByteString publicKey = Ed25519.INSTANCE.derivePublicKey(privateKey);
    privateKeys.put(publicKey, privateKey);
    return publicKey;
  }
}
