package io.cordon.testkit.check;

import static io.cordon.testkit.check.ModelState.CLAIM_ABSENT;
import static io.cordon.testkit.check.ModelState.CLAIM_REVERSED;
import static io.cordon.testkit.check.ModelState.NO_CLAIM;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Tries only the few unknown requests that move the state toward the next certified result. When
 * many would do, it takes the first in a ranking, and {@link #mutateRanking} revises that ranking
 * between searches. This is a heuristic: it can miss an execution but cannot invent one.
 */
final class GuidedStrategy implements ExecutionSearch.Strategy {
  private final PrescriptionHistory history;
  private final boolean prefersShortLived;

  /** For each unknown request: negative if it probably executed, positive if probably not. */
  private final int[] biases;

  private final List<Integer> approvals = new ArrayList<>();
  private final List<Integer> reversals = new ArrayList<>();
  private final List<Integer> likelyReversals = new ArrayList<>();
  private final List<Integer> writesWithoutClaim = new ArrayList<>();

  /** Unknown approvals whose fill number a certified repeat of the claim reveals. */
  private final NavigableMap<Long, List<Integer>> approvalsByFillNumber = new TreeMap<>();

  /**
   * With {@code prefersShortLived}, claims that are reversed soonest are used first. That is the
   * best order when a wrong guess can be made up for by approving another claim later. A refill
   * interval, cancellation or expiry prevents that, and the opposite order then fails less.
   */
  GuidedStrategy(PrescriptionHistory history, boolean prefersShortLived) {
    this(history, prefersShortLived, ExecutionEstimate.estimateBiases(history));
  }

  private GuidedStrategy(PrescriptionHistory history, boolean prefersShortLived, int[] biases) {
    this.history = history;
    this.prefersShortLived = prefersShortLived;
    this.biases = biases;
    for (int index = 0; index < biases.length; index++) {
      Step step = history.unknown.get(index);
      if (biases[index] < 0 && step.reversedClaim() != NO_CLAIM) {
        likelyReversals.add(index);
      }
      if (step.isCompletion()) {
        // It can release a fill, and takes none. Otherwise only related requests reveal it.
        if (step.reversedClaim() != NO_CLAIM) {
          reversals.add(index);
        }
      } else if (step.approvedClaim() != NO_CLAIM) {
        approvals.add(index);
        long fillNumber = history.getClaim(step.approvedClaim()).fillNumber;
        if (fillNumber > 0) {
          approvalsByFillNumber.computeIfAbsent(fillNumber, _ -> new ArrayList<>()).add(index);
        }
      } else {
        (step.reversedClaim() == NO_CLAIM ? writesWithoutClaim : reversals).add(index);
      }
    }
    Comparator<Integer> byBias = Comparator.comparingInt(index -> biases[index]);
    int sign = prefersShortLived ? 1 : -1;
    approvals.sort(
        byBias.thenComparingLong(
            index -> sign * getLifetime(history.unknown.get(index).approvedClaim())));
    reversals.sort(
        byBias.thenComparingLong(
            index -> sign * getLifetime(history.unknown.get(index).reversedClaim())));
  }

  /** Returns a strategy with new biases for requests on claims used shortly before a failure. */
  GuidedStrategy mutateRanking(int failedPosition, SplittableRandom random) {
    int[] changed = biases.clone();
    List<Integer> suspects = new ArrayList<>();
    int suspectCount = 1 << random.nextInt(6);
    for (int position = failedPosition;
        position >= 0 && suspects.size() < suspectCount;
        position--) {
      suspects.addAll(listRelated(history.certified.get(position)));
    }
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      int index =
          suspects.isEmpty() || random.nextInt(8) == 0
              ? random.nextInt(changed.length)
              : suspects.get(random.nextInt(suspects.size()));
      changed[index] =
          (changed[index] < 0 || (changed[index] == 0 && random.nextBoolean())) ? 1 : -1;
    }
    return new GuidedStrategy(history, prefersShortLived, changed);
  }

  /** Covers requests that can execute without changing the count of used fills. */
  @Override
  public List<SearchNode> listEagerMoves(ExecutionSearch search, SearchNode node) {
    List<Integer> candidates = new ArrayList<>();
    long usedFillCount = node.state().usedFillCount;
    for (long fillNumber = usedFillCount; fillNumber <= usedFillCount + 1; fillNumber++) {
      candidates.addAll(approvalsByFillNumber.getOrDefault(fillNumber, List.of()));
    }
    int reversed = history.certified.get(node.position()).reversedClaim();
    for (int index : history.getUnknownIndexes(reversed)) {
      Step step = history.unknown.get(index);
      if (step.approvedClaim() != NO_CLAIM && node.state().getClaim(step.reversedClaim()) > 0) {
        candidates.add(index);
      }
    }
    candidates.removeIf(index -> biases[index] > 0);
    List<SearchNode> moves = applyEach(search, node, candidates);
    // Two claims can have one fill number only if a reversal came between them.
    if (moves.isEmpty() && candidates.stream().anyMatch(index -> isOverdue(node, index))) {
      findReversal(search, node).ifPresent(moves::add);
    }
    if (moves.isEmpty() && needsApprovalBeforeExpiry(node)) {
      findLikelyMove(search, node).or(() -> findApproval(search, node)).ifPresent(moves::add);
    }
    if (moves.isEmpty() && lacksRevealedApproval(node)) {
      findApproval(search, node).ifPresent(moves::add);
      moves.addAll(applyEach(search, node, history.getUnknownIndexes(node.state().blockingClaim)));
    }
    return moves;
  }

  /** Returns whether a later next_fill_at_ms dates an approval to just before the next result. */
  private boolean lacksRevealedApproval(SearchNode node) {
    ModelState state = node.state();
    if (state.terms == null || approvals.isEmpty()) {
      return false;
    }
    TimeRange nextFill =
        history
            .getTimeBefore(node.position())
            .addDuration(state.terms.refillIntervalMs())
            .limitFrom(Math.min(state.nextFill.maxMs(), Long.MAX_VALUE - 1) + 1);
    return history.nextFillTimesMs.ceiling(nextFill.minMs()) instanceof Long timeMs
        && timeMs < nextFill.maxMs();
  }

  /**
   * Returns whether the prescription expires before the next result, while a later repeat shows a
   * fill number above the current count. Reversals can hide that peak from the results in between.
   */
  private boolean needsApprovalBeforeExpiry(SearchNode node) {
    ModelState state = node.state();
    TimeRange time = history.getTimeBefore(node.position());
    return time.minMs() < state.expiry.maxMs()
        && time.maxMs() >= state.expiry.maxMs()
        && approvalsByFillNumber.tailMap((long) state.usedFillCount, false).values().stream()
            .flatMap(List::stream)
            .filter(index -> biases[index] < 0)
            .map(history.unknown::get)
            .anyMatch(step -> state.getClaim(step.approvedClaim()) == CLAIM_ABSENT);
  }

  private boolean isOverdue(SearchNode node, int index) {
    Step step = history.unknown.get(index);
    return biases[index] < 0
        && step.position() <= node.position()
        && node.state().getClaim(step.approvedClaim()) == CLAIM_ABSENT
        && history.getClaim(step.approvedClaim()).fillNumber == node.state().usedFillCount;
  }

  @Override
  public List<SearchNode> listMoves(ExecutionSearch search, SearchNode node) {
    ModelState state = node.state();
    Step next = history.certified.get(node.position());
    boolean isExplained = !search.applyCertified(node).isEmpty();
    List<Integer> candidates = new ArrayList<>(listRelated(next));
    if (!isExplained) {
      candidates.addAll(history.getUnknownIndexes(state.blockingClaim));
      candidates.addAll(history.getUnknownIndexes(state.overriddenClaim));
    }
    if (!isExplained || state.terms == null) {
      candidates.addAll(writesWithoutClaim);
    }
    List<SearchNode> moves = applyEach(search, node, candidates);
    if (state.terms != null) {
      long change =
          isExplained ? (mayEndApprovals(state, next) ? 1 : 0) : estimateChange(state, next);
      if (change > 0) {
        findLikelyMove(search, node)
            .or(() -> findApproval(search, node))
            .ifPresent(moves::addFirst);
      } else if (change < 0) {
        findReversal(search, node).ifPresent(moves::addFirst);
      }
    }
    return moves;
  }

  /** Returns whether an approval that is possible before {@code next} may be impossible after. */
  private static boolean mayEndApprovals(ModelState state, Step next) {
    return next.getRequest().type() == ModelRequest.Type.CANCEL
        || next.getLogTimeMs() >= state.expiry.minMs()
        || state.getTerms().refillIntervalMs() > 0;
  }

  /** Returns by how much the count of used fills must change to explain {@code next}. */
  private static long estimateChange(ModelState state, Step next) {
    ModelResult result = next.getResult();
    long fills = state.getTerms().fills();
    long used = state.usedFillCount - (state.getClaim(next.reversedClaim()) > 0 ? 1 : 0);
    if (next.isCompletion()) {
      return 0;
    }
    return switch (result.status()) {
      case "FOUND" -> fills - result.fillsRemaining() - used;
      case "APPROVED" -> result.fillNumber() - 1 - used;
      case "REFILL_TOO_SOON", "OVERRIDE_DENIED" -> used >= fills ? -1 : 1;
      case "NO_FILLS_LEFT", "CANCELLED" -> 1;
      default -> 0;
    };
  }

  /** Returns a rebill or reversal that probably executed, to take before fills are counted up. */
  private Optional<SearchNode> findLikelyMove(ExecutionSearch search, SearchNode node) {
    return findFirst(
        search, node, likelyReversals, step -> node.state().getClaim(step.reversedClaim()) > 0);
  }

  private Optional<SearchNode> findApproval(ExecutionSearch search, SearchNode node) {
    ModelState state = node.state();
    return findFirst(
        search,
        node,
        approvals,
        step ->
            state.getClaim(step.approvedClaim()) == CLAIM_ABSENT
                && state.getClaim(step.reversedClaim()) <= 0);
  }

  /** Returns a reversal of an approved claim, or else a rebill that may make one possible. */
  private Optional<SearchNode> findReversal(ExecutionSearch search, SearchNode node) {
    ModelState state = node.state();
    Predicate<Step> reversesApproved = step -> state.getClaim(step.reversedClaim()) > 0;
    Predicate<Step> canBeReversed =
        step ->
            state.getClaim(step.approvedClaim()) != CLAIM_REVERSED
                && history.hasUnknownReversal(step.approvedClaim());
    return findFirst(search, node, reversals, reversesApproved)
        .or(() -> findFirst(search, node, approvals, reversesApproved.and(canBeReversed)));
  }

  private Optional<SearchNode> findFirst(
      ExecutionSearch search, SearchNode node, List<Integer> ranking, Predicate<Step> filter) {
    search.addWork(ranking.size() / 16);
    for (int index : ranking) {
      Step step = history.unknown.get(index);
      if (step.position() <= node.position() && filter.test(step)) {
        Optional<SearchNode> move = search.applyUnknown(node, index);
        if (move.isPresent()) {
          return move;
        }
      }
    }
    return Optional.empty();
  }

  private static List<SearchNode> applyEach(
      ExecutionSearch search, SearchNode node, List<Integer> indexes) {
    List<SearchNode> moves = new ArrayList<>();
    for (int index : indexes) {
      search.applyUnknown(node, index).ifPresent(moves::add);
    }
    return moves;
  }

  private List<Integer> listRelated(Step step) {
    List<Integer> related = new ArrayList<>(history.getUnknownIndexes(step.approvedClaim()));
    related.addAll(history.getUnknownIndexes(step.reversedClaim()));
    related.addAll(history.getUnknownIndexes(step.partialClaim()));
    return related;
  }

  /** Orders claims: certainly reversed (soonest first), possibly reversed, never reversed. */
  private long getLifetime(int claim) {
    return history.getClaim(claim).reversedFrom * 2L - (history.hasUnknownReversal(claim) ? 1 : 0);
  }
}
