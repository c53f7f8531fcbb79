package io.cordon.consensus.host;

import io.cordon.consensus.log.LocalLog;
import io.cordon.protocol.Roster;
import java.util.List;

/** A domain's standbys, and the first epoch from which that list has not changed. */
record StandbyList(List<Integer> hosts, long epoch) {
  static StandbyList findLatest(LocalLog log, int domain) {
    long epoch = log.getChain().getRoster().getEpoch();
    List<Integer> hosts = listStandbys(log.getRoster(epoch), domain);
    while (epoch > 0 && listStandbys(log.getRoster(epoch - 1), domain).equals(hosts)) {
      epoch--;
    }
    return new StandbyList(hosts, epoch);
  }

  private static List<Integer> listStandbys(Roster roster, int domain) {
    return roster.isActiveDomain(domain) ? roster.getStandbys(domain) : List.of();
  }
}
