package io.cordon.operations.status;

import com.fasterxml.jackson.databind.JsonNode;
import io.cordon.client.VerifiedState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.EpochChange;
import java.util.Arrays;
import java.util.List;

/** The time for which the cluster has trusted each host's key. */
final class KeyAges {
  private static final double MS_PER_DAY = 86_400_000;

  private final Roster roster;
  private final long[] agesMs;

  /** A key of the genesis file counts from the first commit, or else from the upgrade to 0.6.0. */
  KeyAges(VerifiedState state) {
    roster = state.getRoster();
    long firstTimeMs = state.getGlobalState().getFirstTimeMs();
    List<EpochChange> changes = state.getChain().getChanges();
    long genesisTimeMs = firstTimeMs == 0 ? state.getLogTimeMs() : firstTimeMs;
    agesMs = new long[roster.getHostCount()];
    Arrays.fill(
        agesMs,
        state.getLogTimeMs()
            - (changes.isEmpty()
                ? genesisTimeMs
                : Math.min(genesisTimeMs, getTimeMs(changes.getFirst()))));
    int hostCount = state.getChain().getPrefix(0).getRoster().getHostCount();
    for (EpochChange change : changes) {
      int endIndex = Math.min(agesMs.length, change.getMembership().getHostsCount());
      Arrays.fill(agesMs, hostCount, endIndex, state.getLogTimeMs() - getTimeMs(change));
      hostCount = endIndex;
    }
  }

  long getHostAgeMs(int host) {
    return agesMs[host];
  }

  /** Returns the age of the oldest key, or 0 without an active host. */
  long getDomainAgeMs(int domain) {
    return roster.getActiveHosts(domain).stream().mapToLong(this::getHostAgeMs).max().orElse(0);
  }

  static String formatAge(JsonNode ageMs) {
    return ageMs.isMissingNode() ? "" : "%.1f d".formatted(ageMs.asLong() / MS_PER_DAY);
  }

  private static long getTimeMs(EpochChange change) {
    return change.getCertificate().getStatement().getLogTimeMs();
  }
}
