package io.cordon.cli;

import static io.cordon.fixtures.ExternalPrograms.findProgram;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowDiskAlertTest {
  private static final String RULE_TEST =
      """
      rule_files: ['%s']
      tests:
        - interval: %ds
          input_series:
            - {series: 'cordon_storage_log_unsynced_bytes{instance="a"}', values: %dx120}
            - {series: 'cordon_storage_log_syncs_total{instance="a"}', values: 0+10x120}
            - {series: 'cordon_storage_log_sync_seconds_total{instance="a"}', values: 0+%sx120}
          alert_rule_test:
            - eval_time: 10m
              alertname: CordonStorageSlow
              exp_alerts:
                - exp_labels: {severity: warning, instance: a}
                  exp_annotations: {summary: The disk of a is slow.}
      """;

  @TempDir Path directory;
  private Path promtool;

  @BeforeEach
  void findPromtool() {
    promtool = findProgram("promtool");
  }

  @Test
  void aLargeBacklogRaisesTheAlert() throws Exception {
    assertThat(evaluateRules(60, 32 << 20, 0.005)).contains("SUCCESS");
  }

  /**
   * A host whose syncs took 1.5 s lost its replicas, so its backlog stayed below 220,000 bytes.
   * With 61 s, no sample lies on the edge of a window.
   */
  @ParameterizedTest
  @ValueSource(ints = {5, 60, 61})
  void aSlowDiskWithoutReplicasRaisesTheAlert(int intervalSeconds) throws Exception {
    assertThat(evaluateRules(intervalSeconds, 220_000, 1.5)).contains("SUCCESS");
  }

  @Test
  void aFastDiskRaisesNoAlert() throws Exception {
    assertThat(evaluateRules(5, 220_000, 0.005)).contains("got:[]");
  }

  private String evaluateRules(int intervalSeconds, int unsyncedBytes, double syncSeconds)
      throws Exception {
    Path rules = Path.of("../../examples/monitoring/alerts.yml").toRealPath();
    Path input =
        Files.writeString(
            directory.resolve("test.yml"),
            RULE_TEST.formatted(rules, intervalSeconds, unsyncedBytes, 10 * syncSeconds));
    Process process =
        new ProcessBuilder(promtool.toString(), "test", "rules", input.toString())
            .redirectErrorStream(true)
            .start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }
}
