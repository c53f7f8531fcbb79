package io.cordon.backup;

import com.google.protobuf.ByteString;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.MaintenanceCalls;
import io.cordon.client.VerifiedState;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.BackupChunk;
import io.cordon.protocol.proto.StateOffers;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** The hosts of a running cluster, as the holder of a backup key sees them. */
public final class ConnectedHosts implements BackupHosts {
  private static final long QUERY_TIMEOUT_MS = 10_000;

  private final CordonClient client;
  private final MaintenanceCalls calls;
  private final ClientKey key;
  private final Start start;

  /**
   * The oldest cluster state that the backup accepts.
   *
   * @param storingHosts the hosts to ask for it in place of the standbys, if not empty
   */
  private record Start(
      EpochChain chain,
      long commitIndex,
      IntToLongFunction orderedHeights,
      List<Integer> storingHosts) {}

  /**
   * Fixes the writes that the backup must hold: all that were confirmed before this call. With
   * {@code allowsStale} it starts from the last certified state, as in a stalled cluster, and if no
   * standby answers, from the newest one that a named source stores.
   */
  public ConnectedHosts(CordonClient client, ClientKey key, BackupDownloader.Options options)
      throws IOException, InterruptedException {
    this.client = client;
    this.calls = client.getMaintenanceCalls();
    this.key = key;

    long startNs = System.nanoTime();
    VerifiedState state;
    try {
      state = client.fetchStatusFromQuorum(QUERY_TIMEOUT_MS);
    } catch (IOException e) {
      start = fetchSourceStart(options).orElseThrow(() -> e);
      return;
    }
    long startTimeMs = client.getMaxLogTimeMs();
    while (!options.allowsStale() && state.getLogTimeMs() < startTimeMs) {
      if (BackupDownloader.hasElapsed(startNs, Math.max(options.timeoutMs(), QUERY_TIMEOUT_MS))) {
        throw new IOException("the log certifies no new state; --allow-stale accepts the last one");
      }
      Thread.sleep(BackupDownloader.RETRY_INTERVAL_MS);
      state = client.fetchStatus(QUERY_TIMEOUT_MS);
    }
    start = createStart(options.allowsStale() ? state : confirmEpoch(state));
  }

  private VerifiedState confirmEpoch(VerifiedState state) throws IOException {
    try {
      return calls.confirmEpoch(state, QUERY_TIMEOUT_MS);
    } catch (IOException e) {
      throw new IOException(e.getMessage() + "; --allow-stale accepts its state", e);
    }
  }

  /** Accepts no cluster state before {@code start}. */
  private ConnectedHosts(CordonClient client, ClientKey key, VerifiedState start) {
    this.client = client;
    this.calls = client.getMaintenanceCalls();
    this.key = key;
    this.start = createStart(start);
  }

  /** Returns a cluster state that is no older than {@code start}. The changefeed role suffices. */
  public static CertifiedSnapshot fetchSnapshotSince(
      CordonClient client, ClientKey key, VerifiedState start)
      throws IOException, InterruptedException {
    BackupHosts hosts = new ConnectedHosts(client, key, start);
    return new HedgedCalls(hosts::getReceivedBytes)
        .callUntilSuccess(hosts.shuffleStandbys(), hosts::fetchSnapshot)
        .getValue();
  }

  private Start createStart(VerifiedState state) {
    return new Start(
        state.getChain(),
        state.getStatement().getCommitIndex(),
        object -> state.getHead(state.getShardMap().getShardOf(object)).getHeight(),
        List.of());
  }

  /** A source that has just started refuses at first, so it is asked until the timeout. */
  private Optional<Start> fetchSourceStart(BackupDownloader.Options options)
      throws IOException, InterruptedException {
    EpochChain known = client.getCluster().getKnownChain();
    Roster roster = known.getRoster();
    List<Integer> sources =
        IntStream.range(0, roster.getHostCount())
            .filter(
                host ->
                    roster.isActiveHost(host)
                        && options.sourceNames().contains(roster.getHost(host).getName()))
            .boxed()
            .toList();
    long startNs = System.nanoTime();
    while (!sources.isEmpty()) {
      Map<Integer, CertifiedSnapshot> snapshots =
          new HedgedCalls(this::getReceivedBytes)
              .callAllHosts(
                  sources,
                  host ->
                      CertifiedSnapshot.verifyProof(
                          known, calls.fetchStateProof(host, key, roster.getEpoch())));
      if (snapshots.size() == sources.size()
          || BackupDownloader.hasElapsed(startNs, options.timeoutMs())) {
        return snapshots.values().stream()
            .max(Comparator.comparingLong(snapshot -> snapshot.getStatement().getCommitIndex()))
            .map(
                newest ->
                    new Start(
                        known,
                        newest.getStatement().getCommitIndex(),
                        object -> newest.getSettledCheckpoint(object).getHeight(),
                        sources));
      }
      Thread.sleep(BackupDownloader.RETRY_INTERVAL_MS);
    }
    return Optional.empty();
  }

  @Override
  public long getOrderedHeight(int object) {
    return start.orderedHeights().applyAsLong(object);
  }

  @Override
  public List<Integer> shuffleStandbys() {
    return start.storingHosts().isEmpty() ? calls.shuffleStandbys() : start.storingHosts();
  }

  @Override
  public CertifiedSnapshot fetchSnapshot(int host) throws IOException, InvalidMessageException {
    long startEpoch = start.chain().getRoster().getEpoch();
    CertifiedSnapshot snapshot =
        CertifiedSnapshot.verifyProof(start.chain(), calls.fetchStateProof(host, key, startEpoch));
    long epoch = snapshot.reader().getMembership().getEpoch();
    if (epoch < startEpoch || snapshot.getStatement().getCommitIndex() < start.commitIndex()) {
      throw new InvalidMessageException("a standby returned an old state");
    }
    if (epoch > startEpoch && start.storingHosts().isEmpty()) {
      // A new member's address is in the new membership.
      client.fetchStatus(QUERY_TIMEOUT_MS);
    }
    return snapshot;
  }

  @Override
  public ByteString fetchChunk(int host, BackupChunk chunk) throws IOException {
    return calls.fetchChunk(host, key, chunk);
  }

  @Override
  public long getReceivedBytes(int host) {
    return calls.getReceivedBytes(host);
  }

  @Override
  public StateOffers fetchStateOffers(int host, int shard, int object) throws IOException {
    return calls.fetchStateOffers(host, key, shard, object);
  }
}
