package io.cordon.cluster.operator;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.Placement;
import io.cordon.protocol.ClientRoles;
import io.cordon.protocol.Delegates;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.PayloadLimits;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.SignatureScheme;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Delegate;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.ObjectSpec;
import io.cordon.protocol.proto.OperatorPolicy;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.ServiceSetting;
import io.cordon.protocol.proto.ServiceVersion;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** Checks a genesis, and the parts of it that operators can change. A failure names its reason. */
public final class GenesisValidator {
  static final int MAX_OPERATOR_KEYS = 16;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
  private static final int MAX_PORT = 65_535;
  private static final int MAX_TEXT_LENGTH = 255;

  private GenesisValidator() {}

  /** Checks everything, including that the hosts have the capacity for every replica. */
  public static void validateGenesis(Genesis genesis) throws InvalidMessageException {
    checkRange(
        "format_version",
        genesis.getFormatVersion(),
        Limits.MIN_GENESIS_FORMAT_VERSION,
        Limits.GENESIS_FORMAT_VERSION);
    checkRange("seed length", genesis.getSeed().size(), 1, MAX_TEXT_LENGTH);
    checkRange("membership epoch", genesis.getMembership().getEpoch(), 0, 0);
    validateParameters(genesis.getParameters());
    validateEntryCounts(genesis.getMembership());
    validateMembership(genesis.getMembership());
    validateOperators(genesis.getOperators());
    List<Delegate> delegates = Delegates.listInitialDelegates(genesis);
    validateDelegates(delegates);
    if (!ProtocolFeature.DELEGATES.isEnabled(genesis.getFormatVersion())) {
      checkRange("count of responders and registrars", delegates.size(), 0, 0);
    }
    validateService(genesis.getService());
    if (genesis.getFormatVersion() < 3) {
      checkRange("service containment_version", genesis.getService().getContainmentVersion(), 0, 0);
    }
    checkRange("object count", genesis.getObjectsCount(), 1, Limits.MAX_OBJECTS);
    Roster roster = new Roster(genesis.getMembership());
    for (int object = 0; object < genesis.getObjectsCount(); object++) {
      validateObject(roster, object, genesis.getObjects(object));
    }
    ShardValidator.validateShards(genesis);
    for (int id = 0; id < genesis.getClientsCount(); id++) {
      checkRange("id of the client at index " + id, genesis.getClients(id).getId(), id, id);
      validateClient(genesis.getClients(id));
      checkRange(
          "client " + id + " previous_public_key length",
          genesis.getClients(id).getPreviousPublicKey().size(),
          0,
          0);
    }
    Placement.createPlacement(genesis);
  }

  /** Counts removed domains and hosts too. */
  static void validateEntryCounts(Membership membership) throws InvalidMessageException {
    checkRange("domain count", membership.getDomainsCount(), 1, Limits.MAX_DOMAINS);
    checkRange("host count", membership.getHostsCount(), 1, Limits.MAX_HOSTS);
  }

  public static void validateMembership(Membership membership) throws InvalidMessageException {
    checkRange(
        "domain count",
        membership.getDomainsList().stream().filter(domain -> !domain.getRemoved()).count(),
        0,
        Limits.MAX_DOMAINS);
    checkRange(
        "host count",
        membership.getHostsList().stream().filter(host -> !host.getRemoved()).count(),
        0,
        Limits.MAX_HOSTS);
    checkRange(
        "byte count of the membership with its removed entries",
        membership.getSerializedSize(),
        0,
        Limits.MAX_MEMBERSHIP_BYTES);
    Set<String> names = new HashSet<>();
    Set<ByteString> publicKeys = new HashSet<>();
    for (Host host : membership.getHostsList()) {
      checkName("host", host.getName(), host.getRemoved(), names);
      String subject = "host " + host.getName() + " ";
      checkRange(subject + "domain", host.getDomain(), 0, membership.getDomainsCount() - 1);
      checkKey(subject + "public_key", host.getPublicKey(), publicKeys);
      checkRange(subject + "address length", host.getAddress().length(), 0, MAX_TEXT_LENGTH);
      checkRange(subject + "port", host.getPort(), 0, MAX_PORT);
      checkRange(subject + "http_port", host.getHttpPort(), 0, MAX_PORT);
      checkRange(subject + "capacity", host.getCapacity(), 0, Integer.MAX_VALUE);
    }
    Roster roster = new Roster(membership);
    checkRange("active domain count", roster.getActiveDomains().size(), 1, Limits.MAX_DOMAINS);
    for (Domain domain : membership.getDomainsList()) {
      checkRange("site length", domain.getSiteBytes().size(), 0, Limits.MAX_SITE_BYTES);
      checkName("domain", domain.getName(), domain.getRemoved(), names);
    }
    for (int domain : roster.getActiveDomains()) {
      validateStandbys(roster, domain);
    }
  }

