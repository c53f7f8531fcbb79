package io.cordon.prescriptions;

import java.util.List;

/** A request type. The ordinal is the wire code, so constants are only ever appended. */
enum Operation {
  REGISTER,
  AUTHORIZE,
  REVERSE,
  REBILL,
  CANCEL,
  GET,
  HISTORY,
  REINSTATE,
  TRANSFER,
  UNASSIGN;

  int getFirstRevision() {
    return switch (this) {
      case HISTORY -> 1;
      case REINSTATE -> PrescriptionService.UNDO_REVISION;
      case TRANSFER, UNASSIGN -> PrescriptionService.CLAIM_OPTIONS_REVISION;
      default -> 0;
    };
  }

  /** Returns the fields in payload order. The first is always the prescription id. */
  List<Field> getFields() {
    return switch (this) {
      case REGISTER ->
          List.of(
              Field.PRESCRIPTION_ID,
              Field.PATIENT_ID,
              Field.DRUG_CODE,
              Field.QUANTITY_PER_FILL,
              Field.FILLS,
              Field.MIN_REFILL_INTERVAL_MS,
              Field.VALID_FOR_MS,
              Field.ASSIGNED_PHARMACY,
              Field.ALLOWS_OVERRIDE);
      case AUTHORIZE ->
          List.of(
              Field.PRESCRIPTION_ID,
              Field.CLAIM_ID,
              Field.QUANTITY,
              Field.DAYS_SUPPLY,
              Field.OVERRIDE_REASON,
              Field.PARTIAL_CLAIM_ID);
      case REVERSE -> List.of(Field.PRESCRIPTION_ID, Field.CLAIM_ID, Field.PHARMACY);
      case REBILL ->
          List.of(
              Field.PRESCRIPTION_ID,
              Field.CLAIM_ID,
              Field.NEW_CLAIM_ID,
              Field.QUANTITY,
              Field.DAYS_SUPPLY,
              Field.OVERRIDE_REASON,
              Field.PARTIAL_CLAIM_ID);
      case TRANSFER -> List.of(Field.PRESCRIPTION_ID, Field.TO_PHARMACY);
      case CANCEL, GET, REINSTATE, UNASSIGN -> List.of(Field.PRESCRIPTION_ID);
      case HISTORY -> List.of(Field.PRESCRIPTION_ID, Field.PAGE);
    };
  }
}
