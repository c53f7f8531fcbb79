package io.cordon.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.api.ServiceCodec;
import io.cordon.client.Outcome;
import io.cordon.client.ReceiptRecords;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.ReceiptRecord;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.VerifiableRecord;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;

/** The JSON form of a certified request: the request, its result, and the receipt. */
public final class ReceiptJson {
  private ReceiptJson() {}

  /** Omits the record, the bulk of the response, unless {@code withRecord}. */
  public static ObjectNode formatResponse(
      ServiceCodec codec, JsonNode request, Outcome.Certified outcome, boolean withRecord) {
    return formatResponse(
        codec, request, outcome.toRecord(), outcome.state().getRoster(), withRecord);
  }

  /** Returns the encoded {@code VerifiableRecord} in a response. It is not yet verified. */
  public static ByteString extractRecord(ObjectNode response) throws InvalidMessageException {
    JsonNode record = response.path("receipt").path("record");
    if (!record.isTextual()) {
      throw new InvalidMessageException("the response has no receipt.record");
    }
    try {
      return ByteString.copyFrom(Base64.getDecoder().decode(record.textValue()));
    } catch (IllegalArgumentException e) {
      throw new InvalidMessageException("receipt.record is not base64");
    }
  }

  /** Checks that the readable fields of {@code response} say what its verified record says. */
  public static void checkResponse(
      ServiceCodec codec, ObjectNode response, VerifiableRecord record, Roster roster)
      throws InvalidMessageException {
    Request signed = record.getReceipt().getRequest().getRequest();
    if (!(response.get("request") instanceof ObjectNode request)
        || !encodesTo(codec, request, signed.getPayload())
        || RequestAnnotation.findAnnotation(signed)
            .filter(
                annotation -> !annotation.jsonDigest().equals(RequestAnnotation.hashJson(request)))
            .isPresent()) {
      throw new InvalidMessageException("'request' is not the request that the receipt certifies");
    }
    checkResult(codec, response, record, roster);
  }

  /** As {@link #checkResponse}, for every field but the request. */
  public static void checkResult(
      ServiceCodec codec, ObjectNode response, VerifiableRecord record, Roster roster)
      throws InvalidMessageException {
    ObjectNode formatted =
        formatResponse(codec, Json.createObject(), record, roster, /* withRecord= */ true);
    // Parsing gives both sides the same node types for numbers.
    ObjectNode expected = Json.parseResponse(Json.encodeTree(formatted));
    for (String field : List.of("result", "receipt")) {
      if (!expected.path(field).equals(response.path(field))) {
        throw new InvalidMessageException("'%s' differs from what the receipt certifies", field);
      }
    }
    if (response.size() != expected.size()) {
      throw new InvalidMessageException("the response has fields that no receipt certifies");
    }
  }

  /** Adds the result and its position to {@code json}, and returns it. */
  public static ObjectNode addResult(
      ObjectNode json, ServiceCodec codec, ReceiptRecord record, Roster roster) {
    Receipt receipt = record.getReceipt();
    Result result = receipt.getResult();

    json.set("result", Json.convertToTree(codec.decodeResult(result.getPayload().toByteArray())));
    ArrayNode signers =
        json.putObject("receipt")
            .put("object", record.getRequest().getRequest().getObject())
            .put("view", receipt.getHeader().getView())
            .put("height", result.getHeight())
            .put("index", result.getIndex())
            .put("log_time_ms", result.getLogTimeMs())
            .putArray("signers");
    receipt.getSignaturesList().forEach(s -> signers.add(roster.getHost(s.getHost()).getName()));
    return json;
  }

  private static ObjectNode formatResponse(
      ServiceCodec codec,
      JsonNode request,
      VerifiableRecord record,
      Roster roster,
      boolean withRecord) {
    ObjectNode response = Json.createObject().set("request", request);
    addResult(response, codec, record.getReceipt(), roster);
    ObjectNode receipt = response.withObjectProperty("receipt");
    if (ReceiptRecords.usesEpochFile(record)) {
      receipt
          .put("epoch", roster.getEpoch())
          .put(
              "request_id",
              formatRequestId(record.getReceipt().getRequest().getRequest().getRequestId()));
    }
    if (withRecord) {
      receipt.put("record", record.toByteArray()); // Jackson writes it as base64.
    }
    return response;
  }

  static String formatRequestId(ByteString requestId) {
    return HexFormat.of().formatHex(requestId.toByteArray());
  }

  /** Returns whether {@code codec} encodes {@code request} as {@code payload}. */
  public static boolean encodesTo(ServiceCodec codec, ObjectNode request, ByteString payload) {
    try {
      return Arrays.equals(
          codec.encodeRequest(Json.convertToMap(request)).payload(), payload.toByteArray());
    } catch (IllegalArgumentException e) {
      return false;
    }
  }
}
