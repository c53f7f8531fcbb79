package io.cordon.testkit.check;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.api.ServiceCodec;
import io.cordon.api.ServiceContext;
import io.cordon.execution.ExpiryHorizon;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.ServiceSetting;
import io.cordon.testkit.TestGenesis;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.files.TraceRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Builds a one-object history by running the real service, so that tests can then falsify it. */
final class RecordedHistory {
  private record Stored(String value, long expiresAtMs) {}

  private static final long START_MS = 1_800_000_000_000L;
  private static final ServiceCodec CODEC = ServiceCodec.loadCodec("prescriptions");

  final List<ObjectNode> lines = new ArrayList<>();
  final Genesis.Builder genesis = TestGenesis.createGenesis(1);
  final List<ManagementRecord> managementRecords = new ArrayList<>();
  long nowMs;
  int revision = PrescriptionService.REVISION;

  private final Map<String, Stored> store = new HashMap<>();
  private long height;

  /** Parses JSON written with single quotes. */
  static Map<String, Object> parseRequest(String json) {
    Map<String, Object> request =
        new HashMap<>(Map.of("at_ms", 0, "pharmacy", 0, "prescription_id", "RX"));
    request.putAll(Json.parseObject("{" + json.replace('\'', '"') + "}"));
    return request;
  }

  /** Executes a request that takes 1 ms, after all earlier ones have completed. */
  ObjectNode addCertified(String json) {
    nowMs += 2;
    return addCertified(parseRequest(json), nowMs - 1);
  }

  ObjectNode addCertified(Map<String, Object> request, long invokeMs) {
    ObjectNode line = addLine(request, "certified", invokeMs, nowMs);
    line.set("result", Json.MAPPER.valueToTree(executeRequest(request)));
    line.put("object", 0)
        .put("height", ++height)
        .put("index", 0)
        .put("log_time_ms", START_MS + nowMs);
    line.putArray("signers").add("d00-h00").add("d01-h00").add("d02-h01").add("d03-h00");
    return line;
  }

  /** Records a request without executing it. */
  ObjectNode addFailed(String json, String outcome) {
    nowMs += 2;
    return addLine(parseRequest(json), outcome, nowMs - 1, nowMs);
  }

  ObjectNode addLine(Map<String, Object> request, String outcome, long invokeMs, long completeMs) {
    ObjectNode line = Json.MAPPER.createObjectNode();
    line.set("request", Json.MAPPER.valueToTree(request));
    line.put("invoke_ns", invokeMs * 1_000_000)
        .put("complete_ns", completeMs * 1_000_000)
        .put("outcome", outcome);
    lines.add(line);
    return line;
  }

  /** Executes a request without recording it. */
  Map<String, Object> executeRequest(Map<String, Object> request) {
    Context context = new Context((Integer) request.get("pharmacy"));
    Map<String, Object> fields = TraceRequest.extractRequest(request);
    return CODEC.decodeResult(
        new PrescriptionService()
            .findRevision(revision)
            .orElseThrow()
            .execute(context, CODEC.encodeRequest(fields).payload()));
  }

  CheckResult checkHistory(Path directory, long clockErrorNs, long searchBudget)
      throws IOException {
    Path file =
        Files.write(
            directory.resolve("history.jsonl"), lines.stream().map(Json::formatLine).toList());
    HistoryChecker checker = new HistoryChecker(genesis.build(), clockErrorNs, searchBudget);
    checker.addManagementRecords(managementRecords);
    return checker.checkHistory(HistoryEntry.readHistories(List.of(file)));
  }

  private final class Context implements ServiceContext {
    private final int callerId;

    Context(int callerId) {
      this.callerId = callerId;
    }

    @Override
    public Optional<byte[]> get(byte[] key) {
      long retentionMs =
          ExpiryHorizon.findRetentionMs(new PrescriptionService(), genesis.getService())
              .orElseThrow();
      return Optional.ofNullable(store.get(HexFormat.of().formatHex(key)))
          .filter(stored -> stored.expiresAtMs() > getLogTimeMs() - retentionMs)
          .map(stored -> HexFormat.of().parseHex(stored.value()));
    }

    @Override
    public void put(byte[] key, byte[] value) {
      put(key, value, Long.MAX_VALUE);
    }

    @Override
    public void put(byte[] key, byte[] value, long expiresAtMs) {
      store.put(
          HexFormat.of().formatHex(key), new Stored(HexFormat.of().formatHex(value), expiresAtMs));
    }

    @Override
    public void delete(byte[] key) {
      store.remove(HexFormat.of().formatHex(key));
    }

    @Override
    public long getCallerId() {
      return callerId;
    }

    @Override
    public boolean hasRole(String role) {
      return callerId < TestGenesis.CLIENT_COUNT;
    }

    @Override
    public long getLogTimeMs() {
      return START_MS + nowMs;
    }

    @Override
    public int getObjectIndex() {
      return 0;
    }

    @Override
    public int getObjectCount() {
      return 1;
    }

    @Override
    public Optional<String> getSetting(String name) {
      return genesis.getService().getSettingsList().stream()
          .map(ServiceSetting::getValue)
          .findFirst();
    }

    @Override
    public void chargeBudget(long units) {}
  }
}
