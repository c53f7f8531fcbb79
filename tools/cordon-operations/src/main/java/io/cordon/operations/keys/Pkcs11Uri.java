package io.cordon.operations.keys;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** A key's location in a token, as RFC 7512 defines it. No error message quotes a value. */
public final class Pkcs11Uri {
  private static final String SCHEME = "pkcs11:";
  private static final List<String> ATTRIBUTE_NAMES =
      List.of(
          "token",
          "serial",
          "manufacturer",
          "model",
          "object",
          "id",
          "type",
          "module-path",
          "pin-source");

  private final Map<String, byte[]> attributes = new HashMap<>();

  private Pkcs11Uri() {}

  public static boolean hasScheme(String text) {
    return text.toLowerCase(Locale.ROOT).startsWith(SCHEME);
  }

  public static Pkcs11Uri parseUri(String text) {
    Pkcs11Uri uri = new Pkcs11Uri();
    String[] pathAndQuery = text.substring(SCHEME.length()).split("\\?", 2);
    List.of(pathAndQuery[0].split(";")).forEach(uri::addAttribute);
    if (pathAndQuery.length == 2) {
      List.of(pathAndQuery[1].split("&")).forEach(uri::addAttribute);
    }
    if (uri.findText("module-path").isEmpty()
        || uri.findBytes("object").or(() -> uri.findBytes("id")).isEmpty()) {
      throw new IllegalArgumentException(
          "a pkcs11: URI needs object or id, and module-path, as in 'pkcs11:token=NAME;object=NAME?module-path=LIBRARY'");
    }
    return uri;
  }

  Optional<byte[]> findBytes(String name) {
    return Optional.ofNullable(attributes.get(name));
  }

  Optional<String> findText(String name) {
    return findBytes(name).map(bytes -> new String(bytes, StandardCharsets.UTF_8));
  }

  private void addAttribute(String attribute) {
    if (attribute.isEmpty()) {
      return;
    }
    String[] nameAndValue = attribute.split("=", 2);
    String name = nameAndValue[0].toLowerCase(Locale.ROOT);
    if (name.equals("pin-value")) {
      throw new IllegalArgumentException(
          "pin-value is refused, because other users can read a command's arguments; use pin-source or the prompt");
    }
    if (nameAndValue.length < 2
        || !ATTRIBUTE_NAMES.contains(name)
        || attributes.containsKey(name)) {
      throw new IllegalArgumentException(
          "attribute '%s' of the pkcs11: URI is unsupported, repeated or has no value; expected one of %s"
              .formatted(name, String.join(", ", ATTRIBUTE_NAMES)));
    }
    attributes.put(name, decodePercents(nameAndValue[1]));
  }

  /** ISO 8859-1 maps each byte to one character. URLDecoder would read a plus sign as a space. */
  private static byte[] decodePercents(String value) {
    String bytes = new String(value.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
    return URLDecoder.decode(bytes.replace("+", "%2B"), StandardCharsets.ISO_8859_1)
        .getBytes(StandardCharsets.ISO_8859_1);
  }
}
