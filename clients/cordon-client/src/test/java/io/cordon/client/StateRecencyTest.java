package io.cordon.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Parameters;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateRecencyTest {
  @ParameterizedTest
  @CsvSource({"100, 1000", "1000, 5500", "268435455, 1342177775"})
  void theAllowedCertificationDelayGrowsWithTheIdleRound(int idleRoundMs, long expectedDelayMs)
      throws InvalidMessageException {
    TestCluster cluster = TestCluster.newBuilder().build();
    VerifiedState state =
        VerifiedState.verifyState(
            cluster.getIdentity(), null, false, new ScriptedAuthority(cluster).certifyState(1));
    Parameters parameters =
        Limits.DEFAULT_PARAMETERS.toBuilder().setIdleRoundIntervalMs(idleRoundMs).build();
    long limitMs = state.getLogTimeMs() + parameters.getCheckpointIntervalMs() + expectedDelayMs;

    assertThat(state.isRecent(parameters, limitMs)).isTrue();
    assertThat(state.isRecent(parameters, limitMs + 1)).isFalse();
  }
}
