package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.SimulatedChangeDisk;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ChangeHistoryWait;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeHistoryState;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ChangeReply;
import io.cordon.replica.proto.TransferMessage;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a copy reports that its change history is complete. */
class ChangeHistoryStatusTest {
  private static final int HOST = 3;
  private static final long SMALL_DISK_BYTES = 22 << 20;

  private ReplicaHarness harness = new ReplicaHarness(4);

  /** Host 1 gets no transfer message of {@link #HOST}. */
  private final SimulatedNetwork.Filter silentHostFilter =
      (from, to, channel, _) -> from != HOST || to != 1 || channel != Channel.TRANSFER;

  @Test
  void aNewCopyIsCompleteOnlyWhenTheBlocksOfARetiredCopyAreDurable() {
    harness.group.recordsChanges = true;
    harness.group.acceptsJoins = false;
    SimulatedNetwork.Filter filter = harness.blockChannel(HOST, Channel.TRANSFER);
    harness.removeMember(HOST);
    harness.cluster.runForMs(100);
    harness.runLoad(0, 1_500);
    // The last height is a checkpoint, so the new copy executes nothing.
    harness.cluster.runForMs(2_000);
    harness.incrementCounter(0);
    harness.cluster.runForMs(2_000);
    assertThat(getFileBytes()).isZero();

    // The retired copy is stuck, so the candidate downloads the state.
    long replicaId = harness.group.addCandidate(HOST);
    harness.waitUntil(() -> harness.getStatus(HOST).getReplicaId() == replicaId, 1_000);
    assertThat(harness.getReplicas(HOST).getStatuses()).hasSize(2);
    harness.cluster.getNetwork().removeFilter(filter);
    delayDownloadUntilRetiredCopyCatchesUp();
    harness.waitUntil(this::isHistoryComplete, 5_000);
    long fileBytesAtCompletion = getFileBytes();
    harness.cluster.runForMs(3_000);

    assertThat(fileBytesAtCompletion).isPositive().isEqualTo(getFileBytes());
  }

  @Test
  void copyingLeavesTheDiskReserveFreeAndContinuesWhenThereIsSpace() {
    harness.group.recordsChanges = true;
    SimulatedHost host = harness.getHost(HOST);
    host.eraseDisk();
    harness.removeMember(HOST);
    writeLargeBlocks(/* batchCount= */ 160);
    harness.runLoad(0, 10_000);
    assertThat(harness.getMetric(0, "change_file_bytes")).isGreaterThan(SMALL_DISK_BYTES);

    host.setDiskCapacityBytes(SMALL_DISK_BYTES);
    host.restart();
    harness.cluster.runForMs(100);
    harness.group.addCandidate(HOST);
    harness.waitForJoin(HOST, 10_000);
    harness.cluster.runForMs(30_000);
    assertThat(getFileBytes()).isPositive();
    assertThat(harness.getReplicas(HOST).findDiskShortage()).isEmpty();
    assertThat(isHistoryComplete()).isFalse();
    harness.incrementCounter(HOST);

    host.setDiskCapacityBytes(3 * SMALL_DISK_BYTES);
    harness.waitUntil(this::isHistoryComplete, 30_000);
  }

  @Test
  void aFileThatAFullDiskCannotSplitIsCopiedAgainUpToTheCapacity() {
    harness.group.recordsChanges = true;
    writeLargeBlocks(/* batchCount= */ 160);
    harness.cluster.runForMs(11_000);
    SimulatedChangeDisk disk = harness.getHost(HOST).getChangeDisk();
    disk.capacityBytes = getFileBytes() * 3 / 4;
    disk.files.setCapacityBytes(getFileBytes() * 5 / 4);

    harness.waitUntil(() -> getFileBytes() < disk.capacityBytes / 2, 11_000);
    harness.cluster.runForMs(300);
    assertThat(isHistoryComplete()).isFalse();
    harness.waitUntil(this::isHistoryComplete, 60_000);
    harness.cluster.runForMs(30_000);

    assertThat(getFileBytes()).isBetween(disk.capacityBytes * 3 / 4, disk.capacityBytes);
  }

  @Test
  void aHostThatKeepsNoHistoryReportsNoGap() {
    harness.group.recordsChanges = true;
    harness.getHost(HOST).getChangeDisk().retentionMs = 0;
    harness.incrementCounter(0);
    harness.cluster.runForMs(1_000);

    assertThat(harness.getStatus(HOST).getServing()).isTrue();
    assertThat(harness.getStatus(HOST).getChangeHistory())
        .isEqualTo(ChangeHistoryState.CHANGE_HISTORY_STATE_UNSPECIFIED);
  }

