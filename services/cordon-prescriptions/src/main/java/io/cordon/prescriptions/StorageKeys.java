package io.cordon.prescriptions;

/** The keys of stored entries, whose hashes alone identify the entries of revision 0. */
public final class StorageKeys {
  private StorageKeys() {}

  public static byte[] createPrescriptionKey(String prescriptionId) {
    return PrescriptionRecord.createKey(prescriptionId);
  }

  public static byte[] createClaimKey(String prescriptionId, long pharmacyId, String claimId) {
    return new ClaimKey(pharmacyId, claimId).createStorageKey(prescriptionId);
  }
}
