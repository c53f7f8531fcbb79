package io.cordon.prescriptions;

import org.jspecify.annotations.Nullable;

/**
 * The optional fields of a claim. Each is null if it is absent.
 *
 * @param overrideReason asks for an approval within the refill interval
 * @param partialClaimId the caller's claim whose fill this one completes
 */
public record ClaimOptions(
    @Nullable Integer daysSupply,
    @Nullable String overrideReason,
    @Nullable String partialClaimId) {
  public static final ClaimOptions NONE = new ClaimOptions(null, null, null);

  public ClaimOptions withDaysSupply(int days) {
    return new ClaimOptions(days, overrideReason, partialClaimId);
  }

  public ClaimOptions withOverrideReason(String reason) {
    return new ClaimOptions(daysSupply, reason, partialClaimId);
  }

  public ClaimOptions withPartialClaimId(String claimId) {
    return new ClaimOptions(daysSupply, overrideReason, claimId);
  }

  boolean isEmpty() {
    return daysSupply == null && overrideReason == null && partialClaimId == null;
  }

  /** Stored values and results have 0 or an empty string for an absent field. */
  void writeOptions(BinaryWriter writer) {
    writer
        .writeLong(daysSupply == null ? 0 : daysSupply)
        .writeString(overrideReason == null ? "" : overrideReason)
        .writeString(partialClaimId == null ? "" : partialClaimId);
  }

  static ClaimOptions readOptions(BinaryReader reader) {
    int days = reader.readInt();
    String reason = reader.readString();
    String claimId = reader.readString();
    return new ClaimOptions(
        days == 0 ? null : days,
        reason.isEmpty() ? null : reason,
        claimId.isEmpty() ? null : claimId);
  }
}