  @Test
  void aNewCopyFetchesTheBlocksBeforeAGap() {
    harness.group.recordsChanges = true;
    harness.getHost(HOST).crash();
    harness.removeMember(HOST);
    for (int index = 0; index < 140; index++) {
      harness.incrementCounter(0);
    }
    harness.runLoad(0, 3_000);
    Set<Long> sequences = new TreeSet<>();
    harness.cluster.getNetwork().addFilter(createGapFilter(100, sequences));
    harness.getHost(HOST).eraseDisk();
    harness.getHost(HOST).restart();
    harness.cluster.runForMs(100);
    harness.group.addCandidate(HOST);
    harness.cluster.runForMs(15_000);

    assertThat(harness.getStatus(HOST).getChangeHistory())
        .isEqualTo(ChangeHistoryState.CHANGE_HISTORY_STATE_UNAVAILABLE);
    assertThat(sequences).containsAll(LongStream.rangeClosed(1, 64).boxed().toList());
  }

  @Test
  void anOlderGapIsFilledWhenItsOnlySourceAnswersAgain() {
    harness.group.recordsChanges = true;
    harness.getHost(HOST).eraseDisk();
    harness.removeMember(HOST);
    IntStream.range(0, 140).forEach(_ -> harness.incrementCounter(0));
    harness.runLoad(0, 3_000);
    // No host has block 100, and only host 0 has block 64.
    Set<Long> sequences = new TreeSet<>();
    SimulatedNetwork.Filter newerFilter = createGapFilter(100, sequences);
    SimulatedNetwork.Filter olderFilter = createGapFilter(64, new TreeSet<>());
    SimulatedNetwork.Filter silenceFilter = harness.blockChannel(0, Channel.TRANSFER);
    SimulatedNetwork.Filter filter =
        (from, to, channel, frame) ->
            (from == 0 || olderFilter.acceptMessage(from, to, channel, frame))
                && newerFilter.acceptMessage(from, to, channel, frame);
    harness.cluster.getNetwork().addFilter(filter);
    harness.getHost(HOST).restart();
    harness.cluster.runForMs(100);
    harness.group.addCandidate(HOST);
    harness.cluster.runForMs(180_000);
    assertThat(harness.getStatus(HOST).getChangeHistory())
        .isEqualTo(ChangeHistoryState.CHANGE_HISTORY_STATE_UNAVAILABLE);
    assertThat(sequences).doesNotContain(1L);

    harness.cluster.getNetwork().removeFilter(silenceFilter);
    harness.cluster.runForMs(30_000);
    assertThat(sequences).containsAll(LongStream.rangeClosed(1, 64).boxed().toList());
    assertThat(harness.getStatus(HOST).getChangeHistory())
        .isEqualTo(ChangeHistoryState.CHANGE_HISTORY_STATE_UNAVAILABLE);
  }

  @Test
  void theSearchOfAGapContinuesDuringAnAudit() {
    harness.group.recordsChanges = true;
    harness.getHost(HOST).eraseDisk();
    harness.removeMember(HOST);
    writeLargeBlocks(/* batchCount= */ 60);
    harness.runLoad(0, 3_000);
    // Only host 0 has block 1, and it does not answer.
    SimulatedNetwork.Filter gapFilter = createGapFilter(1, new TreeSet<>());
    List<Long> requestTimesMs = new ArrayList<>();
    SimulatedNetwork.Filter filter =
        (from, to, channel, frame) -> {
          if (from == HOST
              && to == 0
              && channel == Channel.TRANSFER
              && Messages.parseTrusted(TransferMessage.parser(), frame).getChangeRequestsCount()
                  > 0) {
            requestTimesMs.add(harness.cluster.getScheduler().getTimeMs());
            return false;
          }
          return gapFilter.acceptMessage(from, to, channel, frame);
        };
    harness.cluster.getNetwork().addFilter(filter);
    harness.getHost(HOST).restart();
    harness.cluster.runForMs(100);
    harness.group.addCandidate(HOST);
    harness.waitUntil(
        () ->
            harness.getReplicas(HOST).getStatuses().stream()
                .anyMatch(
                    copy ->
                        copy.getChangeHistory()
                            == ChangeHistoryState.CHANGE_HISTORY_STATE_UNAVAILABLE),
        120_000);
    requestTimesMs.clear();
    harness.cluster.runForMs(750_000);

    assertThat(
            IntStream.range(1, requestTimesMs.size())
                .mapToLong(index -> requestTimesMs.get(index) - requestTimesMs.get(index - 1))
                .max()
                .orElseThrow())
        .as("longest interval between requests to the only source")
        .isLessThan(25_000);
    harness.cluster.getNetwork().removeFilter(filter);
    harness.waitUntil(this::isHistoryComplete, 25_000);
  }

