package io.cordon.backup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.api.EncodedRequest;
import io.cordon.api.Service;
import io.cordon.api.ServiceCodec;
import io.cordon.execution.OfflineObject;
import io.cordon.gateway.Json;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.setup.ClusterSpec;
import io.cordon.setup.GenesisBuilder;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds initial states by executing requests offline, so an import obeys the service's own rules
 * and needs no knowledge of its storage format.
 */
final class RequestImporter implements LineImporter {
  /** Also accepts the offsets +0100 and +01. */
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .appendPattern("[XXX][X]")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private final ServiceVersion version;
  private final Service service;
  private final ServiceCodec codec;
  private final long nowMs;
  private final Map<String, Client> clientsByName = new HashMap<>();
  private final int objectCount;

  /** A service may assume that log time never decreases for the data of one routing key. */
  private @Nullable KeyTimes keyTimes;

  RequestImporter(ClusterSpec spec, long nowMs) {
    version = spec.getService().version();
    service = spec.getService().getService();
    codec = spec.getService().getCodec();
    objectCount = spec.getObjectCount();
    this.nowMs = nowMs;
    // Client ids and roles depend only on the spec, so a genesis with other keys has the same.
    GenesisBuilder.buildGenesis(spec)
        .genesis()
        .getClientsList()
        .forEach(client -> clientsByName.put(client.getName(), client));
  }

  @Override
  public OptionalInt routeLine(Map<String, Object> line) {
    removeClient(line);
    line.remove("time");
    return OptionalInt.of(codec.encodeRequest(line).getObjectIndex(objectCount));
  }

  @Override
  public void configureCluster(ClusterSpec spec, Consumer<String> progress) {
    spec.setStartTime(/* minLogTimeMs= */ 0, System.currentTimeMillis());
  }

  private Client removeClient(Map<String, Object> record) {
    Object name = record.remove("client");
    Client client =
        name instanceof String text
            ? clientsByName.get(text.strip().toLowerCase(Locale.ROOT))
            : null;
    if (client == null) {
      throw new IllegalArgumentException(
          "client is "
              + (name == null ? "missing" : "'" + name + "'")
              + ", expected the name of a client in the spec");
    }
    return client;
  }

  @Override
  public void startObject(ScratchStore scratch) {
    keyTimes = new KeyTimes(scratch);
  }

  @Override
  public void applyLine(Map<String, Object> record, OfflineObject target) {
    Client client = removeClient(record);
    long timeMs = readTimeMs(record.remove("time"));
    EncodedRequest request = codec.encodeRequest(record);
    int object = request.getObjectIndex(objectCount);
    long previousMs = requireNonNull(keyTimes).replaceTime(request.routingKey(), timeMs);
    if (previousMs > timeMs) {
      throw new IllegalArgumentException(
          "time is before "
              + Instant.ofEpochMilli(previousMs)
              + ", that of an earlier line with the same key");
    }
    Result result =
        target.executeCall(
            service,
            new OfflineObject.Call(
                version,
                client,
                object,
                objectCount,
                timeMs,
                ByteString.copyFrom(request.payload())));
    if (result.getStatus() != ResultStatus.RESULT_STATUS_EXECUTED) {
      throw new IllegalArgumentException("the service failed with " + result.getStatus());
    }
    Map<String, Object> answer = codec.decodeResult(result.getPayload().toByteArray());
    if (!codec.isApplied(record, answer)) {
      throw new IllegalArgumentException("the service answered " + Json.convertToTree(answer));
    }
    long deletionTimeMs =
        target
            .getLastDeletionTimeMs()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "the line changes nothing; it is a read, or repeats an earlier line or its id"));
    if (deletionTimeMs <= nowMs) {
      throw new IllegalArgumentException(
          "the record's retention ended at "
              + Instant.ofEpochMilli(deletionTimeMs)
              + ", so it would be deleted at once; remove its lines or raise the service's retention setting");
    }
  }

  /** The time is required: a default would silently extend the validity of an old record. */
  private long readTimeMs(@Nullable Object value) {
    long timeMs;
    try {
      timeMs =
          OffsetDateTime.parse(String.valueOf(value).strip().replace(' ', 'T'), TIME_FORMAT)
              .toInstant()
              .toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "time is "
              + (value == null ? "missing" : "'" + value + "'")
              + ", expected a time with a zone such as 2026-03-01T09:30:00Z",
          e);
    }
    if (timeMs < 0 || timeMs > nowMs) {
      throw new IllegalArgumentException("time '" + value + "' is in the future or before 1970");
    }
    return timeMs;
  }
}
