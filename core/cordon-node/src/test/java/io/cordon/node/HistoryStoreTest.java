package io.cordon.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.proto.LinkedRecord;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.ManagementRecord;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HistoryStoreTest {
  private final TestCluster testCluster = TestCluster.newBuilder().setDomains(4, 1).build();
  private final SimulatedCluster cluster = new SimulatedCluster(testCluster, 1);
  private final ByteString clusterId = testCluster.getIdentity().getClusterId();
  private final List<ManagementRecord> records =
      LongStream.range(0, 10)
          .mapToObj(i -> ManagementRecord.newBuilder().setSequence(i).build())
          .toList();
  private final HistoryStore complete = createStore(0);
  private final HistoryStore laggingStore = createStore(1);

  @BeforeEach
  void skipRecordsThreeToSix() {
    complete.appendRecords(records);
    laggingStore.appendRecords(records.subList(0, 3));
    ByteString digest = clusterId;
    for (ManagementRecord record : records.subList(0, 7)) {
      digest = MessageDigests.extendHistory(digest, record);
    }
    laggingStore.restartAt(7, digest);
    laggingStore.appendRecords(records.subList(7, 10));
  }

  @Test
  void gapIsFilledFromPeer() throws InvalidMessageException {
    assertThat(laggingStore.readPage(0, 1)).hasSize(3);
    assertThat(laggingStore.findGapEnd()).isEqualTo(7);
    laggingStore.fillGap(complete.readPage(6, -1));
    assertThat(laggingStore.findGapEnd()).isZero();
    assertThat(laggingStore.readPage(0, 1)).isEqualTo(complete.readPage(0, 1)).hasSize(10);
  }

  @Test
  void aRepeatedOrOverlappingReplyIsValid() throws InvalidMessageException {
    List<LinkedRecord> page = complete.readPage(6, -1);
    laggingStore.fillGap(page.subList(0, 2));
    laggingStore.fillGap(page.subList(0, 2));
    laggingStore.fillGap(page);
    laggingStore.fillGap(page);

    assertThat(laggingStore.readPage(0, 1)).isEqualTo(complete.readPage(0, 1));
  }

  @Test
  void forgedRecordIsRejectedAndNotStored() {
    LinkedRecord.Builder forged = complete.readPage(6, -1).getFirst().toBuilder();
    forged.getRecordBuilder().setLogTimeMs(1);
    assertThatThrownBy(() -> laggingStore.fillGap(List.of(forged.build())))
        .isInstanceOf(InvalidMessageException.class);
    assertThat(laggingStore.findGapEnd()).isEqualTo(7);
  }

  private HistoryStore createStore(int host) {
    return new HistoryStore(
        cluster.getHost(host).startProcess().environment().getLogStorage(), clusterId);
  }
}