  @Test
  void anOlderGapIsSearchedWhileAHostDoesNotAnswerForANewerOne() {
    Set<Long> sequences = new TreeSet<>();
    SimulatedNetwork.Filter olderFilter = createGapFilter(64, new TreeSet<>());
    SimulatedNetwork.Filter newerFilter = createGapFilter(100, sequences);
    copyHistoryWithGaps(/* hasSilentHost= */ true, olderFilter, newerFilter);
    assertThat(sequences).doesNotContain(1L);

    harness.cluster.getNetwork().removeFilter(olderFilter);
    harness.cluster.runForMs(240_000);
    assertThat(sequences).containsAll(LongStream.rangeClosed(1, 64).boxed().toList());
    assertThat(isHistoryComplete()).isFalse();

    // The silent host is still asked for the newer gap.
    harness.cluster.getNetwork().removeFilter(silentHostFilter);
    harness.cluster.getNetwork().removeFilter(newerFilter);
    harness.waitUntil(this::isHistoryComplete, 25_000);
  }

  @ParameterizedTest
  @CsvSource({"30, false", "30, true", "120, false", "120, true"})
  void anAuditRepairsADamagedBlockOnEitherSideOfAGap(int sequence, boolean hasSilentHost) {
    Set<Long> sequences = new TreeSet<>();
    copyHistoryWithGaps(hasSilentHost, createGapFilter(100, sequences));
    sequences.clear();
    byte[] payload = formatPayload(sequence).getBytes(StandardCharsets.UTF_8);
    assertThat(harness.getHost(HOST).getChangeDisk().files.flipBits(payload)).isPositive();

    harness.cluster.runForMs(720_000);

    assertThat(sequences).contains((long) sequence);
    assertThat(harness.getStatus(HOST).getChangeHistory())
        .isEqualTo(ChangeHistoryState.CHANGE_HISTORY_STATE_UNAVAILABLE);
  }

  /** The other four members are in f + 1 domains. */
  @Test
  void theBlocksThatNoLinkNamesAreCopied() {
    harness = new ReplicaHarness(5);
    Set<Long> sequences = new TreeSet<>();
    copyHistoryWithGaps(
        /* hasSilentHost= */ false, createDenialFilter(100), createGapFilter(100, sequences));

    assertThat(sequences).contains(64L, 101L).as("copied sequences").contains(65L, 99L);
  }

  @Test
  void noHostNamesABlockThatARestoreMayHaveDiscarded() {
    harness = new ReplicaHarness(5);
    harness.log.discardTimeMs = Long.MAX_VALUE;
    Set<Long> sequences = new TreeSet<>();
    copyHistoryWithGaps(
        /* hasSilentHost= */ false, createDenialFilter(100), createGapFilter(100, sequences));

    assertThat(sequences).contains(64L, 101L).doesNotContain(65L, 99L);
  }

  /** {@code wait}, {@code drain} and readiness apply {@link ChangeHistoryWait} to this status. */
  @Test
  void aGapIsAwaitedWhenItsOnlySourceHasReturned() {
    SimulatedNetwork.Filter gapFilter = createGapFilter(100, new TreeSet<>());
    // Only host 1 has block 100.
    copyHistoryWithGaps(
        /* hasSilentHost= */ true,
        (from, to, channel, frame) ->
            from == 1 || gapFilter.acceptMessage(from, to, channel, frame));
    harness.cluster.getNetwork().removeFilter(silentHostFilter);
    harness.cluster.runForMs(1_000);
    ReplicaStatus status = harness.getStatus(HOST);
    harness.waitUntil(this::isHistoryComplete, 25_000);

    if (status.getChangeHistory() != ChangeHistoryState.CHANGE_HISTORY_STATE_COMPLETE) {
      Roster roster = TestCluster.newBuilder().setDomains(4, 1).build().getRoster();
      assertThat(new ChangeHistoryWait().listAwaitedHosts(roster, 0, Map.of(HOST, status), 0))
          .as("awaited hosts")
          .containsExactly(HOST);
    }
  }

