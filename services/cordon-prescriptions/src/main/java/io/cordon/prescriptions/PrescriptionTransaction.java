package io.cordon.prescriptions;

import io.cordon.api.ServiceContext;
import io.cordon.prescriptions.PrescriptionRequest.Authorize;
import io.cordon.prescriptions.PrescriptionRequest.Cancel;
import io.cordon.prescriptions.PrescriptionRequest.Get;
import io.cordon.prescriptions.PrescriptionRequest.History;
import io.cordon.prescriptions.PrescriptionRequest.Rebill;
import io.cordon.prescriptions.PrescriptionRequest.Register;
import io.cordon.prescriptions.PrescriptionRequest.Reinstate;
import io.cordon.prescriptions.PrescriptionRequest.Reverse;
import io.cordon.prescriptions.PrescriptionResult.AlreadyCancelled;
import io.cordon.prescriptions.PrescriptionResult.Approved;
import io.cordon.prescriptions.PrescriptionResult.RefillTooSoon;
import io.cordon.prescriptions.PrescriptionResult.Reversed;
import io.cordon.prescriptions.PrescriptionResult.StatusOnly;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The business rules, applied to one valid and permitted request. Changes accumulate in the working
 * copy and reach the store only on success, which makes a rebill atomic.
 */
final class PrescriptionTransaction {
  private final ServiceContext context;
  private final int revision;
  private final long expiryOffsetMs;
  private final ClaimHistory history;
  private final Map<ClaimKey, ClaimRecord> changedClaims =
      new TreeMap<>(
          Comparator.comparing(ClaimKey::claimId).thenComparingLong(ClaimKey::pharmacyId));

  /** {@code expiryOffsetMs} is added to the expiry time of every stored entry. */
  PrescriptionTransaction(ServiceContext context, int revision, long expiryOffsetMs) {
    this.context = context;
    this.revision = revision;
    this.expiryOffsetMs = expiryOffsetMs;
    history = new ClaimHistory(context);
  }

  PrescriptionResult executeRequest(PrescriptionRequest request) {
    String id = request.prescriptionId();
    Optional<byte[]> stored = context.get(PrescriptionRecord.createKey(id));
    if (stored.isEmpty()) {
      return new StatusOnly(
          request instanceof Register terms ? registerPrescription(terms) : Status.NOT_FOUND);
    }
    PrescriptionRecord record = PrescriptionRecord.decodeRecord(id, stored.get());
    PrescriptionResult result =
        switch (request) {
          case Register _ -> new StatusOnly(Status.ALREADY_EXISTS);
          case Authorize claim -> authorizeClaim(record, claim.claimId(), claim.quantity());
          case Reverse reversal -> executeReversal(record, reversal);
          case Rebill rebill -> rebillClaim(record, rebill);
          case Cancel _ -> cancelPrescription(record);
          case Reinstate _ -> new StatusOnly(setCancelled(record, false));
          case History query -> history.readPage(record, query.page());
          case Get _ -> record.describePrescription();
        };
    Status status = result.getStatus();
    if (!changedClaims.isEmpty() && (status == Status.APPROVED || status == Status.REVERSED)) {
      storeChanges(record);
    }
    return result;
  }

  private Status registerPrescription(Register terms) {
    long expiresAtMs = addSaturating(context.getLogTimeMs(), terms.validForMs());
    PrescriptionRecord record = new PrescriptionRecord(terms, context.getCallerId(), expiresAtMs);
    record.hasAdjacentClaims = revision >= PrescriptionService.ADJACENT_CLAIMS_REVISION;
    storeChanges(record);
    return Status.REGISTERED;
  }

  private PrescriptionResult cancelPrescription(PrescriptionRecord record) {
    boolean wasCancelled = record.cancelled;
    Status status = setCancelled(record, true);
    if (status == Status.CANCELLED
        && wasCancelled
        && revision >= PrescriptionService.REPEATED_CANCEL_REVISION) {
      storeChanges(record);
      return new AlreadyCancelled();
    }
    return new StatusOnly(status);
  }

  private Status setCancelled(PrescriptionRecord record, boolean cancelled) {
    if (record.registrantId != context.getCallerId()) {
      return Status.FORBIDDEN;
    }
    if (record.cancelled != cancelled) {
      record.cancelled = cancelled;
      storeChanges(record);
    }
    return cancelled ? Status.CANCELLED : Status.REINSTATED;
  }

  private PrescriptionResult authorizeClaim(
      PrescriptionRecord record, String claimId, int quantity) {
    ClaimKey key = new ClaimKey(context.getCallerId(), claimId);
    ClaimRecord claim = loadClaim(record, key);
    if (claim == null) {
      Status denial = findDenial(record, quantity);
      if (denial == Status.REFILL_TOO_SOON && revision >= PrescriptionService.UNDO_REVISION) {
        return new RefillTooSoon(record.nextFillAtMs);
      } else if (denial != null) {
        return new StatusOnly(denial);
      }
      record.claimCount++;
      record.usedFillCount++;
      record.latestClaimSequence = record.claimCount;
      record.nextFillAtMs =
          addSaturating(context.getLogTimeMs(), record.terms.minRefillIntervalMs());
      claim = createClaim(record, key, quantity, context.getLogTimeMs());
      changedClaims.put(key, claim);
    } else if (claim.isReversed()) {
      return new StatusOnly(Status.CLAIM_REVERSED);
    } else if (revision > 0 && hasOtherQuantity(record, claim, quantity)) {
      return new StatusOnly(Status.CLAIM_CONFLICT);
    }
    return new Approved(claim.fillNumber(), record.terms.fills() - claim.fillNumber());
  }

