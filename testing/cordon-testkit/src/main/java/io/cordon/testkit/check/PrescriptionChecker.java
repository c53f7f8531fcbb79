package io.cordon.testkit.check;

import io.cordon.testkit.check.ExecutionSearch.Verdict;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * Decides whether one prescription's results have a sequential explanation. Guided searches look
 * for a proof; counting bounds and a complete search look for a disproof. Budgets count steps, not
 * time, so the verdict is reproducible.
 */
final class PrescriptionChecker {
  private static final long GUIDED_STALLED_NODES = 2_000;
  private static final long TIMELY_STALLED_NODES = 500_000;

  private final PrescriptionHistory history;
  private final int object;
  private long remainingWork;
  private SearchNode furthest;

  PrescriptionChecker(PrescriptionHistory history, int object, long searchBudget) {
    this.history = history;
    this.furthest = new SearchNode(0, history.initialState, PersistentLongArray.EMPTY);
    this.object = object;
    // Replaying the certified requests is not search, so a long history alone never exceeds this.
    this.remainingWork = searchBudget + 2L * history.certified.size();
  }

  void checkPrescription(CheckResult output) {
    GuidedStrategy[] strategies = {
      new GuidedStrategy(history, false), new GuidedStrategy(history, true)
    };
    int[] failedPositions = {runGuidedSearch(strategies[0]), 0};
    if (isProven()) {
      return;
    }
    Optional<String> contradiction =
        history.unknown.isEmpty()
            ? Optional.of(describeFailure())
            : new FillBounds(history).findContradiction().or(this::runCompleteSearch);
    if (contradiction.isPresent()) {
      output.violations().add(new Violation("P1", object, contradiction.get()));
      return;
    }
    if (!isProven()) {
      runTimelySearch(strategies[0]);
    }
    SplittableRandom random = new SplittableRandom(0);
    for (int attempt = 1; !isProven() && remainingWork > 0; attempt++) {
      int index = attempt % strategies.length;
      GuidedStrategy candidate =
          attempt == 1
              ? strategies[index]
              : strategies[index].mutateRanking(failedPositions[index], random);
      int position = runGuidedSearch(candidate);
      if (position >= failedPositions[index]) {
        strategies[index] = candidate;
        failedPositions[index] = position;
      }
    }
    if (!isProven()) {
      String detail = describeFailure() + "; the search ran out of budget (--search-budget)";
      output.undecided().add(new Violation("P1", object, detail));
    }
  }

  private boolean isProven() {
    return furthest.position() == history.certified.size();
  }

  private int runGuidedSearch(GuidedStrategy strategy) {
    ExecutionSearch search = new ExecutionSearch(history, strategy);
    search.runSearch(GUIDED_STALLED_NODES + 2L * history.unknown.size(), remainingWork);
    recordProgress(search);
    return search.getFurthestNode().position();
  }

  private void runTimelySearch(GuidedStrategy guide) {
    ExecutionSearch search = new ExecutionSearch(history, new TimelyStrategy(history, guide));
    search.runSearch(TIMELY_STALLED_NODES, remainingWork / 2);
    recordProgress(search);
  }

  private Optional<String> runCompleteSearch() {
    ExecutionSearch search = new ExecutionSearch(history, ExecutionSearch::listAllMoves);
    // This search keeps every node, so it gets a share of the budget that fits in memory.
    Verdict verdict = search.runSearch(Long.MAX_VALUE, remainingWork / 200);
    recordProgress(search);
    return verdict == Verdict.EXHAUSTED ? Optional.of(describeFailure()) : Optional.empty();
  }

  private void recordProgress(ExecutionSearch search) {
    remainingWork -= search.getWorkCount() + history.unknown.size();
    if (search.getFurthestNode().position() > furthest.position()) {
      furthest = search.getFurthestNode();
    }
  }

  private String describeFailure() {
    Step step = history.certified.get(furthest.position());
    TimeRange time = new TimeRange(step.getLogTimeMs(), step.getLogTimeMs());
    PrescriptionModel model = history.createModel();
    String expected =
        model.listTransitions(furthest.state(), step, time).stream()
            .map(transition -> model.predictResult(furthest.state(), transition, step).toString())
            .collect(Collectors.joining(" or "));
    return "%s returned %s, but a sequential replay gives %s%s"
        .formatted(
            step.entry().describeRequest(),
            step.getResult(),
            expected,
            history.unknown.isEmpty()
                ? ""
                : "; no order of the %d requests with unknown outcomes was found that explains it"
                    .formatted(history.unknown.size()));
  }
}
