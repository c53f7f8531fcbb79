package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.View;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProposerSelectorTest {
  private final View view = new ScriptedHosts(2, 1).authority.getView(0);
  private final ProposerSelector selector = new ProposerSelector(new HostHealth());
  private long height;
  private long timeMs;
  private boolean saturated;

  @Test
  void aSaturatedGroupGetsNoFurtherProposer() {
    assertThat(countProposers()).isEqualTo(1);
    saturated = true;
    recordBatches(72, 700, 8_000);
    assertThat(countProposers()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 72, 250})
  void aHighRateSpreadsAnObjectAtAnyBatchSizeAndALowOneMergesItAgain(int batchSize) {
    assertThat(countProposers()).isEqualTo(1);
    recordBatches(batchSize, 700, 8_000);
    assertThat(countProposers()).isEqualTo(3);
    recordBatches(4, 100, 8_000);
    assertThat(countProposers()).isEqualTo(1);
  }

  @Test
  void aHighRateInAnEmptyViewLeavesAProposerForTheNextView() {
    int expectedHost = selector.findFirstHost(view, selector.takeTurn(view), 0).orElseThrow();
    selector.selectNextHost(view.toBuilder().setNumber(2).clearMembers().build(), _ -> false, 0);
    recordBatches(500, 50_000, 3_000);
    View nextView = view.toBuilder().setNumber(3).build();
    assertThat(selector.findFirstHost(nextView, selector.takeTurn(nextView), 1_000))
        .hasValue(expectedHost);
  }

  private long countProposers() {
    return IntStream.range(0, 20)
        .map(_ -> selector.findFirstHost(view, selector.takeTurn(view), timeMs).orElseThrow())
        .distinct()
        .count();
  }

  /** The client has one request in each batch. */
  private void recordBatches(int batchSize, int requestsPerSecond, long durationMs) {
    for (long endMs = timeMs + durationMs;
        timeMs < endMs;
        timeMs += batchSize * 1_000L / requestsPerSecond) {
      Receipt.Builder receipt = Receipt.newBuilder();
      receipt.getHeaderBuilder().setHeight(++height);
      receipt.getPathBuilder().setLeafCount(batchSize);
      selector.recordReceipt(
          receipt.build(), view.getMembers(0).getHost(), saturated, timeMs, timeMs);
    }
  }
}
