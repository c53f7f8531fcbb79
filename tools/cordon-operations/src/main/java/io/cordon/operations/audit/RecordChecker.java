package io.cordon.operations.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.DomainExclusion;
import io.cordon.client.ReceiptRecords;
import io.cordon.evidence.RecordVerifier;
import io.cordon.evidence.VerifiedExclusion;
import io.cordon.gateway.Json;
import io.cordon.gateway.ReceiptJson;
import io.cordon.manager.ServiceCatalog;
import io.cordon.operations.TextTable;
import io.cordon.operations.request.ActiveCodec;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.VerifiableRecord;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Verifies every kind of record offline. */
public final class RecordChecker {
  /** A standby returned a record that may be valid, and this process cannot verify it. */
  static final class UndecidedRecordException extends IOException {
    private static final long serialVersionUID = 1;

    UndecidedRecordException(String message, IOException cause) {
      super(message, cause);
    }
  }

  private final ClusterIdentity cluster;
  private final RecordVerifier verifier;

  private final ServiceCatalog services;

  /** Creates a checker for a cluster whose service is on the class path. */
  public RecordChecker(ClusterIdentity cluster) {
    this(cluster, new ServiceCatalog(null));
  }

  public RecordChecker(ClusterIdentity cluster, ServiceCatalog services) {
    this.cluster = cluster;
    this.services = services;
    verifier = new RecordVerifier(cluster, services);
  }

  /** Downloads the record of a domain's latest exclusion, and returns it only if it verifies. */
  public ByteString exportExclusion(
      CordonClient client, ClientKey auditKey, String domainName, long timeoutMs)
      throws IOException {
    return fetchRecord(client, auditKey, domainName, Integer.MAX_VALUE, timeoutMs).toByteString();
  }

  /** Downloads the record of exactly {@code exclusion}, and returns it only if it verifies. */
  public ByteString exportExclusion(
      CordonClient client, ClientKey auditKey, DomainExclusion exclusion, long timeoutMs)
      throws IOException {
    VerifiableRecord record =
        fetchRecord(client, auditKey, exclusion.domainName(), exclusion.epoch(), timeoutMs);
    if (record.getEpochsCount() != exclusion.epoch()) {
      throw new IOException(
          "the record ends at epoch %d, expected %d"
              .formatted(record.getEpochsCount(), exclusion.epoch()));
    }
    return record.toByteString();
  }

  private VerifiableRecord fetchRecord(
      CordonClient client, ClientKey auditKey, String domainName, int maxEpoch, long timeoutMs)
      throws IOException {
    List<String> errors = new ArrayList<>();
    try {
      return client.exportExclusion(
          auditKey, domainName, maxEpoch, timeoutMs, record -> isValidExclusion(record, errors));
    } catch (IOException e) {
      throw explainFailure(e, errors);
    }
  }

  /** Adds the {@code errors} of the downloaded copies to the {@code failure} of an export. */
  static IOException explainFailure(IOException failure, List<String> errors) {
    for (String error : errors) {
      if (error.startsWith(RecordVerifier.UNDECIDED_PREFIX)) {
        return new UndecidedRecordException(error + "; see --service-jar", failure);
      }
    }
    return errors.isEmpty()
        ? failure
        : new IOException(
            failure.getMessage() + "; a copy was rejected: " + errors.getFirst(), failure);
  }

  /** Verifies an exclusion record, a receipt record or a gateway response, and describes it. */
  public ObjectNode verifyFile(ByteString file) throws InvalidMessageException {
    return verifyFile(file, /* allowsUnendorsed= */ false);
  }

  /** As {@link #verifyFile(ByteString)}, with the option of {@link ReceiptRecords#verifyRecord}. */
  public ObjectNode verifyFile(ByteString file, boolean allowsUnendorsed)
      throws InvalidMessageException {
    long knownEpoch = cluster.getKnownChain().getRoster().getEpoch();
    ObjectNode response = parseResponse(file);
    VerifiableRecord record = parseRecord(file, response);
    if (response == null && record.hasExclusion()) {
      try {
        return describeExclusion(verifier.verifyExclusion(file)).put("known_epoch", knownEpoch);
      } catch (InvalidMessageException e) {
        throw explainRejection(record, e);
      }
    }
    Roster roster = ReceiptRecords.verifyRecord(cluster, record, allowsUnendorsed);
    ObjectNode report =
        new ReceiptDecoder(cluster, record, roster, response)
            .describeReceipt(ActiveCodec.listCodecs(services, cluster.getGenesis().getService()));
    return report
        .put("known_epoch", knownEpoch)
        .put(
            "forgeable_by_group",
            ReceiptRecords.isForgeable(cluster, record.getReceipt().getReceipt(), roster));
  }

  /** Returns nothing unless {@code record} has valid evidence against a domain that is active. */
  public Optional<String> describePendingExclusion(VerifiableRecord record)
      throws InvalidMessageException {
    String kind = record.getExclusion().getEvidence().getKindCase().name().toLowerCase(Locale.ROOT);
    return verifier
        .verifyPendingExclusion(record)
        .map(
            host ->
                "the record has valid evidence of %s against host %s, but shows no exclusion"
                    .formatted(kind, host));
  }

