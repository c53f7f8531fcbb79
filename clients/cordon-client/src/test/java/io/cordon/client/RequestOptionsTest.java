package io.cordon.client;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class RequestOptionsTest {
  @Test
  void anEmptyIdempotencyKeyIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RequestOptions.createIdempotent(1_000, "", 1_000))
        .withMessageContaining("idempotency key is empty");
  }
}
