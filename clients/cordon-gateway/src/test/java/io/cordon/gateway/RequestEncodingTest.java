package io.cordon.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.api.EncodedRequest;
import io.cordon.api.ServiceCodec;
import io.cordon.client.ClientKey;
import io.cordon.client.Outcome;
import io.cordon.client.RequestOptions;
import io.cordon.protocol.InvalidMessageException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class RequestEncodingTest extends GatewayFixture {
  /** Omits {@code ignoredText} from payloads. */
  private record NextCodec(String ignoredText) implements ServiceCodec {
    @Override
    public String getServiceName() {
      return "prescriptions";
    }

    @Override
    public EncodedRequest encodeRequest(Map<String, ?> request) {
      return new EncodedRequest(
          request.get("prescription_id").toString().getBytes(StandardCharsets.UTF_8),
          request.toString().replace(ignoredText, "").getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public Map<String, Object> decodeResult(byte[] result) {
      return Map.of("status", "NEXT");
    }
  }

  private final List<VersionedCodec> upgradedCodecs =
      List.of(new VersionedCodec(new NextCodec(""), REQUEST_ID), codecs.getFirst());
  private final Map<ByteString, ByteString> payloadsById = new ConcurrentHashMap<>();
  private volatile boolean upgradeOnSubmission;

  @Override
  Outcome createOutcome(ClientKey key, EncodedRequest encoded, RequestOptions options) {
    if (upgradeOnSubmission) {
      codecs = upgradedCodecs;
    }
    ByteString payload = ByteString.copyFrom(encoded.payload());
    return options.requestId() == null
            || payloadsById.computeIfAbsent(options.requestId(), _ -> payload).equals(payload)
        ? super.createOutcome(key, encoded, options)
        : new Outcome.Refused(Outcome.RefusalCause.REQUEST_ID_REUSED, "reused");
  }

  @Test
  void aResultThatArrivesAfterAnUpgradeIsDecodedByTheCodecOfItsRequest() throws Exception {
    upgradeOnSubmission = true;
    assertThat(fetchStatus()).isEqualTo("NOT_FOUND");
    assertThat(fetchStatus()).isEqualTo("NEXT");
    assertThat(submissions.getLast().annotation().endsWith(REQUEST_ID)).isTrue();
  }

  @Test
  void aRepeatGetsTheFirstResultWhicheverVersionEncodedIt() throws Exception {
    assertThat(fetchStatus("Idempotency-Key", "before")).isEqualTo("NOT_FOUND");
    codecs = upgradedCodecs;
    assertThat(fetchStatus("Idempotency-Key", "before")).isEqualTo("NOT_FOUND");
    assertThat(fetchStatus("Idempotency-Key", "after")).isEqualTo("NEXT");
    codecs = upgradedCodecs.reversed();
    assertThat(fetchStatus("Idempotency-Key", "after")).isEqualTo("NEXT");
    assertProblem(sendPost(BODY.replace("get", "cancel"), "Idempotency-Key", "after"), 422, false);
  }

  @Test
  void aRequestWithAFieldThatAnEarlierVersionIgnoresIsNotARepeat() throws Exception {
    String body = "{\"prescription_id\":\"RX-1\",\"items\":[{\"id\":1%s}]%s}";
    String field = ",\"amount\":30";
    codecs = List.of(new VersionedCodec(new NextCodec(", amount=30"), ByteString.EMPTY));
    parseBody(sendPost(body.formatted("", ""), "Idempotency-Key", "a"), 200);
    codecs = List.of(new VersionedCodec(new NextCodec("items"), REQUEST_ID), codecs.getFirst());
    parseBody(sendPost(body.formatted("", ""), "Idempotency-Key", "a"), 200);
    assertProblem(sendPost(body.formatted("", field), "Idempotency-Key", "a"), 422, false);
    assertProblem(sendPost(body.formatted(field, ""), "Idempotency-Key", "a"), 422, false);
  }

  @Test
  void aResponseToAnInvalidRequestVerifiesReformattedButNotEdited() throws Exception {
    ObjectNode response =
        parseBody(
            sendPost("{\"op\":\"authorize\",\"prescription_id\":\"RX-1\",\"quantity\":30.0}"), 200);
    ObjectNode request = response.withObjectProperty("request");
    request.set("op", request.remove("op"));
    request.put("quantity", 30);
    verifyResponse(response);
    for (String field : List.of("prescription_id", "quantity", "note")) {
      ObjectNode edited = response.deepCopy();
      edited.withObjectProperty("request").put(field, "edited");
      assertThatThrownBy(() -> verifyResponse(edited)).isInstanceOf(InvalidMessageException.class);
    }
  }

  @Test
  void aNonAsciiIdempotencyKeyHasTheRequestIdOfTheJavaClient() throws Exception {
    String key = "\u00c5".repeat(RequestHeaders.MAX_IDEMPOTENCY_KEY_LENGTH);
    String utf8Bytes =
        new String(key.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
    for (String header : List.of(utf8Bytes, '"' + utf8Bytes + '"', key)) {
      sendRawPost("localhost\r\nIdempotency-Key: " + header, TOKEN, BODY);
    }
    assertThat(submissions)
        .extracting(RequestOptions::requestId)
        .hasSize(3)
        .containsOnly(RequestOptions.createIdempotent(0, key, 0).requestId());
  }

  @Test
  void nothingIsSentUntilTheActiveVersionIsKnown() throws Exception {
    codecs = List.of();
    assertProblem(sendPost(BODY), 503, false);
    assertProblem(sendGet("/readyz"), 503, false);
    assertThat(sendPost(BODY).body()).contains("not sent: " + describeMissingCodec());
    assertThat(sendGet("/readyz").body()).contains(describeMissingCodec());
  }

  @Test
  void aResponseToARequestAtTheParserLimitsVerifies() throws Exception {
    for (String value :
        List.of("[".repeat(31) + "]".repeat(31), "1".repeat(998) + "e9", "100e2147483647")) {
      String response = sendPost("{\"note\":" + value + "}").body();
      verifyResponse(Json.parseResponse(response.getBytes(StandardCharsets.UTF_8)));
    }
  }

  private String fetchStatus(String... header) throws Exception {
    return parseBody(sendPost(BODY, header), 200).at("/result/status").asText();
  }
}
