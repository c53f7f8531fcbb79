package io.cordon.consensus.exchange;

import io.cordon.consensus.HistoryProof;
import io.cordon.consensus.commit.Committer;
import io.cordon.consensus.commit.Timelines;
import io.cordon.consensus.log.LocalLog;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.HistoryConflict;
import io.cordon.consensus.proto.Progress;
import io.cordon.consensus.proto.Snapshot;
import io.cordon.consensus.proto.SnapshotManifest;
import io.cordon.protocol.Certificates;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.HistoryConflictException;
import io.cordon.protocol.runtime.HostContext;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the two branches of a forked log apart, and halts the host once the fork is certain: a
 * certified state contradicts its commits, or f + 1 domains are in conflict with it or have a host
 * whose commits their feed contradicts. Hostile domains alone can cause neither. See {@link
 * Timelines}.
 */
public final class ForkDetector {
  /** A conflict lapses after this time, in which its domain gets one reply and one verification. */
  private static final int CONFLICT_LIFETIME_MS = 5_000;

  /** The reporting host has halted, and those of other domains can return much later. */
  private static final int OWN_FEED_CONFLICT_LIFETIME_MS = 3_600_000;

  private static final int REPORT_INTERVAL_MS = 1_000;
  private static final int MAX_MANIFESTS = 2;
  private static final int MAX_EPOCH_CHANGE_BYTES = 1 << 20;

  private static final class Conflict {
    private final long startMs;
    private boolean claimed;
    private boolean attestersChecked;
    private boolean verified;

    private Conflict(long startMs) {
      this.startMs = startMs;
    }
  }

  private final ClusterIdentity cluster;
  private final int ownDomain;
  private final Environment environment;
  private final LocalLog log;
  private final Peers peers;
  private final Map<Integer, Conflict> conflictsByDomain = new TreeMap<>();
  private final Map<Integer, Long> feedConflictEndTimesMs = new TreeMap<>();
  private long nextReportTimeMs = Long.MIN_VALUE;
  private boolean halting;

  public ForkDetector(HostContext context, LocalLog log, Peers peers) {
    this.cluster = context.cluster();
    this.ownDomain = context.domain();
    this.environment = context.environment();
    this.log = log;
    this.peers = peers;
    environment
        .getMetrics()
        .registerGauge(
            "consensus_conflicting_domains",
            "Domains that claim another history than this host's",
            () -> listConflictingDomains().size());
  }

  public boolean isHalting() {
    return halting;
  }

  public void onTick(boolean isValidator) {
    long nowMs = environment.getMonotonicTimeMs();
    conflictsByDomain
        .values()
        .removeIf(conflict -> nowMs - conflict.startMs >= CONFLICT_LIFETIME_MS);
    feedConflictEndTimesMs.values().removeIf(endTimeMs -> nowMs >= endTimeMs);
    if (isValidator && feedConflictEndTimesMs.containsKey(ownDomain) && nowMs >= nextReportTimeMs) {
      nextReportTimeMs = nowMs + REPORT_INTERVAL_MS;
      peers.sendToValidators(
          ConsensusMessage.newBuilder()
              .setHistoryConflict(HistoryConflict.newBuilder().setFeedConflict(true)));
    }
  }

  /** Returns whether the message has a position or an unverified state of another history. */
  public boolean isConflicting(ConsensusMessage message) {
    return findContradictingManifest(message) != null || contradictsPosition(message.getProgress());
  }

  private boolean contradictsPosition(Progress other) {
    Committer committer = log.getCurrent().committer;
    return committer
        .getTimelines()
        .contradictsPosition(
            committer.getCommitIndex(), other.getCommitIndex(), other.getTimelineId());
  }

  /** Handles a message for which {@link #isConflicting} holds, in place of its body. */
  public void onConflict(int host, int domain, ConsensusMessage message)
      throws InvalidMessageException {
    long commonEpoch = Math.min(message.getProgress().getEpoch(), log.getProgress().getEpoch());
    Conflict conflict = conflictsByDomain.get(domain);
    if (conflict == null) {
      conflict = new Conflict(environment.getMonotonicTimeMs());
      conflictsByDomain.put(domain, conflict);
      peers.sendMessage(
          host,
          Channel.CONSENSUS,
          createReport(List.of(), selectChanges(log.getChain(), commonEpoch)));
    }
    // A halting host forwards a manifest that it may have verified against an outdated membership.
    conflict.claimed |=
        !message.getHistoryConflict().getHalting() || contradictsPosition(message.getProgress());
    if (message.getHistoryConflict().getFeedConflict()) {
      recordFeedConflict(domain);
    }
    List<EpochChange> changes = message.getHistoryConflict().getEpochChangesList();
    if (findContradictingManifest(message) instanceof SnapshotManifest manifest) {
      if (!conflict.attestersChecked) {
        conflict.attestersChecked = true;
        SnapshotDownload.checkState(manifest);
        if (Certificates.isAttestedByActiveHosts(
            cluster, log.getChain().getRoster(), manifest.getCertificate())) {
          haltHost(
              log.describeConflict(manifest.getState()),
              List.of(manifest),
              selectChanges(log.getChain(), commonEpoch));
          return;
        }
      }
      if (!conflict.verified && (log.isCoveredByChain(manifest.getState()) || !changes.isEmpty())) {
        conflict.verified = true;
        // These epochs are of the other history, so the log must not adopt them.
        EpochChain chain = log.getChain().verifyOtherHistory(changes);
        haltHost(
            log.describeConflict(manifest.getState()),
            List.of(SnapshotDownload.verifyManifest(chain, manifest)),
            selectChanges(chain, commonEpoch));
        return;
      }
    }
    checkConflictCount(commonEpoch);
  }

