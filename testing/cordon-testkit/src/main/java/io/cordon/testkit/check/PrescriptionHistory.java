package io.cordon.testkit.check;

import static io.cordon.testkit.check.ModelState.NO_CLAIM;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** The requests on one prescription, indexed for the search. */
final class PrescriptionHistory {
  private record ClaimKey(int pharmacy, String claimId) {}

  /** The unknown requests on one claim, and what certified results reveal about it. */
  static final class Claim {
    final List<Integer> unknownIndexes = new ArrayList<>(0);

    /** The last position at which the claim was certainly absent. */
    int absentUntil = -1;

    /** The last position at which it was certainly approved, and its fill number. */
    int approvedUntil = -1;

    long fillNumber;

    /** The position of the reversal that released its fill. */
    int releasedAt = -1;

    /** The first position at which a reversal found no fill to release. */
    int emptyAt = -1;

    /** Whether a request can have approved it without a fill of its own. */
    boolean mayBeCompletion;

    /** The first position after which it is certainly reversed. */
    int reversedFrom = Integer.MAX_VALUE;
  }

  private static final Set<String> ABSENT_CLAIM_STATUSES =
      Set.of(
          "CANCELLED",
          "EXPIRED",
          "QUANTITY_EXCEEDED",
          "NO_FILLS_LEFT",
          "REFILL_TOO_SOON",
          "WRONG_PHARMACY",
          "OVERRIDE_DENIED",
          "NO_PARTIAL_FILL");

  final ModelState initialState;
  final List<Step> certified = new ArrayList<>();
  final List<Step> unknown = new ArrayList<>();

  /** The unknown cancellations, reinstatements and transfers, which undo each other. */
  final List<Integer> unknownToggles = new ArrayList<>();

  /** Each certified next_fill_at_ms, which reveals the time of an approval. */
  final NavigableSet<Long> nextFillTimesMs = new TreeSet<>();

  private final Map<ClaimKey, Integer> claimNumbers = new HashMap<>();
  private final Map<ModelRequest.ClaimOptions, Integer> optionsNumbers =
      new HashMap<>(Map.of(ModelRequest.ClaimOptions.NONE, 0));
  private final List<Claim> claims = new ArrayList<>();
  private final List<Long> latestExecutionsNs = new ArrayList<>();
  private final long earliestLogTimeMs;
  private final long retentionMs;
  private final ServiceRevisions revisions;
  private boolean mayBeUndone;
  private long earliestDeletionMs = Long.MAX_VALUE;

  PrescriptionHistory(
      ModelState initialState,
      long earliestLogTimeMs,
      long retentionMs,
      ServiceRevisions revisions) {
    this.revisions = revisions;
    this.initialState = initialState;
    this.earliestLogTimeMs = earliestLogTimeMs;
    this.retentionMs = retentionMs;
  }

  /**
   * Appends the next certified request, which had executed by {@code latestExecutionNs}. That time
   * must not decrease from call to call.
   */
  void addCertified(HistoryEntry entry, long latestExecutionNs) {
    Step step = createStep(entry, certified.size());
    certified.add(step);
    latestExecutionsNs.add(latestExecutionNs);
    ModelResult result = step.getResult();
    if (step.reversedClaim() != NO_CLAIM
        && (result.hasStatus("REVERSED") || result.hasStatus("APPROVED"))) {
      markReversed(step.reversedClaim(), step.position());
      if (Boolean.TRUE.equals(result.fillReleased())) {
        getClaim(step.reversedClaim()).releasedAt = step.position();
      } else if (result.fillReleased() != null
          && getClaim(step.reversedClaim()).reversedFrom == step.position()) {
        getClaim(step.reversedClaim()).emptyAt = step.position();
      }
    }
    if (result.nextFillAtMs() != ModelResult.ABSENT) {
      nextFillTimesMs.add(result.nextFillAtMs());
    }
    if (step.approvedClaim() != NO_CLAIM) {
      Claim claim = getClaim(step.approvedClaim());
      if (result.hasStatus("APPROVED")) {
        claim.approvedUntil = step.position();
        claim.fillNumber = result.fillNumber();
      } else if (result.hasStatus("CLAIM_REVERSED")) {
        markReversed(step.approvedClaim(), step.position());
      } else if (ABSENT_CLAIM_STATUSES.contains(result.status())
          // A rebill can get this answer for its reversal, whatever its new claim is.
          && !(result.hasStatus("WRONG_PHARMACY") && step.reversedClaim() != NO_CLAIM)) {
        claim.absentUntil = step.position();
      }
    }
  }

