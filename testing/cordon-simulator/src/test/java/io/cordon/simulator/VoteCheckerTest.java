package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Vote;
import io.cordon.protocol.runtime.Channel;
import io.cordon.simulator.checks.VoteChecker;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Passes a real vote to a new checker, whose replica has the height that the test sets. */
class VoteCheckerTest {
  private static final String VIOLATION = "votes at executed height 0";

  private long executedHeight;

  @Test
  void aVoteThatIsSentAfterItsCopyWasReopenedIsNoViolation() {
    runWithVote(
        (checker, vote) -> {
          executedHeight = Long.MAX_VALUE;
          checker.checkCastVote(vote);
          executedHeight = 0;
          assertThatCode(() -> checker.checkSentVote(vote)).doesNotThrowAnyException();
        });
  }

  @Test
  void aVoteThatIsCastBeforeTheCatchUpIsAViolation() {
    runWithVote(
        (checker, vote) ->
            assertThatThrownBy(() -> checker.checkCastVote(vote)).hasMessageContaining(VIOLATION));
  }

  @Test
  void aVoteWhoseCastWasNotObservedIsCheckedWhenItIsSent() {
    runWithVote(
        (checker, vote) ->
            assertThatThrownBy(() -> checker.checkSentVote(vote)).hasMessageContaining(VIOLATION));
  }

  private void runWithVote(BiConsumer<VoteChecker, Vote> assertions) {
    Simulation simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder()
                .setObjects(1, 4)
                .setParameters(FailureCaseTest.PARAMETERS)
                .build());
    AtomicBoolean isChecked = new AtomicBoolean();
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          simulation
              .cluster
              .getNetwork()
              .addFilter(
                  (sender, _, channel, message) -> {
                    if (channel == Channel.SUBMISSION) {
                      for (Vote vote :
                          Messages.parseTrusted(Payload.parser(), message).getVotesList()) {
                        if (!Endorsements.isEndorserId(vote.getReplicaId())
                            && !isChecked.getAndSet(true)) {
                          VoteChecker checker =
                              simulation.monitor.createVoteChecker(
                                  simulation.cluster.getHost(sender), _ -> executedHeight);
                          checker.observeActiveTime(simulation.getClusterState().getActiveTimeMs());
                          assertions.accept(checker, vote);
                        }
                      }
                    }
                    return true;
                  });
          simulation.runForMs(1_000);
        });
    assertThat(isChecked).isTrue();
  }
}
