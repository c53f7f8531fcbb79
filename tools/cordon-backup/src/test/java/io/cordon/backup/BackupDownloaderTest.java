package io.cordon.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.cluster.SnapshotReader;
import io.cordon.cluster.proto.GroupRecord;
import io.cordon.cluster.proto.StateRecord;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateBuilder;
import io.cordon.fixtures.TestCluster;
import io.cordon.manager.StateFile;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.proto.BackupChunk;
import io.cordon.protocol.proto.StateOffers;
import io.cordon.protocol.proto.StateProof;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts 0 to 2 are members, 3 is a spare, 4 a former member, and 5 and 6 are outside the group. */
class BackupDownloaderTest {
  private static final int SETTLED_HEIGHT = 10;
  private static final List<Integer> HOSTS = List.of(0, 1, 2, 3, 4, 5, 6);

  private final Map<Integer, Map<Long, ObjectState>> statesByHost = new HashMap<>();
  private final Set<Integer> downHosts = new HashSet<>();
  private final Set<Integer> pausedHosts = new HashSet<>();
  private final CompletableFuture<Void> testEnd = new CompletableFuture<>();

  /** The number of further answers in which host 6 is loading its copy. */
  private volatile int loadingAnswerCount;

  private volatile CertifiedSnapshot snapshot = createSnapshot(SETTLED_HEIGHT);
  private final Map<Integer, CertifiedSnapshot> snapshotsByHost = new HashMap<>();
  private List<Integer> standbys = HOSTS;
  private long timeoutMs;
  private volatile long blockedCopyHeight;

  @TempDir Path directory;

