package io.cordon.protocol.files;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * An input file is missing, unreadable or malformed. Commands report it as wrong input, unless it
 * {@link #isIoError is an I/O error}.
 */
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

  /** Describes {@code cause}, which an access to {@code file} threw. */
  public static InvalidFileException wrapReadFailure(Path file, IOException cause) {
    return switch (cause) {
      case InvalidFileException invalid -> invalid;
      case NoSuchFileException _ -> new InvalidFileException(file, "does not exist");
      case AccessDeniedException _ ->
          new InvalidFileException(file, "is not readable by this user");
      case CharacterCodingException _ -> new InvalidFileException(file, "is not UTF-8 text");
      default -> {
        InvalidFileException error =
            new InvalidFileException(file, "cannot be read: " + cause.getMessage());
        error.initCause(cause);
        yield error;
      }
    };
  }

  /** Returns whether the failure says nothing about the file's content, so a retry can succeed. */
  public boolean isIoError() {
    return getCause() instanceof IOException;
  }
}
