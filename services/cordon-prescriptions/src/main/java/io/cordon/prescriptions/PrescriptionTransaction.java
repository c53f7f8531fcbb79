package io.cordon.prescriptions;

import static java.util.Objects.requireNonNull;

import io.cordon.api.ServiceContext;
import io.cordon.prescriptions.PrescriptionRequest.Authorize;
import io.cordon.prescriptions.PrescriptionRequest.Cancel;
import io.cordon.prescriptions.PrescriptionRequest.Get;
import io.cordon.prescriptions.PrescriptionRequest.History;
import io.cordon.prescriptions.PrescriptionRequest.Rebill;
import io.cordon.prescriptions.PrescriptionRequest.Register;
import io.cordon.prescriptions.PrescriptionRequest.Reinstate;
import io.cordon.prescriptions.PrescriptionRequest.Reverse;
import io.cordon.prescriptions.PrescriptionRequest.Transfer;
import io.cordon.prescriptions.PrescriptionRequest.Unassign;
import io.cordon.prescriptions.PrescriptionResult.AlreadyCancelled;
import io.cordon.prescriptions.PrescriptionResult.RefillTooSoon;
import io.cordon.prescriptions.PrescriptionResult.Reversed;
import io.cordon.prescriptions.PrescriptionResult.StatusOnly;
import io.cordon.prescriptions.PrescriptionResult.Transferred;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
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
          case Authorize claim ->
              authorizeClaim(record, claim.claimId(), claim.exactQuantity(), claim.options());
          case Reverse reversal -> executeReversal(record, reversal);
          case Rebill rebill -> rebillClaim(record, rebill);
          case Cancel _ -> cancelPrescription(record);
          case Reinstate _ -> new StatusOnly(setCancelled(record, false));
          case History query -> history.readPage(record, query.page());
          case Transfer transfer ->
              assignPharmacy(record, OptionalLong.of(transfer.toPharmacyId()));
          case Unassign _ -> assignPharmacy(record, OptionalLong.empty());
          case Get _ ->
              excludesCaller(record)
                  ? new StatusOnly(Status.WRONG_PHARMACY)
                  : record.describePrescription();
        };
    Status status = result.getStatus();
    if (!changedClaims.isEmpty() && (status == Status.APPROVED || status == Status.REVERSED)) {
      storeChanges(record);
    }
    return result;
  }

  private boolean excludesCaller(PrescriptionRecord record) {
    return record.isAssignedToAnother(context.getCallerId())
        && record.registrantId != context.getCallerId();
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

  /** A transfer to the same pharmacy is a change too, so that an undo can respect it. */
  private PrescriptionResult assignPharmacy(PrescriptionRecord record, OptionalLong pharmacyId) {
    Register terms = record.terms;
    boolean isAssignedCaller =
        terms.assignedPharmacyId().equals(OptionalLong.of(context.getCallerId()));
    if (record.registrantId != context.getCallerId()
        && !(isAssignedCaller && pharmacyId.isPresent())) {
      return new StatusOnly(Status.FORBIDDEN);
    }
    record.terms =
        terms.withOptions(terms.exactQuantityPerFill(), pharmacyId, terms.allowsOverride());
    storeChanges(record);
    return new Transferred(terms.assignedPharmacyId());
  }

  private PrescriptionResult authorizeClaim(
      PrescriptionRecord record, String claimId, Quantity quantity, ClaimOptions options) {
    ClaimKey key = new ClaimKey(context.getCallerId(), claimId);
    ClaimRecord claim = loadClaim(record, key);
    if (claim != null) {
      if (claim.isReversed()) {
        return new StatusOnly(Status.CLAIM_REVERSED);
      }
      return revision > 0 && hasOtherFields(record, claim, quantity, options)
          ? new StatusOnly(Status.CLAIM_CONFLICT)
          : claim.describeApproval(record.terms);
    } else if (record.isAssignedToAnother(context.getCallerId())) {
      return new StatusOnly(Status.WRONG_PHARMACY);
    } else if (record.cancelled) {
      return new StatusOnly(Status.CANCELLED);
    } else if (context.getLogTimeMs() >= record.expiresAtMs) {
      return new StatusOnly(Status.EXPIRED);
    }
    return options.partialClaimId() instanceof String partialClaimId
        ? completeFill(
            record, key, new ClaimKey(key.pharmacyId(), partialClaimId), quantity, options)
        : startFill(record, key, quantity, options);
  }

  private PrescriptionResult startFill(
      PrescriptionRecord record, ClaimKey key, Quantity quantity, ClaimOptions options) {
    boolean asksForOverride = options.overrideReason() != null;
    boolean overrides = asksForOverride && record.terms.allowsOverride();
    long nowMs = context.getLogTimeMs();
    if (quantity.thousandths() > record.terms.exactQuantityPerFill().thousandths()) {
      return new StatusOnly(Status.QUANTITY_EXCEEDED);
    } else if (record.usedFillCount >= record.terms.fills()) {
      return new StatusOnly(Status.NO_FILLS_LEFT);
    } else if (nowMs < (overrides ? record.overriddenNextFillAtMs : record.nextFillAtMs)) {
      if (asksForOverride) {
        return new StatusOnly(Status.OVERRIDE_DENIED);
      }
      return revision >= PrescriptionService.UNDO_REVISION
          ? new RefillTooSoon(record.nextFillAtMs)
          : new StatusOnly(Status.REFILL_TOO_SOON);
    } else if (record.claimCount >= PrescriptionService.MAX_CLAIMS_PER_PRESCRIPTION) {
      return new StatusOnly(Status.CLAIM_LIMIT_REACHED);
    }
    record.claimCount++;
    record.usedFillCount++;
    record.overriddenClaimSequence = overrides ? record.latestClaimSequence : 0;
    record.overriddenNextFillAtMs = overrides ? record.nextFillAtMs : 0;
    record.latestClaimSequence = record.claimCount;
    record.nextFillAtMs = addSaturating(nowMs, record.terms.minRefillIntervalMs());
    ClaimRecord claim = createClaim(record, key, quantity, options, nowMs);
    changedClaims.put(key, claim);
    return claim.describeApproval(record.terms);
  }

  /** A completion takes no fill, and neither waits for nor starts a refill interval. */
  private PrescriptionResult completeFill(
      PrescriptionRecord record,
      ClaimKey key,
      ClaimKey partialKey,
      Quantity quantity,
      ClaimOptions options) {
    ClaimRecord partial = loadClaim(record, partialKey);
    if (partial == null
        || partial.isReversed()
        || partial.details() == null
        || partial.findPartialClaimId() != null) {
      return new StatusOnly(Status.NO_PARTIAL_FILL);
    } else if (partial.getFillThousandths() + quantity.thousandths()
        > record.terms.exactQuantityPerFill().thousandths()) {
      return new StatusOnly(Status.QUANTITY_EXCEEDED);
    } else if (record.claimCount >= PrescriptionService.MAX_CLAIMS_PER_PRESCRIPTION) {
      return new StatusOnly(Status.CLAIM_LIMIT_REACHED);
    }
    record.claimCount++;
    ClaimRecord claim =
        new ClaimRecord(
            record.claimCount,
            partial.fillNumber(),
            createClaim(record, key, quantity, options, context.getLogTimeMs()).details(),
            partial.getFillThousandths());
    changedClaims.put(key, claim);
    changedClaims.put(partialKey, partial.addCompletedThousandths(quantity.thousandths()));
    return claim.describeApproval(record.terms);
  }

  /** Revision 0 did not store the quantity, of which only the upper limit is then known. */
  private static boolean hasOtherFields(
      PrescriptionRecord record, ClaimRecord claim, Quantity quantity, ClaimOptions options) {
    return claim.details() instanceof ClaimRecord.Details details
        ? !quantity.equals(details.quantity()) || !options.equals(details.options())
        : quantity.thousandths() > record.terms.exactQuantityPerFill().thousandths()
            || !options.isEmpty();
  }

  private ClaimRecord createClaim(
      PrescriptionRecord record,
      ClaimKey key,
      Quantity quantity,
      ClaimOptions options,
      long approvedAtMs) {
    return new ClaimRecord(
        record.claimCount,
        record.usedFillCount,
        revision == 0
            ? null
            : new ClaimRecord.Details(
                quantity, approvedAtMs, 0, history.appendClaim(record, key), options),
        /* otherThousandths= */ 0);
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
      // Another pharmacy stores no reversal, or it could exhaust the prescription's claim limit.
      if (excludesCaller(record)) {
        return Status.WRONG_PHARMACY;
      } else if (record.claimCount >= PrescriptionService.MAX_CLAIMS_PER_PRESCRIPTION) {
        return Status.CLAIM_LIMIT_REACHED;
      }
      record.claimCount++;
      claim = createClaim(record, key, Quantity.ZERO, ClaimOptions.NONE, /* approvedAtMs= */ 0);
    } else if (claim.isReversed()) {
      return Status.REVERSED;
    } else if (claim.findPartialClaimId() instanceof String partialClaimId) {
      ClaimKey partialKey = new ClaimKey(key.pharmacyId(), partialClaimId);
      changedClaims.put(
          partialKey,
          requireNonNull(loadClaim(record, partialKey))
              .addCompletedThousandths(-requireNonNull(claim.details()).quantity().thousandths()));
    } else if (claim.otherThousandths() > 0) {
      return Status.COMPLETION_EXISTS;
    } else {
      releaseFill(record, claim.sequence());
    }
    changedClaims.put(key, claim.withReversal(context.getLogTimeMs()));
    return Status.REVERSED;
  }

  /** The interval that a reversed claim had overridden applies again. */
  private static void releaseFill(PrescriptionRecord record, int sequence) {
    record.usedFillCount--;
    if (sequence == record.latestClaimSequence) {
      record.latestClaimSequence = record.overriddenClaimSequence;
      record.nextFillAtMs = record.overriddenNextFillAtMs;
    } else if (sequence != record.overriddenClaimSequence) {
      return;
    }
    record.overriddenClaimSequence = 0;
    record.overriddenNextFillAtMs = 0;
  }

  private PrescriptionResult rebillClaim(PrescriptionRecord record, Rebill rebill) {
    Status reversal = reverseClaim(record, new ClaimKey(context.getCallerId(), rebill.claimId()));
    return reversal == Status.REVERSED
        ? authorizeClaim(record, rebill.newClaimId(), rebill.exactQuantity(), rebill.options())
        : new StatusOnly(reversal);
  }

  /**
   * A claim of revision 0 can outlive its prescription, if the retention was lowered under that
   * revision.
   */
  private @Nullable ClaimRecord loadClaim(PrescriptionRecord record, ClaimKey key) {
    if (changedClaims.get(key) instanceof ClaimRecord changed) {
      return changed;
    }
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
