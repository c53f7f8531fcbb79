package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ChangeHistoryState;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.TransferMessage;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restarted host polls seven holders with scripted statuses, and needs five complete ones. */
class ChangeReadinessTest {
  private static final int HOST = 9;
  private static final long CHECK_INTERVAL_MS = 200;

  private final ReplicaHarness harness = new ReplicaHarness(7);
  private final Set<Integer> completeHosts = new HashSet<>(Set.of(0, 1, 2, 3));
  private final Set<Integer> silentHosts = new HashSet<>();
  private final Set<Integer> hostsWithoutCopy = new HashSet<>();

  @BeforeEach
  void restartHost() {
    harness.group.recordsChanges = true;
    harness.incrementCounter(0);
    harness.cluster.getNetwork().addFilter(this::answerStatusRequest);
    harness.getHost(HOST).crash();
    harness.getHost(HOST).restart();
    harness.cluster.runForMs(1_000);
    assertThat(pollReadiness(12_000)).isFalse();
  }

  @Test
  void aHolderThatHasStoppedAnsweringDoesNotCountAsComplete() {
    silentHosts.add(0);
    assertThat(pollReadiness(6_000)).isFalse();

    completeHosts.add(4);
    assertThat(pollReadiness(6_000)).as("ready with four complete holders").isFalse();

    completeHosts.add(5);
    assertThat(pollReadiness(3_000)).isTrue();
  }

  /** Readiness does not poll while it waits for something else, such as a missing member. */
  @Test
  void aReportFromBeforeAPauseInPollingDoesNotCountAsComplete() {
    harness.cluster.runForMs(6_000);
    silentHosts.add(0);
    completeHosts.add(4);
    assertThat(pollReadiness(1_000)).as("ready with four complete holders").isFalse();

    silentHosts.clear();
    assertThat(pollReadiness(3_000)).isTrue();
  }

  @Test
  void holdersThatStopAnsweringWhileCopyingAreStillAwaited() {
    silentHosts.addAll(Set.of(4, 5, 6));

    assertThat(pollReadiness(20_000)).isFalse();
  }

  /** A holder that downloads the shard's state answers without a report of it. */
  @Test
  void answeredRequestsDoNotShortenTheWaitForAMissingReport() {
    hostsWithoutCopy.addAll(Set.of(4, 5, 6));
    assertThat(pollReadiness(6_000)).as("ready with four complete holders").isFalse();

    assertThat(pollReadiness(6_000)).isTrue();
  }

  @Test
  void holdersThatOmitTheirReportsInTurnCannotProlongTheWait() {
    boolean isReady = false;
    for (int turn = 0; turn < 10 && !isReady; turn++) {
      hostsWithoutCopy.clear();
      hostsWithoutCopy.addAll(Set.of(turn % 2, 4, 5, 6));
      isReady = pollReadiness(4_000);
    }

    assertThat(isReady).isTrue();
  }

  private boolean pollReadiness(long timeoutMs) {
    for (long elapsedMs = 0; elapsedMs < timeoutMs; elapsedMs += CHECK_INTERVAL_MS) {
      if (harness.getReplicas(HOST).findChangeHistoryReason().isEmpty()) {
        return true;
      }
      harness.cluster.runForMs(CHECK_INTERVAL_MS);
    }
    return false;
  }

  private boolean answerStatusRequest(int from, int to, Channel channel, ByteString frame) {
    if (from != HOST
        || channel != Channel.TRANSFER
        || !Messages.parseTrusted(TransferMessage.parser(), frame).getRequestsChangeStatus()) {
      return true;
    }
    if (!silentHosts.contains(to)) {
      TransferMessage.Builder reply = TransferMessage.newBuilder();
      reply
          .addChangeStatusesBuilder()
          .addCopiesBuilder()
          .setChangeHistory(
              completeHosts.contains(to)
                  ? ChangeHistoryState.CHANGE_HISTORY_STATE_COMPLETE
                  : ChangeHistoryState.CHANGE_HISTORY_STATE_COPYING);
      if (hostsWithoutCopy.contains(to)) {
        reply.getChangeStatusesBuilder(0).clearCopies();
      }
      harness.sendMessage(to, HOST, channel, reply.build());
    }
    return false;
  }
}
