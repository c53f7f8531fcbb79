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

  @ParameterizedTest
  @ValueSource(ints = {600, 1_200})
  void aStepInTheLinkDelayHasNoCallRefusedAndHidesNoLaterQueue(int stepMs) {
    countRefusals(/* callCount= */ 10, /* sendGapMs= */ 5, /* readGapMs= */ 5);
    nowMs += stepMs;

    assertThat(countRefusalsWithJitter(/* durationMs= */ 20_000)).isZero();
    assertThat(countRefusals(120, 5, 10)).isPositive();
  }

  @Test
  void refusalsEndWhenAGraduallyRisenDelayStaysConstant() {
    assertThat(countRefusals(/* callCount= */ 240, /* sendGapMs= */ 5, /* readGapMs= */ 10))
        .isPositive();
    countRefusalsWithJitter(/* durationMs= */ 3_000);

    assertThat(countRefusalsWithJitter(/* durationMs= */ 20_000)).isZero();
  }

  @Test
  void aQueueThatGrowsAfterAPauseHasAllCallsRefused() {
    countRefusals(/* callCount= */ 10, /* sendGapMs= */ 5, /* readGapMs= */ 5);
    nowMs += 1_200;
    countRefusals(100, 5, 10);

    assertThat(countRefusals(1_000, 5, 10)).isEqualTo(1_000);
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

  /** Sends 200 calls a second, whose delay varies by 100 ms and has no trend. */
  private int countRefusalsWithJitter(int durationMs) {
    int refusalCount = 0;
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 200) {
      refusalCount += countRefusals(/* callCount= */ 20, /* sendGapMs= */ 5, /* readGapMs= */ 10);
      refusalCount += countRefusals(20, 5, 0);
    }
    return refusalCount;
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
