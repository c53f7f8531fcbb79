package io.cordon.transport;

import static io.cordon.transport.KeepAliveMonitor.MAX_SILENT_CHECKS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.transport.KeepAliveMonitor.Action;
import org.junit.jupiter.api.Test;

class KeepAliveMonitorTest {
  private final KeepAliveMonitor monitor = new KeepAliveMonitor();

  @Test
  void trafficInBothDirectionsNeedsNoKeepAlive() {
    for (int index = 0; index < 100; index++) {
      sendMessage();
      receiveMessage();
      assertThat(monitor.checkConnection(false, false)).isEqualTo(Action.NONE);
    }
  }

  @Test
  void anExchangeEndsWithOneKeepAliveAndThenNeedsNoTimer() {
    sendMessage();
    receiveMessage();
    assertThat(monitor.checkConnection(false, false)).isEqualTo(Action.NONE);
    assertThat(monitor.checkConnection(false, false)).isEqualTo(Action.SEND_KEEP_ALIVE);
    monitor.onBytesWritten();
    monitor.onBytesRead();
    assertThat(monitor.needsCheck()).isFalse();
  }

  @Test
  void onlyTheLastSilentCheckCloses() {
    sendMessage();
    for (int index = 1; index < MAX_SILENT_CHECKS; index++) {
      assertThat(monitor.checkConnection(false, false)).isEqualTo(Action.NONE);
    }
    assertThat(monitor.checkConnection(false, false)).isEqualTo(Action.CLOSE);
  }

  @Test
  void aSaturatedHostThatReadsNothingKeepsItsConnectionAndSendsKeepAlives() {
    sendMessage();
    for (int index = 0; index < 100; index++) {
      assertThat(monitor.checkConnection(true, false)).isEqualTo(Action.NONE);
      assertThat(monitor.checkConnection(true, false)).isEqualTo(Action.SEND_KEEP_ALIVE);
      monitor.onBytesWritten();
    }
  }

  private void sendMessage() {
    monitor.onMessageQueued();
    monitor.onBytesWritten();
  }

  private void receiveMessage() {
    monitor.onBytesRead();
    monitor.onMessageProgress();
  }
}
