package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.View;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProposerSelectorTest {
  private static final List<Integer> LEARNERS = IntStream.range(20, 34).boxed().toList();

  private final View view = new ScriptedHosts(2, 1).authority.getView(0);
  private final HostHealth health = new HostHealth();
  private final ProposerSelector selector = new ProposerSelector(health, _ -> LEARNERS);
  private long timeMs;
  private boolean saturated;

  @Test
  void aSaturatedGroupGetsNoFurtherFixedProposer() {
    assertThat(countProposers()).isEqualTo(1);
    saturated = true;
    recordReceipts(400, 8_000);
    assertThat(countProposers()).isEqualTo(1);
  }

  @Test
  void aSuddenHighRateStartsTheRotationAtOnceEvenInASaturatedGroup() {
    assertThat(countProposers()).isEqualTo(1);
    saturated = true;
    recordReceipts(10, 100);
    recordReceipts(1_000, 100);
    assertThat(selector.isRotating(0)).isTrue();
  }

  @Test
  void aHighRateSpreadsAShardAndALowOneMergesItAgain() {
    assertThat(countProposers()).isEqualTo(1);
    recordReceipts(400, 4_000);
    assertThat(countProposers()).isEqualTo(2);
    recordReceipts(700, 4_000);
    assertThat(countProposers()).isEqualTo(view.getMembersCount() + LEARNERS.size());
    recordReceipts(100, 4_000);
    assertThat(countProposers()).isEqualTo(1);
  }

  @Test
  void hostsWithoutAVerifiedReceiptCannotMergeABusyShard() {
    startRotation();
    ManagerMessage forged =
        ManagerMessage.newBuilder().setReceipt(Receipt.getDefaultInstance()).build();

    for (int second = 0; second < 4; second++) {
      IntStream.range(100, 230).forEach(host -> selector.recordReports(host, forged, timeMs));
      recordReceipts(700, 1_000);
    }

    assertThat(countProposers()).isEqualTo(view.getMembersCount() + LEARNERS.size());
  }

  @Test
  void aBusyShardHasOneProposerAtATime() {
    startRotation();

    assertThat(IntStream.range(0, 20).map(_ -> findProposer(timeMs)).distinct()).hasSize(1);
  }

  @Test
  void aSheddingShardHasTwiceAsManyProposersAsMembers() {
    startRotation();

    assertThat(
            IntStream.range(0, 500)
                .map(turn -> selector.findSheddingOwner(view, turn, timeMs).orElseThrow())
                .distinct())
        .hasSize(2 * view.getMembersCount());
  }

  @Test
  void aSilentOwnerGetsOnlyProbes() {
    startRotation();
    int owner = findProposer(timeMs);
    health.recordDisconnect(owner, timeMs);

    assertThat(IntStream.range(0, 999).map(delayMs -> findProposer(timeMs + delayMs)))
        .doesNotContain(owner);
    assertThat(IntStream.range(1_000, 100_000).map(delayMs -> findProposer(timeMs + delayMs)))
        .filteredOn(host -> host == owner)
        .hasSizeBetween(1, 20);
  }

  @Test
  void aMinorityOfFalseRatesEndsNoRotation() {
    startRotation();
    for (long endMs = timeMs + 3_000; timeMs < endMs; timeMs += 50) {
      for (int index = 0; index < view.getMembersCount(); index++) {
        recordReceipt(view.getMembers(index), index < 4 ? 1_000 : 0);
      }
      assertThat(selector.isRotating(0)).isTrue();
    }
  }

  @Test
  void aShardThatNeedsEndorsersHasFixedProposers() {
    startRotation();
    Receipt.Builder receipt = Receipt.newBuilder();
    receipt.addEndorsementsBuilder().setHost(12);
    selector.recordReceipt(receipt.build(), 0, saturated, timeMs, timeMs);

    recordReceipts(1_000, 9_000);
    assertThat(countProposers()).isEqualTo(5);
    recordReceipts(1_000, 4_000);
    assertThat(selector.isRotating(0)).isTrue();
  }

  @Test
  void aHighRateInAnEmptyViewLeavesAProposerForTheNextView() {
    int expectedHost =
        selector.findFirstHost(view, selector.takeTurn(view, timeMs), 0).orElseThrow();
    selector.selectNextHost(view.toBuilder().setNumber(2).clearMembers().build(), _ -> false, 0);
    recordReceipts(50_000, 3_000);
    View nextView = view.toBuilder().setNumber(3).build();
    assertThat(selector.findFirstHost(nextView, selector.takeTurn(nextView, timeMs), 1_000))
        .hasValue(expectedHost);
  }

  private void startRotation() {
    assertThat(countProposers()).isEqualTo(1);
    recordReceipts(1_000, 4_000);
  }

  private long countProposers() {
    return IntStream.range(0, 500)
        .map(slot -> findProposer(timeMs + 128L * slot))
        .distinct()
        .count();
  }

  private int findProposer(long nowMs) {
    OptionalInt owner = selector.findSlotOwner(view, _ -> false, nowMs);
    return owner.orElseGet(
        () -> selector.findFirstHost(view, selector.takeTurn(view, timeMs), nowMs).orElseThrow());
  }

  private void recordReceipts(int requestsPerSecond, long durationMs) {
    for (long endMs = timeMs + durationMs; timeMs < endMs; timeMs += 50) {
      recordReceipt(view.getMembers(0), requestsPerSecond);
    }
  }

  private void recordReceipt(Member proposer, int requestsPerSecond) {
    Receipt receipt = Receipt.getDefaultInstance();
    selector.recordReports(
        proposer.getHost(),
        ManagerMessage.newBuilder()
            .setReceipt(receipt)
            .setShardRequestsPerSecond(requestsPerSecond)
            .build(),
        timeMs);
    selector.recordReceipt(receipt, proposer.getHost(), saturated, timeMs, timeMs);
  }
}
