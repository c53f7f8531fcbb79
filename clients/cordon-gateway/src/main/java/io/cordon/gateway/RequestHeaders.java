package io.cordon.gateway;

import io.netty.handler.codec.http.HttpHeaders;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the headers with which a caller controls a request. */
final class RequestHeaders {
  static final int MAX_IDEMPOTENCY_KEY_LENGTH = 255;

  /** One element of the comma-separated list in a Prefer header (RFC 7240). */
  private static final Pattern MINIMAL_PREFERENCE =
      Pattern.compile("(?i)(^|,)\\s*return\\s*=\\s*\"?minimal\"?\\s*($|[,;])");

  /** A string item of RFC 8941 with parameters. */
  private static final Pattern STRING_WITH_PARAMETERS =
      Pattern.compile("(?s)\"((?:[^\"\\\\]|\\\\.)*+)\" *; *[a-z*].*");

  private static final Pattern REQUEST_ID = Pattern.compile("\\p{Graph}{1,200}");

  private RequestHeaders() {}

  /** Replaces an absent X-Request-Id, or one that is not 1 to 200 visible ASCII characters. */
  static String readOrCreateRequestId(HttpHeaders headers) {
    String value = headers.get("X-Request-Id");
    if (value != null && REQUEST_ID.matcher(value).matches()) {
      return value;
    }
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return HexFormat.of().toHexDigits(random.nextLong())
        + HexFormat.of().toHexDigits(random.nextLong());
  }

  static boolean prefersMinimalResponse(HttpHeaders headers) {
    return headers.getAll("Prefer").stream().anyMatch(MINIMAL_PREFERENCE.asPredicate());
  }

  /** Throws {@link IllegalArgumentException} if the header is repeated, empty or too long. */
  static @Nullable String findIdempotencyKey(HttpHeaders headers) {
    List<String> values = headers.getAll("Idempotency-Key");
    if (values.isEmpty()) {
      return null;
    }
    // The header is specified as a quoted string, and most callers omit the quotes.
    String value = values.getFirst().strip();
    Matcher item = STRING_WITH_PARAMETERS.matcher(value);
    String key =
        decodeHeader(item.matches() ? item.group(1) : value.replaceFirst("(?s)^\"(.*)\"\\z", "$1"));
    if (values.size() > 1
        || key.isEmpty()
        || key.codePointCount(0, key.length()) > MAX_IDEMPOTENCY_KEY_LENGTH) {
      throw new IllegalArgumentException(
          "Idempotency-Key must occur once and have 1 to %d characters"
              .formatted(MAX_IDEMPOTENCY_KEY_LENGTH));
    }
    return key;
  }

  /** Netty reads a header as ISO 8859-1, which some HTTP libraries send. Others send UTF-8. */
  private static String decodeHeader(String value) {
    try {
      return StandardCharsets.UTF_8
          .newDecoder()
          .decode(StandardCharsets.ISO_8859_1.encode(value))
          .toString();
    } catch (CharacterCodingException e) {
      return value;
    }
  }
}
