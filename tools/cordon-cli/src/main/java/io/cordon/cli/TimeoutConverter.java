package io.cordon.cli;

import picocli.CommandLine;

/** Converts a positive number of seconds on the command line to milliseconds. */
final class TimeoutConverter implements CommandLine.ITypeConverter<Long> {
  @Override
  public Long convert(String text) {
    long timeoutMs =
        text.matches("\\d{1,6}(\\.\\d+)?") ? Math.round(Double.parseDouble(text) * 1000) : 0;
    if (timeoutMs == 0) {
      throw new CommandLine.TypeConversionException(
          "'" + text + "' is not a positive number of seconds");
    }
    return timeoutMs;
  }
}
