package io.cordon.cli;

import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import picocli.CommandLine;

/** Converts an ISO 8601 time with a zone to milliseconds since the Unix epoch. */
final class TimeConverter implements CommandLine.ITypeConverter<Long> {
  @Override
  public Long convert(String text) {
    try {
      String normalized =
          text.strip()
              .replaceFirst("(?i) ?(UTC|GMT)$", "Z")
              .replaceFirst("(:[\\d.,]+) ?([+-]\\d\\d):?(\\d\\d)$", "$1$2:$3")
              .replace(',', '.')
              .replace(' ', 'T');
      return OffsetDateTime.parse(normalized).toInstant().toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new CommandLine.TypeConversionException(
          "'" + text + "' is not a time with a zone, such as 2026-03-01T09:30:00Z");
    }
  }
}
