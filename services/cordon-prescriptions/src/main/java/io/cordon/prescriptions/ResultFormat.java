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
import io.cordon.prescriptions.PrescriptionResult.UnknownField;
import java.util.ArrayList;
import java.util.List;

/** The result payload: version, status, then that status's fields. */
final class ResultFormat {
  /** Takes the position of the prescription id, which is never empty, in a FOUND result. */
  private static final String HISTORY_MARKER = "";

  private ResultFormat() {}

  static byte[] encodeResult(PrescriptionResult result) {
    BinaryWriter writer = BinaryWriter.createVersioned().writeEnum(result.getStatus());
    switch (result) {
      case StatusOnly _ -> {}
      case Approved approved ->
          writer.writeLong(approved.fillNumber()).writeLong(approved.fillsRemaining());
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
      }
    }
    return writer.toByteArray();
  }

  static PrescriptionResult decodeResult(byte[] payload) {
    BinaryReader reader = BinaryReader.openVersioned(payload);
    Status status = reader.readEnum(Status.values());
    PrescriptionResult result =
        switch (status) {
          case APPROVED -> new Approved(reader.readInt(), reader.readInt());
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
    return id.equals(HISTORY_MARKER)
        ? readHistory(reader)
        : new Found(
            PrescriptionRecord.readTerms(reader, id),
            reader.readLong(),
            reader.readInt(),
            reader.readBoolean());
  }

  private static void writeHistory(BinaryWriter writer, HistoryPage page) {
    writer.writeLong(page.claims().size());
    for (Claim claim : page.claims()) {
      writer
          .writeLong(claim.pharmacyId())
          .writeString(claim.claimId())
          .writeLong(claim.quantity())
          .writeLong(claim.approvedAtMs())
          .writeBoolean(claim.reversed())
          .writeLong(claim.reversedAtMs());
    }
    writer.writeLong(page.pageCount()).writeLong(page.unlistedClaimCount());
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
    return new HistoryPage(List.copyOf(claims), reader.readInt(), reader.readInt());
  }
}
