package io.cordon.consensus.host;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Domain 3 is down, so the log needs a validator in domain 0. */
final class FailingCandidateTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void candidateThatReceivesNoPromiseDoesNotBlockOtherElections(int rank) {
    LogCluster cluster = new LogCluster(4, 3, 1).startCluster();
    cluster.crashDomain(3);
    cluster.runForMs(2_000);
    int validator = cluster.findValidator(0);
    cluster.network.partition(
        List.of((validator + rank) % 3), /* outbound= */ false, /* inbound= */ true);
    cluster.runForMs(20_000);

    cluster.getMachine(validator).crash();
    cluster.runForMs(20_000);
    cluster.getMachine(validator).restart();

    cluster.waitForDomains(List.of(0, 1, 2), 5_000);
  }
}
