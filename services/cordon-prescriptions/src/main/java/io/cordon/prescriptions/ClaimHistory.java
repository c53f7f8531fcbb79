package io.cordon.prescriptions;

import static java.util.Objects.requireNonNull;

import io.cordon.api.ServiceContext;
import io.cordon.api.StoredRecord;
import io.cordon.prescriptions.PrescriptionResult.Claim;
import io.cordon.prescriptions.PrescriptionResult.HistoryPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Lists a prescription's claims, although the store cannot list keys. The prescription names its
 * last claim, and each claim the previous one. An index entry names the last claim of each earlier
 * page, so a page number reveals no claim of another pharmacy.
 */
final class ClaimHistory {
  /** A page's lookups use under half of a request's budget. */
  static final int CLAIMS_PER_PAGE = 50;

  private final ServiceContext context;
  private final Map<Integer, ClaimKey> completedPages = new TreeMap<>();

  ClaimHistory(ServiceContext context) {
    this.context = context;
  }

  /** Appends {@code key} in the working copy, and returns the previous claim. */
  ClaimKey appendClaim(PrescriptionRecord record, ClaimKey key) {
    return appendClaim(record, key, completedPages::put);
  }

  /** {@code pageListener} gets the number and the last claim of a page that {@code key} follows. */
  static ClaimKey appendClaim(
      PrescriptionRecord record, ClaimKey key, BiConsumer<Integer, ClaimKey> pageListener) {
    ClaimKey previous = record.lastListedClaim;
    if (record.listedClaimCount > 0 && record.listedClaimCount % CLAIMS_PER_PAGE == 0) {
      pageListener.accept(record.listedClaimCount / CLAIMS_PER_PAGE - 1, previous);
    }
    record.listedClaimCount++;
    record.lastListedClaim = key;
    return previous;
  }

  void storeIndexEntries(String prescriptionId, long expiresAtMs) {
    completedPages.forEach(
        (page, lastClaim) -> {
          StoredRecord.Entry entry = createIndexEntry(prescriptionId, page, lastClaim, expiresAtMs);
          context.put(entry.key(), entry.value(), expiresAtMs);
        });
  }

  static StoredRecord.Entry createIndexEntry(
      String prescriptionId, int page, ClaimKey lastClaim, long expiresAtMs) {
    return new StoredRecord.Entry(
        createIndexKey(prescriptionId, page),
        lastClaim.writeKey(BinaryWriter.createVersioned()).toByteArray(),
        expiresAtMs);
  }

  static List<byte[]> listIndexKeys(PrescriptionRecord record) {
    return IntStream.range(0, Math.ceilDiv(record.listedClaimCount, CLAIMS_PER_PAGE) - 1)
        .mapToObj(page -> createIndexKey(record.terms.prescriptionId(), page))
        .toList();
  }

  /** Returns the claims of {@code page} that the caller may see, oldest first. */
  HistoryPage readPage(PrescriptionRecord record, int page) {
    int pageCount = Math.ceilDiv(record.listedClaimCount, CLAIMS_PER_PAGE);
    boolean seesAllClaims =
        record.registrantId == context.getCallerId()
            || context.hasRole(PrescriptionService.AUDIT_ROLE);
    List<Claim> claims = new ArrayList<>();
    ClaimKey key = findLastClaim(record, page, pageCount);
    long claimCount =
        Math.min(CLAIMS_PER_PAGE, record.listedClaimCount - (long) page * CLAIMS_PER_PAGE);
    for (int index = 0; index < claimCount; index++) {
      ClaimRecord claim =
          ClaimRecord.decodeClaim(context.get(record.createClaimKey(key)).orElseThrow());
      ClaimRecord.Details details = requireNonNull(claim.details());
      if (seesAllClaims || key.pharmacyId() == context.getCallerId()) {
        claims.add(claim.describeClaim(key));
      }
      key = details.previous();
    }
    return new HistoryPage(
        List.copyOf(claims.reversed()), pageCount, record.claimCount - record.listedClaimCount);
  }

  private ClaimKey findLastClaim(PrescriptionRecord record, int page, int pageCount) {
    if (page >= pageCount - 1) {
      return record.lastListedClaim;
    }
    byte[] indexEntry =
        context.get(createIndexKey(record.terms.prescriptionId(), page)).orElseThrow();
    return ClaimKey.readKey(BinaryReader.openVersioned(indexEntry));
  }

  /** It ends where a claim's key has its claim id, so the two never collide. */
  private static byte[] createIndexKey(String prescriptionId, int page) {
    return new BinaryWriter().writeString(prescriptionId).writeLong(page).toByteArray();
  }
}
