package io.cordon.backup;

import io.cordon.backup.OfferRanking.RankedOffer;
import io.cordon.backup.StateFetcher.SavedState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.StateOffer;
import io.cordon.protocol.proto.StateOffers;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Downloads objects at certified checkpoints. It verifies every byte, so it trusts no host. A stale
 * backup falls back to an {@link UncertifiedState}, and says so.
 */
public final class BackupDownloader {
  static final long RETRY_INTERVAL_MS = 200;

  /**
   * The options of one backup.
   *
   * @param timeoutMs the time in which a download of each object must start
   * @param allowsStale whether to accept a state that may lack confirmed writes
   * @param sourceNames if not empty, the hosts whose newest state replaces the settled checkpoint
   */
  public record Options(long timeoutMs, boolean allowsStale, List<String> sourceNames) {}

  /** Replaces an object's state file atomically. */
  public interface StateSink {
    void writeState(int object, DurableFiles.ContentWriter content) throws IOException;
  }

  private final BackupHosts hosts;
  private final StateFetcher fetcher;
  private final Options options;
  private final Consumer<String> progress;
  private final HedgedCalls calls;
  private final Set<Integer> incompleteObjects = new TreeSet<>();
  private final Set<Integer> comparedHosts = new HashSet<>();
  private @Nullable CertifiedSnapshot newestSnapshot;
  private long newestSnapshotNs;

  public BackupDownloader(
      BackupHosts hosts, Options options, StateSink sink, Consumer<String> progress) {
    this.hosts = hosts;
    this.options = options;
    this.progress = progress;
    calls = new HedgedCalls(hosts::getReceivedBytes);
    fetcher = new StateFetcher(hosts, calls, sink);
  }

  /**
   * Each attempt asks the group for the newest checkpoint, which a host keeps while it is read. All
   * other hosts are asked after the timeout. In a stall, that timeout elapses once for all objects.
   */
  public ObjectBackup downloadObject(int object) throws IOException, InterruptedException {
    if (tryPreviousSnapshot(object) instanceof ObjectBackup backup) {
      return backup;
    }
    long startNs = System.nanoTime();
    while (true) {
      boolean isLastAttempt = hasElapsed(startNs, options.timeoutMs());
      try {
        CertifiedSnapshot snapshot = fetchSnapshot(object);
        if (!options.sourceNames().isEmpty()) {
          return downloadBestOffer(snapshot, object, "only the hosts of --source were asked");
        }
        try {
          return downloadSettledState(snapshot, object);
        } catch (IOException e) {
          if (isLastAttempt || hasElapsed(newestSnapshotNs, options.timeoutMs())) {
            return downloadBestOffer(
                snapshot,
                object,
                "the group does not supply the settled checkpoint: " + e.getMessage());
          }
          throw e;
        }
      } catch (IOException e) {
        if (isLastAttempt) {
          throw new IOException("object " + object + " cannot be backed up: " + e.getMessage(), e);
        }
        Thread.sleep(RETRY_INTERVAL_MS);
      }
    }
  }

  /** Returns the downloaded objects of which a named source stores later, unexecuted heights. */
  public List<Integer> listIncompleteObjects() {
    return List.copyOf(incompleteObjects);
  }

  /**
   * A cluster state can have megabytes, so objects share one for as long as their hosts keep the
   * checkpoints that it lists. Returns null if {@code object} needs a newer one.
   */
  private @Nullable ObjectBackup tryPreviousSnapshot(int object) throws InterruptedException {
    if (newestSnapshot == null
        || !options.sourceNames().isEmpty()
        || newestSnapshot.getSettledCheckpoint(object).getHeight()
            < hosts.getOrderedHeight(object)) {
      return null;
    }
    try {
      return downloadSettledState(newestSnapshot, object);
    } catch (IOException _) {
      return null;
    }
  }

  private ObjectBackup downloadSettledState(CertifiedSnapshot snapshot, int object)
      throws IOException, InterruptedException {
    View view = snapshot.getView(object);
    List<Integer> sources = new ArrayList<>(snapshot.reader().listGroupHosts(view.getShard()));
    Collections.shuffle(sources.subList(0, view.getMembersCount()));
    SavedState state = fetcher.saveObject(sources, view, object, getSettledState(snapshot, object));
    return new ObjectBackup(
        object, snapshot, state.root(), state.byteCount(), null, state.directory());
  }

