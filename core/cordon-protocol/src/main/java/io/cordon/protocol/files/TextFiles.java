package io.cordon.protocol.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Reads the UTF-8 files that users edit. Every error message names the file and the cause. */
public final class TextFiles {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** Group 1 matches a Unicode space that is neither quoted nor between two words. */
  private static final Pattern SEPARATING_SPACE =
      Pattern.compile("\"[^\"\n]*+\"|'[^'\n]*+'|(?<=\\w)\\p{Zs}(?=\\w)|([\\p{Zs}&&[^ ]])");

  private TextFiles() {}

  /**
   * As {@link #readText}, for YAML and CSV. Text copied from a web page has no-break spaces, which
   * these formats do not treat as white space.
   */
  public static String readTextWithPlainSpaces(Path file, long maxBytes)
      throws InvalidFileException {
    return SEPARATING_SPACE
        .matcher(readText(file, maxBytes))
        .replaceAll(match -> match.group(1) == null ? "$0" : " ");
  }

  /** Returns the content of {@code file} without its byte-order mark. */
  public static String readText(Path file, long maxBytes) throws InvalidFileException {
    if (Files.isDirectory(file)) {
      throw new InvalidFileException(file, "is a directory, expected a file");
    }
    try {
      if (Files.size(file) > maxBytes) {
        throw new InvalidFileException(file, "is larger than the limit of " + maxBytes + " bytes");
      }
      String text = Files.readString(file);
      return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (IOException e) {
      throw InvalidFileException.wrapReadFailure(file, e);
    }
  }
}
