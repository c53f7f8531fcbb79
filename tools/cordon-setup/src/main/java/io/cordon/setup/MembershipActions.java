package io.cordon.setup;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Roster;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.AddHost;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.OperatorChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Translates the host and domain entries of a change file, and checks them against the membership.
 */
final class MembershipActions {
  private final OperatorChange.Builder change;
  private final Map<String, AddHost> hostsByName = new TreeMap<>();
  private final Map<String, List<String>> standbysByDomain = new TreeMap<>();
  private final Set<String> excludedDomains = new HashSet<>();
  private final Set<ByteString> usedKeys = new HashSet<>();
  private int defaultCapacity;

  MembershipActions(Roster roster, OperatorChange.Builder change) {
    this.change = change;
    for (Host host : roster.getMembership().getHostsList()) {
      usedKeys.add(host.getPublicKey());
      if (!host.getRemoved()) {
        hostsByName.put(
            host.getName(),
            AddHost.newBuilder()
                .setDomain(roster.getDomain(host.getDomain()).getName())
                .setHost(host.toBuilder().clearDomain())
                .build());
        defaultCapacity = Math.max(defaultCapacity, host.getCapacity());
      }
    }
    for (Domain domain : roster.getMembership().getDomainsList()) {
      if (!domain.getRemoved()) {
        standbysByDomain.put(
            domain.getName(),
            domain.getStandbysList().stream().map(host -> roster.getHost(host).getName()).toList());
        if (domain.hasExclusion()) {
          excludedDomains.add(domain.getName());
        }
      }
    }
  }

  void addDomain(SpecValue entry) throws InvalidFileException {
    String name = readUnusedName(entry.getField("name"));
    change.addActionsBuilder().setAddDomain(name);
    addHostsAndStandbys(name, entry);
  }

  void removeDomain(SpecValue entry) throws InvalidFileException {
    String name = readDomainName(entry);
    change.addActionsBuilder().setRemoveDomain(name);
    standbysByDomain.remove(name);
    hostsByName.values().removeIf(host -> host.getDomain().equals(name));
  }

  void readmitDomain(SpecValue entry) throws InvalidFileException {
    String name = readDomainName(entry.getField("name"));
    if (!excludedDomains.remove(name)) {
      throw entry.createError("domain " + name + " is not excluded");
    }
    change.addActionsBuilder().setReadmitDomain(name);
    hostsByName.values().removeIf(host -> host.getDomain().equals(name));
    addHostsAndStandbys(name, entry);
  }

  void addHost(SpecValue entry) throws InvalidFileException {
    entry.checkKeys(SpecReader.HOST_KEYS);
    addNewHost(readDomainName(entry.getField("domain")), entry);
  }

  AddHost removeHost(SpecValue entry) throws InvalidFileException {
    AddHost host = hostsByName.remove(entry.getIdentifier());
    if (host == null) {
      throw entry.createError("host " + entry.getIdentifier() + " does not exist");
    }
    change.addActionsBuilder().setRemoveHost(entry.getIdentifier());
    return host;
  }

  /** A host index has one key for ever, so the host is replaced by one with the same settings. */
  void rotateHostKey(SpecValue entry) throws InvalidFileException {
    entry.checkKeys(List.of("host", "public_key"));
    AddHost old = removeHost(entry.getField("host"));
    appendHost(old.getDomain(), old.getHost().toBuilder(), entry);
    List<String> standbys = standbysByDomain.getOrDefault(old.getDomain(), List.of());
    if (standbys.contains(old.getHost().getName())) {
      appendStandbys(old.getDomain(), standbys);
    }
  }

  void moveHost(SpecValue entry) throws InvalidFileException {
    entry.checkKeys(List.of("host", "address", "port", "http_port"));
    String name = entry.getField("host").getIdentifier();
    if (!(hostsByName.remove(name) instanceof AddHost old)) {
      throw entry.createError("host " + name + " does not exist");
    }
    Host.Builder host = old.getHost().toBuilder();
    Endpoint endpoint =
        SpecReader.readHost(old.getDomain(), entry, host.getPort(), host.getCapacity()).endpoint();
    if (entry.findField("port") == null && entry.findField("http_port") == null) {
      endpoint = new Endpoint(endpoint.address(), host.getPort(), host.getHttpPort());
    }
    checkUnusedEndpoint(entry, endpoint);
    host.setAddress(endpoint.address()).setPort(endpoint.port()).setHttpPort(endpoint.httpPort());
    hostsByName.put(name, old.toBuilder().setHost(host).build());
    change
        .addActionsBuilder()
        .getMoveHostBuilder()
        .setHost(name)
        .setAddress(endpoint.address())
        .setPort(endpoint.port())
        .setHttpPort(endpoint.httpPort());
  }

  void setStandbys(SpecValue entry) throws InvalidFileException {
    entry.checkKeys(List.of("domain", "hosts"));
    String domain = readDomainName(entry.getField("domain"));
    List<String> names = new ArrayList<>();
    for (SpecValue host : entry.getField("hosts").getItems()) {
      names.add(host.getIdentifier());
    }
    appendStandbys(domain, names);
  }