  private CertifiedSnapshot fetchSnapshot(int object) throws IOException, InterruptedException {
    CertifiedSnapshot snapshot =
        keepNewestSnapshot(
            calls.callUntilSuccess(hosts.shuffleStandbys(), hosts::fetchSnapshot).getValue());
    long height = snapshot.getSettledCheckpoint(object).getHeight();
    if (!options.allowsStale() && height < hosts.getOrderedHeight(object)) {
      throw new IOException(
          "its settled checkpoint is at height %d, expected at least %d; --allow-stale accepts it"
              .formatted(height, hosts.getOrderedHeight(object)));
    }
    return snapshot;
  }

  private CertifiedSnapshot keepNewestSnapshot(CertifiedSnapshot fetched) {
    if (newestSnapshot == null
        || fetched.getStatement().getCommitIndex()
            > newestSnapshot.getStatement().getCommitIndex()) {
      newestSnapshot = fetched;
      newestSnapshotNs = System.nanoTime();
    }
    return newestSnapshot;
  }

  /**
   * The surviving standbys can be older than an uncertified state, which must be restored with the
   * clients and the service under which it was executed. Each of {@code holders} is asked for its
   * own cluster state once in a backup.
   */
  private CertifiedSnapshot compareSnapshots(CertifiedSnapshot snapshot, Set<Integer> holders)
      throws InterruptedException {
    List<Integer> unasked = holders.stream().filter(comparedHosts::add).toList();
    HolderSnapshots replies = HolderSnapshots.fetchAll(hosts, calls, unasked, options.timeoutMs());
    Roster roster = new Roster(snapshot.reader().getMembership());
    for (int host : replies.failedHosts()) {
      progress.accept(
          "warning: host %s supplies no cluster state, so its copies may be newer than the saved clients and service"
              .formatted(roster.getHost(host).getName()));
    }
    replies.snapshots().forEach(this::keepNewestSnapshot);
    return keepNewestSnapshot(snapshot);
  }

  private ObjectBackup downloadBestOffer(CertifiedSnapshot snapshot, int object, String reason)
      throws IOException, InterruptedException {
    Roster roster = new Roster(snapshot.reader().getMembership());
    StateOffer settled = getSettledState(snapshot, object);
    View view = snapshot.getView(object);
    Map<Integer, StateOffers> offersByHost = awaitOffers(roster, view, object, settled);
    List<RankedOffer> offers =
        OfferRanking.rankOffers(
            offersByHost,
            settled,
            /* trustsHosts= */ !options.sourceNames().isEmpty(),
            snapshot.reader().listGroupHosts(view.getShard()),
            roster);
    if (offers.isEmpty()) {
      throw new IOException("no host that answered has a copy; " + reason);
    }
    RankedOffer best = offers.getFirst();
    if (options.allowsStale()
        && (!options.sourceNames().isEmpty() || !best.offer().equals(settled))) {
      CertifiedSnapshot newest =
          compareSnapshots(
              snapshot,
              options.sourceNames().isEmpty() ? Set.copyOf(best.hosts()) : offersByHost.keySet());
      if (!newest.equals(snapshot)) {
        return downloadBestOffer(newest, object, reason);
      }
    }
    UncertifiedState uncertified = null;
    if (!best.offer().equals(settled)) {
      if (!options.allowsStale()) {
        throw new IOException(
            "no host that answered has its settled checkpoint at height %d; --allow-stale accepts a state at height %d; %s"
                .formatted(settled.getHeight(), best.offer().getHeight(), reason));
      }
      progress.accept("object %d: %s".formatted(object, reason));
      progress.accept(
          "object %d: the newest height of each copy is %s; --source selects hosts"
              .formatted(object, collectNewestHeights(offers, roster)));
      uncertified =
          new UncertifiedState(
              best.offer().getHeight(),
              best.offer().getStateRoot(),
              best.hosts().stream().map(host -> roster.getHost(host).getName()).toList(),
              hosts.getOrderedHeight(object));
    }
    SavedState state = fetcher.saveObject(best.hosts(), view, object, best.offer());
    reportBlockedCopies(roster, object, best.offer().getHeight(), offersByHost);
    return new ObjectBackup(
        object, snapshot, state.root(), state.byteCount(), uncertified, state.directory());
  }

