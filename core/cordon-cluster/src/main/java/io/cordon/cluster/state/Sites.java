package io.cordon.cluster.state;

import io.cordon.protocol.Roster;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Spreads domains over the sites of the genesis file. Domains without a label share one site. */
final class Sites {
  private final int[] sitesByDomain;
  private final int siteCount;

  Sites(Roster roster) {
    List<String> labels =
        IntStream.range(0, roster.getDomainCount())
            .mapToObj(domain -> roster.getDomain(domain).getSite())
            .toList();
    List<String> distinctLabels = labels.stream().distinct().toList();
    sitesByDomain = labels.stream().mapToInt(distinctLabels::indexOf).toArray();
    siteCount = distinctLabels.size();
  }

  int getSiteCount() {
    return siteCount;
  }

  /** The genesis file has no label for an added domain, so the sites take those in turn. */
  int getSite(int domain) {
    return domain < sitesByDomain.length ? sitesByDomain[domain] : domain % siteCount;
  }

  /**
   * Returns {@code prefix}, extended to at most {@code maxCount} domains. Each next one is the
   * first of {@code candidates} whose site has the fewest so far.
   */
  List<Integer> extendPrefix(List<Integer> prefix, List<Integer> candidates, int maxCount) {
    List<Integer> domains = new ArrayList<>(prefix);
    List<Integer> remaining = new ArrayList<>(candidates);
    remaining.removeAll(prefix);
    int[] counts = countBySite(prefix);
    Comparator<Integer> order = Comparator.comparingInt(domain -> counts[getSite(domain)]);
    while (domains.size() < maxCount && !remaining.isEmpty()) {
      Integer domain = siteCount == 1 ? remaining.getFirst() : Collections.min(remaining, order);
      remaining.remove(domain);
      domains.add(domain);
      counts[getSite(domain)]++;
    }
    return domains;
  }

  /** Returns the sum of the squared counts by site, which is lowest for the most even spread. */
  int computeConcentration(Collection<Integer> domains) {
    return IntStream.of(countBySite(domains)).map(count -> count * count).sum();
  }

  int[] countBySite(Collection<Integer> domains) {
    int[] counts = new int[siteCount];
    domains.forEach(domain -> counts[getSite(domain)]++);
    return counts;
  }
}
