package io.cordon.consensus.host;

import static io.cordon.consensus.host.LogCluster.listRange;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five of ten domains, which is more than f + 1, have been cut from the others for 10 s. */
final class LongPartitionTest {
  private static final List<Integer> DOMAINS = listRange(0, 10);

  private final LogCluster cluster = new LogCluster(10, 3, 1).startCluster();

  @BeforeEach
  void partitionCluster() {
    cluster.network.partition(listRange(0, 15));
    cluster.runForMs(10_000);
  }

  /** A dial stays pending for 5 s, and each pending one costs a handshake after the heal. */
  @Test
  void aValidatorKeepsFewDialsToFollowersPending() {
    int validator = cluster.findValidator(0);
    Set<Integer> followers = new HashSet<>();
    cluster.network.removePartitions();
    cluster.network.addFilter(
        (sender, receiver, _, _) -> {
          if (sender == validator
              && receiver >= 15
              && !cluster.getHost(receiver).log.isValidator()) {
            followers.add(receiver);
          }
          return (sender < 15) == (receiver < 15);
        });

    assertThat(cluster.countCommits(5_000)).isZero();

    assertThat(followers).hasSizeBetween(1, 5);
  }

  @Test
  void validatorsThatWereAllElectedDuringThePartitionFindEachOther() {
    DOMAINS.forEach(domain -> cluster.getMachine(cluster.findValidator(domain)).crash());
    cluster.runForMs(20_000);

    cluster.network.removePartitions();

    cluster.waitForDomains(DOMAINS, 5_000);
  }

  @Test
  void aValidatorThatStaysCutOffIsReplacedWhileFDomainsAreDown() {
    listRange(7, 10).forEach(cluster::crashDomain);
    int validator = cluster.findValidator(0);

    cluster.network.removePartitions();
    for (int host = 3; host < 30; host++) {
      cluster.network.setLinkBlocked(validator, host, true);
      cluster.network.setLinkBlocked(host, validator, true);
    }

    cluster.waitForDomains(listRange(0, 7), 5_000);
  }
}