  /** A fault can be permanent on every host, so the state before it is still saved. */
  private void reportBlockedCopies(
      Roster roster, int object, long savedHeight, Map<Integer, StateOffers> offersByHost) {
    offersByHost.forEach(
        (host, offers) -> {
          if (offers.getBlockedCopyHeight() > savedHeight) {
            progress.accept(
                "object %d: host %s stores heights up to %d, but cannot replay them; its log names the fault or the missing configuration"
                    .formatted(
                        object, roster.getHost(host).getName(), offers.getBlockedCopyHeight()));
            if (!options.sourceNames().isEmpty()) {
              incompleteObjects.add(object);
            }
          }
        });
  }

  /**
   * Waits for hosts that load a copy. Only a named source can fail the object by that, because a
   * compromised host can claim to load forever.
   */
  private Map<Integer, StateOffers> awaitOffers(
      Roster roster, View view, int object, StateOffer settled)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    while (true) {
      Map<Integer, StateOffers> offersByHost = fetchOffers(roster, view.getShard(), object);
      List<String> loadingNames =
          offersByHost.entrySet().stream()
              .filter(entry -> entry.getValue().getLoading())
              .map(entry -> roster.getHost(entry.getKey()).getName())
              .sorted()
              .toList();
      if (loadingNames.isEmpty()) {
        return offersByHost;
      }
      String message =
          "hosts %s are still loading their copies, which may have newer writes; raise --timeout, or their heaps if a copy stays on disk only, and install any missing service jar"
              .formatted(loadingNames);
      if (!options.sourceNames().isEmpty()) {
        throw new IOException(message);
      }
      if (offersByHost.values().stream()
          .anyMatch(offers -> offers.getOffersList().contains(settled))) {
        return offersByHost;
      }
      if (hasElapsed(startNs, options.timeoutMs())) {
        progress.accept("object %d: %s".formatted(object, message));
        return offersByHost;
      }
      Thread.sleep(RETRY_INTERVAL_MS);
    }
  }

  /** Every named source must answer, because any of them may have the newest state. */
  private Map<Integer, StateOffers> fetchOffers(Roster roster, int shard, int object)
      throws IOException, InterruptedException {
    Map<Integer, StateOffers> offersByHost =
        calls.callAllHosts(
            listSourceHosts(roster), host -> hosts.fetchStateOffers(host, shard, object));
    Set<String> silentNames = new TreeSet<>(options.sourceNames());
    offersByHost.keySet().forEach(host -> silentNames.remove(roster.getHost(host).getName()));
    if (!silentNames.isEmpty()) {
      throw new IOException(
          "hosts "
              + silentNames
              + " of --source list no states and may have newer writes; start them, or omit them");
    }
    return offersByHost;
  }

  private List<Integer> listSourceHosts(Roster roster) {
    Map<String, Integer> hostsByName = new LinkedHashMap<>();
    IntStream.range(0, roster.getHostCount())
        .filter(roster::isActiveHost)
        .forEach(host -> hostsByName.put(roster.getHost(host).getName(), host));
    if (!hostsByName.keySet().containsAll(options.sourceNames())) {
      throw new IllegalArgumentException(
          "--source is " + options.sourceNames() + ", expected names of active hosts");
    }
    if (!options.sourceNames().isEmpty()) {
      hostsByName.keySet().retainAll(options.sourceNames());
    }
    return List.copyOf(hostsByName.values());
  }

  private static Map<String, Long> collectNewestHeights(List<RankedOffer> offers, Roster roster) {
    Map<String, Long> heightsByHost = new TreeMap<>();
    for (RankedOffer ranked : offers) {
      for (int host : ranked.hosts()) {
        heightsByHost.merge(roster.getHost(host).getName(), ranked.offer().getHeight(), Math::max);
      }
    }
    return heightsByHost;
  }

  private static StateOffer getSettledState(CertifiedSnapshot snapshot, int object) {
    Checkpoint checkpoint = snapshot.getSettledCheckpoint(object);
    return StateOffer.newBuilder()
        .setHeight(checkpoint.getHeight())
        .setStateRoot(checkpoint.getStateRoot())
        .build();
  }

  static boolean hasElapsed(long startNs, long durationMs) {
    return System.nanoTime() - startNs >= TimeUnit.MILLISECONDS.toNanos(durationMs);
  }
}