  /** Returns the lines of text for a report of {@link #verifyFile}. */
  public static List<String> describeReport(ObjectNode report) {
    if (report.path("kind").asText().equals("exclusion")) {
      List<String> lines =
          List.of(
              "Valid exclusion record: domain %s is excluded from epoch %s on, since %s."
                  .formatted(
                      report.path("domain").asText(),
                      report.path("epoch"),
                      Instant.ofEpochMilli(report.path("log_time_ms").asLong())),
              "Evidence: %s, signed by host %s and corroborated by %s domains."
                  .formatted(
                      report.path("evidence").asText(),
                      report.path("accused_host").asText(),
                      report.path("corroborator_count")));
      String note =
          "The known epochs end at %s. To rule out a fork by retired keys, pass the operators' latest epochs.json."
              .formatted(report.path("known_epoch"));
      return report.path("epoch").asLong() > report.path("known_epoch").asLong()
          ? Stream.concat(lines.stream(), Stream.of(note)).toList()
          : lines;
    }
    String clientName =
        report
            .path("client_name")
            .asText("not named in the genesis file or epochs.json; see 'cordon epochs'");
    List<String> lines = new ArrayList<>();
    lines.add("Valid receipt for client %s (%s).".formatted(report.path("client"), clientName));
    lines.add(
        report.has("request")
            ? "Request: " + report.path("request")
            : "Request payload, in base64: " + report.path("request_payload").asText());
    if (report.path("unsigned_field_count").asInt() > 0) {
      lines.add(
          report.has("request")
              ? "The other request fields in the file are not signed, and had no effect."
              : "Only this payload is signed. The request fields in the file are not, and may have been edited.");
    }
    if (report.has("result")) {
      lines.add("Result: " + report.path("result"));
    } else {
      lines.add("Result payload, in base64: " + report.path("result_payload").asText());
      lines.add("The record does not identify its service version.");
      report
          .path("results_by_jar")
          .forEachEntry(
              (jar, result) -> lines.add("If that is %s, the result is %s".formatted(jar, result)));
    }
    lines.add(describeReceipt(report));
    if (report.path("forgeable_by_group").asBoolean()) {
      lines.add(
          "WARNING: this proves only that these members signed the result. They are at most f domains, so a captured group could have forged it. Its certificate precedes protocol version 3 or an increase of f.");
    }
    return lines;
  }

  public static String describeReceipt(ObjectNode response) {
    JsonNode receipt = response.path("receipt");
    return "Object %s, height %s, index %s, at %s, signed by %s."
        .formatted(
            receipt.path("object"),
            receipt.path("height"),
            receipt.path("index"),
            Instant.ofEpochMilli(receipt.path("log_time_ms").asLong()),
            TextTable.formatCell(receipt.path("signers")));
  }

  /** The record of a pending exclusion is rejected too, but its evidence is worth reporting. */
  private InvalidMessageException explainRejection(
      VerifiableRecord record, InvalidMessageException rejection) {
    try {
      return describePendingExclusion(record)
          .map(
              text ->
                  new InvalidMessageException(
                      "%s; %s", String.valueOf(rejection.getMessage()), text))
          .orElse(rejection);
    } catch (InvalidMessageException _) {
      return rejection;
    }
  }

  private boolean isValidExclusion(VerifiableRecord record, List<String> errors) {
    try {
      if (describePendingExclusion(record).isEmpty()) {
        verifier.verifyExclusion(record.toByteString());
      }
      return true;
    } catch (InvalidMessageException e) {
      errors.add(String.valueOf(e.getMessage()));
      return false;
    }
  }

  private static VerifiableRecord parseRecord(ByteString file, @Nullable ObjectNode response)
      throws InvalidMessageException {
    return RecordVerifier.parseRecord(
        response == null ? file : ReceiptJson.extractRecord(response));
  }

  /** Returns null for a binary record. */
  private static @Nullable ObjectNode parseResponse(ByteString file)
      throws InvalidMessageException {
    // A record starts with the tag of format_version, which no JSON text does.
    if (!file.isEmpty() && file.byteAt(0) == VerifiableRecord.FORMAT_VERSION_FIELD_NUMBER << 3) {
      return null;
    }
    try {
      return Json.parseResponse(file.toByteArray());
    } catch (IllegalArgumentException e) {
      throw new InvalidMessageException(
          "neither a record nor a gateway response: %s", String.valueOf(e.getMessage()));
    }
  }

  private static ObjectNode describeExclusion(VerifiedExclusion exclusion) {
    return Json.createObject()
        .put("valid", true)
        .put("kind", "exclusion")
        .put("domain", exclusion.domainName())
        .put("accused_host", exclusion.accusedHostName())
        .put("evidence", exclusion.evidenceKind().name().toLowerCase(Locale.ROOT))
        .put("epoch", exclusion.epoch())
        .put("log_time_ms", exclusion.exclusion().getLogTimeMs())
        .put("corroborator_count", exclusion.exclusion().getCorroboratorsCount());
  }
}
