package io.cordon.operations.delegate;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.gateway.Json;
import io.cordon.operations.Report;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AlertListenerTest {
  @TempDir Path directory;

  private final List<String> submissions = new CopyOnWriteArrayList<>();
  private AlertListener listener;
  private String token;

  @BeforeEach
  void startListener() throws IOException {
    Path tokenFile = directory.resolve("responder.token");
    listener = new AlertListener(0, tokenFile, new AlertHandler(this::quarantineTargets), _ -> {});
    token = Files.readString(tokenFile).strip();
  }

  @AfterEach
  void closeListener() {
    listener.close();
  }

  @Test
  void quarantinesOnlyTheFiringAlertsInOneChange() throws Exception {
    assertThat(
            postAlerts(
                token,
                formatAlert("firing", "a1"),
                formatAlert("resolved", "b1"),
                formatAlert("firing", "c1")))
        .isEqualTo(200);
    assertThat(submissions).containsExactly("[a1, c1] alert Root kit");
  }

  @Test
  void aWrongNameOrALimitProtectsNoOtherTarget() throws Exception {
    assertThat(
            postAlerts(
                token,
                formatAlert("firing", "unknown"),
                formatAlert("firing", "refused"),
                formatAlert("firing", ""),
                formatAlert("firing", "z1")))
        .isEqualTo(409);
    assertThat(submissions).containsExactly("[z1] alert Root kit");
  }

  @Test
  void refusesAWrongTokenAndBadInputAndAsksForARetryInAnOutage() throws Exception {
    assertThat(postAlerts(token + "0", formatAlert("firing", "a1"))).isEqualTo(401);
    assertThat(postAlerts(token, "{")).isEqualTo(400);
    assertThat(postAlerts(token, " ".repeat(1 << 20))).isEqualTo(413);
    assertThat(postAlerts(token, formatAlert("firing", "outage"))).isEqualTo(503);
    assertThat(submissions).isEmpty();
  }

  private Report quarantineTargets(List<String> names, String reason) throws IOException {
    if (names.contains("unknown")) {
      throw new IllegalArgumentException("unknown name");
    }
    if (names.contains("outage")) {
      throw new IOException("no certified state");
    }
    boolean applied = !names.contains("refused");
    if (applied) {
      submissions.add(names + " " + reason);
    }
    return new Report(Json.createObject(), List.of("outcome"), applied);
  }

  private static String formatAlert(String status, String target) {
    return "{\"status\":\"%s\",\"labels\":{\"alertname\":\"Root\\nkit\",\"host\":\"x1\",\"quarantine\":\"%s\"}}"
        .formatted(status, target);
  }

  private int postAlerts(String bearerToken, String... alerts) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .send(
              HttpRequest.newBuilder(URI.create(listener.getUrl()))
                  .header("Authorization", "Bearer " + bearerToken)
                  .POST(
                      HttpRequest.BodyPublishers.ofString(
                          "{\"alerts\":[" + String.join(",", alerts) + "]}"))
                  .build(),
              HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }
}
