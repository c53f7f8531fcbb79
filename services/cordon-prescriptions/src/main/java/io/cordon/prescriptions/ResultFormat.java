package io.cordon.prescriptions;

import io.cordon.prescriptions.PrescriptionResult.AlreadyCancelled;
import io.cordon.prescriptions.PrescriptionResult.Approved;
import io.cordon.prescriptions.PrescriptionResult.Claim;
import io.cordon.prescriptions.PrescriptionResult.Found;
import io.cordon.prescriptions.PrescriptionResult.HistoryPage;
import io.cordon.prescriptions.PrescriptionResult.InvalidArgument;
import io.cordon.prescriptions.PrescriptionResult.RefillTooSoon;
import io.cordon.prescriptions.PrescriptionResult.Reversed;
import io.cordon.prescriptions.PrescriptionResult.StatusOnly;
import io.cordon.prescriptions.PrescriptionResult.Transferred;
import io.cordon.prescriptions.PrescriptionResult.UnknownField;
import java.util.ArrayList;
import java.util.List;

/**
 * The result payload: version, status, then that status's fields. What revision 4 adds comes last,
 * and only if it is used.
 */
final class ResultFormat {
  /** Takes the position of the prescription id, which is never empty, in a FOUND result. */
  private static final String HISTORY_MARKER = "";

  private ResultFormat() {}

  static byte[] encodeResult(PrescriptionResult result) {
    BinaryWriter writer = BinaryWriter.createVersioned().writeEnum(result.getStatus());
    switch (result) {
      case StatusOnly _ -> {}
      case Approved approved -> {
        writer.writeLong(approved.fillNumber()).writeLong(approved.fillsRemaining());
        if (approved.quantityRemaining() instanceof Quantity remaining) {
          writer.writeLong(remaining.thousandths());
        }
      }
      case Transferred transfer -> writer.writeOptionalId(transfer.fromPharmacyId());
      case AlreadyCancelled _ -> writer.writeBoolean(true);
      case Reversed reversed -> writer.writeBoolean(reversed.fillReleased());
      case RefillTooSoon denial -> writer.writeLong(denial.nextFillAtMs());
      case InvalidArgument invalid -> writer.writeEnum(invalid.field());
      case UnknownField unknown -> writer.writeEnum(Field.UNKNOWN).writeString(unknown.name());
      case HistoryPage page -> writeHistory(writer.writeString(HISTORY_MARKER), page);
      case Found found -> {
        writer.writeString(found.terms().prescriptionId());
        PrescriptionRecord.writeTerms(writer, found.terms());
        writer
            .writeLong(found.expiresAtMs())
            .writeLong(found.fillsRemaining())
            .writeBoolean(found.cancelled());
        if (PrescriptionRecord.hasOptions(found.terms())) {
          PrescriptionRecord.writeOptions(writer, found.terms());
        }
      }
    }
    return writer.toByteArray();
  }

  static PrescriptionResult decodeResult(byte[] payload) {
    BinaryReader reader = BinaryReader.openVersioned(payload);
    Status status = reader.readEnum(Status.values());
    PrescriptionResult result =
        switch (status) {
          case APPROVED ->
              new Approved(
                  reader.readInt(),
                  reader.readInt(),
                  reader.isAtEnd() ? null : new Quantity(reader.readLong()));
          case TRANSFERRED -> new Transferred(reader.readOptionalId());
          case INVALID_ARGUMENT -> readInvalidField(reader.readEnum(Field.values()), reader);
          case REVERSED ->
              reader.isAtEnd() ? new StatusOnly(status) : new Reversed(reader.readBoolean());
          case REFILL_TOO_SOON ->
              reader.isAtEnd() ? new StatusOnly(status) : new RefillTooSoon(reader.readLong());
          case CANCELLED ->
              !reader.isAtEnd() && reader.readBoolean()
                  ? new AlreadyCancelled()
                  : new StatusOnly(status);
          case FOUND -> readFound(reader);
          default -> new StatusOnly(status);
        };
    reader.requireEnd();
    return result;
  }

  static PrescriptionResult readInvalidField(Field field, BinaryReader reader) {
    return field == Field.UNKNOWN
        ? new UnknownField(reader.readString())
        : new InvalidArgument(field);
  }

  private static PrescriptionResult readFound(BinaryReader reader) {
    String id = reader.readString();
    if (id.equals(HISTORY_MARKER)) {
      return readHistory(reader);
    }
    PrescriptionRequest.Register terms = PrescriptionRecord.readTerms(reader, id);
    long expiresAtMs = reader.readLong();
    int fillsRemaining = reader.readInt();
    boolean cancelled = reader.readBoolean();
    return new Found(
        reader.isAtEnd() ? terms : PrescriptionRecord.readOptions(reader, terms),
        expiresAtMs,
        fillsRemaining,
        cancelled);
  }

  private static void writeHistory(BinaryWriter writer, HistoryPage page) {
    writer.writeLong(page.claims().size());
    for (Claim claim : page.claims()) {
      writer
          .writeLong(claim.pharmacyId())
          .writeString(claim.claimId())
          .writeLong(claim.exactQuantity().getCeiling())
          .writeLong(claim.approvedAtMs())
          .writeBoolean(claim.reversed())
          .writeLong(claim.reversedAtMs());
    }
    writer.writeLong(page.pageCount()).writeLong(page.unlistedClaimCount());
    boolean hasOptions = false;
    for (Claim claim : page.claims()) {
      hasOptions |= !claim.exactQuantity().isWhole() || !claim.options().isEmpty();
    }
    for (Claim claim : hasOptions ? page.claims() : List.<Claim>of()) {
      claim.options().writeOptions(writer.writeLong(claim.exactQuantity().getDeficit()));
    }
  }

  private static HistoryPage readHistory(BinaryReader reader) {
    List<Claim> claims = new ArrayList<>();
    for (int remaining = reader.readInt(); remaining > 0; remaining--) {
      claims.add(
          new Claim(
              reader.readLong(),
              reader.readString(),
              reader.readInt(),
              reader.readLong(),
              reader.readBoolean(),
              reader.readLong()));
    }
    int pageCount = reader.readInt();
    int unlistedClaimCount = reader.readInt();
    if (!reader.isAtEnd()) {
      claims.replaceAll(
          claim ->
              new Claim(
                  claim.pharmacyId(),
                  claim.claimId(),
                  claim.exactQuantity().addThousandths(-reader.readDeficit()),
                  claim.approvedAtMs(),
                  claim.reversed(),
                  claim.reversedAtMs(),
                  ClaimOptions.readOptions(reader)));
    }
    return new HistoryPage(List.copyOf(claims), pageCount, unlistedClaimCount);
  }
}
