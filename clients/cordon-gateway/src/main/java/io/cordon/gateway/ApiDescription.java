package io.cordon.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cordon.api.ServiceCodec;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.constructor.SafeConstructor;
import org.yaml.snakeyaml.error.YAMLException;

/** The gateway's OpenAPI document, with the schemas of one service. It is thread-safe. */
public final class ApiDescription {
  /** For a codec without schemas. */
  private static final String ANY_OBJECTS = "{Request: {type: object}, Result: {type: object}}";

  private static final List<String> RESERVED_NAMES =
      List.of("Response", "Receipt", "Problem", "RevokedReceipt", "RevokedReceipts");

  @SuppressWarnings("ArrayRecordComponent") // Documents are never compared.
  private record Document(ServiceCodec codec, byte[] bytes) {}

  private volatile @Nullable Document lastDocument;

  ApiDescription() {}

  @SuppressWarnings("ReferenceEquality") // Each service version has one codec.
  byte[] getDocument(ServiceCodec codec) {
    if (lastDocument instanceof Document last && last.codec == codec) {
      return last.bytes;
    }
    byte[] bytes = buildDocument(codec).getBytes(UTF_8);
    lastDocument = new Document(codec, bytes);
    return bytes;
  }

  /** Throws IllegalArgumentException if the schemas of {@code codec} are malformed. */
  public static String buildDocument(ServiceCodec codec) {
    String subject = "the schemas of service '" + codec.getServiceName() + "'";
    Object schemas;
    try {
      schemas =
          new Yaml(new SafeConstructor(new LoaderOptions()))
              .load(codec.findSchemas().orElse(ANY_OBJECTS));
    } catch (YAMLException e) {
      throw new IllegalArgumentException(subject + " are not valid YAML: " + e.getMessage(), e);
    }
    if (!(schemas instanceof Map<?, ?> schemasByName)
        || !schemasByName.keySet().containsAll(List.of("Request", "Result"))
        || RESERVED_NAMES.stream().anyMatch(schemasByName::containsKey)) {
      throw new IllegalArgumentException(
          subject + " must be a mapping with Request and Result, and without " + RESERVED_NAMES);
    }
    DumperOptions options = new DumperOptions();
    options.setSplitLines(false);
    options.setDefaultFlowStyle(DumperOptions.FlowStyle.AUTO);
    // The template ends with its own elements of components.schemas.
    try (InputStream template = ApiDescription.class.getResourceAsStream("openapi.yaml")) {
      return new String(template.readAllBytes(), UTF_8) + new Yaml(options).dump(schemas).indent(4);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
