package io.cordon.protocol;

import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.EpochDelta;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Converts between an epoch change and its difference from the preceding membership. */
public final class EpochDeltas {
  private EpochDeltas() {}

  static EpochDelta createDelta(Membership previous, EpochChange change) {
    Membership next = change.getMembership();
    List<Integer> domains = listChangedIndexes(previous.getDomainsList(), next.getDomainsList());
    List<Integer> hosts = listChangedIndexes(previous.getHostsList(), next.getHostsList());
    return EpochDelta.newBuilder()
        .setCertificate(change.getCertificate())
        .addAllDomainIndexes(domains)
        .addAllHostIndexes(hosts)
        .setMembership(
            next.toBuilder()
                .clearDomains()
                .clearHosts()
                .addAllDomains(domains.stream().map(next::getDomains).toList())
                .addAllHosts(hosts.stream().map(next::getHosts).toList()))
        .build();
  }

  /** Returns an unverified change, which shares its unchanged entries with {@code previous}. */
  public static EpochChange expandDelta(Membership previous, EpochDelta delta)
      throws InvalidMessageException {
    Membership partial = delta.getMembership();
    List<Domain> domains =
        replaceElements(
            previous.getDomainsList(), delta.getDomainIndexesList(), partial.getDomainsList());
    List<Host> hosts =
        replaceElements(
            previous.getHostsList(), delta.getHostIndexesList(), partial.getHostsList());
    return EpochChange.newBuilder()
        .setCertificate(delta.getCertificate())
        .setMembership(
            partial.toBuilder()
                .clearDomains()
                .clearHosts()
                .addAllDomains(domains)
                .addAllHosts(hosts))
        .build();
  }

  /** A removed domain or host keeps its index, so {@code next} is never the shorter list. */
  private static <T> List<Integer> listChangedIndexes(List<T> previous, List<T> next) {
    return IntStream.range(0, next.size())
        .filter(index -> index >= previous.size() || !previous.get(index).equals(next.get(index)))
        .boxed()
        .toList();
  }

  private static <T> List<T> replaceElements(
      List<T> previous, List<Integer> indexes, List<T> elements) throws InvalidMessageException {
    if (indexes.size() != elements.size()) {
      throw new InvalidMessageException(
          "delta has %d indexes for %d elements", indexes.size(), elements.size());
    }
    List<T> next = new ArrayList<>(previous);
    for (int i = 0; i < indexes.size(); i++) {
      int index = indexes.get(i);
      if (index < 0 || index > next.size()) {
        throw new InvalidMessageException(
            "delta has index %d, expected 0 to %d", index, next.size());
      } else if (index == next.size()) {
        next.add(elements.get(i));
      } else {
        next.set(index, elements.get(i));
      }
    }
    return next;
  }
}
