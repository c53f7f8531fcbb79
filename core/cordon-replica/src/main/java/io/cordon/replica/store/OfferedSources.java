package io.cordon.replica.store;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The hosts that have offered one candidate its shard's state. Nothing proves an offer, so each
 * domain has one at a time, and hostile hosts cannot take most of a download's requests.
 */
public final class OfferedSources {
  /** A host repeats its offer every second, so this allows for a 2 s pause. */
  private static final long LIFETIME_MS = 4_000;

  private record Offer(int host, long timeMs) {}

  private final Map<Integer, Offer> offersByDomain = new TreeMap<>();

  /** Records the offer, unless another host of {@code domain} still repeats an earlier one. */
  public void addOffer(int host, int domain, long nowMs) {
    offersByDomain.merge(
        domain,
        new Offer(host, nowMs),
        (previous, next) ->
            previous.host() == host || nowMs - previous.timeMs() > LIFETIME_MS ? next : previous);
  }

  public boolean hasHost(int host) {
    return !offersByDomain.isEmpty() && listHosts().contains(host);
  }

  List<Integer> listHosts() {
    return offersByDomain.values().stream().map(Offer::host).toList();
  }

  void clearOffers() {
    offersByDomain.clear();
  }
}