  public static void validateOperators(OperatorPolicy policy) throws InvalidMessageException {
    checkRange("operator key count", policy.getPublicKeysCount(), 1, MAX_OPERATOR_KEYS);
    checkRange("operator threshold", policy.getThreshold(), 1, policy.getPublicKeysCount());
    Set<ByteString> publicKeys = new HashSet<>();
    for (ByteString publicKey : policy.getPublicKeysList()) {
      checkKey("operator key " + publicKeys.size(), publicKey, publicKeys);
    }
  }

  static void validateDelegates(List<Delegate> delegates) throws InvalidMessageException {
    Set<ByteString> publicKeys = new HashSet<>();
    for (Delegate delegate : delegates) {
      String subject = Delegates.formatScope(delegate.getScope()) + " key";
      checkKey("a " + subject, delegate.getPublicKey(), publicKeys);
      checkRange(
          subject + " count",
          Delegates.listKeys(delegates, delegate.getScope()).size(),
          0,
          Delegates.MAX_KEYS_PER_SCOPE);
    }
  }

  static void validateService(ServiceVersion service) throws InvalidMessageException {
    checkRange("service name length", service.getName().length(), 1, MAX_TEXT_LENGTH);
    checkOptionalDigest("service jar_digest", service.getJarDigest());
    checkRange(
        "service jdk_digests count", service.getJdkDigestsCount(), 0, Limits.MAX_JDK_DIGESTS);
    for (ByteString digest : service.getJdkDigestsList()) {
      checkRange("service jdk_digests length", digest.size(), 32, 32);
    }
    ClientRoles.checkServiceRoles(
        "the service", service.getRolesList(), ClientRoles.MAX_DECLARED_ROLES);
    Set<String> names = new HashSet<>();
    for (ServiceSetting setting : service.getSettingsList()) {
      if (!names.add(setting.getName())) {
        throw new InvalidMessageException("service setting %s occurs twice", setting.getName());
      }
    }
  }

  static void validateClient(Client client) throws InvalidMessageException {
    String subject = "client " + client.getId() + " ";
    checkRange(subject + "id", client.getId(), 0, Integer.MAX_VALUE);
    checkRange(subject + "name length", client.getName().length(), 0, MAX_TEXT_LENGTH);
    checkRange(subject + "rate_limit", client.getRateLimit(), 0, Integer.MAX_VALUE);
    if (!client.getRevoked()) {
      checkKey(subject + "public_key", client.getPublicKey(), new HashSet<>());
    }
    if (!client.getPreviousPublicKey().isEmpty()) {
      checkKey(subject + "previous_public_key", client.getPreviousPublicKey(), new HashSet<>());
    }
    ClientRoles.checkServiceRoles(
        subject.strip(), client.getServiceRolesList(), ClientRoles.MAX_GRANTED_ROLES);
    for (Role role : client.getRolesList()) {
      if (role == Role.ROLE_UNSPECIFIED || role == Role.UNRECOGNIZED) {
        throw new InvalidMessageException("client %d has an unknown role", client.getId());
      }
    }
  }

  static void validateReplicaCount(Roster roster, int object, int replicaCount)
      throws InvalidMessageException {
    checkRange("replica_count of object " + object, replicaCount, 1, Limits.MAX_REPLICA_COUNT);
    if (replicaCount > roster.getActiveDomains().size()) {
      throw new InvalidMessageException(
          "object %d has replica_count %d, but there are only %d domains",
          object, replicaCount, roster.getActiveDomains().size());
    }
  }

