package io.cordon.manager;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListenAddressesTest {
  @ParameterizedTest
  @CsvSource({
    "host-a, 127.0.1.1, true, 127.0.1.1",
    "host-a, 203.0.113.9 127.0.0.1, true, 127.0.0.1",
    "host-a, 203.0.113.9, false, 203.0.113.9",
    "localhost, 127.0.0.1 ::1, false, 127.0.0.1",
    "127.0.1.1, 127.0.1.1, false, 127.0.1.1"
  })
  void onlyThePeerPortOfAnAmbiguousNameListensOnAllInterfaces(
      String name, String resolvedAddresses, boolean expectedWildcard, String expectedHttpAddress)
      throws IOException {
    ListenAddresses selected =
        ListenAddresses.selectAddresses(
            name, Stream.of(resolvedAddresses.split(" ")).map(InetAddress::ofLiteral).toList());

    assertThat(selected.peerAddress().isAnyLocalAddress()).isEqualTo(expectedWildcard);
    assertThat(selected.httpAddress().getHostAddress()).isEqualTo(expectedHttpAddress);
  }
}
