package io.cordon.testkit.check;

import static io.cordon.testkit.check.ModelState.CLAIM_ABSENT;
import static io.cordon.testkit.check.ModelState.CLAIM_REVERSED;
import static io.cordon.testkit.check.ModelState.NO_CLAIM;

import io.cordon.prescriptions.PrescriptionService;
import java.util.ArrayList;
import java.util.List;

/**
 * The sequential specification of one prescription, for valid and permitted requests. With exact
 * times a request has one transition; with ranges it has one for each side of a deadline.
 */
final class PrescriptionModel {
  private static final int CLAIM_LIMIT = 100_000;

  /**
   * A possible answer and the state after it.
   *
   * @param written whether the service stored anything
   */
  record Transition(String status, int fillNumber, ModelState state, boolean written) {
    Transition(String status, ModelState state) {
      this(status, 0, state, false);
    }
  }

  private final long retentionMs;
  private final int claimCountError;
  private final ServiceRevisions revisions;

  /**
   * {@code claimCountError} bounds the claims that unknown requests may have stored. Within that
   * distance of the claim limit both answers are allowed, so the search need not guess the count.
   */
  PrescriptionModel(long retentionMs, int claimCountError, ServiceRevisions revisions) {
    this.revisions = revisions;
    this.retentionMs = retentionMs;
    this.claimCountError = claimCountError;
  }

  List<Transition> listTransitions(ModelState state, Step step, TimeRange time) {
    List<Transition> transitions = new ArrayList<>(2);
    if (state.terms == null) {
      return List.of(applyToAbsent(step.getRequest(), time));
    }
    TimeRange deletion = state.expiry.addDuration(retentionMs);
    if (time.minMs() < deletion.maxMs()) {
      applyToPresent(state, step, time.limitTo(deletion.maxMs() - 1), transitions);
    }
    if (time.maxMs() >= deletion.minMs()) {
      transitions.add(applyToAbsent(step.getRequest(), time.limitFrom(deletion.minMs())));
    }
    return transitions;
  }

  /** Returns the states after a certified request, none if its result is impossible. */
  List<ModelState> applyCertified(ModelState state, Step step) {
    TimeRange time = new TimeRange(step.getLogTimeMs(), step.getLogTimeMs());
    List<ModelState> states = new ArrayList<>(1);
    for (Transition transition : listTransitions(state, step, time)) {
      ModelResult result = step.getResult();
      if (result.equals(predictResult(state, transition, step))) {
        ModelState next = transition.state();
        ModelResult.Prescription found = result.prescription();
        if (found != null && found.expiresAtMs() != ModelResult.ABSENT) {
          next = next.copyState();
          next.expiry = new TimeRange(found.expiresAtMs(), found.expiresAtMs());
        } else if (result.nextFillAtMs() != ModelResult.ABSENT) {
          next = next.copyState();
          setBlockingTime(
              next,
              getBlockingClaim(next, step),
              new TimeRange(result.nextFillAtMs(), result.nextFillAtMs()));
        }
        states.add(next);
      }
    }
    return states;
  }

  /** Returns the result of {@code transition} that is closest to the certified one. */
  ModelResult predictResult(ModelState previous, Transition transition, Step step) {
    ModelState state = transition.state();
    String status = transition.status();
    if (status.equals("APPROVED")) {
      long fillNumber = transition.fillNumber();
      return ModelResult.createApproval(
          fillNumber,
          state.getTerms().fills() - fillNumber,
          step.isCompletion()
              ? state.details.remainders().getValue(step.approvedClaim())
              : ModelResult.ABSENT);
    } else if (status.equals("TRANSFERRED")) {
      return ModelResult.createTransfer(previous.getTerms().assignedPharmacy());
    } else if (status.equals("REVERSED") && step.getResult().fillReleased() != null) {
      boolean fillReleased = state.usedFillCount < previous.usedFillCount;
      return new ModelResult(status, fillReleased, ModelResult.ABSENT, false);
    } else if (status.equals("REFILL_TOO_SOON")
        && step.getResult().nextFillAtMs() != ModelResult.ABSENT) {
      TimeRange nextFill = getBlockingTime(state, step);
      long nextFillAtMs =
          Math.clamp(step.getResult().nextFillAtMs(), nextFill.minMs(), nextFill.maxMs());
      return new ModelResult(status, null, nextFillAtMs, false);
    } else if (status.equals("CANCELLED") && reportsRepeatedCancel(step)) {
      return new ModelResult(status, null, ModelResult.ABSENT, previous.cancelled);
    } else if (!status.equals("FOUND") || step.getRequest().type() == ModelRequest.Type.HISTORY) {
      return new ModelResult(status, ModelResult.ABSENT, ModelResult.ABSENT, "", null);
    }
    ModelResult.Prescription found = step.getResult().prescription();
    long expiresAtMs = found == null ? ModelResult.ABSENT : found.expiresAtMs();
    if (expiresAtMs != ModelResult.ABSENT) {
      expiresAtMs = Math.clamp(expiresAtMs, state.expiry.minMs(), state.expiry.maxMs());
    }
    return new ModelResult(
        status,
        ModelResult.ABSENT,
        state.getTerms().fills() - state.usedFillCount,
        "",
        new ModelResult.Prescription(
            step.getRequest().prescriptionId(), state.getTerms(), expiresAtMs, state.cancelled));
  }

