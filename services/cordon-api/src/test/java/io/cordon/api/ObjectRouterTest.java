package io.cordon.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ObjectRouterTest {
  @Test
  void readsTheDigestPrefixAsUnsignedBigEndian() {
    // SHA-256("abc") starts with ba7816bf8f01cfea, which is negative as a signed long.
    assertThat(ObjectRouter.getObjectIndex("abc".getBytes(UTF_8), 300)).isEqualTo(174);
    assertThat(ObjectRouter.getObjectIndex("RX-1".getBytes(UTF_8), 300)).isEqualTo(15);
    assertThat(ObjectRouter.getObjectIndex(new byte[0], 7)).isEqualTo(1);
  }

  @Test
  void requiresAtLeastOneObject() {
    assertThat(ObjectRouter.getObjectIndex(new byte[1], 1)).isZero();
    assertThatThrownBy(() -> ObjectRouter.getObjectIndex(new byte[1], 0))
        .hasMessageContaining("objectCount");
  }
}
