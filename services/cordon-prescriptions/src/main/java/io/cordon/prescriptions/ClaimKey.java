package io.cordon.prescriptions;

/** Identifies a claim within its prescription. */
record ClaimKey(long pharmacyId, String claimId) {
  /** Ends the list of claims. No claim has an empty id. */
  static final ClaimKey NONE = new ClaimKey(0, "");

  static ClaimKey readKey(BinaryReader reader) {
    return new ClaimKey(reader.readLong(), reader.readString());
  }

  BinaryWriter writeKey(BinaryWriter writer) {
    return writer.writeLong(pharmacyId).writeString(claimId);
  }

  /** Length prefixes make the key distinct from every other claim key and prescription key. */
  byte[] createStorageKey(String prescriptionId) {
    return writeKey(new BinaryWriter().writeString(prescriptionId)).toByteArray();
  }
}
