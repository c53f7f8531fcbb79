package io.cordon.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.proto.OrderEntry;
import io.cordon.replica.proto.HostActivity;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ActivityCounterTest {
  private static final long NOW_MS = 100_500;

  private final ActivityCounter counter = new ActivityCounter();

  @Test
  void onlyBatchesWhoseLogTimeIsInTheWindowCount() {
    recordBatch(1, 89_000, 7, 7, 8);
    recordBatch(2, 98_999, 7);
    recordBatch(1, 99_000, 9);
    recordBatch(3, 88_999, 9);

    HostActivity report = createReport(NOW_MS);
    assertThat(report.getClientsList()).containsExactly(7, 8);
    assertThat(report.getObjectsList()).extracting("object").containsExactly(1, 2);
    assertThat(report.getObjects(0).getRequestCount()).isEqualTo(3);
    assertThat(report.getObjects(0).getClientRequestCountsList()).containsExactly(2, 1);
    assertThat(report.getObjects(1).getClientRequestCountsList()).containsExactly(1, 0);
    assertThat(createReport(NOW_MS + 11_000).getObjectsList()).isEmpty();
  }

  @Test
  void aReportNamesTheBusiestClientsAndCountsAllRequests() {
    recordBatch(0, 95_000, IntStream.range(0, 9_000).toArray());
    recordBatch(0, 95_000, 8_999);

    HostActivity report = createReport(NOW_MS);
    assertThat(report.getClientsList()).hasSize(64).startsWith(8_999);
    assertThat(report.getObjects(0).getRequestCount()).isEqualTo(9_001);
  }

  @Test
  void retainedClientIdsTakeAtMostEightMebibytes() {
    IntStream.range(0, 5_000).forEach(_ -> recordBatch(0, 95_000, new int[1_000]));

    assertThat(createReport(NOW_MS).getObjects(0).getRequestCount()).isBetween(2_000_000, 2 << 20);
  }

  private void recordBatch(int object, long logTimeMs, int... clients) {
    int[] objects = IntStream.of(clients).map(_ -> object).toArray();
    counter.recordBatch(
        OrderEntry.newBuilder().setLogTimeMs(logTimeMs).build(), objects, clients, NOW_MS);
  }

  private HostActivity createReport(long logTimeMs) {
    HostActivity.Builder report = HostActivity.newBuilder();
    counter.addCounts(report, logTimeMs);
    return report.build();
  }
}
