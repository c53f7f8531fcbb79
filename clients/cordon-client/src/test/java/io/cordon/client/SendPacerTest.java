package io.cordon.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SendPacerTest {
  @Test
  void onlyMessagesThatFollowAnotherToTheSameHostAreDelayed() {
    Scheduler scheduler = new Scheduler();
    SendPacer pacer = new SendPacer(scheduler::scheduleMs);
    List<String> sends = new ArrayList<>();

    for (int timeMs : List.of(0, 1, 2, 3, 30)) {
      int host = timeMs == 2 ? 1 : 0;
      scheduler.scheduleMs(
          timeMs,
          () -> pacer.submitSend(host, () -> sends.add(timeMs + " at " + scheduler.getTimeMs())));
    }
    scheduler.runForMs(100);

    assertThat(sends).containsExactly("0 at 0", "2 at 2", "1 at 8", "3 at 8", "30 at 30");
  }
}
