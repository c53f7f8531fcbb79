package io.cordon.testkit.scenario;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Cuts groups of addresses from all others, clients included, by dropping packets with nftables.
 */
final class PacketFilter {
  /** The addresses of one {@code partition} fault, which still reach each other. */
  record Partition(SortedSet<String> addresses, boolean oneWay) {}

  private final List<Partition> partitions = new ArrayList<>();
  private final int httpPort;

  private PacketFilter(int httpPort) {
    this.httpPort = httpPort;
  }

  /** Refuses to run anywhere but in the scenario's own namespace. */
  static PacketFilter createFilter(int httpPort) throws IOException, InterruptedException {
    if (!NetworkNamespace.isPrivate()) {
      throw new IOException(
          "partition faults need the private network namespace that the scenario command creates");
    }
    NetworkNamespace.enableLoopback();
    PacketFilter filter = new PacketFilter(httpPort);
    filter.applyRules();
    return filter;
  }

  void partitionAddresses(List<String> addresses, boolean oneWay)
      throws IOException, InterruptedException {
    removeAddresses(addresses);
    partitions.add(new Partition(new TreeSet<>(addresses), oneWay));
    applyRules();
  }

  void unblockAddresses(List<String> addresses) throws IOException, InterruptedException {
    removeAddresses(addresses);
    applyRules();
  }

  private void removeAddresses(List<String> addresses) {
    partitions.forEach(partition -> partition.addresses().removeAll(addresses));
    partitions.removeIf(partition -> partition.addresses().isEmpty());
  }

  private void applyRules() throws IOException, InterruptedException {
    SystemCommands.runCommand(
        List.of(SystemCommands.findProgram("nft", "nftables"), "-f", "-"),
        formatRules(partitions, httpPort));
  }

  /**
   * Returns a script that replaces the rules atomically. They drop on input, so that a sender sees
   * silence and not an error.
   */
  static String formatRules(List<Partition> partitions, int httpPort) {
    List<String> rules = new ArrayList<>();
    rules.add("tcp sport " + httpPort + " accept");
    rules.add("tcp dport " + httpPort + " accept");
    for (Partition partition : partitions) {
      String set = "{ " + String.join(", ", partition.addresses()) + " }";
      String outbound = "ip saddr " + set + " ip daddr != " + set;
      if (partition.oneWay()) {
        // Bare acknowledgements (80 bytes at most) must pass, or TCP would stall both directions.
        rules.add(outbound + " tcp flags & psh == psh drop");
        rules.add(outbound + " ip length > 80 drop");
      } else {
        rules.add(outbound + " drop");
        rules.add("ip daddr " + set + " ip saddr != " + set + " drop");
      }
    }
    return """
        add table ip cordon
        add chain ip cordon input { type filter hook input priority 0; }
        flush chain ip cordon input
        """
        + rules.stream()
            .map(rule -> "add rule ip cordon input " + rule + "\n")
            .collect(Collectors.joining());
  }
}
