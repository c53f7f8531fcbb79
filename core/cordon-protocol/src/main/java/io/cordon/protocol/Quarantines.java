package io.cordon.protocol;

import io.cordon.protocol.proto.Quarantine;
import java.util.BitSet;
import java.util.List;

/** Derives what quarantines cover. */
public final class Quarantines {
  /** The domains that can have quarantined hosts at once. */
  public static final int MAX_DOMAIN_COUNT = 3;

  public static final int MAX_DURATION_SECONDS = 24 * 3_600;
  public static final int MAX_REASON_BYTES = 256;

  private Quarantines() {}

  /** Returns the active hosts that any of {@code quarantines} covers. */
  public static BitSet findHosts(Roster roster, List<Quarantine> quarantines) {
    BitSet hosts = new BitSet();
    quarantines.forEach(quarantine -> listHosts(roster, quarantine).forEach(hosts::set));
    return hosts;
  }

  /** A standby can forge the feed of its domain's hosts, so its quarantine covers them all. */
  public static List<Integer> listHosts(Roster roster, Quarantine quarantine) {
    if (!quarantine.hasHost()) {
      return roster.isActiveDomain(quarantine.getDomain())
          ? roster.getActiveHosts(quarantine.getDomain())
          : List.of();
    }
    int host = quarantine.getHost();
    if (!roster.isActiveHost(host)) {
      return List.of();
    }
    return roster.isStandby(host) ? roster.getActiveHosts(roster.getDomainOf(host)) : List.of(host);
  }

  /** Returns the name of the host or domain that the responder gave. */
  public static String getName(Roster roster, Quarantine quarantine) {
    return quarantine.hasHost()
        ? roster.getHost(quarantine.getHost()).getName()
        : roster.getDomain(quarantine.getDomain()).getName();
  }

  /** Returns whether {@code lift_quarantine} with {@code name} ends {@code quarantine}. */
  public static boolean isLiftedBy(Roster roster, Quarantine quarantine, String name) {
    return getName(roster, quarantine).equalsIgnoreCase(name)
        || roster.getDomain(quarantine.getDomain()).getName().equalsIgnoreCase(name);
  }
}
