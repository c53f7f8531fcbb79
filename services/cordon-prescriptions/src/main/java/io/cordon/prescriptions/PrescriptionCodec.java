package io.cordon.prescriptions;

import io.cordon.api.EncodedRequest;
import io.cordon.api.ServiceCodec;
import io.cordon.api.StoredRecord;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of the prescription service. Encoding never throws: a bad request becomes a payload
 * that the service answers with INVALID_ARGUMENT. So does a field that the operation lacks. A null
 * value is the same as an absent field.
 */
public final class PrescriptionCodec implements ServiceCodec {
  static final String QUANTITY_REMAINING = "quantity_remaining";

  private final int revision;

  public PrescriptionCodec() {
    this(PrescriptionService.REVISION);
  }

  /** Encodes requests as the codec of {@code revision} did, which is at least 1. */
  public PrescriptionCodec(int revision) {
    this.revision = revision;
  }

  @Override
  public String getServiceName() {
    return PrescriptionService.NAME;
  }

  @Override
  public EncodedRequest encodeRequest(Map<String, ?> request) {
    return findOperation(request) instanceof Operation operation
        ? encodeOperation(operation, request)
        : RequestFormat.encodeInvalidRequest(
            Field.OP, request.get(Field.PRESCRIPTION_ID.getJsonName()));
  }

  @Override
  public Optional<String> findOperationName(Map<String, ?> request) {
    return Optional.ofNullable(findOperation(request))
        .map(operation -> operation.name().toLowerCase(Locale.ROOT));
  }

  private @Nullable Operation findOperation(Map<String, ?> request) {
    Object operationName = request.get(Field.OP.getJsonName());
    for (Operation operation : Operation.values()) {
      if (operationName instanceof String name
          && operation.name().equalsIgnoreCase(name)
          && operation.getFirstRevision() <= revision) {
        return operation;
      }
    }
    return null;
  }

  private EncodedRequest encodeOperation(Operation operation, Map<String, ?> request) {
    Object id = request.get(Field.PRESCRIPTION_ID.getJsonName());
    NavigableSet<String> unknownNames = new TreeSet<>(request.keySet());
    unknownNames.removeIf(name -> request.get(name) == null || name.equals(Field.OP.getJsonName()));
    List<@Nullable Object> values = new ArrayList<>();
    for (Field field : operation.getFields()) {
      if (field.getFirstRevision() > revision) {
        values.add(null);
        continue;
      }
      Object value = request.get(field.getJsonName());
      if (value instanceof Number number) {
        value = convertNumber(field, number);
        if (value == null && field.isTagged()) {
          return RequestFormat.encodeInvalidRequest(field, id);
        }
      } else if (value == null && field == Field.PAGE) {
        value = 0L;
      }
      if (!field.acceptsValue(value)) {
        return RequestFormat.encodeInvalidRequest(field, id);
      }
      values.add(value);
      unknownNames.remove(field.getJsonName());
    }
    return unknownNames.isEmpty()
        ? RequestFormat.encodeRequest(operation, values)
        : RequestFormat.encodeUnknownField(unknownNames.first(), id);
  }

  private @Nullable Object convertNumber(Field field, Number number) {
    if (!field.isQuantity()) {
      return toExactLong(number);
    }
    return Quantity.parseNumber(number) instanceof Quantity quantity
            && (quantity.isWhole() || revision >= PrescriptionService.CLAIM_OPTIONS_REVISION)
        ? quantity
        : null;
  }

  @Override
  public Optional<Map<String, Object>> decodeRequest(byte[] payload) {
    RequestFormat.RequestFields request;
    try {
      request = RequestFormat.decodeFields(payload, PrescriptionService.REVISION);
    } catch (InvalidFieldException e) {
      return Optional.empty();
    }
    Map<String, Object> json = new LinkedHashMap<>();
    json.put(Field.OP.getJsonName(), request.operation().name().toLowerCase(Locale.ROOT));
    List<Field> fields = request.operation().getFields();
    for (int index = 0; index < request.values().size(); index++) {
      Object value = request.values().get(index);
      if (value instanceof Quantity quantity) {
        value = quantity.isWhole() ? (Object) quantity.getCeiling() : quantity.toBigDecimal();
      }
      putIfPresent(json, fields.get(index), value);
    }
    return Optional.of(json);
  }