  private static void validateParameters(Parameters parameters) throws InvalidMessageException {
    int limit = Integer.MAX_VALUE;
    checkRange("round_interval_ms", parameters.getRoundIntervalMs(), 1, limit);
    checkRange(
        "idle_round_interval_ms",
        parameters.getIdleRoundIntervalMs(),
        parameters.getRoundIntervalMs(),
        limit);
    // An idle round must not look like a log stall, nor exceed the cap on active time increments.
    checkRange(
        "suspicion_timeout_ms",
        parameters.getSuspicionTimeoutMs(),
        8L * parameters.getIdleRoundIntervalMs(),
        limit);
    checkRange(
        "grace_period_ms",
        parameters.getGracePeriodMs(),
        parameters.getSuspicionTimeoutMs(),
        limit);
    checkRange("spare_count", parameters.getSpareCount(), 0, 1);
    checkRange("copy_count", parameters.getCopyCount(), 0, Limits.MAX_DOMAINS);
    if (parameters.getBlockPayloadBytes() != 0) {
      checkRange(
          "block_payload_bytes",
          parameters.getBlockPayloadBytes(),
          PayloadLimits.MIN_CONFIGURED_BYTES,
          PayloadLimits.MAX_CONFIGURED_BYTES);
    }
    checkRange("purgatory_ms", parameters.getPurgatoryMs(), 1, limit);
    checkRange("checkpoint_interval_ms", parameters.getCheckpointIntervalMs(), 1, limit);
    checkRange("max_request_lifetime_ms", parameters.getMaxRequestLifetimeMs(), 1, limit);
    checkRange("batch_lifetime_ms", parameters.getBatchLifetimeMs(), 1, limit);
    checkRange(
        "view_window_ms",
        parameters.getViewWindowMs(),
        parameters.getCheckpointIntervalMs(),
        limit);
  }

  private static void validateObject(Roster roster, int object, ObjectSpec spec)
      throws InvalidMessageException {
    validateReplicaCount(roster, object, spec.getReplicaCount());
    checkOptionalDigest("initial_state_root of object " + object, spec.getInitialStateRoot());
    Set<Integer> pinnedDomains = new HashSet<>();
    for (int domain : spec.getPinnedDomainsList()) {
      if (!roster.isActiveDomain(domain) || !pinnedDomains.add(domain)) {
        throw new InvalidMessageException(
            "pinned domain %d of object %d is unknown or repeated", domain, object);
      }
    }
  }

  private static void validateStandbys(Roster roster, int domain) throws InvalidMessageException {
    String name = roster.getDomain(domain).getName();
    List<Integer> standbys = roster.getStandbys(domain);
    if (standbys.size() % 2 == 0 || standbys.size() > 5) {
      throw new InvalidMessageException(
          "domain %s has %d standbys, expected 1, 3 or 5", name, standbys.size());
    }
    Set<Integer> seenHosts = new HashSet<>();
    for (int host : standbys) {
      if (!roster.getActiveHosts(domain).contains(host) || !seenHosts.add(host)) {
        throw new InvalidMessageException(
            "standby %s of domain %s is repeated, removed or not in that domain",
            roster.isKnownHost(host) ? roster.getHost(host).getName() : String.valueOf(host), name);
      }
    }
  }

  static void checkName(String kind, String name, boolean removed, Set<String> usedNames)
      throws InvalidMessageException {
    if (!NAME.matcher(name).matches()) {
      throw new InvalidMessageException(
          "%s name '%s' must be 1 to 64 letters, digits, '.', '_' or '-', starting with a letter or digit",
          kind, name);
    }
    if (!removed && !usedNames.add(name.toLowerCase(Locale.ROOT))) {
      throw new InvalidMessageException(
          "%s name %s is already used by a host or domain", kind, name);
    }
  }

  private static void checkKey(String field, ByteString publicKey, Set<ByteString> usedKeys)
      throws InvalidMessageException {
    checkRange(
        field + " length", publicKey.size(), SignatureScheme.KEY_BYTES, SignatureScheme.KEY_BYTES);
    if (!usedKeys.add(publicKey)) {
      throw new InvalidMessageException("%s has been used before", field);
    }
  }

  private static void checkOptionalDigest(String field, ByteString digest)
      throws InvalidMessageException {
    if (!digest.isEmpty()) {
      checkRange(field + " length", digest.size(), Digests.DIGEST_BYTES, Digests.DIGEST_BYTES);
    }
  }

  private static void checkRange(String field, long value, long minimum, long maximum)
      throws InvalidMessageException {
    if (value < minimum || value > maximum) {
      String expected = minimum == maximum ? String.valueOf(minimum) : minimum + " to " + maximum;
      throw new InvalidMessageException("%s is %d, expected %s", field, value, expected);
    }
  }
}
