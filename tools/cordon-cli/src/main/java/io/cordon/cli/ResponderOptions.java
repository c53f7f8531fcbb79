package io.cordon.cli;

import io.cordon.client.CordonClient;
import io.cordon.operations.delegate.QuarantineSubmitter;
import io.cordon.operations.keys.SigningKey;
import io.cordon.protocol.Quarantines;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options of the commands that quarantine. */
final class ResponderOptions {
  @Option(
      names = "--key",
      required = true,
      paramLabel = "FILE|URI",
      description = "A responder key: a file or a pkcs11: URI.")
  String keyLocation;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      defaultValue = "4h",
      converter = DurationConverter.class,
      description = "Such as 90s, 30m or 1h30m, and at most 24h. Default: 4h.")
  Duration duration;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "30",
      converter = TimeoutConverter.class,
      description = "Default: 30.")
  long timeoutMs;

  QuarantineSubmitter createSubmitter(CordonClient client, SigningKey key) {
    return new QuarantineSubmitter(client, key, duration, timeoutMs);
  }

  static final class DurationConverter implements CommandLine.ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      Duration duration =
          text.matches("(?i)(?=.)(\\d{1,6}h)?(\\d{1,6}m)?(\\d{1,6}s)?")
              ? Duration.parse("PT" + text)
              : Duration.ZERO;
      if (duration.isZero() || duration.toSeconds() > Quarantines.MAX_DURATION_SECONDS) {
        throw new CommandLine.TypeConversionException(
            "'" + text + "' is not a duration from 1s to 24h, such as 30m or 1h30m");
      }
      return duration;
    }
  }
}
