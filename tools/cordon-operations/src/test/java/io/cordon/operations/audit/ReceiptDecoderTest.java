package io.cordon.operations.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.api.EncodedRequest;
import io.cordon.api.ServiceCodec;
import io.cordon.client.Outcome;
import io.cordon.client.VerifiedState;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.gateway.Json;
import io.cordon.gateway.ReceiptJson;
import io.cordon.gateway.VersionedCodec;
import io.cordon.prescriptions.Field;
import io.cordon.prescriptions.Status;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Request;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ReceiptDecoderTest {
  private static final ByteString DIGEST = ByteString.copyFrom(new byte[32]);

  /** Its payload is its version, and it decodes every result as that version. */
  private record NumberedCodec(int version, boolean decodesRequests) implements ServiceCodec {
    @Override
    public String getServiceName() {
      return "numbered";
    }

    @Override
    public EncodedRequest encodeRequest(Map<String, ?> request) {
      return new EncodedRequest(new byte[0], new byte[] {(byte) version});
    }

    @Override
    public Optional<Map<String, Object>> decodeRequest(byte[] payload) {
      return decodesRequests ? Optional.of(Map.of()) : Optional.empty();
    }

    @Override
    public Map<String, Object> decodeResult(byte[] result) {
      return Map.of("version", version);
    }
  }

  private final TestCluster cluster = TestCluster.newBuilder().build();
  private final ScriptedAuthority authority = new ScriptedAuthority(cluster);
  private final VersionedCodec first = createCodec(1, /* decodesRequests= */ false);
  private final VersionedCodec second = createCodec(2, /* decodesRequests= */ false);

  @Test
  void onlyTheJarThatTheRequestNamesDecodesItsResult() throws InvalidMessageException {
    Outcome.Certified outcome = createOutcome(DIGEST.concat(first.jarDigest()));
    assertThat(describeRecord(outcome, second, first).at("/result/version").asInt()).isEqualTo(1);
    assertThatThrownBy(() -> describeRecord(outcome, second))
        .hasMessageContaining("--service-jar with 0101");
  }

  @Test
  void aCodecThatReproducesThePayloadOverridesTheNamedJar() throws InvalidMessageException {
    Outcome.Certified outcome = createOutcome(DIGEST.concat(second.jarDigest()));
    assertThat(
            describeRecord(outcome, createCodec(2, true), createCodec(1, true))
                .at("/result/version")
                .asInt())
        .isEqualTo(1);
  }

  @Test
  void afterAGenesisJarTheBuiltInCodecDecodesOnlyRequestsThatNameIt()
      throws InvalidMessageException {
    Genesis.Builder genesis = cluster.getGenesis().toBuilder();
    genesis.getServiceBuilder().setJarDigest(first.jarDigest());
    ClusterIdentity identity = new ClusterIdentity(genesis.build(), Ed25519.INSTANCE);
    List<VersionedCodec> codecs =
        List.of(new VersionedCodec(new NumberedCodec(1, true), ByteString.EMPTY));
    ReceiptDecoder builtInDecoder =
        new ReceiptDecoder(identity, createOutcome(DIGEST).toRecord(), cluster.getRoster(), null);
    ReceiptDecoder jarDecoder =
        new ReceiptDecoder(
            identity,
            createOutcome(DIGEST.concat(first.jarDigest())).toRecord(),
            cluster.getRoster(),
            null);

    assertThat(builtInDecoder.describeReceipt(codecs).at("/result/version").asInt()).isEqualTo(1);
    assertThatThrownBy(() -> jarDecoder.describeReceipt(codecs))
        .hasMessageContaining("--service-jar with 0101");
  }

  @Test
  void noResultIsStatedIfTheVersionIsUnknown() throws InvalidMessageException {
    ObjectNode report = describeRecord(createOutcome(ByteString.EMPTY), second, first);
    assertThat(report.has("result")).isFalse();
    assertThat(report.path("results_by_jar")).hasSize(2);
    assertThat(RecordChecker.describeReport(report)).noneMatch(line -> line.startsWith("Result:"));
    assertThat(describeRecord(createOutcome(ByteString.EMPTY), second).has("result")).isFalse();
  }

  @Test
  void withoutAnAnnotationFieldsThatThePayloadLacksAreReportedAsUnsigned()
      throws InvalidMessageException {
    Outcome.Certified outcome = createOutcome(ByteString.EMPTY);
    ObjectNode response =
        Json.parseObject(
            Json.encodeTree(
                ReceiptJson.formatResponse(
                    first.codec(), Json.createObject().put("note", "edited"), outcome, true)));
    ObjectNode report =
        new ReceiptDecoder(cluster.getIdentity(), outcome.toRecord(), cluster.getRoster(), response)
            .describeReceipt(List.of(second, first));
    assertThat(report.at("/result/version").asInt()).isEqualTo(1);
    assertThat(RecordChecker.describeReport(report))
        .anyMatch(line -> line.contains("may have been edited"));
  }

  @Test
  void aRevision0ResponseToAnOperationThatWasAddedLaterVerifies() throws InvalidMessageException {
    TestCluster oldCluster = TestCluster.newBuilder().setServiceRevision(0).build();
    ScriptedAuthority oldAuthority = new ScriptedAuthority(oldCluster);
    ServiceCodec codec = ServiceCodec.loadCodec("prescriptions");
    Request request =
        Request.newBuilder()
            .setPayload(ByteString.copyFrom(codec.encodeRequest(Map.of("op", "unknown")).payload()))
            .build();
    ByteString result =
        ByteString.copyFrom(
            new byte[] {1, (byte) Status.INVALID_ARGUMENT.ordinal(), (byte) Field.OP.ordinal()});
    Outcome.Certified outcome =
        new Outcome.Certified(
            oldCluster.signRequest(request),
            oldAuthority.createReceipt(request, result),
            VerifiedState.verifyState(
                oldCluster.getIdentity(), null, false, oldAuthority.certifyState(1)));
    ObjectNode fields = Json.createObject().put("op", "history").put("prescription_id", "RX-1");
    ObjectNode response =
        Json.parseObject(Json.encodeTree(ReceiptJson.formatResponse(codec, fields, outcome, true)));

    ObjectNode report =
        new ReceiptDecoder(
                oldCluster.getIdentity(), outcome.toRecord(), oldCluster.getRoster(), response)
            .describeReceipt(List.of(new VersionedCodec(codec, ByteString.EMPTY)));

    assertThat(report.path("unsigned_field_count").asInt()).isEqualTo(2);
  }

  /** The codec of 0.3.0 encoded reinstate like any other unknown operation. */
  @Test
  void aResponseOfRelease030ToReinstateVerifies() throws InvalidMessageException {
    assertThat(describeInvalidOperation("reinstate").at("/result/status").asText())
        .isEqualTo("INVALID_ARGUMENT");
  }

  @Test
  void anInvalidPayloadDoesNotPassForAnOperationThatEveryReleaseKnows() {
    assertThatThrownBy(() -> describeInvalidOperation("cancel"))
        .hasMessageContaining("is not the request");
  }

  private static ObjectNode describeInvalidOperation(String operation)
      throws InvalidMessageException {
    TestCluster oldCluster = TestCluster.newBuilder().setServiceRevision(1).build();
    ScriptedAuthority oldAuthority = new ScriptedAuthority(oldCluster);
    ServiceCodec codec = ServiceCodec.loadCodec("prescriptions");
    ObjectNode fields = Json.createObject().put("op", operation).put("prescription_id", "RX-1");
    byte[] jsonDigest = Digests.createSha256().digest(Json.encodeLine(fields));
    byte[] payload =
        codec.encodeRequest(Map.of("op", "unknown", "prescription_id", "RX-1")).payload();
    Request request =
        Request.newBuilder()
            .setSessionId(DIGEST.concat(ByteString.copyFrom(jsonDigest)))
            .setPayload(ByteString.copyFrom(payload))
            .build();
    ByteString result =
        ByteString.copyFrom(
            new byte[] {1, (byte) Status.INVALID_ARGUMENT.ordinal(), (byte) Field.OP.ordinal()});
    Outcome.Certified outcome =
        new Outcome.Certified(
            oldCluster.signRequest(request),
            oldAuthority.createReceipt(request, result),
            VerifiedState.verifyState(
                oldCluster.getIdentity(), null, false, oldAuthority.certifyState(1)));
    ObjectNode response =
        Json.parseObject(Json.encodeTree(ReceiptJson.formatResponse(codec, fields, outcome, true)));

    return new ReceiptDecoder(
            oldCluster.getIdentity(), outcome.toRecord(), oldCluster.getRoster(), response)
        .describeReceipt(List.of(new VersionedCodec(codec, ByteString.EMPTY)));
  }

  private ObjectNode describeRecord(Outcome.Certified outcome, VersionedCodec... codecs)
      throws InvalidMessageException {
    return new ReceiptDecoder(cluster.getIdentity(), outcome.toRecord(), cluster.getRoster(), null)
        .describeReceipt(List.of(codecs));
  }

  /** The payload is that of version 1. */
  private Outcome.Certified createOutcome(ByteString annotation) throws InvalidMessageException {
    Request request =
        Request.newBuilder()
            .setSessionId(DIGEST.concat(annotation))
            .setPayload(ByteString.fromHex("01"))
            .build();
    return new Outcome.Certified(
        cluster.signRequest(request),
        authority.createReceipt(request, ByteString.EMPTY),
        VerifiedState.verifyState(cluster.getIdentity(), null, false, authority.certifyState(1)));
  }

  private static VersionedCodec createCodec(int version, boolean decodesRequests) {
    return new VersionedCodec(
        new NumberedCodec(version, decodesRequests),
        ByteString.fromHex(("0" + version).repeat(32)));
  }
}
