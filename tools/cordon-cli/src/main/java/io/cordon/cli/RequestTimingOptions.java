package io.cordon.cli;

import io.cordon.gateway.Gateway;
import io.cordon.protocol.Limits;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Option;

/** The options of commands that send requests. */
final class RequestTimingOptions {

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "10",
      converter = TimeoutConverter.class,
      description = "How long to try each request. Default: 10.")
  long timeoutMs;

  @Option(
      names = "--retention",
      paramLabel = "SECONDS",
      defaultValue = "600",
      converter = TimeoutConverter.class,
      description = "How long the cluster remembers an idempotency key. Default: 600.")
  long retentionMs;

  Gateway.Settings getSettings() {
    if (retentionMs > Limits.MAX_RETENTION_MS) {
      throw new IllegalArgumentException(
          "--retention must be at most "
              + TimeUnit.MILLISECONDS.toSeconds(Limits.MAX_RETENTION_MS));
    }
    return new Gateway.Settings(timeoutMs, (int) retentionMs);
  }
}
