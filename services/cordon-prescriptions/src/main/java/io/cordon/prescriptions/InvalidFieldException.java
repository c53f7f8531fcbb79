package io.cordon.prescriptions;

/** A request field is missing, unknown, malformed or out of range. */
final class InvalidFieldException extends Exception {
  private static final long serialVersionUID = 1L;

  private final transient PrescriptionResult result;

  InvalidFieldException(Field field) {
    this(new PrescriptionResult.InvalidArgument(field));
  }

  InvalidFieldException(PrescriptionResult result) {
    super(null, null, false, false);
    this.result = result;
  }

  PrescriptionResult getResult() {
    return result;
  }
}