  void setSite(SpecValue entry) throws InvalidFileException {
    entry.checkKeys(List.of("domain", "site"));
    for (SpecValue domain : entry.getField("domain").getItems()) {
      appendSite(readDomainName(domain), entry.getField("site"));
    }
  }

  int countActiveDomains() {
    return (int)
        standbysByDomain.keySet().stream().filter(name -> !excludedDomains.contains(name)).count();
  }

  /** Runs after the last action, because one action can repair what another breaks. */
  void checkStandbys(SpecValue actions) throws InvalidFileException {
    for (Map.Entry<String, List<String>> domain : standbysByDomain.entrySet()) {
      List<String> names = domain.getValue();
      long validCount =
          names.stream()
              .distinct()
              .filter(
                  name ->
                      hostsByName.get(name) instanceof AddHost host
                          && host.getDomain().equals(domain.getKey()))
              .count();
      if (!excludedDomains.contains(domain.getKey())
          && (validCount != names.size() || !List.of(1, 3, 5).contains(names.size()))) {
        throw actions.createError(
            "the standbys of domain %s would be %s, expected 1, 3 or 5 of its hosts; use set_standbys"
                .formatted(domain.getKey(), names));
      }
    }
  }

  private void addHostsAndStandbys(String domain, SpecValue entry) throws InvalidFileException {
    entry.checkKeys(List.of("name", "site", "hosts", "standbys"));
    if (entry.findField("site") instanceof SpecValue site) {
      appendSite(domain, site);
    }
    standbysByDomain.put(domain, List.of());
    List<String> names = new ArrayList<>();
    for (SpecValue host : entry.getField("hosts").getItems()) {
      host.checkKeys(SpecReader.HOST_KEYS.subList(1, SpecReader.HOST_KEYS.size()));
      names.add(addNewHost(domain, host));
    }
    if (names.isEmpty()) {
      throw entry.createError("domain " + domain + " has no hosts");
    }
    appendStandbys(
        domain,
        names.subList(
            0,
            entry.getInteger(
                "standbys", 1, names.size(), GenesisBuilder.getDefaultStandbyCount(names.size()))));
  }

  private String addNewHost(String domain, SpecValue entry) throws InvalidFileException {
    ClusterSpec.HostSpec host =
        SpecReader.readHost(domain, entry, ClusterSpec.DEFAULT_PORT, defaultCapacity);
    readUnusedName(SpecValue.createScalar(entry.file(), entry.line(), "name", host.name()));
    Endpoint endpoint = host.endpoint();
    checkUnusedEndpoint(entry, endpoint);
    appendHost(
        domain,
        Host.newBuilder()
            .setName(host.name())
            .setAddress(endpoint.address())
            .setPort(endpoint.port())
            .setHttpPort(endpoint.httpPort())
            .setCapacity(host.capacity()),
        entry);
    return host.name();
  }

  private void checkUnusedEndpoint(SpecValue entry, Endpoint endpoint) throws InvalidFileException {
    if (endpoint.port() == endpoint.httpPort()) {
      throw entry.createError("port and http_port are both " + endpoint.port());
    }
    for (AddHost other : hostsByName.values()) {
      if (other.getHost().getAddress().equals(endpoint.address())
          && !Collections.disjoint(
              List.of(other.getHost().getPort(), other.getHost().getHttpPort()),
              List.of(endpoint.port(), endpoint.httpPort()))) {
        throw entry.createError(
            "host " + other.getHost().getName() + " already uses this address and port");
      }
    }
  }

  private void appendHost(String domain, Host.Builder host, SpecValue entry)
      throws InvalidFileException {
    SpecValue key = entry.getField("public_key");
    if (!usedKeys.add(key.getPublicKey())) {
      throw key.createError("public_key has been used by a host before; generate a new one");
    }
    AddHost action =
        AddHost.newBuilder()
            .setDomain(domain)
            .setHost(host.setPublicKey(key.getPublicKey()))
            .build();
    hostsByName.put(host.getName(), action);
    change.addActionsBuilder().setAddHost(action);
  }

  private void appendSite(String domain, SpecValue site) throws InvalidFileException {
    change.addActionsBuilder().getSetSiteBuilder().setDomain(domain).setSite(site.getLabel());
  }

  private void appendStandbys(String domain, List<String> names) {
    standbysByDomain.put(domain, names);
    change.addActionsBuilder().getSetStandbysBuilder().setDomain(domain).addAllHosts(names);
  }

  private String readDomainName(SpecValue entry) throws InvalidFileException {
    if (!standbysByDomain.containsKey(entry.getIdentifier())) {
      throw entry.createError("domain " + entry.getIdentifier() + " does not exist");
    }
    return entry.getIdentifier();
  }

  private String readUnusedName(SpecValue entry) throws InvalidFileException {
    String name = entry.getIdentifier();
    if (standbysByDomain.containsKey(name) || hostsByName.containsKey(name)) {
      throw entry.createError("name " + name + " is already used by a host or domain");
    }
    return name;
  }
}
