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
  REINSTATE;

  int getFirstRevision() {
    return switch (this) {
      case HISTORY -> 1;
      case REINSTATE -> PrescriptionService.UNDO_REVISION;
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
              Field.VALID_FOR_MS);
      case AUTHORIZE -> List.of(Field.PRESCRIPTION_ID, Field.CLAIM_ID, Field.QUANTITY);
      case REVERSE -> List.of(Field.PRESCRIPTION_ID, Field.CLAIM_ID, Field.PHARMACY);
      case REBILL ->
          List.of(Field.PRESCRIPTION_ID, Field.CLAIM_ID, Field.NEW_CLAIM_ID, Field.QUANTITY);
      case CANCEL, GET, REINSTATE -> List.of(Field.PRESCRIPTION_ID);
      case HISTORY -> List.of(Field.PRESCRIPTION_ID, Field.PAGE);
    };
  }
}
