package io.cordon.replica.changes;

import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.PrecedingBlocks;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ChangePath;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Decides which hosts to ask for one missing block, and whether any can have it. A round asks the
 * likely sources and then all other hosts, in waves of growing size, because former holders and
 * endorsers keep their blocks and the log does not list them.
 */
final class BlockSearch {
  static final long REPLY_TIMEOUT_MS = 2_000;

  /** For this long, a host that does not answer is taken to have the block. */
  private static final long SOURCE_TIMEOUT_MS = 60_000;

  /** Likely sources that are only busy answer sooner. */
  private static final long OTHER_HOSTS_DELAY_MS = 8_000;

  private static final int MAX_WAVE_SIZE = 32;

  final ChangePath path;
  final long startTimeMs;
  final PrecedingBlocks precedingBlocks = new PrecedingBlocks();
  private final int localHost;
  private final Set<Integer> lackingHosts = new TreeSet<>();
  private final Set<Integer> askedHosts = new TreeSet<>();
  private final Set<Integer> unansweredHosts = new TreeSet<>();
  private List<Integer> wave = List.of();
  private long waveTimeMs = Long.MIN_VALUE / 2;
  private boolean inRound;

  BlockSearch(ChangePath path, int localHost, long startTimeMs) {
    this.path = path;
    this.localHost = localHost;
    this.startTimeMs = startTimeMs;
  }

  /** Starts a round after the host's own read, which has found no block or has failed. */
  void startRound(boolean lacksBlock) {
    inRound = true;
    wave = List.of();
    askedHosts.clear();
    askedHosts.add(localHost);
    recordAnswer(localHost, lacksBlock);
  }

  void endRound() {
    inRound = false;
  }

  boolean isInRound() {
    return inRound;
  }

  /** Returns the hosts that this round has yet to ask first. */
  List<Integer> listNextHosts(
      Roster roster, Set<Integer> likelyHosts, boolean repeatsLikelyHosts, long nowMs) {
    List<Integer> hosts = new ArrayList<>();
    // A holder that lacked the block can have copied it since.
    likelyHosts.stream()
        .filter(host -> roster.isActiveHost(host) && !askedHosts.contains(host))
        .filter(host -> repeatsLikelyHosts || !lackingHosts.contains(host))
        .forEach(hosts::add);
    if (hosts.isEmpty()
        && (lackingHosts.containsAll(likelyHosts) || nowMs - startTimeMs >= OTHER_HOSTS_DELAY_MS)) {
      streamPossibleSources(roster).filter(host -> !askedHosts.contains(host)).forEach(hosts::add);
    }
    return hosts;
  }

  /** Returns the first of {@code hosts}, which the caller asks. */
  List<Integer> startWave(List<Integer> hosts, long nowMs) {
    int size = Math.clamp(2L * wave.size(), 1, MAX_WAVE_SIZE);
    wave = List.copyOf(hosts.subList(0, Math.min(size, hosts.size())));
    waveTimeMs = nowMs;
    askedHosts.addAll(wave);
    unansweredHosts.addAll(wave);
    return wave;
  }

  /** Returns the hosts of the last wave that have not answered. */
  List<Integer> listSilentHosts() {
    return wave.stream().filter(unansweredHosts::contains).toList();
  }

  long getWaveTimeMs() {
    return waveTimeMs;
  }

  /** A reply counts after its timeout too, so that a slow link delivers a large block. */
  boolean expectsReply(int host) {
    return unansweredHosts.contains(host);
  }

  void recordAnswer(int host, boolean lacksBlock) {
    unansweredHosts.remove(host);
    if (lacksBlock) {
      lackingHosts.add(host);
    } else {
      lackingHosts.remove(host);
    }
  }

  boolean isLackedByAllHosts(Roster roster) {
    return streamPossibleSources(roster).findAny().isEmpty();
  }

  /**
   * Returns whether no running correct host has the block. A correct host that has it never denies
   * that, so hostile ones cannot cause this result, and can delay it only by the source timeout.
   */
  boolean isUnavailable(LocalClusterState clusterState, long nowMs) {
    Roster roster = clusterState.getRoster();
    List<Integer> downHosts = clusterState.getGlobalState().getDownHostsList();
    return isLackedByAllHosts(roster)
        || (nowMs - startTimeMs >= SOURCE_TIMEOUT_MS
            && streamPossibleSources(roster)
                    .filter(host -> !downHosts.contains(host))
                    .map(roster::getDomainOf)
                    .distinct()
                    .count()
                <= roster.getMaxFaulty());
  }

  IntStream streamPossibleSources(Roster roster) {
    return IntStream.range(0, roster.getHostCount())
        .filter(host -> roster.isActiveHost(host) && !lackingHosts.contains(host));
  }
}
