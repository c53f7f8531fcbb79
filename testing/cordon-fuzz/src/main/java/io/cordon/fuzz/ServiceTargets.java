package io.cordon.fuzz;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.api.ServiceCodec;
import io.cordon.execution.BatchExecutor;
import io.cordon.execution.ObjectState;
import io.cordon.execution.RequestAuthenticator;
import io.cordon.fixtures.TestCluster;
import io.cordon.gateway.Json;
import io.cordon.prescriptions.PrescriptionCodec;
import io.cordon.prescriptions.PrescriptionResult;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.prescriptions.Status;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The targets that end in the prescription service. */
final class ServiceTargets {
  private static final List<String> REQUESTS =
      List.of(
          "{'op':'register','prescription_id':'a','patient_id':'p','drug_code':'d','quantity_per_fill':30,'fills':2,'min_refill_interval_ms':10,'valid_for_ms':9000}",
          "{'op':'authorize','prescription_id':'a','claim_id':'c','quantity':30}",
          "{'op':'rebill','prescription_id':'a','claim_id':'c','new_claim_id':'e','quantity':1}",
          "{'op':'reverse','prescription_id':'a','claim_id':'c'}",
          "{'op':'get','prescription_id':'a'}",
          "{'op':'cancel','prescription_id':'a'}");
  private static final List<String> JSON_VALUES =
      List.of(
          "null",
          "true",
          "[]",
          "{}",
          "''",
          "-1",
          "0",
          "-0.0",
          "1.5",
          "30.0",
          "2147483648",
          "9223372036854775807",
          "9223372036854775808",
          "1e999999999",
          "1e-999999999",
          "1e99999999999",
          "0e2147483647",
          "100e2147483647",
          "1e9999999",
          "1e-9999999",
          "9".repeat(999),
          "'\\ud800'",
          "'\\u0000'",
          "'" + "é".repeat(300) + "'",
          "[".repeat(40) + "]".repeat(40));

  private final TestCluster keys = TestCluster.newBuilder().build();
  private final ClientDirectory clients =
      new ClientDirectory(keys.getGenesis(), keys.getIdentity().getInitialConfig());
  private final ServiceCodec codec = new PrescriptionCodec();

  /** The service answers every payload with a result that decodes, and never throws. */
  void executePayloads(RandomGenerator random, Consumer<String> counters) {
    Batch.Builder batch = Batch.newBuilder();
    for (int index = 0; index < 8; index++) {
      ByteString payload =
          encodeJson(
              toBytes(
                  index == 0 ? REQUESTS.getFirst() : ByteMutator.drawElement(random, REQUESTS)));
      addRequest(batch, random.nextBoolean() ? payload : ByteMutator.mutateBytes(random, payload));
    }
    for (Result result : executeBatch(batch.build())) {
      counters.accept(
          PrescriptionResult.decode(result.getPayload().toByteArray()).getStatus()
                  == Status.INVALID_ARGUMENT
              ? "rejected"
              : "accepted");
      try {
        codec.decodeResult(ByteMutator.mutateBytes(random, result.getPayload()).toByteArray());
      } catch (IllegalArgumentException e) {
        counters.accept("result_rejected");
      }
    }
  }

  /** Takes the gateway's path from a body to a payload, and echoes the request as it does. */
  void encodeBody(RandomGenerator random, Consumer<String> counters) {
    String[] fields = ByteMutator.drawElement(random, REQUESTS).replaceAll("[{}]", "").split(",");
    int index = random.nextInt(fields.length);
    if (random.nextInt(4) != 0) {
      fields[index] =
          fields[index].split(":")[0] + ":" + ByteMutator.drawElement(random, JSON_VALUES);
    }
    ByteString body = toBytes("{" + String.join(",", fields) + "}");
    ByteString payload;
    try {
      payload = encodeJson(random.nextBoolean() ? body : ByteMutator.mutateBytes(random, body));
    } catch (IllegalArgumentException e) {
      counters.accept("rejected");
      return;
    }
    counters.accept("accepted");
    Batch.Builder batch = Batch.newBuilder();
    addRequest(batch, payload);
    executeBatch(batch.build());
  }

  private ByteString encodeJson(ByteString body) {
    ObjectNode request = Json.parseObject(body.toByteArray());
    ByteString payload =
        ByteString.copyFrom(codec.encodeRequest(Json.convertToMap(request)).payload());
    Json.encodeTree(request);
    return payload;
  }

  private void addRequest(Batch.Builder batch, ByteString payload) {
    batch.addRequests(
        keys.signRequest(
            Request.newBuilder()
                .setRequestId(Digests.encodeLong(batch.getRequestsCount()))
                .setDeadlineMs(SampleRecords.TIME_MS + 1)
                .setPayload(
                    payload.substring(
                        0, Math.min(payload.size(), Limits.MAX_REQUEST_PAYLOAD_BYTES)))
                .build()));
  }

  private List<Result> executeBatch(Batch batch) {
    OrderEntry entry =
        OrderEntry.newBuilder()
            .setHeight(1)
            .setLogTimeMs(SampleRecords.TIME_MS)
            .setBatchDigest(MessageDigests.hashBatch(batch))
            .setConfigDigest(clients.getConfigDigest())
            .build();
    List<Result> results =
        new BatchExecutor(keys.getIdentity(), new RequestAuthenticator(keys.getIdentity()))
            .executeBatch(ObjectState.EMPTY, entry, batch, clients, new PrescriptionService())
            .results();
    for (Result result : results) {
      checkInvariant(
          result.getStatus() == ResultStatus.RESULT_STATUS_EXECUTED,
          "request %d has status %s",
          result.getIndex(),
          result.getStatus());
    }
    return results;
  }

  private static ByteString toBytes(String json) {
    return ByteString.copyFromUtf8(json.replace('\'', '"'));
  }
}
