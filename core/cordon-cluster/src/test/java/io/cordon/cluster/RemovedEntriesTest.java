package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.cordon.cluster.operator.GenesisValidator;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Membership;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Every operator change must leave a membership that passes this validation. */
class RemovedEntriesTest {
  private final Membership.Builder membership =
      TestCluster.newBuilder().setDomains(4, 1).build().getGenesis().getMembership().toBuilder();

  @Test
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
  void removedDomainsDoNotCountTowardTheLimit() {
    for (int index = 0; index < Limits.MAX_DOMAINS; index++) {
      membership.addDomainsBuilder().setName("removed" + index).setRemoved(true);
    }

    assertThatCode(() -> GenesisValidator.validateMembership(membership.build()))
        .doesNotThrowAnyException();
  }

  @Test
  void presentEntriesAndTheEncodingStayBounded() {
    membership.addAllDomains(Collections.nCopies(Limits.MAX_DOMAINS, membership.getDomains(0)));
    assertRefusal("domain count is 132");
    membership.getDomainsBuilderList().forEach(domain -> domain.setRemoved(true));
    membership.addAllHosts(Collections.nCopies(50_000, membership.getHosts(0)));
    assertRefusal("host count is 50004");
    membership.getHostsBuilderList().forEach(host -> host.setRemoved(true));
    assertRefusal("byte count of the membership");
  }

  private void assertRefusal(String expectedPrefix) {
    assertThatCode(() -> GenesisValidator.validateMembership(membership.build()))
        .hasMessageStartingWith(expectedPrefix);
  }
}