  /** Handles a report of a feed conflict in {@code domain} that proves nothing by itself. */
  public void onFeedConflict(int domain) {
    recordFeedConflict(domain);
    checkConflictCount(log.getProgress().getEpoch());
  }

  /** A report of this domain is trusted, and {@link #onTick} repeats it to the other domains. */
  private void recordFeedConflict(int domain) {
    long lifetimeMs = domain == ownDomain ? OWN_FEED_CONFLICT_LIFETIME_MS : CONFLICT_LIFETIME_MS;
    feedConflictEndTimesMs.put(domain, environment.getMonotonicTimeMs() + lifetimeMs);
  }

  private List<Integer> listConflictingDomains() {
    return log.getChain().getRoster().getActiveDomains().stream()
        .filter(
            domain ->
                (conflictsByDomain.get(domain) instanceof Conflict conflict && conflict.claimed)
                    || feedConflictEndTimesMs.containsKey(domain))
        .toList();
  }

  private void checkConflictCount(long commonEpoch) {
    List<Integer> domains = listConflictingDomains();
    if (domains.size() > log.getChain().getRoster().getMaxFaulty()) {
      haltHost(
          "the history of domains %s contradicts this host's commit %d"
              .formatted(domains, log.getProgress().getCommitIndex()),
          List.of(),
          selectChanges(log.getChain(), commonEpoch));
    }
  }

  /** The conflicts that {@code host} counted cannot be forwarded, and their senders halt too. */
  public void onOwnStandbyHalting(int host) {
    haltHost(
        "standby host " + host + " found a history that contradicts this domain's",
        List.of(),
        List.of());
  }

  /** A standby halts at once if one of {@code manifests} contradicts it, and then forwards that. */
  public void reportFeedConflict(List<SnapshotManifest> manifests) {
    ConsensusMessage.Builder report = createReport(manifests, log.getChain().getChanges());
    report.getHistoryConflictBuilder().setFeedConflict(true);
    peers.sendToOwnStandbys(Channel.CONSENSUS, report);
  }

  private @Nullable SnapshotManifest findContradictingManifest(ConsensusMessage message) {
    List<SnapshotManifest> manifests = message.getHistoryConflict().getManifestsList();
    for (int index = 0; index < Math.min(manifests.size(), MAX_MANIFESTS); index++) {
      if (log.contradictsState(manifests.get(index).getState())) {
        return manifests.get(index);
      }
    }
    return null;
  }

  private void haltHost(
      String reason, List<SnapshotManifest> otherManifests, List<EpochChange> changes) {
    halting = true;
    ConsensusMessage.Builder report = createReport(otherManifests, changes);
    // This host sends no periodic report any more, and the others may still need its domain's.
    report
        .getHistoryConflictBuilder()
        .setFeedConflict(feedConflictEndTimesMs.containsKey(ownDomain));
    peers.sendToValidators(report);
    peers.sendToOwnStandbys(Channel.CONSENSUS, report);
    environment.schedule(
        HistoryProof.HALT_DELAY_MS,
        () -> {
          throw new HistoryConflictException(reason);
        });
  }

  /** The two histories can also differ in the epochs up to {@code commonEpoch}. */
  private static List<EpochChange> selectChanges(EpochChain chain, long commonEpoch) {
    return chain.getChangesAfter(isWithinSizeLimit(chain.getChanges()) ? 0 : commonEpoch);
  }

  private static boolean isWithinSizeLimit(List<EpochChange> changes) {
    return changes.stream().mapToLong(EpochChange::getSerializedSize).sum()
        <= MAX_EPOCH_CHANGE_BYTES;
  }

  private ConsensusMessage.Builder createReport(
      List<SnapshotManifest> otherManifests, List<EpochChange> changes) {
    HistoryConflict.Builder report =
        HistoryConflict.newBuilder().setHalting(halting).addAllManifests(otherManifests);
    if (isWithinSizeLimit(changes)) {
      report.addAllEpochChanges(changes);
    }
    if (log.getSnapshot() instanceof Snapshot own) {
      report.addManifests(own.getManifest());
    }
    return ConsensusMessage.newBuilder().setHistoryConflict(report);
  }
}
