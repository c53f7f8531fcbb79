package io.cordon.replica.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentRepeatsTest {
  private final RecentRepeats repeats = new RecentRepeats();

  @Test
  void onlyTheFirstCopyOfEachOfManyRepeatsIsNew() {
    List<Request> requests =
        IntStream.range(0, 50_000).mapToObj(id -> createRequest(id, id % 3_000)).toList();

    assertThat(requests.stream().filter(repeats::addRepeat).count()).isEqualTo(requests.size());
    assertThat(requests.stream().filter(repeats::addRepeat).count()).isZero();
  }

  @Test
  void aRepeatIsKeptUntilItsDeadlineAndEvictedWithinASecond() {
    for (long deadlineMs : List.of(1_000L, 3_001L, 5_999L)) {
      Request request = createRequest(0, deadlineMs);
      repeats.addRepeat(request);

      repeats.evictExpiredRepeats(deadlineMs);
      assertThat(repeats.addRepeat(request)).isFalse();
      repeats.evictExpiredRepeats(deadlineMs + 1_000);
      assertThat(repeats.addRepeat(request)).isTrue();
    }
  }

  private static Request createRequest(int id, long deadlineMs) {
    return Request.newBuilder()
        .setRequestId(Digests.encodeLong(id))
        .setDeadlineMs(deadlineMs)
        .build();
  }
}
