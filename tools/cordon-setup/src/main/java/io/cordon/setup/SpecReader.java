package io.cordon.setup;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.cordon.protocol.ClientRoles;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Quorums;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.DelegateKeys;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.Role;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads {@code cluster.yaml} and its host inventory. Errors name the file, line and cause. */
public final class SpecReader {
  static final int MAX_PORT = 65_535;
  private static final int MAX_OPERATORS = 16;
  private static final int MAX_STANDBYS = 5;
  private static final List<String> ROOT_KEYS =
      List.of(
          "name",
          "seed",
          "objects",
          "shards",
          "replicas",
          "pinned_domains",
          "domains",
          "hosts_per_domain",
          "inventory",
          "standbys",
          "port",
          "capacity",
          "clients",
          "operators",
          "responders",
          "registrars",
          "service",
          "parameters");
  static final List<String> HOST_KEYS =
      List.of("domain", "name", "host", "address", "port", "http_port", "capacity", "public_key");
  private static final List<String> INVENTORY_KEYS =
      Stream.concat(HOST_KEYS.stream(), Stream.of("site")).toList();

  private final ClusterSpec spec = new ClusterSpec();
  private final SpecValue root;
  private final Map<String, Integer> linesByUniqueValue = new HashMap<>();

  private SpecReader(SpecValue root) {
    this.root = root;
  }

  public static ClusterSpec readSpec(Path file) throws InvalidFileException {
    return readSpec(file, /* readsService= */ true);
  }

  /** Unless {@code readsService}, the service is the default, and the spec's jar need not exist. */
  public static ClusterSpec readSpec(Path file, boolean readsService) throws InvalidFileException {
    SpecReader reader = new SpecReader(SpecFiles.readYaml(file));
    reader.root.checkKeys(ROOT_KEYS);
    try {
      reader.readObjects();
      reader.readDomains();
      reader.spec.responders = readDelegateKeys(reader.root.getItems("responders"));
      reader.spec.registrars = readDelegateKeys(reader.root.getItems("registrars"));
      if (readsService) {
        reader.readService();
      }
      reader.readClients(readsService ? reader.spec.service.version().getRolesList() : null);
      reader.readOperators();
      reader.readParameters();
    } catch (IllegalArgumentException e) {
      throw new InvalidFileException(file, String.valueOf(e.getMessage()));
    }
    return reader.spec;
  }

  private void readObjects() throws InvalidFileException {
    SpecValue name = root.findField("name");
    spec.name = name == null ? spec.name : name.getIdentifier();
    SpecValue seed = root.getFields().get("seed");
    spec.seed = seed == null ? spec.seed : seed.getText();
    spec.objectCount = root.getField("objects").getInteger(1, Limits.MAX_OBJECTS);
    spec.shardCount = root.getInteger("shards", 1, spec.objectCount, 0);
    spec.replicaCounts = new ArrayList<>();
    for (SpecValue count : root.getField("replicas").getItems()) {
      spec.replicaCounts.add(
          count.getInteger(1, Limits.MAX_REPLICA_COUNT, ", or a list such as [5, 6, 7]"));
    }
    spec.pinnedDomains = new ArrayList<>();
    for (SpecValue domain : root.getItems("pinned_domains")) {
      spec.pinnedDomains.add(domain.getIdentifier());
    }
  }

  private void readDomains() throws InvalidFileException {
    spec.standbyCount = readStandbyCount(root);
    SpecValue inventory = root.findField("inventory");
    SpecValue domains = inventory == null ? root.getField("domains") : root.findField("domains");
    if (inventory == null && domains != null && domains.isScalar()) {
      spec.addLoopbackHosts(
          domains.getInteger(1, Limits.MAX_DOMAINS, ", or a list of mappings with name and hosts"),
          root.getInteger("hosts_per_domain", 1, Limits.MAX_HOSTS, 1),
          getDefaultPort());
      int capacity = getDefaultCapacity();
      spec.hosts.replaceAll(
          host ->
              new ClusterSpec.HostSpec(
                  host.name(), host.domain(), host.endpoint(), capacity, null));
      return;
    }
    SpecValue hostsPerDomain = root.findField("hosts_per_domain");
    if (hostsPerDomain != null) {
      throw hostsPerDomain.createError("hosts_per_domain applies only if domains is a number");
    }
    if (inventory != null) {
      for (SpecValue row :
          SpecFiles.readCsv(root.file().resolveSibling(inventory.getText()), "domain")) {
        row.checkKeys(INVENTORY_KEYS);
        String domainName = row.getField("domain").getIdentifier();
        addHost(domainName, row);
        readSite(domainName, row);
      }
    }
    for (SpecValue domain : root.getItems("domains")) {
      readDomain(domain);
    }
  }

