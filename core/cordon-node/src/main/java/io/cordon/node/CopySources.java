package io.cordon.node;

import io.cordon.protocol.EpochChain;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;

/** The current and former standbys, which may have a copy of one item that this host lacks. */
final class CopySources {
  private final BitSet hostsWithoutCopy = new BitSet();

  /** All current standbys can lack the same item. */
  static int chooseSource(EpochChain chain, RandomGenerator random) {
    List<Integer> domains = chain.getRoster().getActiveDomains();
    List<Integer> hosts =
        chain.listStandbysOfAllEpochs(domains.get(random.nextInt(domains.size())));
    return hosts.get(random.nextInt(hosts.size()));
  }

  void recordMissingCopy(int host) {
    hostsWithoutCopy.set(host);
  }

  /**
   * Returns whether every source has answered that it lacks the item, so that waiting saves
   * nothing.
   */
  boolean isLost(EpochChain chain) {
    return chain.getRoster().getActiveDomains().stream()
        .flatMap(domain -> chain.listStandbysOfAllEpochs(domain).stream())
        .allMatch(hostsWithoutCopy::get);
  }
}