  @Override
  public Map<String, Object> decodeResult(byte[] payload) {
    PrescriptionResult result = PrescriptionResult.decode(payload);
    Map<String, Object> json = new LinkedHashMap<>();
    json.put("status", result.getStatus().name());
    switch (result) {
      case PrescriptionResult.StatusOnly _ -> {}
      case PrescriptionResult.InvalidArgument invalid ->
          json.put("field", invalid.field().getJsonName());
      case PrescriptionResult.UnknownField unknown -> json.put("field", unknown.name());
      case PrescriptionResult.HistoryPage page -> {
        json.put("claims", page.claims().stream().map(PrescriptionCodec::formatClaim).toList());
        json.put("page_count", page.pageCount());
        json.put("unlisted_claim_count", page.unlistedClaimCount());
      }
      case PrescriptionResult.Approved approved -> {
        json.put("fill_number", approved.fillNumber());
        json.put("fills_remaining", approved.fillsRemaining());
        if (approved.quantityRemaining() instanceof Quantity remaining) {
          json.put(QUANTITY_REMAINING, remaining.toJsonNumber());
        }
      }
      case PrescriptionResult.Transferred transfer ->
          transfer.fromPharmacyId().ifPresent(id -> json.put("from_pharmacy", id));
      case PrescriptionResult.AlreadyCancelled _ -> json.put("already_cancelled", true);
      case PrescriptionResult.Reversed reversed ->
          json.put("fill_released", reversed.fillReleased());
      case PrescriptionResult.RefillTooSoon denial ->
          json.put("next_fill_at_ms", denial.nextFillAtMs());
      case PrescriptionResult.Found found -> json.putAll(formatPrescription(found));
    }
    return json;
  }

  @Override
  public Optional<Map<String, Object>> exportRecord(
      byte[] value, Function<byte[], Optional<byte[]>> store) {
    return PrescriptionExport.exportRecord(value, store);
  }

  @Override
  public StoredRecord importRecord(Map<String, ?> record) {
    return PrescriptionImport.importRecord(record);
  }

  @Override
  public Map<String, Object> describeValue(byte[] value) {
    return PrescriptionExport.describeValue(value);
  }

  static Map<String, Object> formatPrescription(PrescriptionResult.Found found) {
    Map<String, Object> json = new LinkedHashMap<>();
    PrescriptionRequest.Register terms = found.terms();
    json.put(Field.PRESCRIPTION_ID.getJsonName(), terms.prescriptionId());
    json.put(Field.PATIENT_ID.getJsonName(), terms.patientId());
    json.put(Field.DRUG_CODE.getJsonName(), terms.drugCode());
    json.put(Field.QUANTITY_PER_FILL.getJsonName(), terms.exactQuantityPerFill().toJsonNumber());
    json.put(Field.FILLS.getJsonName(), terms.fills());
    json.put(Field.MIN_REFILL_INTERVAL_MS.getJsonName(), terms.minRefillIntervalMs());
    json.put(Field.VALID_FOR_MS.getJsonName(), terms.validForMs());
    terms.assignedPharmacyId().ifPresent(id -> json.put(Field.ASSIGNED_PHARMACY.getJsonName(), id));
    putIfPresent(json, Field.ALLOWS_OVERRIDE, terms.allowsOverride() ? true : null);
    json.put("expires_at_ms", found.expiresAtMs());
    json.put("fills_remaining", found.fillsRemaining());
    json.put("cancelled", found.cancelled());
    return json;
  }

  static Map<String, Object> formatClaim(PrescriptionResult.Claim claim) {
    Map<String, Object> json = new LinkedHashMap<>();
    json.put("pharmacy", claim.pharmacyId());
    json.put(Field.CLAIM_ID.getJsonName(), claim.claimId());
    if (claim.exactQuantity().thousandths() > 0) {
      json.put(Field.QUANTITY.getJsonName(), claim.exactQuantity().toJsonNumber());
      json.put("approved_at_ms", claim.approvedAtMs());
    }
    putIfPresent(json, Field.DAYS_SUPPLY, claim.options().daysSupply());
    putIfPresent(json, Field.OVERRIDE_REASON, claim.options().overrideReason());
    putIfPresent(json, Field.PARTIAL_CLAIM_ID, claim.options().partialClaimId());
    json.put("reversed", claim.reversed());
    if (claim.reversed()) {
      json.put("reversed_at_ms", claim.reversedAtMs());
    }
    return json;
  }

  private static void putIfPresent(Map<String, Object> json, Field field, @Nullable Object value) {
    if (value != null) {
      json.put(field.getJsonName(), value);
    }
  }

  @Override
  public boolean isApplied(Map<String, ?> request, Map<String, ?> result) {
    return switch (Status.valueOf(String.valueOf(result.get("status")))) {
      case REGISTERED, APPROVED, REVERSED, REINSTATED, TRANSFERRED -> true;
      case CANCELLED ->
          Operation.CANCEL
              .name()
              .equalsIgnoreCase(String.valueOf(request.get(Field.OP.getJsonName())));
      default -> false;
    };
  }

  /** Returns null unless {@code number} is an integer that fits in a long, such as 30 or 30.0. */
  static @Nullable Long toExactLong(Number number) {
    if (number instanceof Integer || number instanceof Long) {
      return number.longValue();
    }
    try {
      return new BigDecimal(number.toString()).longValueExact();
    } catch (ArithmeticException | NumberFormatException e) {
      return null;
    }
  }
}
