package io.cordon.replica.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.proto.Admission;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionBacklogTest {
  private final ConnectionBacklog backlog = new ConnectionBacklog();
  private long sendTimeMs = -123_456_789;
  private long nowMs;
  private boolean hostBusy = true;

  @Test
  void aGrowingQueueHasHalfOfItsCallsRefusedAndThenAll() {
    assertThat(countRefusals(/* callCount= */ 70, /* sendGapMs= */ 5, /* readGapMs= */ 10))
        .isZero();
    assertThat(countRefusals(30, 5, 10)).isBetween(1, 15);
    assertThat(countRefusals(80, 5, 10)).isEqualTo(40);
    assertThat(countRefusals(40, 5, 10)).isGreaterThan(20);
    assertThat(countRefusals(80, 5, 10)).isEqualTo(80);
  }

  @Test
  void refusalsEndWithTheQueue() {
    countRefusals(/* callCount= */ 300, /* sendGapMs= */ 5, /* readGapMs= */ 10);
    countRefusals(150, 10, 1);

    assertThat(countRefusals(100, 10, 10)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 1_400, 2_000, 20_000})
  void theShrinkingQueueOfAPauseHasNoCallRefused(int pauseMs) {
    countRefusals(/* callCount= */ 10, /* sendGapMs= */ 10, /* readGapMs= */ 10);
    nowMs += pauseMs;

    assertThat(countRefusals(pauseMs, 10, 9)).isZero();
  }

  @Test
  void aClientWhoseClockStopsOrIsSlowHasNoCallRefused() {
    countRefusals(/* callCount= */ 10, /* sendGapMs= */ 10, /* readGapMs= */ 10);
    nowMs += 3_600_000;
    assertThat(countRefusals(10_000, 999, 1_000)).isZero();

    nowMs += 1_200;
    assertThat(countRefusals(10_000, 10, 10)).isZero();
  }

  @Test
  void aSlowHostRefusesNoCallOfAShortQueue() {
    assertThat(countRefusals(/* callCount= */ 100, /* sendGapMs= */ 50, /* readGapMs= */ 70))
        .isZero();
  }

  @Test
  void anIdleHostRefusesNoCall() {
    hostBusy = false;

    assertThat(countRefusals(/* callCount= */ 1_000, /* sendGapMs= */ 5, /* readGapMs= */ 10))
        .isZero();
  }

  private int countRefusals(int callCount, long sendGapMs, long readGapMs) {
    int refusalCount = 0;
    for (int index = 0; index < callCount; index++) {
      sendTimeMs += sendGapMs;
      nowMs += readGapMs;
      if (!backlog.tryAdmitCall(sendTimeMs, Admission.ADMISSION_DEFAULT, nowMs, hostBusy)) {
        refusalCount++;
      }
    }
    return refusalCount;
  }
}