  @AfterEach
  void resumeHosts() {
    testEnd.complete(null);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 6})
  void theOnlyRunningHostSuppliesTheProofAndTheCheckpointWithoutBeingAMember(int host)
      throws Exception {
    downHosts.addAll(HOSTS);
    downHosts.remove(host);
    storeStates(host, SETTLED_HEIGHT, 11);
    ObjectBackup backup = downloadObject(false);
    assertThat(backup.uncertified()).isNull();
    assertThat(readSavedRoot(backup)).isEqualTo(createState(SETTLED_HEIGHT).getRoot());
  }

  @Test
  @Timeout(60)
  void pausedHostsDoNotBlockTheDownload() throws Exception {
    pausedHosts.addAll(List.of(0, 1));
    storeStates(2, SETTLED_HEIGHT);
    assertThat(downloadObject(false).getHeight()).isEqualTo(SETTLED_HEIGHT);
  }

  @Test
  void aStaleBackupTakesTheNewestStateOfAMajorityOnceTheCheckpointIsDropped() throws Exception {
    storeStates(0, 20, 30, 31);
    storeStates(1, 20, 30);
    storeStates(3, 20);
    storeStates(4, 5);
    assertThatThrownBy(() -> downloadObject(false))
        .hasMessageContaining("--allow-stale accepts a state at height 30");
    ObjectBackup backup = downloadObject(true);
    assertThat(readSavedRoot(backup)).isEqualTo(createState(30).getRoot());
    assertThat(backup.uncertified().hosts()).containsExactly("d00-h00", "d01-h00");
    assertThat(downloadObject(true, "d00-h00").getHeight()).isEqualTo(31);
  }

  @Test
  void aMinorityOfTheGroupCannotWinWithAGreaterHeightAndOutsideSupport() throws Exception {
    storeStates(0, 20);
    storeStates(1, 20);
    List.of(2, 5, 6).forEach(host -> storeStates(host, 1_000));
    assertThat(downloadObject(true).getHeight()).isEqualTo(20);
  }

  @Test
  void theNewestOfTheOlderCopiesIsSavedWithTheHeightsThatItLacks() throws Exception {
    storeStates(3, 2);
    storeStates(4, 2);
    storeStates(6, 7, 8);
    ObjectBackup backup = downloadObject(true);
    assertThat(readSavedRoot(backup)).isEqualTo(createState(8).getRoot());
    assertThat(backup.describeUncertifiedState().orElseThrow())
        .contains("d06-h00", "above 8", "settled height 10");
  }

  @Test
  void namedSourcesSupplyTheWritesAfterTheSettledCheckpoint() throws Exception {
    storeStates(0, SETTLED_HEIGHT, 12);
    assertThat(downloadObject(true).uncertified()).isNull();
    assertThat(downloadObject(true, "d00-h00").getHeight()).isEqualTo(12);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 6})
  void laggingNamedSourcesDoNotHideTheNewestState(int newestHost) throws Exception {
    storeStates(0, SETTLED_HEIGHT, 20, 21);
    storeStates(1, SETTLED_HEIGHT, 20, 22);
    storeStates(newestHost, SETTLED_HEIGHT, 20, 25);
    assertThat(downloadObject(true, "d00-h00", "d01-h00", "d02-h00", "d06-h00").getHeight())
        .isEqualTo(25);
  }

  @Test
  void anUncertifiedStateIsSavedWithTheNewestClusterStateOfItsHosts() throws Exception {
    standbys = List.of(1);
    CertifiedSnapshot newest = createSnapshot(20);
    snapshotsByHost.put(0, newest);
    storeStates(0, 25);
    assertThat(downloadObject(true).snapshot()).isSameAs(newest);

    storeStates(1, SETTLED_HEIGHT);
    ObjectBackup backup = downloadObject(true, "d00-h00", "d01-h00");
    assertThat(backup.snapshot()).isSameAs(newest);
    assertThat(backup.getHeight()).isEqualTo(25);
  }

  @Test
  void aNamedSourceThatDoesNotAnswerFailsTheObject() {
    storeStates(0, SETTLED_HEIGHT, 12);
    storeStates(1, SETTLED_HEIGHT, 15);
    downHosts.add(1);
    assertThatThrownBy(() -> downloadObject(true, "d00-h00", "d01-h00"))
        .hasMessageContaining("hosts [d01-h00] of --source");
  }

  @Test
  void aHostThatLoadsANewerCopyIsAwaited() throws Exception {
    storeStates(0, 12);
    storeStates(6, 12, 15);
    timeoutMs = 2_000;
    loadingAnswerCount = 1;
    assertThat(downloadObject(true, "d00-h00", "d06-h00").getHeight()).isEqualTo(15);

    storeStates(6, SETTLED_HEIGHT);
    loadingAnswerCount = 1;
    assertThat(downloadObject(true).getHeight()).isEqualTo(SETTLED_HEIGHT);
  }

  @Test
  void aHostThatLoadsBeyondTheTimeoutFailsTheObjectOnlyAsANamedSource() throws Exception {
    storeStates(0, 12);
    loadingAnswerCount = Integer.MAX_VALUE;
    assertThat(downloadObject(true).getHeight()).isEqualTo(12);
    assertThatThrownBy(() -> downloadObject(true, "d00-h00", "d06-h00"))
        .hasMessageContaining("hosts [d06-h00] are still loading");
  }

  @ParameterizedTest
  @ValueSource(ints = {14, 15})
  void aBlockedSourceMakesTheObjectIncompleteUnlessAnotherHasItsHeight(int otherHeight)
      throws Exception {
    storeStates(0, 12);
    storeStates(1, otherHeight);
    blockedCopyHeight = 15;
    List<String> messages = new ArrayList<>();
    BackupDownloader downloader =
        new BackupDownloader(
            new ScriptedHosts(),
            new BackupDownloader.Options(0, true, List.of("d00-h00", "d01-h00")),
            this::writeState,
            messages::add);

    assertThat(downloader.downloadObject(0).getHeight()).isEqualTo(otherHeight);

    int expectedCount = otherHeight < blockedCopyHeight ? 1 : 0;
    assertThat(downloader.listIncompleteObjects()).hasSize(expectedCount);
    assertThat(messages)
        .filteredOn(message -> message.contains("d00-h00 stores heights up to 15"))
        .hasSize(expectedCount);
  }

  @Test
  void noFurtherHostIsAskedWhileAReplyArrives() throws Exception {
    AtomicLong receivedBytes = new AtomicLong();
    CompletableFuture<Integer> slowReply =
        new CompletableFuture<Integer>().completeOnTimeout(0, 2, TimeUnit.SECONDS);
    assertThat(
            new HedgedCalls(_ -> receivedBytes.addAndGet(100_000))
                .callUntilSuccess(HOSTS, host -> host == 0 ? slowReply.join() : host)
                .getKey())
        .isZero();
  }

  @Test
  void downloadsShareAClusterStateUntilTheHostsDropItsCheckpoint() throws Exception {
    storeStates(0, SETTLED_HEIGHT);
    BackupDownloader downloader =
        new BackupDownloader(
            new ScriptedHosts(),
            new BackupDownloader.Options(0, false, List.of()),
            this::writeState,
            _ -> {});
    CertifiedSnapshot first = downloader.downloadObject(0).snapshot();

    snapshot = createSnapshot(SETTLED_HEIGHT + 1);
    storeStates(0, SETTLED_HEIGHT + 1);
    assertThat(downloader.downloadObject(0).snapshot()).isSameAs(first);

    statesByHost.get(0).remove((long) SETTLED_HEIGHT);
    assertThat(readSavedRoot(downloader.downloadObject(0)))
        .isEqualTo(createState(SETTLED_HEIGHT + 1).getRoot());
  }

  @Test
  void anObjectWithoutACopyFails() {
    assertThatThrownBy(() -> downloadObject(true))
        .hasMessageContaining("object 0 cannot be backed up: no host that answered has a copy");
  }

  private ObjectBackup downloadObject(boolean allowsStale, String... sourceNames) throws Exception {
    return new BackupDownloader(
            new ScriptedHosts(),
            new BackupDownloader.Options(timeoutMs, allowsStale, List.of(sourceNames)),
            this::writeState,
            _ -> {})
        .downloadObject(0);
  }

  private void writeState(int object, DurableFiles.ContentWriter content) throws IOException {
    DurableFiles.replacePrivateFile(StateFile.getPath(directory, object), content);
  }

  private ByteString readSavedRoot(ObjectBackup backup) throws IOException {
    return StateFile.readState(StateFile.getPath(directory, 0), backup.root()).getRoot();
  }

  private void storeStates(int host, long... heights) {
    for (long height : heights) {
      statesByHost.computeIfAbsent(host, _ -> new HashMap<>()).put(height, createState(height));
    }
  }

  private static ObjectState createState(long height) {
    StateBuilder builder = new StateBuilder();
    builder.put(new byte[1], Digests.encodeLong(height).toByteArray(), Long.MAX_VALUE);
    return builder.buildState();
  }

  private static CertifiedSnapshot createSnapshot(long height) {
    StateRecord.Builder state =
        StateRecord.newBuilder()
            .setMembership(
                TestCluster.newBuilder()
                    .setDomains(HOSTS.size(), 1)
                    .build()
                    .getRoster()
                    .getMembership());
    GroupRecord.Builder group = state.addGroupsBuilder();
    View.Builder view = group.getViewsBuilder().addViewsBuilder();
    List.of(0, 1, 2).forEach(host -> view.addMembersBuilder().setHost(host));
    group.addCandidatesBuilder().getMemberBuilder().setHost(3);
    group.addFormerMembersBuilder().getMemberBuilder().setHost(4);
    group
        .addCheckpointsBuilder()
        .getCheckpointBuilder()
        .setHeight(height)
        .setStateRoot(createState(height).getRoot());
    StateProof.Builder proof = StateProof.newBuilder();
    proof.getCertificateBuilder().getStatementBuilder().setCommitIndex(height);
    return new CertifiedSnapshot(proof.build(), new SnapshotReader(state.build().toByteString()));
  }

  private final class ScriptedHosts implements BackupHosts {
    @Override
    public long getOrderedHeight(int object) {
      return SETTLED_HEIGHT;
    }

    @Override
    public List<Integer> shuffleStandbys() {
      return standbys;
    }

    @Override
    public long getReceivedBytes(int host) {
      return 0;
    }

    @Override
    public CertifiedSnapshot fetchSnapshot(int host) throws IOException {
      fetchStates(host);
      return snapshotsByHost.getOrDefault(host, snapshot);
    }

    @Override
    public ByteString fetchChunk(int host, BackupChunk chunk) throws IOException {
      if (fetchStates(host).get(chunk.getHeight()) instanceof ObjectState state) {
        return state.exportChunk(chunk.getIndex());
      }
      throw new IOException("the host does not have that checkpoint");
    }

    @Override
    public StateOffers fetchStateOffers(int host, int shard, int object) throws IOException {
      StateOffers.Builder offers =
          StateOffers.newBuilder().setBlockedCopyHeight(host == 0 ? blockedCopyHeight : 0);
      if (host == 6 && loadingAnswerCount-- > 0) {
        return offers.setLoading(true).build();
      }
      fetchStates(host)
          .forEach(
              (height, state) ->
                  offers.addOffersBuilder().setHeight(height).setStateRoot(state.getRoot()));
      return offers.build();
    }

    private Map<Long, ObjectState> fetchStates(int host) throws IOException {
      if (pausedHosts.contains(host)) {
        testEnd.join();
      }
      if (downHosts.contains(host)) {
        throw new IOException("unreachable");
      }
      return statesByHost.getOrDefault(host, Map.of());
    }
  }
}