  /** Adds a write with an unknown outcome, after all certified requests were added. */
  void addUnknown(HistoryEntry entry) {
    // The comparator never reports equality, so the search ends at the first time >= invokeNs.
    int position =
        -1
            - Collections.binarySearch(
                latestExecutionsNs, entry.invokeNs(), (a, b) -> a < b ? -1 : 1);
    if (position == certified.size()) {
      return;
    }
    Step step = createStep(entry, position);
    for (int claim : new int[] {step.reversedClaim(), step.approvedClaim(), step.partialClaim()}) {
      if (claim != NO_CLAIM) {
        getClaim(claim).unknownIndexes.add(unknown.size());
      }
    }
    if (entry.request().type() == ModelRequest.Type.CANCEL || isUndo(entry.request())) {
      unknownToggles.add(unknown.size());
    }
    unknown.add(step);
  }

  PrescriptionModel createModel() {
    return new PrescriptionModel(retentionMs, 2 * unknown.size(), revisions);
  }

  Claim getClaim(int claim) {
    return claims.get(claim);
  }

  List<Integer> getUnknownIndexes(int claim) {
    return claim == NO_CLAIM ? List.of() : getClaim(claim).unknownIndexes;
  }

  /** Returns the log times of a request that executes just before {@code position}. */
  TimeRange getTimeBefore(int position) {
    return new TimeRange(
        position == 0 ? earliestLogTimeMs : certified.get(position - 1).getLogTimeMs(),
        certified.get(position).getLogTimeMs());
  }

  /** If false, a claim only ever moves from absent to approved to reversed. */
  boolean mayBeDeleted() {
    return earliestDeletionMs <= certified.getLast().getLogTimeMs();
  }

  boolean mayBeUndone() {
    return mayBeUndone;
  }

  /** Returns whether a later result rules out giving {@code claim} this value at this position. */
  boolean contradictsLaterResult(int claim, int value, int position) {
    if (claim == NO_CLAIM || mayBeDeleted()) {
      return false;
    }
    Claim known = getClaim(claim);
    return position <= known.absentUntil
        || (position <= known.releasedAt && value == ModelState.CLAIM_REVERSED)
        || (position <= known.emptyAt
            && value > 0
            && !known.mayBeCompletion
            && !hasUnknownReversal(claim))
        || (position <= known.approvedUntil && value != known.fillNumber);
  }

  boolean hasUnknownReversal(int claim) {
    return getUnknownIndexes(claim).stream()
        .anyMatch(index -> unknown.get(index).reversedClaim() == claim);
  }

  private void markReversed(int claim, int position) {
    getClaim(claim).reversedFrom = Math.min(getClaim(claim).reversedFrom, position);
  }

  private Step createStep(HistoryEntry entry, int position) {
    ModelRequest request = entry.request();
    mayBeUndone |= isUndo(request);
    ModelRequest.Terms terms = request.terms();
    if (terms != null) {
      long timeMs =
          entry.execution() == null ? earliestLogTimeMs : entry.getExecution().logTimeMs();
      TimeRange deletion =
          new TimeRange(timeMs, timeMs).addDuration(terms.validForMs()).addDuration(retentionMs);
      earliestDeletionMs = Math.min(earliestDeletionMs, deletion.minMs());
    }
    int claim = numberClaim(request.claimPharmacy(), request.claimId());
    boolean reverses = request.type() != ModelRequest.Type.AUTHORIZE;
    Step step =
        new Step(
            entry,
            position,
            reverses ? claim : NO_CLAIM,
            reverses ? numberClaim(request.pharmacy(), request.newClaimId()) : claim,
            numberClaim(request.pharmacy(), request.options().partialClaimId()),
            optionsNumbers.computeIfAbsent(request.options(), _ -> optionsNumbers.size()));
    if (step.isCompletion()) {
      getClaim(step.approvedClaim()).mayBeCompletion = true;
    }
    return step;
  }

  /** Returns whether {@code request} can bring back an earlier state. */
  private static boolean isUndo(ModelRequest request) {
    return request.type() == ModelRequest.Type.REINSTATE
        || request.type() == ModelRequest.Type.TRANSFER
        || request.type() == ModelRequest.Type.UNASSIGN;
  }

  private int numberClaim(int pharmacy, String claimId) {
    if (claimId.isEmpty()) {
      return NO_CLAIM;
    }
    int number = claimNumbers.computeIfAbsent(new ClaimKey(pharmacy, claimId), _ -> claims.size());
    if (number == claims.size()) {
      claims.add(new Claim());
    }
    return number;
  }
}
