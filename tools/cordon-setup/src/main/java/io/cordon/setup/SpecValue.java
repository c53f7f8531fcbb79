package io.cordon.setup;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Limits;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.InvalidFileException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A scalar, list or mapping from a spec or an inventory, with its position for error messages.
 * Scalars stay text until they are read, and mapping keys are in lower case.
 */
record SpecValue(
    Path file,
    int line,
    String name,
    @Nullable String text,
    @Nullable List<SpecValue> items,
    @Nullable Map<String, SpecValue> fields) {
  private static final Pattern NAME_PATTERN = Pattern.compile("[a-z0-9][a-z0-9._-]{0,55}");
  private static final Pattern LABEL_PATTERN =
      Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{M}\\p{N} ._-]*");

  static SpecValue createScalar(Path file, int line, String name, String text) {
    return new SpecValue(file, line, name, text.strip(), null, null);
  }

  /** Returns {@code key} as schemas spell it: "HTTP Port" and "http-port" give "http_port". */
  static String normalizeKey(String key) {
    return key.strip().toLowerCase(Locale.ROOT).replaceAll("[ -]", "_");
  }

  InvalidFileException createError(String reason) {
    return new InvalidFileException(file, "line " + line + ": " + reason);
  }

  boolean isScalar() {
    return text != null;
  }

  String getText() throws InvalidFileException {
    if (text == null) {
      throw createError(name + " must be a single value");
    }
    return text;
  }

  /** Returns a name in lower case that is safe as a file name. */
  String getIdentifier() throws InvalidFileException {
    String identifier = getText().toLowerCase(Locale.ROOT);
    if (!NAME_PATTERN.matcher(identifier).matches()) {
      throw createError(
          "%s is '%s', expected 1 to 56 letters, digits, '.', '_' or '-'".formatted(name, text));
    }
    return identifier;
  }

  /** Returns a label in lower case. Unlike an identifier, it can have spaces and any letters. */
  String getLabel() throws InvalidFileException {
    String label =
        Normalizer.normalize(getText().toLowerCase(Locale.ROOT), Normalizer.Form.NFKC)
            .replaceAll(" +", " ");
    if (ByteString.copyFromUtf8(label).size() > Limits.MAX_SITE_BYTES
        || !LABEL_PATTERN.matcher(label).matches()) {
      throw createError(
          "%s is '%s', expected at most %d bytes of letters, digits, spaces, '.', '_' or '-'"
              .formatted(name, text, Limits.MAX_SITE_BYTES));
    }
    return label;
  }

  int getInteger(int min, int max) throws InvalidFileException {
    return getInteger(min, max, "");
  }

  /** An error message ends with {@code alternatives}, the other forms that the value may have. */
  int getInteger(int min, int max, String alternatives) throws InvalidFileException {
    // Data frames export whole numbers as 7400.0. More zeros could be a thousands group.
    if (getText().matches("\\d{1,10}(\\.0)?")) {
      long value = Long.parseLong(getText().replace(".0", ""));
      if (value >= min && value <= max) {
        return (int) value;
      }
    }
    throw createError(
        "%s is '%s', expected an integer from %d to %d%s"
            .formatted(name, text, min, max, alternatives));
  }

  ByteString getPublicKey() throws InvalidFileException {
    if (!getText().matches("[A-Za-z0-9+/]{43}=?")) {
      throw createError(name + " is not the 32 bytes in base64 that cordon keygen prints");
    }
    ByteString key = ByteString.copyFrom(Base64.getDecoder().decode(getText()));
    if (!Ed25519.isValidPublicKey(key)) {
      throw createError(
          name
              + " is a weak key or a private key, expected the public key that cordon keygen prints");
    }
    return key;
  }

  /** Returns the items of a list; any other value counts as a list of one. */
  List<SpecValue> getItems() {
    return items == null ? List.of(this) : items;
  }

  Map<String, SpecValue> getFields() throws InvalidFileException {
    if (fields == null) {
      throw createError(name + " must be a mapping of keys to values");
    }
    return fields;
  }

  /** Rejects any other key, so that a misspelled setting is not silently ignored. */
  void checkKeys(List<String> knownKeys) throws InvalidFileException {
    for (SpecValue field : getFields().values()) {
      if (!knownKeys.contains(field.name())) {
        throw field.createError(
            "unknown key '%s', expected one of %s"
                .formatted(field.name(), String.join(", ", knownKeys)));
      }
    }
  }

  /**
   * Returns null if the key is absent, as it is for a blank CSV cell. A blank YAML value is an
   * error, because an unset template variable must not select the meaning of an absent key.
   */
  @Nullable SpecValue findField(String key) throws InvalidFileException {
    SpecValue field = getFields().get(key);
    if (field != null && "".equals(field.text())) {
      throw field.createError(key + " is blank; give a value or remove it");
    }
    return field;
  }

  SpecValue getField(String key) throws InvalidFileException {
    SpecValue field = findField(key);
    if (field == null) {
      throw createError(name + " has no " + key);
    }
    return field;
  }

  List<SpecValue> getItems(String key) throws InvalidFileException {
    SpecValue field = findField(key);
    return field == null ? List.of() : field.getItems();
  }

  int getInteger(String key, int min, int max, int defaultValue) throws InvalidFileException {
    SpecValue field = findField(key);
    return field == null ? defaultValue : field.getInteger(min, max);
  }

  @Nullable ByteString findPublicKey() throws InvalidFileException {
    SpecValue field = findField("public_key");
    return field == null ? null : field.getPublicKey();
  }
}
