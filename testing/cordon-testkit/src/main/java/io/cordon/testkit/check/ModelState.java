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
  PersistentIntArray claims = PersistentIntArray.EMPTY;

  /** For each approved claim number: its quantity. */
  PersistentIntArray quantities = PersistentIntArray.EMPTY;

  int storedClaimCount;
  int usedFillCount;

  /** The unreversed claim whose refill interval may still be running, and when that ends. */
  int blockingClaim = NO_CLAIM;

  TimeRange nextFill = expiry;

  static ModelState createPreloaded(Population.Registration registration) {
    PrescriptionRequest.Register request = registration.request();
    ModelState state = new ModelState();
    state.terms =
        new ModelRequest.Terms(
            request.patientId(),
            request.drugCode(),
            request.quantityPerFill(),
            request.fills(),
            request.minRefillIntervalMs(),
            request.validForMs());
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
    return copy;
  }

  ModelRequest.Terms getTerms() {
    return requireNonNull(terms);
  }

  int getClaim(int claim) {
    return claim == NO_CLAIM ? CLAIM_ABSENT : claims.getValue(claim);
  }

  void setClaim(int claim, int value, int quantity) {
    int previous = getClaim(claim);
    storedClaimCount += previous == CLAIM_ABSENT ? 1 : 0;
    usedFillCount += (value > 0 ? 1 : 0) - (previous > 0 ? 1 : 0);
    claims = claims.withValue(claim, value);
    quantities = quantities.withValue(claim, quantity);
    if (claim == blockingClaim) {
      blockingClaim = NO_CLAIM;
      nextFill = ABSENT.nextFill;
    }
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
      nextFill.maxMs()
    };
    for (long value : values) {
      hash = PersistentIntArray.mixHash(hash, value);
    }
    return hash;
  }
}
