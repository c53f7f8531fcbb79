package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.execution.StateChunk;
import io.cordon.fixtures.Latency;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.BackupChunk;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.StateOffer;
import io.cordon.protocol.runtime.Channel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalStatesTest {
  private final ReplicaHarness harness = new ReplicaHarness(5);

  @Test
  void aMemberSuppliesTheStateOfItsLastReceiptAlthoughThatIsNoCheckpoint() throws Exception {
    ResultHeader header = writeBeyondCheckpoint();
    assertThat(harness.getReplicas(0).getLocalStates().listOffers(0, 0).getOffersList())
        .extracting(StateOffer::getHeight)
        .startsWith(header.getHeight())
        .contains(harness.group.checkpoints.getLast().getHeight());
    assertStateIsSupplied(header);
  }

  @Test
  void aRestartedCopyThatMissedLaterCheckpointsSuppliesItsNewestState() throws Exception {
    ResultHeader header = writeBeyondCheckpoint();
    harness.getHost(0).getEnvironment().getLogStorage().sync(() -> {});
    harness.cluster.runForMs(20);
    harness.getHost(0).crash();
    harness.removeMember(0);
    harness.runLoad(1, 3_000);
    for (int host = 1; host < 5; host++) {
      harness.getHost(host).crash();
      harness.removeMember(host);
    }
    harness.getHost(0).restart();
    harness.cluster.runForMs(90_000);
    assertStateIsSupplied(header);
  }

  @Test
  void aRestartedCopyReportsItsLastStoredHeightBeforeItsReplay() {
    long height = writeBeyondCheckpoint().getHeight();
    harness.getHost(0).getEnvironment().getLogStorage().sync(() -> {});
    harness.cluster.runForMs(20);

    harness.getHost(0).restart();

    assertThat(harness.getStatus(0).getExecutedHeight()).isLessThan(height);
    assertThat(harness.getStatus(0).getReplayableHeight()).isEqualTo(height);
  }

  @Test
  void aRestartedCopyIsLoadingUntilItHasReplayedItsLastStoredHeight() {
    long height = writeBeyondCheckpoint().getHeight();
    harness.getHost(0).getEnvironment().getLogStorage().sync(() -> {});
    harness.cluster.runForMs(20);
    harness.getHost(0).setComputeLatency(Latency.ofMs(300, 300));

    harness.getHost(0).restart();
    harness.waitUntil(
        () -> !harness.getReplicas(0).getLocalStates().listOffers(0, 0).getLoading(), 30_000);

    assertThat(harness.getStatus(0).getExecutedHeight()).isGreaterThanOrEqualTo(height);
  }

  @Test
  void aRestartedCopyIsLoadingUntilItsServiceIsAvailable() throws Exception {
    ResultHeader header = writeBeyondCheckpoint();
    harness.getHost(0).getEnvironment().getLogStorage().sync(() -> {});
    harness.cluster.runForMs(20);
    for (int host = 1; host < 5; host++) {
      harness.getHost(host).crash();
    }
    harness.serviceInstalledAtStart = false;

    harness.getHost(0).restart();
    harness.cluster.runForMs(10_000);
    assertThat(harness.getStatus(0).getExecutedHeight()).isLessThan(header.getHeight());
    assertThat(harness.getReplicas(0).getLocalStates().listOffers(0, 0).getLoading()).isTrue();

    harness.getHost(0).getHandler(TestHost.class).serviceInstalled = true;
    harness.waitUntil(
        () -> !harness.getReplicas(0).getLocalStates().listOffers(0, 0).getLoading(), 1_000);
    assertStateIsSupplied(header);
  }

  @Test
  void aFaultedCopyReportsTheHeightThatItStores() {
    long height = writeBeyondCheckpoint().getHeight();
    assertThat(harness.getReplicas(0).getLocalStates().listOffers(0, 0).getBlockedCopyHeight())
        .isZero();

    harness.sendRequest(0, harness.createRequest(0, 0, CounterService.HANG_PAYLOAD));
    harness.cluster.runForMs(5_000);

    assertThat(harness.getReplicas(0).getLocalStates().listOffers(0, 0).getBlockedCopyHeight())
        .isGreaterThan(height)
        .isEqualTo(harness.getStatus(0).getReplayableHeight());
  }

  @Test
  void theReplayableHeightEndsBeforeAMissingBatch() {
    long height = writeBeyondCheckpoint().getHeight();
    harness.removeMember(0);
    harness
        .cluster
        .getNetwork()
        .addFilter((_, receiver, channel, _) -> receiver != 0 || channel == Channel.FEED);
    harness.incrementCounter(1);
    harness.cluster.runForMs(200);

    assertThat(harness.getStatus(0).getOrderedHeight()).isGreaterThan(height);
    assertThat(harness.getStatus(0).getReplayableHeight()).isEqualTo(height);
  }

  @Test
  void aHostOffersNothingOfAShardThatItLacks() {
    assertThat(harness.getReplicas(9).getLocalStates().listOffers(0, 0).getOffersList()).isEmpty();
    assertThat(harness.getReplicas(0).getLocalStates().listOffers(-1, -1).getOffersList())
        .isEmpty();
  }

  @Test
  void aBusyCopyKeepsAStateForAsLongAsABackupReadsIt() throws Exception {
    ResultHeader header = writeBeyondCheckpoint();
    for (int chunkCount = 0; chunkCount < 16; chunkCount++) {
      assertStateIsSupplied(header);
      harness.incrementCounter(0);
      harness.cluster.runForMs(9_000);
    }
    harness.cluster.runForMs(30_000);
    BackupChunk request =
        BackupChunk.newBuilder()
            .setHeight(header.getHeight())
            .setStateRoot(header.getStateRoot())
            .build();
    assertThat(harness.getReplicas(0).exportBackupChunk(0, request, _ -> {})).isFalse();
  }

  private ResultHeader writeBeyondCheckpoint() {
    harness.incrementCounter(0);
    ResultHeader header = harness.waitForReceipt(harness.sendIncrement(0)).getHeader();
    harness.cluster.runForMs(50);
    assertThat(harness.group.checkpoints.getLast().getHeight()).isLessThan(header.getHeight());
    return header;
  }

  private void assertStateIsSupplied(ResultHeader header) throws InvalidMessageException {
    BackupChunk request =
        BackupChunk.newBuilder()
            .setHeight(header.getHeight())
            .setStateRoot(header.getStateRoot())
            .build();
    List<ByteString> chunks = new ArrayList<>();
    harness
        .getHost(0)
        .getEnvironment()
        .runEvent(() -> harness.getReplicas(0).exportBackupChunk(0, request, chunks::add));
    harness.waitUntil(() -> !chunks.isEmpty(), 100);
    StateChunk.verifyChunk(header.getStateRoot(), 0, chunks.getFirst());
  }
}
