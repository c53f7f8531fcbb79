package io.cordon.api;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.function.Function;

/**
 * Converts between JSON objects and a service's payloads, so that generic tools such as the gateway
 * can talk to any service. Found with {@link ServiceLoader}; stateless and thread-safe. It runs in
 * clients only, so the service must not rely on it for validation.
 *
 * <p>A JSON object is a map whose values are {@link String}, {@link Number}, {@link Boolean},
 * {@link java.util.List}, {@link Map} or null.
 */
public interface ServiceCodec {
  /**
   * Returns the {@link Service#getName() name} of the service whose payloads this codec handles.
   */
  String getServiceName();

  /**
   * Encodes a request. Equal maps must give equal payloads, so that retries are recognized.
   *
   * @throws IllegalArgumentException if the request cannot be represented as a payload
   */
  EncodedRequest encodeRequest(Map<String, ?> request);

  /**
   * Returns the fields that a request payload holds, which are those that a receipt certifies. If
   * there are none, {@code cordon verify} shows the payload's bytes.
   */
  default Optional<Map<String, Object>> decodeRequest(byte[] payload) {
    return Optional.empty();
  }

  /**
   * Returns the name of a request's operation, for logs and traces. It must be one of a fixed set,
   * and never text from the request, which may be confidential.
   */
  default Optional<String> findOperationName(Map<String, ?> request) {
    return Optional.empty();
  }

  /**
   * Returns the OpenAPI 3.1 schemas that a gateway serves under {@code components.schemas}: a YAML
   * or JSON mapping from names to schemas, with at least {@code Request} and {@code Result}. By
   * default it is the resource {@code META-INF/cordon/NAME.schemas.yaml}, with the service's name.
   */
  default Optional<String> findSchemas() {
    String name = "META-INF/cordon/" + getServiceName() + ".schemas.yaml";
    try (InputStream input = getClass().getClassLoader().getResourceAsStream(name)) {
      return input == null
          ? Optional.empty()
          : Optional.of(new String(input.readAllBytes(), StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Decodes a result payload into a JSON object.
   *
   * @throws IllegalArgumentException if {@code result} is not a result of this service
   */
  Map<String, Object> decodeResult(byte[] result);

  /**
   * Returns whether {@code result} says that {@code request} took effect. An import stops at the
   * first record for which it did not, so that no record is dropped silently.
   */
  default boolean isApplied(Map<String, ?> request, Map<String, ?> result) {
    return true;
  }

  /**
   * Returns the record whose main entry has {@code value}, or nothing for any other value. {@code
   * cordon export} uses it only if {@link #importRecord} reproduces the stored entries, and
   * otherwise writes those as bytes.
   *
   * @param store returns the value of a key in the same object
   */
  default Optional<Map<String, Object>> exportRecord(
      byte[] value, Function<byte[], Optional<byte[]>> store) {
    return Optional.empty();
  }

  /**
   * The inverse of {@link #exportRecord}.
   *
   * @throws IllegalArgumentException naming the field that is unknown, invalid or inconsistent
   */
  default StoredRecord importRecord(Map<String, ?> record) {
    throw new IllegalArgumentException(
        "the codec of service '" + getServiceName() + "' does not implement importRecord");
  }

  /** Returns the readable fields of a stored value that belongs to no exported record. */
  default Map<String, Object> describeValue(byte[] value) {
    return Map.of();
  }

  /**
   * Returns the codec on the class path for {@code serviceName}.
   *
   * @throws IllegalArgumentException if there is none
   */
  static ServiceCodec loadCodec(String serviceName) {
    for (ServiceCodec codec : ServiceLoader.load(ServiceCodec.class)) {
      if (codec.getServiceName().equals(serviceName)) {
        return codec;
      }
    }
    throw new IllegalArgumentException(
        "no ServiceCodec for service '" + serviceName + "' is on the class path");
  }
}