  private void readDomain(SpecValue domain) throws InvalidFileException {
    domain.checkKeys(List.of("name", "site", "standbys", "hosts"));
    String name = domain.getField("name").getIdentifier();
    checkUnique(domain, "domain " + name);
    readSite(name, domain);
    for (SpecValue host : domain.getItems("hosts")) {
      host.checkKeys(HOST_KEYS.subList(1, HOST_KEYS.size()));
      addHost(name, host);
    }
    if (!spec.getDomainNames().contains(name)) {
      throw domain.createError("domain " + name + " has no hosts");
    }
    if (domain.findField("standbys") != null) {
      spec.standbyCountsByDomain.put(name, readStandbyCount(domain));
    }
  }

  /** One entry of a domain is enough to give its site, and no other may contradict it. */
  private void readSite(String domainName, SpecValue entry) throws InvalidFileException {
    SpecValue field = entry.findField("site");
    if (field == null) {
      return;
    }
    String site = field.getLabel();
    String firstSite = spec.sitesByDomain.putIfAbsent(domainName, site);
    if (firstSite != null && !firstSite.equals(site)) {
      throw field.createError(
          "domain %s has the sites '%s' and '%s', expected one"
              .formatted(domainName, firstSite, site));
    }
  }

  private static int readStandbyCount(SpecValue owner) throws InvalidFileException {
    int count = owner.getInteger("standbys", 1, MAX_STANDBYS, 0);
    if (count > 0 && count % 2 == 0) {
      throw owner.getField("standbys").createError("standbys is " + count + ", expected 1, 3 or 5");
    }
    return count;
  }

  private void addHost(String domainName, SpecValue entry) throws InvalidFileException {
    ClusterSpec.HostSpec host = readHost(domainName, entry, getDefaultPort(), getDefaultCapacity());
    checkUnique(entry, "host " + host.name());
    checkUnique(entry, "port " + host.endpoint().port() + " of " + host.endpoint().address());
    checkUnique(entry, "port " + host.endpoint().httpPort() + " of " + host.endpoint().address());
    if (host.publicKey() != null) {
      checkUnique(entry, "public_key " + entry.getField("public_key").getText());
    }
    spec.hosts.add(host);
  }

  static ClusterSpec.HostSpec readHost(
      String domainName, SpecValue host, int defaultPort, int defaultCapacity)
      throws InvalidFileException {
    String name = host.getField(host.findField("host") != null ? "host" : "name").getIdentifier();
    String address = HostAddresses.readAddress(host.getField("address"));
    int port = host.getInteger("port", 1, MAX_PORT - 1, defaultPort);
    return new ClusterSpec.HostSpec(
        name,
        domainName,
        new Endpoint(address, port, host.getInteger("http_port", 1, MAX_PORT, port + 1)),
        host.getInteger("capacity", 1, Integer.MAX_VALUE, defaultCapacity),
        host.findPublicKey());
  }

  private void readClients(@Nullable List<String> declaredRoles) throws InvalidFileException {
    Client defaults = Client.newBuilder().addRoles(Role.ROLE_DISPENSE).build();
    for (SpecValue client : root.getItems("clients")) {
      if (client.isScalar()) {
        spec.addClients(
            "client",
            client.getInteger(1, GenesisBuilder.MAX_CLIENTS, ", or a mapping such as {name: shop}"),
            defaults,
            0);
        continue;
      }
      client.checkKeys(List.of("name", "count", "roles", "rate_limit", "public_key"));
      String name = client.getField("name").getIdentifier();
      checkUnique(client, "client " + name);
      Client roles = readRoles(client, defaults, declaredRoles);
      int rateLimit = client.getInteger("rate_limit", 1, Integer.MAX_VALUE, 0);
      int count = client.getInteger("count", 1, GenesisBuilder.MAX_CLIENTS, 0);
      if (count == 0) {
        spec.clients.add(
            new ClusterSpec.ClientSpec(
                name,
                roles.getRolesList(),
                roles.getServiceRolesList(),
                rateLimit,
                client.findPublicKey()));
      } else if (client.findPublicKey() == null) {
        spec.addClients(name, count, roles, rateLimit);
      } else {
        throw client.createError("count and public_key exclude each other");
      }
    }
  }

