package io.cordon.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Evidence;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EvidenceFloodTest {
  private static final int DOMAIN_COUNT = 40;
  private static final int CORRECT_COUNT = 27;
  private static final int LIAR = 39;
  private static final int FLOODER_COUNT = 12;

  private final RelayCluster cluster = new RelayCluster(DOMAIN_COUNT, 1, 1);
  private final ObjectHistory history = new ObjectHistory(cluster.keys, 0, 100);

  /** The evidence fails only after re-execution, and claims the subject of the true accusation. */
  private void startFlood(int startHeight, boolean delivers) throws InvalidMessageException {
    Evidence.Builder evidence =
        history.proveWrongExecution(LIAR, startHeight, history.getHeader(2).setView(1)).toBuilder();
    evidence.getWrongExecutionBuilder().setDisputed(history.signHeader(LIAR, history.getHeader(2)));
    for (int host = CORRECT_COUNT; host < CORRECT_COUNT + FLOODER_COUNT; host++) {
      Flooder.startFlood(
          cluster,
          host,
          IntStream.range(0, CORRECT_COUNT).boxed().toList(),
          Flooder.claimEvidence(LIAR, evidence.build()),
          delivers);
    }
  }

  /** Without a flood it takes the commit delay of 60 ms and a few round trips. */
  private void assertPromptExclusion() {
    cluster.getRelay(0).submitAccusation(history.proveConflict(LIAR));
    assertThat(cluster.waitUntilExcluded(LIAR, 75)).isTrue();
  }

  @Test
  void theFirstWaveOfFalseEvidenceDoesNotDelayATrueAccusation() throws InvalidMessageException {
    startFlood(1, true);
    cluster.simulation.runForMs(11);
    assertPromptExclusion();
  }

  @Test
  void offersThatAreNeverDeliveredDoNotDelayATrueAccusation() throws InvalidMessageException {
    startFlood(1, false);
    cluster.simulation.runForMs(1_000);
    assertPromptExclusion();
  }

  @Test
  void aLongFloodGetsFewVerificationsAndNoCorroboration() throws InvalidMessageException {
    startFlood(0, true);
    cluster.simulation.runForMs(20_000);
    // Each flooder offered 2,000 times to each host. Penalties of 2, 4 and 8 s allow four turns.
    assertThat(cluster.sumMetric("evidence_rejected"))
        .isBetween((long) FLOODER_COUNT * CORRECT_COUNT, 4L * FLOODER_COUNT * CORRECT_COUNT);
    assertThat(cluster.submissions).isEmpty();
    assertPromptExclusion();
  }
}
