package io.cordon.backup;

import static java.util.Objects.requireNonNull;

import io.cordon.execution.ObjectState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.StateOffer;
import io.cordon.protocol.proto.StateOffers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Orders the states that hosts offer for an object, from the best for a backup to the worst. */
final class OfferRanking {
  record RankedOffer(StateOffer offer, List<Integer> hosts) {}

  private OfferRanking() {}

  /**
   * If {@code trustsHosts}, the newest state comes first. Otherwise the settled checkpoint does.
   * Later states follow: the newest that a majority of the group's up-to-date domains offer, so
   * that a minority cannot win by claiming a great height. Older states come last, the newest
   * first.
   */
  static List<RankedOffer> rankOffers(
      Map<Integer, StateOffers> offersByHost,
      StateOffer settled,
      boolean trustsHosts,
      List<Integer> groupHosts,
      Roster roster) {
    Map<StateOffer, List<Integer>> hostsByOffer = new LinkedHashMap<>();
    Map<StateOffer, Set<Integer>> votesByOffer = new HashMap<>();
    Set<Integer> votingDomains = new HashSet<>();
    offersByHost.forEach(
        (host, offers) -> {
          for (StateOffer offer : normalizeOffers(offers, settled)) {
            if (offer.getHeight() < 0
                || (offer.getHeight() == settled.getHeight() && !offer.equals(settled))) {
              continue;
            }
            hostsByOffer.computeIfAbsent(offer, _ -> new ArrayList<>()).add(host);
            if (!trustsHosts
                && offer.getHeight() > settled.getHeight()
                && groupHosts.contains(host)) {
              votesByOffer
                  .computeIfAbsent(offer, _ -> new HashSet<>())
                  .add(roster.getDomainOf(host));
              votingDomains.add(roster.getDomainOf(host));
            }
          }
        });
    int majority = votingDomains.size() / 2 + 1;
    return hostsByOffer.keySet().stream()
        .sorted(
            Comparator.<StateOffer, Boolean>comparing(
                    offer -> !trustsHosts && offer.equals(settled))
                .thenComparingInt(
                    offer -> Math.min(majority, votesByOffer.getOrDefault(offer, Set.of()).size()))
                .thenComparingLong(StateOffer::getHeight)
                .thenComparingLong(
                    offer ->
                        requireNonNull(hostsByOffer.get(offer)).stream()
                            .map(roster::getDomainOf)
                            .distinct()
                            .count())
                .reversed())
        .map(offer -> new RankedOffer(offer, requireNonNull(hostsByOffer.get(offer))))
        .toList();
  }

  /**
   * Returns the distinct {@code offers}, with the settled state encoded as {@code settled}. Hosts
   * offer the empty state's hash, which the checkpoint at height 0 writes as no bytes.
   */
  private static List<StateOffer> normalizeOffers(StateOffers offers, StateOffer settled) {
    StateOffer offeredSettled =
        settled.getStateRoot().isEmpty()
            ? settled.toBuilder().setStateRoot(ObjectState.EMPTY.getRoot()).build()
            : settled;
    return offers.getOffersList().stream()
        .map(offer -> offer.equals(offeredSettled) ? settled : offer)
        .distinct()
        .toList();
  }
}
