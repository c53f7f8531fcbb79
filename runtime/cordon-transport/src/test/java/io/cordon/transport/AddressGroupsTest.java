package io.cordon.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.runtime.HostScheduler;
import io.cordon.transport.TestNetwork.TestHost;
import java.net.InetAddress;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AddressGroupsTest {
  private final AddressGroups groups = new AddressGroups();

  @Test
  void aBusyAddressSharesItsGroupWithNoNeighbor() {
    long busyGroupId = groups.assignGroup(createAddress(0));
    for (int index = 1; index < 100; index++) {
      assertThat(groups.assignGroup(createAddress(index))).isNotEqualTo(busyGroupId);
      assertThat(groups.assignGroup(createAddress(0))).isEqualTo(busyGroupId);
    }
  }

  @Test
  void rotatingAddressesGetsABoundedNumberOfGroupsAndNoneOfAHost() throws Exception {
    try (TestNetwork network = new TestNetwork(4, 1)) {
      TestHost host = network.startHost(0);
      InboundPriorities priorities =
          new InboundPriorities(
              new HostScheduler(host.loop.createSchedulerDriver(), host, 4),
              new HostTransport.Options(0, 0, network.cluster.createHostSigner(0), null, 1),
              host,
              network.cluster.getRoster());
      priorities.recordListedAddress(1, createAddress(0));
      Set<Long> groupIds = new HashSet<>();
      for (int index = 1; index < 1_000; index++) {
        groupIds.add(priorities.assignAddressGroup(createAddress(index)));
      }
      assertThat(groupIds)
          .hasSize(AddressGroups.GROUPS_PER_PREFIX)
          .doesNotContain(priorities.assignAddressGroup(createAddress(0)));
    }
  }

  private static InetAddress createAddress(int index) {
    return InetAddress.ofLiteral("fd77::" + Integer.toHexString(index));
  }
}
