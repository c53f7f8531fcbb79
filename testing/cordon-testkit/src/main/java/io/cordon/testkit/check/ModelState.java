package io.cordon.testkit.check;

import static java.util.Objects.requireNonNull;

import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.testkit.generate.Population;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One prescription in the model. A state is modified only between {@link #copyState} and being
 * returned. Times are ranges because a request with an unknown outcome has no known log time.
 */
final class ModelState {
  static final int NO_CLAIM = -1;
  static final int CLAIM_ABSENT = 0;
  static final int CLAIM_REVERSED = -1;

  /** The state of a prescription that is not registered, or was deleted. */
  static final ModelState ABSENT = new ModelState();

  ModelRequest.@Nullable Terms terms;
  int registrant;
  TimeRange expiry = new TimeRange(0, 0);
  boolean cancelled;

  /** For each claim number: its fill number, {@link #CLAIM_ABSENT} or {@link #CLAIM_REVERSED}. */
  PersistentLongArray claims = PersistentLongArray.EMPTY;

  /** For each approved claim number: its quantity in thousandths. */
  PersistentLongArray quantities = PersistentLongArray.EMPTY;

  ClaimDetails details = ClaimDetails.NONE;

  int storedClaimCount;
  int usedFillCount;

  /** The unreversed claim whose refill interval may still be running, and when that ends. */
  int blockingClaim = NO_CLAIM;

  TimeRange nextFill = expiry;

  /** The same for the claim that the blocking one has overridden. */
  int overriddenClaim = NO_CLAIM;

  TimeRange overriddenNextFill = expiry;

  static ModelState createPreloaded(Population.Registration registration) {
    PrescriptionRequest.Register request = registration.request();
    ModelState state = new ModelState();
    state.terms =
        new ModelRequest.Terms(
            request.patientId(),
            request.drugCode(),
            request.exactQuantityPerFill().thousandths(),
            request.fills(),
            request.minRefillIntervalMs(),
            request.validForMs(),
            (int) request.assignedPharmacyId().orElse(ModelRequest.NO_PHARMACY),
            request.allowsOverride());
    state.registrant = registration.pharmacy();
    long expiresAtMs = Population.PRELOAD_TIME_MS + request.validForMs();
    state.expiry = new TimeRange(expiresAtMs, expiresAtMs);
    state.storedClaimCount = Population.PRELOAD_CLAIM_COUNT;
    return state;
  }

  ModelState copyState() {
    ModelState copy = new ModelState();
    copy.terms = terms;
    copy.registrant = registrant;
    copy.expiry = expiry;
    copy.cancelled = cancelled;
    copy.claims = claims;
    copy.quantities = quantities;
    copy.storedClaimCount = storedClaimCount;
    copy.usedFillCount = usedFillCount;
    copy.blockingClaim = blockingClaim;
    copy.nextFill = nextFill;
    copy.details = details;
    copy.overriddenClaim = overriddenClaim;
    copy.overriddenNextFill = overriddenNextFill;
    return copy;
  }

  ModelRequest.Terms getTerms() {
    return requireNonNull(terms);
  }

  int getClaim(int claim) {
    return claim == NO_CLAIM ? CLAIM_ABSENT : (int) claims.getValue(claim);
  }

  /** Approves the absent claim of {@code step}. Only a completion has a {@code remainder}. */
  void approveClaim(Step step, int fillNumber, long remainder) {
    storedClaimCount++;
    usedFillCount += step.isCompletion() ? 0 : 1;
    claims = claims.withValue(step.approvedClaim(), fillNumber);
    quantities = quantities.withValue(step.approvedClaim(), step.getRequest().quantity());
    details = details.addApproval(step, remainder);
  }

  void reverseClaim(int claim) {
    int previous = getClaim(claim);
    storedClaimCount += previous == CLAIM_ABSENT ? 1 : 0;
    usedFillCount -= previous > 0 && details.getPartialClaim(claim) == NO_CLAIM ? 1 : 0;
    details = details.removeApproval(claim, quantities.getValue(claim));
    claims = claims.withValue(claim, CLAIM_REVERSED);
    quantities = quantities.withValue(claim, 0);
    if (claim == blockingClaim) {
      blockingClaim = overriddenClaim;
      nextFill = overriddenNextFill;
      setOverridden(/* isOverridden= */ false);
    } else if (claim == overriddenClaim) {
      setOverridden(/* isOverridden= */ false);
    }
  }

  /** Records whether the next blocking claim overrides the current one. */
  void setOverridden(boolean isOverridden) {
    overriddenClaim = isOverridden ? blockingClaim : NO_CLAIM;
    overriddenNextFill = isOverridden ? nextFill : ABSENT.nextFill;
  }

  long computeFingerprint(long claimsHash) {
    long hash = claimsHash;
    long[] values = {
      Objects.hashCode(terms),
      registrant,
      expiry.minMs(),
      expiry.maxMs(),
      cancelled ? 1 : 0,
      blockingClaim,
      nextFill.minMs(),
      nextFill.maxMs(),
      overriddenClaim,
      overriddenNextFill.minMs(),
      overriddenNextFill.maxMs()
    };
    for (long value : values) {
      hash = PersistentLongArray.mixHash(hash, value);
    }
    return hash;
  }
}