  /**
   * Returns a client that has only the roles of {@code client}, or those of {@code defaults}.
   *
   * @param declaredRoles null if the service is unknown
   */
  static Client readRoles(SpecValue client, Client defaults, @Nullable List<String> declaredRoles)
      throws InvalidFileException {
    List<String> knownNames = new ArrayList<>(ClientRoles.listBuiltInNames());
    knownNames.addAll(declaredRoles == null ? List.of() : declaredRoles);
    Set<String> names = new HashSet<>();
    for (SpecValue role : client.getItems("roles")) {
      // A CSV cell lists all roles in one value.
      for (String text : role.getText().split("[\\s,;|]+", -1)) {
        String name = text.toLowerCase(Locale.ROOT);
        if (!knownNames.contains(name)
            && (declaredRoles != null || !ClientRoles.isServiceRoleName(name))) {
          throw role.createError(
              "role is '%s', expected %s or %s"
                  .formatted(
                      text,
                      String.join(", ", knownNames.subList(0, knownNames.size() - 1)),
                      knownNames.getLast()));
        }
        names.add(name);
      }
    }
    Client.Builder roles = Client.newBuilder();
    (client.findField("roles") == null
            ? ClientRoles.listNames(defaults)
            : knownNames.stream().filter(names::contains).toList())
        .forEach(name -> ClientRoles.addRole(roles, name));
    return roles.build();
  }

  private void readOperators() throws InvalidFileException {
    SpecValue operators = root.findField("operators");
    if (operators == null) {
      return;
    }
    operators.checkKeys(List.of("count", "threshold", "public_keys"));
    List<ByteString> keys = new ArrayList<>();
    for (SpecValue key : operators.getItems("public_keys")) {
      keys.add(key.getPublicKey());
    }
    spec.hasOperators = true;
    spec.operatorPublicKeys = keys;
    int defaultCount = keys.isEmpty() ? spec.operatorCount : keys.size();
    spec.operatorCount =
        operators.getInteger("count", Math.max(1, keys.size()), MAX_OPERATORS, defaultCount);
    spec.operatorThreshold =
        operators.getInteger(
            "threshold", 1, spec.operatorCount, Quorums.getMajority(spec.operatorCount));
  }

  /** An item is a key, or a mapping with {@code public_key} or {@code public_keys}. */
  static DelegateKeys readDelegateKeys(List<SpecValue> items) throws InvalidFileException {
    DelegateKeys.Builder keys = DelegateKeys.newBuilder();
    for (SpecValue item : items) {
      List<SpecValue> values = List.of(item);
      if (!item.isScalar()) {
        item.checkKeys(List.of("public_keys", "public_key"));
        values =
            item.getField(item.findField("public_key") == null ? "public_keys" : "public_key")
                .getItems();
      }
      for (SpecValue value : values) {
        if (keys.getPublicKeysList().contains(value.getPublicKey())) {
          throw value.createError("the key is listed twice");
        }
        keys.addPublicKeys(value.getPublicKey());
      }
    }
    return keys.build();
  }

  private void readService() throws InvalidFileException {
    SpecValue service = root.findField("service");
    if (service == null) {
      return;
    }
    spec.setService(ServiceSpec.readService(service, List.of()));
  }

  private void readParameters() throws InvalidFileException {
    SpecValue parameters = root.findField("parameters");
    if (parameters == null) {
      return;
    }
    List<FieldDescriptor> fields = ClusterSpec.PARAMETER_FIELDS;
    parameters.checkKeys(fields.stream().map(FieldDescriptor::getName).toList());
    Parameters.Builder builder = spec.parameters.toBuilder();
    for (FieldDescriptor field : fields) {
      SpecValue value = parameters.findField(field.getName());
      if (value != null) {
        int minimum = field.getNumber() == Parameters.SPARE_COUNT_FIELD_NUMBER ? 0 : 1;
        builder.setField(field, value.getInteger(minimum, Integer.MAX_VALUE));
      }
    }
    spec.parameters = builder.build();
  }

  private int getDefaultPort() throws InvalidFileException {
    return root.getInteger("port", 1, MAX_PORT - 1, ClusterSpec.DEFAULT_PORT);
  }

  private int getDefaultCapacity() throws InvalidFileException {
    return root.getInteger("capacity", 1, Integer.MAX_VALUE, 0);
  }

  private void checkUnique(SpecValue entry, String description) throws InvalidFileException {
    Integer firstLine = linesByUniqueValue.putIfAbsent(description, entry.line());
    if (firstLine != null) {
      throw entry.createError(description + " is already used on line " + firstLine);
    }
  }
}