  private boolean reportsRepeatedCancel(Step step) {
    return step.getRequest().type() == ModelRequest.Type.CANCEL
        && (step.getResult().alreadyCancelled()
            || revisions.getMinRevision(step.getLogTimeMs())
                >= PrescriptionService.REPEATED_CANCEL_REVISION);
  }

  private static Transition applyToAbsent(ModelRequest request, TimeRange time) {
    ModelRequest.Terms terms = request.terms();
    if (terms == null) {
      return new Transition("NOT_FOUND", ModelState.ABSENT);
    }
    ModelState next = ModelState.ABSENT.copyState();
    next.terms = terms;
    next.registrant = request.pharmacy();
    next.expiry = time.addDuration(terms.validForMs());
    return new Transition("REGISTERED", 0, next, true);
  }

  private void applyToPresent(
      ModelState state, Step step, TimeRange time, List<Transition> output) {
    int caller = step.getRequest().pharmacy();
    if (step.getRequest().needsRegistrant() && caller != state.registrant) {
      output.add(new Transition("FORBIDDEN", state));
      return;
    }
    switch (step.getRequest().type()) {
      case REGISTER -> output.add(new Transition("ALREADY_EXISTS", state));
      case GET ->
          output.add(
              new Transition(excludesCaller(state, step) ? "WRONG_PHARMACY" : "FOUND", state));
      case HISTORY -> output.add(new Transition("FOUND", state));
      case TRANSFER, UNASSIGN -> output.add(assignPharmacy(state, step.getRequest()));
      case CANCEL -> output.add(setCancelled(state, true));
      case REINSTATE -> output.add(setCancelled(state, false));
      case AUTHORIZE, REVERSE, REBILL -> applyClaim(state, step, time, output);
      case INVALID -> throw new IllegalArgumentException("an invalid request has no transition");
    }
  }

  private static boolean excludesCaller(ModelState state, Step step) {
    int caller = step.getRequest().pharmacy();
    return caller != state.registrant && state.getTerms().excludesPharmacy(caller);
  }

  private static Transition setCancelled(ModelState state, boolean cancelled) {
    ModelState next = state.copyState();
    next.cancelled = cancelled;
    return new Transition(
        cancelled ? "CANCELLED" : "REINSTATED", 0, next, state.cancelled != cancelled);
  }

  private static Transition assignPharmacy(ModelState state, ModelRequest request) {
    if (request.pharmacy() != state.registrant
        && request.pharmacy() != state.getTerms().assignedPharmacy()) {
      return new Transition("FORBIDDEN", state);
    }
    ModelState next = state.copyState();
    next.terms = state.getTerms().withPharmacy(request.toPharmacy());
    return new Transition("TRANSFERRED", 0, next, !next.terms.equals(state.terms));
  }

  /** Applies the reversal, if any, and then the authorization, if any. */
  private void applyClaim(ModelState state, Step step, TimeRange time, List<Transition> output) {
    ModelState next = state.copyState();
    int reversed = step.reversedClaim();
    boolean reverses = reversed != NO_CLAIM && state.getClaim(reversed) != CLAIM_REVERSED;
    if (reverses) {
      if (state.getClaim(reversed) == CLAIM_ABSENT && excludesCaller(state, step)) {
        output.add(new Transition("WRONG_PHARMACY", state));
        return;
      } else if (state.getClaim(reversed) == CLAIM_ABSENT && !admitClaim(state, next, output)) {
        return;
      } else if (state.details.completedQuantities().getValue(reversed) > 0) {
        output.add(new Transition("COMPLETION_EXISTS", state));
        return;
      }
      next.reverseClaim(reversed);
    }
    int existing = state.getClaim(step.approvedClaim());
    if (step.approvedClaim() == NO_CLAIM) {
      output.add(new Transition("REVERSED", 0, next, reverses));
    } else if (existing > 0
        && (state.quantities.getValue(step.approvedClaim()) != step.getRequest().quantity()
            || state.details.optionsNumbers().getValue(step.approvedClaim())
                != step.optionsNumber())) {
      output.add(new Transition("CLAIM_CONFLICT", state));
    } else if (existing > 0) {
      output.add(new Transition("APPROVED", existing, next, reverses));
    } else if (existing == CLAIM_REVERSED) {
      output.add(new Transition("CLAIM_REVERSED", state));
    } else if (state.getTerms().excludesPharmacy(step.getRequest().pharmacy())) {
      output.add(new Transition("WRONG_PHARMACY", state));
    } else if (state.cancelled) {
      output.add(new Transition("CANCELLED", state));
    } else {
      applyNewClaim(state.copyState(), next, step, time, output);
    }
  }

