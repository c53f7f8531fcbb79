package io.cordon.prescriptions;

import io.cordon.api.AdjacentKeys;
import io.cordon.prescriptions.PrescriptionRequest.Register;

/**
 * A request's working copy of one stored prescription. Claims are separate entries, so the size of
 * this record and the cost of a request do not depend on how many there are.
 */
final class PrescriptionRecord {
  /** Only a transfer changes them. */
  Register terms;

  final long registrantId;
  final long expiresAtMs;

  /** Is fixed at registration, because it decides the keys of the claims. */
  boolean hasAdjacentClaims;

  boolean cancelled;
  int usedFillCount;

  /** Claim entries stored for this prescription, reversed ones included. */
  int claimCount;

  /**
   * The sequence number of the latest fill's claim, or 0 if it was reversed. Only the overridden
   * claim can also deny a refill: the other intervals had passed when the latest was granted, and
   * log time never decreases.
   */
  int latestClaimSequence;

  /** The first log time at which a refill is allowed. */
  long nextFillAtMs;

  /**
   * What the two fields above were before the latest fill, if that had an override; otherwise 0.
   */
  int overriddenClaimSequence;

  long overriddenNextFillAtMs;

  /** The claims in the {@link ClaimHistory}: all but those that revision 0 stored. */
  int listedClaimCount;

  ClaimKey lastListedClaim = ClaimKey.NONE;

  PrescriptionRecord(Register terms, long registrantId, long expiresAtMs) {
    this.terms = terms;
    this.registrantId = registrantId;
    this.expiresAtMs = expiresAtMs;
  }

  static byte[] createKey(String prescriptionId) {
    return new BinaryWriter().writeString(prescriptionId).toByteArray();
  }

  byte[] createClaimKey(ClaimKey claim) {
    return hasAdjacentClaims
        ? AdjacentKeys.createKey(
            createKey(terms.prescriptionId()), claim.writeKey(new BinaryWriter()).toByteArray())
        : claim.createStorageKey(terms.prescriptionId());
  }

  static PrescriptionRecord decodeRecord(String prescriptionId, byte[] value) {
    BinaryReader reader = BinaryReader.openStoredValue(value);
    PrescriptionRecord record =
        new PrescriptionRecord(
            readTerms(reader, reader.readPrescriptionId().orElse(prescriptionId)),
            reader.readLong(),
            reader.readLong());
    record.hasAdjacentClaims = reader.hasAdjacentClaims();
    record.cancelled = reader.readBoolean();
    record.usedFillCount = reader.readInt();
    record.claimCount = reader.readInt();
    record.latestClaimSequence = reader.readInt();
    record.nextFillAtMs = reader.readLong();
    if (reader.hasHistory()) {
      record.listedClaimCount = reader.readInt();
      record.lastListedClaim = ClaimKey.readKey(reader);
      if (!reader.isAtEnd()) {
        record.terms = readOptions(reader, record.terms);
        record.overriddenClaimSequence = reader.readInt();
        record.overriddenNextFillAtMs = reader.readLong();
      }
    }
    reader.requireEnd();
    return record;
  }

  /** The state has only the hashes of keys, so an export needs the id in the value. */
  byte[] encodeRecord(int revision) {
    boolean isIdentified = revision > 0 || listedClaimCount > 0 || hasAdjacentClaims;
    BinaryWriter writer =
        isIdentified
            ? new BinaryWriter()
                .writeLong(
                    hasAdjacentClaims
                        ? BinaryWriter.ADJACENT_FORMAT_VERSION
                        : BinaryWriter.IDENTIFIED_FORMAT_VERSION)
                .writeString(terms.prescriptionId())
            : BinaryWriter.createVersioned();
    writeTerms(writer, terms);
    writer
        .writeLong(registrantId)
        .writeLong(expiresAtMs)
        .writeBoolean(cancelled)
        .writeLong(usedFillCount)
        .writeLong(claimCount)
        .writeLong(latestClaimSequence)
        .writeLong(nextFillAtMs);
    if (isIdentified) {
      lastListedClaim.writeKey(writer.writeLong(listedClaimCount));
      if (hasOptions(terms)) {
        writeOptions(writer, terms);
        writer.writeLong(overriddenClaimSequence).writeLong(overriddenNextFillAtMs);
      }
    }
    return writer.toByteArray();
  }

  PrescriptionResult.Found describePrescription() {
    return new PrescriptionResult.Found(
        terms, expiresAtMs, terms.fills() - usedFillCount, cancelled);
  }

  boolean isAssignedToAnother(long clientId) {
    return terms.assignedPharmacyId().orElse(clientId) != clientId;
  }

  static boolean hasOptions(Register terms) {
    return !terms.exactQuantityPerFill().isWhole()
        || terms.assignedPharmacyId().isPresent()
        || terms.allowsOverride();
  }

  static void writeOptions(BinaryWriter writer, Register terms) {
    writer
        .writeLong(terms.exactQuantityPerFill().getDeficit())
        .writeOptionalId(terms.assignedPharmacyId())
        .writeBoolean(terms.allowsOverride());
  }

  static Register readOptions(BinaryReader reader, Register terms) {
    return terms.withOptions(
        terms.exactQuantityPerFill().addThousandths(-reader.readDeficit()),
        reader.readOptionalId(),
        reader.readBoolean());
  }

  /** Writes {@code terms} without the prescription id and the options. */
  static void writeTerms(BinaryWriter writer, Register terms) {
    writer
        .writeString(terms.patientId())
        .writeString(terms.drugCode())
        .writeLong(terms.exactQuantityPerFill().getCeiling())
        .writeLong(terms.fills())
        .writeLong(terms.minRefillIntervalMs())
        .writeLong(terms.validForMs());
  }

  static Register readTerms(BinaryReader reader, String prescriptionId) {
    return new Register(
        prescriptionId,
        reader.readString(),
        reader.readString(),
        reader.readInt(),
        reader.readInt(),
        reader.readLong(),
        reader.readLong());
  }
}
