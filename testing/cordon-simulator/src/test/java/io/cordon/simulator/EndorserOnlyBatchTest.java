package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Messages;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.EndorsementMessage;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A captured group is excluded just after it has ordered a batch that no correct copy stores. */
class EndorserOnlyBatchTest {
  /** The schedule decides whether such a batch exists, so the test covers several seeds. */
  @Test
  void copiesFetchTheBatchFromEndorsersBeforeAnyRequestFails() {
    CoreLogging.disableLogging();
    int servedBatchCount =
        LongStream.rangeClosed(1, 14).parallel().mapToInt(index -> runFork(2 * index)).sum();

    assertThat(servedBatchCount).as("batches that endorsers served").isPositive();
  }

  /** Returns the number of batches that endorsers served. An even {@code seed} has learners. */
  private static int runFork(long seed) {
    AttackSimulation attack =
        new AttackSimulation(
            new Attack("fork", 13, 1, 5, List.of(1, 2, 4), false, seed), TraceOptions.SILENT);
    AtomicInteger servedBatchCount = new AtomicInteger();
    attack
        .simulation
        .cluster
        .getNetwork()
        .addFilter(
            (_, _, channel, message) -> {
              if (channel == Channel.ENDORSEMENT) {
                servedBatchCount.addAndGet(
                    Messages.parseTrusted(EndorsementMessage.parser(), message).getBatchesCount());
              }
              return true;
            });

    assertThat(attack.runAttack().failure()).as("failure of seed %d", seed).isNull();
    assertThat(attack.simulation.workload.getCompletions())
        .filteredOn(completion -> !completion.certified())
        .as("failed requests of seed %d", seed)
        .isEmpty();
    return servedBatchCount.get();
  }
}
