package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.cordon.cluster.operator.GenesisValidator;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Membership;
import org.junit.jupiter.api.Test;

/** Every operator change must leave a membership that passes this validation. */
class RemovedEntriesTest {
  private final Membership.Builder membership =
      TestCluster.newBuilder().setDomains(4, 1).build().getGenesis().getMembership().toBuilder();

  @Test
  @ExpectedFailure(
      reason = "removed hosts count toward the limit",
      messagePattern = "host count is 4100")
  void removedHostsDoNotCountTowardTheLimit() {
    for (int index = 0; index < Limits.MAX_HOSTS; index++) {
      membership.addHosts(
          membership.getHosts(0).toBuilder()
              .setRemoved(true)
              .setPublicKey(LogDriver.createDigest(index)));
    }

    assertThatCode(() -> GenesisValidator.validateMembership(membership.build()))
        .doesNotThrowAnyException();
  }

  @Test
  @ExpectedFailure(
      reason = "removed domains count toward the limit",
      messagePattern = "domain count is 132")
  void removedDomainsDoNotCountTowardTheLimit() {
    for (int index = 0; index < Limits.MAX_DOMAINS; index++) {
      membership.addDomainsBuilder().setName("removed" + index).setRemoved(true);
    }

    assertThatCode(() -> GenesisValidator.validateMembership(membership.build()))
        .doesNotThrowAnyException();
  }
}
