package io.cordon.testkit.check;

import static io.cordon.testkit.check.ModelState.NO_CLAIM;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Tries every order in which unknown requests execute no later than shortly after their timeout, as
 * those of a real run do. A wrong guess then cannot be hidden by a request from an earlier outage,
 * and nodes that differ only in claims that no later request names are one node. So the cost adds
 * up over the outages instead of multiplying. It can miss an execution but cannot invent one.
 */
final class TimelyStrategy implements ExecutionSearch.Strategy {
  private static final long MIN_LIFETIME_NS = TimeUnit.SECONDS.toNanos(5);
  private static final long LIFETIME_MARGIN_NS = TimeUnit.SECONDS.toNanos(2);

  /** The positions between which a claim's value is both uncertain and relevant. */
  private record OpenClaim(int claim, int firstPosition, int lastPosition) {}

  private final PrescriptionHistory history;
  private final GuidedStrategy guide;

  /** For each unknown request, the last certified one that it may precede. */
  private final int[] lastPositions;

  private final List<OpenClaim> openClaims;

  /** For each unknown request: it approves a claim that no other request names. */
  private final boolean[] interchangeable;

  TimelyStrategy(PrescriptionHistory history, GuidedStrategy guide) {
    this.history = history;
    this.guide = guide;
    lastPositions = computeLastPositions(history);
    Map<Integer, OpenClaim> claims = new TreeMap<>();
    for (int index = 0; index < lastPositions.length; index++) {
      Step step = history.unknown.get(index);
      for (int claim :
          new int[] {step.reversedClaim(), step.approvedClaim(), step.partialClaim()}) {
        claims.merge(
            claim,
            new OpenClaim(claim, step.position(), lastPositions[index]),
            TimelyStrategy::mergeSpans);
      }
    }
    claims.remove(NO_CLAIM);
    interchangeable = new boolean[lastPositions.length];
    for (int index = 0; index < lastPositions.length; index++) {
      Step step = history.unknown.get(index);
      interchangeable[index] =
          step.reversedClaim() == NO_CLAIM
              && step.optionsNumber() == 0
              && history.getUnknownIndexes(step.approvedClaim()).size() == 1;
    }
    for (Step step : history.certified) {
      for (int claim :
          new int[] {step.reversedClaim(), step.approvedClaim(), step.partialClaim()}) {
        claims.computeIfPresent(
            claim,
            (_, span) ->
                mergeSpans(span, new OpenClaim(claim, span.firstPosition(), step.position())));
        history.getUnknownIndexes(claim).forEach(index -> interchangeable[index] = false);
      }
    }
    openClaims = List.copyOf(claims.values());
  }

  @Override
  public boolean allowsMove(int index, int position) {
    return position <= lastPositions[index];
  }

  @Override
  public List<SearchNode> listEagerMoves(ExecutionSearch search, SearchNode node) {
    return guide.listEagerMoves(search, node);
  }

  @Override
  public List<SearchNode> listMoves(ExecutionSearch search, SearchNode node) {
    List<SearchNode> moves = new ArrayList<>(guide.listMoves(search, node));
    search.addWork(lastPositions.length / 16);
    boolean hasInterchangeableMove = false;
    for (int index = 0; index < lastPositions.length; index++) {
      if (history.unknown.get(index).position() <= node.position()
          && allowsMove(index, node.position())
          && !(interchangeable[index] && hasInterchangeableMove)
          && search.applyUnknown(node, index).orElse(null) instanceof SearchNode move) {
        moves.add(move);
        hasInterchangeableMove |= interchangeable[index];
      }
    }
    return moves;
  }

  /** A fill number matters only to a certified repeat, and then only one value is ever tried. */
  @Override
  public long hashClaims(ExecutionSearch search, SearchNode node) {
    search.addWork(openClaims.size() / 16);
    long hash = node.state().usedFillCount;
    for (OpenClaim open : openClaims) {
      if (open.firstPosition() <= node.position() && node.position() <= open.lastPosition()) {
        hash =
            PersistentLongArray.mixHash(hash, Integer.signum(node.state().getClaim(open.claim())));
        hash = PersistentLongArray.mixHash(hash, node.state().quantities.getValue(open.claim()));
        hash =
            PersistentLongArray.mixHash(
                hash, node.state().details.completedQuantities().getValue(open.claim()));
      }
    }
    return hash;
  }

  /** A request cannot follow a certified one that was sent after the end of its lifetime. */
  private static int[] computeLastPositions(PrescriptionHistory history) {
    int[] positions = new int[history.unknown.size()];
    for (int index = 0; index < positions.length; index++) {
      HistoryEntry entry = history.unknown.get(index).entry();
      long endNs =
          Math.max(entry.completeNs(), entry.invokeNs() + MIN_LIFETIME_NS) + LIFETIME_MARGIN_NS;
      int position = history.unknown.get(index).position();
      while (position < history.certified.size()
          && history.certified.get(position).entry().invokeNs() <= endNs) {
        position++;
      }
      positions[index] = position;
    }
    return positions;
  }

  private static OpenClaim mergeSpans(OpenClaim first, OpenClaim second) {
    return new OpenClaim(
        first.claim(),
        Math.min(first.firstPosition(), second.firstPosition()),
        Math.max(first.lastPosition(), second.lastPosition()));
  }
}