  /** Writes 140 blocks, and lets a new copy finish its first pass over them. */
  private void copyHistoryWithGaps(boolean hasSilentHost, SimulatedNetwork.Filter... gapFilters) {
    harness.group.recordsChanges = true;
    harness.getHost(HOST).eraseDisk();
    harness.removeMember(HOST);
    for (int sequence = 1; sequence <= 140; sequence++) {
      harness.waitForCount(
          harness.sendRequest(0, harness.createRequest(0, 0, formatPayload(sequence))));
    }
    harness.runLoad(0, 3_000);
    if (hasSilentHost) {
      harness.cluster.getNetwork().addFilter(silentHostFilter);
    }
    List.of(gapFilters).forEach(harness.cluster.getNetwork()::addFilter);
    harness.getHost(HOST).restart();
    harness.cluster.runForMs(100);
    harness.group.addCandidate(HOST);
    harness.cluster.runForMs(180_000);
    assertThat(harness.getStatus(HOST).getChangeHistory())
        .isEqualTo(ChangeHistoryState.CHANGE_HISTORY_STATE_UNAVAILABLE);
  }

  private static String formatPayload(int sequence) {
    return "payload-%03d".formatted(sequence);
  }

  private void writeLargeBlocks(int batchCount) {
    String payload = "x".repeat(16_000);
    for (int batch = 0; batch < batchCount; batch++) {
      IntStream.range(0, 10)
          .mapToObj(_ -> harness.sendRequest(0, harness.createRequest(0, 0, payload)))
          .toList()
          .forEach(harness::waitForCount);
    }
  }

  /**
   * Sources are asked for another digest of {@code gapSequence}, so that they deny it themselves.
   */
  private SimulatedNetwork.Filter createDenialFilter(long gapSequence) {
    ByteString unknownDigest = ByteString.copyFrom(new byte[32]);
    AtomicReference<ChangePath> requestedPath = new AtomicReference<>();
    return (from, to, channel, frame) -> {
      if (channel != Channel.TRANSFER) {
        return true;
      }
      TransferMessage original = Messages.parseTrusted(TransferMessage.parser(), frame);
      TransferMessage.Builder message = original.toBuilder();
      for (ChangePath.Builder path : message.getChangeRequestsBuilderList()) {
        if (path.getSequence() == gapSequence && !path.getDigest().equals(unknownDigest)) {
          requestedPath.set(path.build());
          path.setDigest(unknownDigest);
        }
      }
      message.getChangeRepliesBuilderList().stream()
          .filter(reply -> reply.getPath().getDigest().equals(unknownDigest))
          .forEach(reply -> reply.setPath(requestedPath.get()));
      if (message.build().equals(original)) {
        return true;
      }
      harness.sendMessage(from, to, channel, message.build());
      return false;
    };
  }

  /** No source has block {@code gapSequence}. The delivered ones are added to {@code sequences}. */
  private SimulatedNetwork.Filter createGapFilter(long gapSequence, Set<Long> sequences) {
    return (from, to, channel, frame) -> {
      if (to != HOST || channel != Channel.TRANSFER) {
        return true;
      }
      TransferMessage.Builder message =
          Messages.parseTrusted(TransferMessage.parser(), frame).toBuilder();
      for (ChangeReply.Builder reply : message.getChangeRepliesBuilderList()) {
        var blocks = reply.getBlocks().getBlocksList();
        for (int index = 0; index < blocks.size(); index++) {
          long sequence =
              Messages.parseTrusted(ChangeBlock.parser(), blocks.get(index)).getSequence();
          if (sequence == gapSequence) {
            reply
                .setLacksBlock(index == 0)
                .getBlocksBuilder()
                .clearBlocks()
                .addAllBlocks(blocks.subList(0, index));
            harness.sendMessage(from, to, channel, message.build());
            return false;
          }
          sequences.add(sequence);
        }
      }
      return true;
    };
  }

  private void delayDownloadUntilRetiredCopyCatchesUp() {
    List<Runnable> delayedSends = new ArrayList<>();
    SimulatedNetwork.Filter filter =
        (from, to, channel, frame) -> {
          if (from != HOST || channel != Channel.TRANSFER) {
            return true;
          }
          TransferMessage message = Messages.parseTrusted(TransferMessage.parser(), frame);
          if (message.getChunkRequestsCount() == 0) {
            return true;
          }
          delayedSends.add(() -> harness.sendMessage(from, to, channel, message));
          return false;
        };
    harness.cluster.getNetwork().addFilter(filter);
    harness.waitUntil(
        () ->
            harness.getReplicas(HOST).getStatuses().getFirst().getExecutedHeight()
                == harness.group.entries.size(),
        3_000);
    harness.cluster.getNetwork().removeFilter(filter);
    delayedSends.forEach(Runnable::run);
  }

  private boolean isHistoryComplete() {
    return harness.getStatus(HOST).getChangeHistory()
        == ChangeHistoryState.CHANGE_HISTORY_STATE_COMPLETE;
  }

  private long getFileBytes() {
    return harness.getMetric(HOST, "change_file_bytes");
  }
}