  /** A denial leaves {@code denied}, which lacks the reversal; an approval leaves {@code next}. */
  private void applyNewClaim(
      ModelState denied, ModelState next, Step step, TimeRange time, List<Transition> output) {
    if (time.maxMs() >= next.expiry.minMs()) {
      ModelState expired = denied.copyState();
      expired.expiry = expired.expiry.limitTo(time.maxMs());
      output.add(new Transition("EXPIRED", expired));
    }
    TimeRange now = time.limitTo(next.expiry.maxMs() - 1);
    if (now.isEmpty()) {
      return;
    }
    next.expiry = next.expiry.limitFrom(now.minMs() + 1);
    denied.expiry = next.expiry;
    if (step.isCompletion()) {
      applyCompletion(denied, next, step, output);
    } else if (step.getRequest().quantity() > next.getTerms().quantityPerFill()) {
      output.add(new Transition("QUANTITY_EXCEEDED", denied));
    } else if (next.usedFillCount >= next.getTerms().fills()) {
      output.add(new Transition("NO_FILLS_LEFT", denied));
    } else {
      applyNewFill(denied, next, step, now, output);
    }
  }

  private void applyNewFill(
      ModelState denied, ModelState next, Step step, TimeRange time, List<Transition> output) {
    ModelRequest.Terms terms = next.getTerms();
    boolean asksForOverride = !step.getRequest().options().overrideReason().isEmpty();
    boolean overrides = asksForOverride && terms.allowsOverride();
    TimeRange now = time;
    if ((overrides ? next.overriddenClaim : next.blockingClaim) != NO_CLAIM) {
      TimeRange nextFill = overrides ? next.overriddenNextFill : next.nextFill;
      if (now.minMs() < nextFill.maxMs()) {
        ModelState tooSoon = denied.copyState();
        setBlockingTime(
            tooSoon,
            overrides ? next.overriddenClaim : next.blockingClaim,
            nextFill.limitFrom(now.minMs() + 1));
        output.add(
            new Transition(asksForOverride ? "OVERRIDE_DENIED" : "REFILL_TOO_SOON", tooSoon));
      }
      now = now.limitFrom(nextFill.minMs());
    }
    if (!now.isEmpty() && admitClaim(denied, next, output)) {
      next.approveClaim(step, next.usedFillCount + 1, /* remainder= */ 0);
      if (terms.refillIntervalMs() > 0) {
        next.setOverridden(overrides);
        next.blockingClaim = step.approvedClaim();
        next.nextFill = now.addDuration(terms.refillIntervalMs());
      }
      output.add(new Transition("APPROVED", next.usedFillCount, next, true));
    }
  }

  private void applyCompletion(
      ModelState denied, ModelState next, Step step, List<Transition> output) {
    int partial = step.partialClaim();
    long remainder =
        next.getTerms().quantityPerFill()
            - next.quantities.getValue(partial)
            - next.details.completedQuantities().getValue(partial)
            - step.getRequest().quantity();
    if (next.getClaim(partial) <= 0 || next.details.getPartialClaim(partial) != NO_CLAIM) {
      output.add(new Transition("NO_PARTIAL_FILL", denied));
    } else if (remainder < 0) {
      output.add(new Transition("QUANTITY_EXCEEDED", denied));
    } else if (admitClaim(denied, next, output)) {
      next.approveClaim(step, next.getClaim(partial), remainder);
      output.add(new Transition("APPROVED", next.getClaim(partial), next, true));
    }
  }

  /**
   * Returns the claim whose interval denies {@code step}. A rebill reverses its own claim first.
   */
  private static int getBlockingClaim(ModelState state, Step step) {
    return step.reversedClaim() == state.blockingClaim
        ? state.overriddenClaim
        : state.blockingClaim;
  }

  private static TimeRange getBlockingTime(ModelState state, Step step) {
    return getBlockingClaim(state, step) == state.blockingClaim
        ? state.nextFill
        : state.overriddenNextFill;
  }

  private static void setBlockingTime(ModelState state, int claim, TimeRange nextFill) {
    if (claim == state.blockingClaim) {
      state.nextFill = nextFill;
    } else {
      state.overriddenNextFill = nextFill;
    }
  }

  /** Adds the denial if the limit may be reached, and returns whether there may be room. */
  private boolean admitClaim(ModelState denied, ModelState next, List<Transition> output) {
    if (next.storedClaimCount + claimCountError >= CLAIM_LIMIT) {
      output.add(new Transition("CLAIM_LIMIT_REACHED", denied));
    }
    return next.storedClaimCount - claimCountError < CLAIM_LIMIT;
  }
}
