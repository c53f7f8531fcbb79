package io.cordon.protocol.files;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** An input file is missing, unreadable or malformed. Commands report it as wrong input. */
public final class InvalidFileException extends IOException {
  private static final long serialVersionUID = 1;
  private static final Pattern INVISIBLE_CHARACTER = Pattern.compile("[\\p{Cf}\\p{Z}&&[^ ]]");

  /**
   * Invisible characters in {@code reason} appear as code points, because they can be the cause.
   */
  public InvalidFileException(Path file, String reason) {
    super(
        file
            + ": "
            + INVISIBLE_CHARACTER
                .matcher(reason)
                .replaceAll(match -> "<U+%04X>".formatted(match.group().codePointAt(0))));
  }
}
