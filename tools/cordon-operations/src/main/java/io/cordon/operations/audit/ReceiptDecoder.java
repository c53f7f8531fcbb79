package io.cordon.operations.audit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.api.ServiceCodec;
import io.cordon.gateway.Json;
import io.cordon.gateway.ReceiptJson;
import io.cordon.gateway.RequestAnnotation;
import io.cordon.gateway.VersionedCodec;
import io.cordon.prescriptions.PrescriptionCodec;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.VerifiableRecord;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Describes a verified receipt record. A result has the format of the service version that encoded
 * its request.
 */
final class ReceiptDecoder {
  private static final String MISSING_JAR_REASON =
      "the receipt is authentic, but decoding it needs --service-jar";

  private final ClusterIdentity cluster;
  private final VerifiableRecord record;
  private final Roster roster;
  private final @Nullable ObjectNode response;
  private final Request request;
  private final Optional<RequestAnnotation> annotation;

  /**
   * {@code response} is the saved gateway response that contains {@code record}, if there is one.
   */
  ReceiptDecoder(
      ClusterIdentity cluster,
      VerifiableRecord record,
      Roster roster,
      @Nullable ObjectNode response) {
    this.cluster = cluster;
    this.record = record;
    this.roster = roster;
    this.response = response;
    request = record.getReceipt().getRequest().getRequest();
    annotation = RequestAnnotation.findAnnotation(request);
  }

  /**
   * A codec that reproduces the payload takes precedence over the annotation, which is the client's
   * claim.
   */
  ObjectNode describeReceipt(List<VersionedCodec> available) throws InvalidMessageException {
    // The built-in codec is always available, even if the cluster has only run jars of that name.
    boolean builtInAtGenesis = cluster.getGenesis().getService().getJarDigest().isEmpty();
    List<VersionedCodec> codecs =
        available.stream()
            .filter(
                version -> builtInAtGenesis || !version.jarDigest().isEmpty() || isNamed(version))
            .map(this::selectRevision)
            .toList();
    List<VersionedCodec> encoders =
        codecs.stream().filter(version -> reproducesPayload(version.codec())).toList();
    List<VersionedCodec> named =
        (encoders.isEmpty() ? codecs : encoders).stream().filter(this::isNamed).toList();
    if (!named.isEmpty() || !encoders.isEmpty()) {
      return createReports(named.isEmpty() ? encoders : named).firstEntry().getValue();
    }
    if (annotation.isPresent()) {
      throw new InvalidMessageException(
          "%s with %s", MISSING_JAR_REASON, describeVersion(annotation.get().jarDigest()));
    }
    return describeWithoutVersion(createReports(codecs));
  }

  /** Gateways of revision 1 encoded the operations and fields of later ones as unknown. */
  private VersionedCodec selectRevision(VersionedCodec version) {
    ServiceCodec earlier = new PrescriptionCodec(/* revision= */ 1);
    return version.codec() instanceof PrescriptionCodec
            && cluster.getGenesis().getService().getRevision() <= 1
            && reproducesPayload(earlier)
        ? new VersionedCodec(earlier, version.jarDigest())
        : version;
  }

  /** A result is stated only if all versions, including that of the genesis file, agree on it. */
  private ObjectNode describeWithoutVersion(SequencedMap<ByteString, ObjectNode> reportsByJar) {
    ObjectNode report = reportsByJar.firstEntry().getValue().deepCopy();
    if (reportsByJar.containsKey(cluster.getGenesis().getService().getJarDigest())
        && reportsByJar.values().stream().allMatch(report::equals)) {
      return report;
    }
    report.remove(List.of("request", "result"));
    ObjectNode results =
        report
            .put("request_payload", encodeBase64(request.getPayload()))
            .put(
                "result_payload",
                encodeBase64(record.getReceipt().getReceipt().getResult().getPayload()))
            .putObject("results_by_jar");
    reportsByJar.forEach((jar, other) -> results.set(describeVersion(jar), other.get("result")));
    return report;
  }

  /** Returns at least one report, by jar digest. */
  private SequencedMap<ByteString, ObjectNode> createReports(List<VersionedCodec> codecs)
      throws InvalidMessageException {
    SequencedMap<ByteString, ObjectNode> reports = new LinkedHashMap<>();
    String reason = MISSING_JAR_REASON;
    for (VersionedCodec version : codecs) {
      try {
        reports.put(version.jarDigest(), createReport(version.codec()));
      } catch (InvalidMessageException | RuntimeException e) {
        reason = String.valueOf(e.getMessage());
      }
    }
    if (reports.isEmpty()) {
      throw new InvalidMessageException("%s", reason);
    }
    return reports;
  }

  private ObjectNode createReport(ServiceCodec codec) throws InvalidMessageException {
    ObjectNode report =
        Json.createObject()
            .put("valid", true)
            .put("kind", "receipt")
            .put("client", request.getClient());
    cluster
        .getKnownChain()
        .findClientName(request.getClient())
        .ifPresent(name -> report.put("client_name", name));
    Optional<Map<String, Object>> signedFields =
        codec.decodeRequest(request.getPayload().toByteArray());
    signedFields.ifPresentOrElse(
        fields -> report.set("request", Json.convertToTree(fields)),
        () -> report.put("request_payload", encodeBase64(request.getPayload())));
    if (response != null) {
      ObjectNode signedPart = response.deepCopy();
      boolean encodable = true;
      if (annotation.isEmpty() && signedPart.get("request") instanceof ObjectNode fields) {
        ObjectNode retained = fields.deepCopy().retain(signedFields.orElse(Map.of()).keySet());
        report.put("unsigned_field_count", fields.size() - retained.size());
        // Gateways of revision 0 repeated request fields that they did not send, and encoded later
        // operations as invalid.
        if (cluster.getGenesis().getService().getRevision() == 0) {
          encodable =
              signedFields.isPresent()
                  || !cluster.getGenesis().getService().getJarDigest().isEmpty();
          if (signedFields.isPresent()) {
            signedPart.set("request", retained);
          }
        }
      }
      if (encodable) {
        ReceiptJson.checkResponse(codec, signedPart, record, roster);
      } else {
        ReceiptJson.checkResult(codec, response, record, roster);
      }
    }
    return ReceiptJson.addResult(report, codec, record.getReceipt(), roster);
  }

  private boolean isNamed(VersionedCodec version) {
    return annotation.isPresent() && annotation.get().jarDigest().equals(version.jarDigest());
  }

  private boolean reproducesPayload(ServiceCodec codec) {
    try {
      Object fields =
          response != null
              ? response.get("request")
              : codec
                  .decodeRequest(request.getPayload().toByteArray())
                  .map(Json::convertToTree)
                  .orElse(null);
      return fields instanceof ObjectNode json
          && ReceiptJson.encodesTo(codec, json, request.getPayload());
    } catch (RuntimeException e) {
      // A codec can fail in any way on the payload of a later version.
      return false;
    }
  }

  private static String describeVersion(ByteString jarDigest) {
    return jarDigest.isEmpty() ? "the built-in service" : Digests.formatHex(jarDigest);
  }

  private static String encodeBase64(ByteString bytes) {
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }
}