  /** Revision 0 did not store the quantity, of which only the upper limit is then known. */
  private static boolean hasOtherQuantity(
      PrescriptionRecord record, ClaimRecord claim, int quantity) {
    return claim.details() instanceof ClaimRecord.Details details
        ? quantity != details.quantity()
        : quantity > record.terms.quantityPerFill();
  }

  private ClaimRecord createClaim(
      PrescriptionRecord record, ClaimKey key, int quantity, long approvedAtMs) {
    return new ClaimRecord(
        record.claimCount,
        record.usedFillCount,
        revision == 0
            ? null
            : new ClaimRecord.Details(quantity, approvedAtMs, 0, history.appendClaim(record, key)));
  }

  private @Nullable Status findDenial(PrescriptionRecord record, int quantity) {
    long nowMs = context.getLogTimeMs();
    if (record.cancelled) {
      return Status.CANCELLED;
    } else if (nowMs >= record.expiresAtMs) {
      return Status.EXPIRED;
    } else if (quantity > record.terms.quantityPerFill()) {
      return Status.QUANTITY_EXCEEDED;
    } else if (record.usedFillCount >= record.terms.fills()) {
      return Status.NO_FILLS_LEFT;
    } else if (nowMs < record.nextFillAtMs) {
      return Status.REFILL_TOO_SOON;
    } else if (record.claimCount >= PrescriptionService.MAX_CLAIMS_PER_PRESCRIPTION) {
      return Status.CLAIM_LIMIT_REACHED;
    }
    return null;
  }

  private PrescriptionResult executeReversal(PrescriptionRecord record, Reverse reversal) {
    long callerId = context.getCallerId();
    ClaimKey key = new ClaimKey(reversal.pharmacyId().orElse(callerId), reversal.claimId());
    if (key.pharmacyId() != callerId && record.registrantId != callerId) {
      return new StatusOnly(Status.FORBIDDEN);
    }
    int previousFillCount = record.usedFillCount;
    Status status = reverseClaim(record, key);
    return status == Status.REVERSED && revision >= PrescriptionService.UNDO_REVISION
        ? new Reversed(record.usedFillCount < previousFillCount)
        : new StatusOnly(status);
  }

  private Status reverseClaim(PrescriptionRecord record, ClaimKey key) {
    ClaimRecord claim = loadClaim(record, key);
    if (claim == null) {
      if (record.claimCount >= PrescriptionService.MAX_CLAIMS_PER_PRESCRIPTION) {
        return Status.CLAIM_LIMIT_REACHED;
      }
      record.claimCount++;
      claim = createClaim(record, key, 0, 0);
    } else if (claim.isReversed()) {
      return Status.REVERSED;
    } else {
      record.usedFillCount--;
      if (claim.sequence() == record.latestClaimSequence) {
        record.latestClaimSequence = 0;
        record.nextFillAtMs = 0;
      }
    }
    changedClaims.put(key, claim.withReversal(context.getLogTimeMs()));
    return Status.REVERSED;
  }

  private PrescriptionResult rebillClaim(PrescriptionRecord record, Rebill rebill) {
    Status reversal = reverseClaim(record, new ClaimKey(context.getCallerId(), rebill.claimId()));
    return reversal == Status.REVERSED
        ? authorizeClaim(record, rebill.newClaimId(), rebill.quantity())
        : new StatusOnly(reversal);
  }

  /**
   * A claim of revision 0 can outlive its prescription, if the retention was lowered under that
   * revision.
   */
  private @Nullable ClaimRecord loadClaim(PrescriptionRecord record, ClaimKey key) {
    return context
        .get(record.createClaimKey(key))
        .map(ClaimRecord::decodeClaim)
        .filter(
            claim ->
                revision == 0
                    || claim.details() != null
                    || record.claimCount > record.listedClaimCount)
        .orElse(null);
  }

  /** Claims expire with their prescription, so an id that is registered again starts with none. */
  private void storeChanges(PrescriptionRecord record) {
    long entryExpiryMs = addSaturating(record.expiresAtMs, expiryOffsetMs);
    history.storeIndexEntries(record.terms.prescriptionId(), entryExpiryMs);
    context.put(
        PrescriptionRecord.createKey(record.terms.prescriptionId()),
        record.encodeRecord(revision),
        entryExpiryMs);
    changedClaims.forEach(
        (key, claim) ->
            context.put(record.createClaimKey(key), claim.encodeClaim(), entryExpiryMs));
  }

  /** Adds two non-negative values. */
  private static long addSaturating(long timeMs, long durationMs) {
    return durationMs > Long.MAX_VALUE - timeMs ? Long.MAX_VALUE : timeMs + durationMs;
  }
}
