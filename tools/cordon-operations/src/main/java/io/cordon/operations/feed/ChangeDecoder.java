package io.cordon.operations.feed;

import com.google.protobuf.ByteString;
import io.cordon.api.ServiceCodec;
import io.cordon.manager.ServiceCatalog;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Change;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ServiceVersion;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Converts changes to JSON, each with the codec of the service version that executed it. */
public final class ChangeDecoder {
  private final ServiceCatalog catalog;
  private final Map<ServiceVersion, ServiceCodec> codecsByVersion = new HashMap<>();

  public ChangeDecoder(ServiceCatalog catalog) {
    this.catalog = catalog;
  }

  ServiceCodec getCodec(ChangeBlock block) {
    return codecsByVersion.computeIfAbsent(
        block.getService(),
        version ->
            catalog
                .findCodec(version)
                .orElseThrow(
                    () ->
                        new IllegalArgumentException(
                            "height %d of object %d needs the ServiceCodec of service '%s', revision %d, jar digest '%s'; give --service-jar"
                                .formatted(
                                    block.getHeight(),
                                    block.getObject(),
                                    version.getName(),
                                    version.getRevision(),
                                    Digests.formatHex(version.getJarDigest())))));
  }

  /**
   * A payload that the codec cannot decode appears in base64, so that no client can block the feed.
   */
  static Map<String, Object> decodeChange(
      ServiceCodec codec, ChangeBlock block, Change change, String clientName) {
    Map<String, Object> line = new LinkedHashMap<>();
    line.put("object", block.getObject());
    line.put("height", block.getHeight());
    line.put("index", change.getIndex());
    line.put("log_time_ms", block.getLogTimeMs());
    line.put("client", clientName);
    line.put("client_id", change.getRequest().getClient());
    putDecoded(line, "request", change.getRequest().getPayload(), codec::decodeRequest);
    putDecoded(line, "result", change.getResult(), bytes -> Optional.of(codec.decodeResult(bytes)));
    return line;
  }

  private static void putDecoded(
      Map<String, Object> line,
      String name,
      ByteString payload,
      Function<byte[], Optional<Map<String, Object>>> decoder) {
    Optional<Map<String, Object>> fields;
    try {
      fields = decoder.apply(payload.toByteArray());
    } catch (RuntimeException _) {
      fields = Optional.empty();
    }
    fields.ifPresentOrElse(
        value -> line.put(name, value), () -> line.put(name + "_payload", payload.toByteArray()));
  }
}
