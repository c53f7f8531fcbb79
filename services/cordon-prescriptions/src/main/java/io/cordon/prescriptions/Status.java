package io.cordon.prescriptions;

/** The outcome of a request. The ordinal is the wire code, so constants are only ever appended. */
public enum Status {
  REGISTERED,
  ALREADY_EXISTS,
  APPROVED,
  NOT_FOUND,
  CLAIM_REVERSED,
  CANCELLED,
  EXPIRED,
  QUANTITY_EXCEEDED,
  NO_FILLS_LEFT,
  REFILL_TOO_SOON,
  REVERSED,
  FORBIDDEN,
  FOUND,
  INVALID_ARGUMENT,
  CLAIM_LIMIT_REACHED,
  CLAIM_CONFLICT,
  REINSTATED,
  TRANSFERRED,
  WRONG_PHARMACY,
  OVERRIDE_DENIED,
  NO_PARTIAL_FILL,
  COMPLETION_EXISTS
}
