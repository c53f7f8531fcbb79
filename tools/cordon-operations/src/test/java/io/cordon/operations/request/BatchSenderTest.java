package io.cordon.operations.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.Outcome;
import io.cordon.client.RequestOptions;
import io.cordon.gateway.Gateway;
import io.cordon.gateway.Json;
import io.cordon.gateway.Problem;
import io.cordon.operations.request.RequestSender.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class BatchSenderTest {
  private static final int RETENTION_MS = 40_000;
  private static final Response CERTIFIED =
      new Response(Json.createObject(), new Outcome.Certified(null, null, null));
  private static final Response RATE_LIMITED =
      new Response(
          Problem.RATE_LIMITED.formatProblem(""),
          null,
          new Outcome.Backoff(Outcome.BackoffCause.RATE_LIMITED, 1));

  private final List<RequestOptions> attempts = new ArrayList<>();
  private long nowMs;

  @Test
  void aBackoffIsRetriedUnderOneRequestId() throws Exception {
    BatchSender sender = createSender(null, count -> count < 3 ? RATE_LIMITED : CERTIFIED);
    assertThat(sender.sendRequest(0)).isSameAs(CERTIFIED);
    assertThat(attempts).hasSize(3).containsOnly(attempts.getFirst());
    assertThat(attempts.getFirst().requestId()).isNotNull();

    sender.sendRequest(1);
    createSender(null, _ -> CERTIFIED).sendRequest(0);
    assertThat(attempts.subList(2, 5)).doesNotHaveDuplicates();
  }

  @Test
  void retriesEndBeforeTheKeyExpires() throws Exception {
    assertThat(createSender(null, _ -> RATE_LIMITED).sendRequest(0)).isSameAs(RATE_LIMITED);
    assertThat(nowMs).isEqualTo(attempts.getFirst().retentionMs());
  }

  @Test
  void aRefusedRetryDoesNotHideThatTheRequestMayHaveExecuted() throws Exception {
    Response refusal = Response.createProblem(Problem.UNAVAILABLE, "");
    assertThat(createSender(null, count -> count == 1 ? RATE_LIMITED : refusal).sendRequest(0))
        .isSameAs(RATE_LIMITED);
  }

  @Test
  void theFirstKeyOutlastsTheLastRequestByTheRetention() throws Exception {
    BatchSender sender = createSender("key", _ -> CERTIFIED);
    long lastSendMs = 0;
    for (int index = 0; index < 5_000; index++) {
      long sendMs = nowMs;
      if (sender.sendRequest(index).certified() != null) {
        lastSendMs = sendMs;
      }
    }
    assertThat(lastSendMs).isGreaterThan(10L * RETENTION_MS);
    assertThat((long) attempts.getFirst().retentionMs())
        .isGreaterThanOrEqualTo(lastSendMs + RETENTION_MS);
    assertThat(attempts.getFirst().requestId())
        .isEqualTo(RequestOptions.createIdempotent(1, "key/1", 1).requestId());
  }

  /** Each attempt takes 1 s. {@code responses} gets the number of attempts so far. */
  private BatchSender createSender(String idempotencyKey, IntFunction<Response> responses) {
    return new BatchSender(
        (_, options) -> {
          attempts.add(options);
          nowMs += 1_000;
          return responses.apply(attempts.size());
        },
        new Gateway.Settings(10_000, RETENTION_MS),
        idempotencyKey,
        5_000,
        () -> nowMs);
  }
}
