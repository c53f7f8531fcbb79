package io.cordon.testkit.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One depth-first search for an execution that gives every certified result, in order, with some of
 * the unknown requests in between. A found execution is a proof whatever the strategy. A search
 * that runs out of nodes is a disproof only with {@link #listAllMoves} as its strategy.
 */
final class ExecutionSearch {
  enum Verdict {
    FOUND,
    EXHAUSTED,
    BUDGET_EXCEEDED
  }

  /** Chooses which unknown requests to try at a node. */
  interface Strategy {
    /** Returns moves to try after the next certified request has failed or led nowhere. */
    List<SearchNode> listMoves(ExecutionSearch search, SearchNode node);

    /** Returns moves to try before the next certified request. */
    default List<SearchNode> listEagerMoves(ExecutionSearch search, SearchNode node) {
      return List.of();
    }

    /** Returns whether unknown request {@code index} may execute just before {@code position}. */
    default boolean allowsMove(int index, int position) {
      return true;
    }

    /** Nodes whose claims have equal hashes, and that agree otherwise, are searched once. */
    default long hashClaims(ExecutionSearch search, SearchNode node) {
      return PersistentLongArray.mixHash(
          PersistentLongArray.mixHash(
              node.state().claims.getFingerprint(), node.state().quantities.getFingerprint()),
          node.state().details.computeFingerprint());
    }
  }

  private record Task(SearchNode node, boolean isRetry) {}

  private final PrescriptionHistory history;
  private final Strategy strategy;
  private final PrescriptionModel model;
  private final Set<Long> visited = new HashSet<>();
  private SearchNode furthest;
  private long workCount;

  ExecutionSearch(PrescriptionHistory history, Strategy strategy) {
    this.strategy = strategy;
    this.history = history;
    this.furthest = new SearchNode(0, history.initialState, PersistentLongArray.EMPTY);
    this.model = history.createModel();
  }

  /** Stops after {@code maxStalledNodes} nodes that get no further, or at {@code maxWork}. */
  Verdict runSearch(long maxStalledNodes, long maxWork) {
    Deque<Task> stack = new ArrayDeque<>(List.of(new Task(furthest, false)));
    long stalledNodes = 0;
    while (!stack.isEmpty()) {
      Task task = stack.pop();
      SearchNode node = task.node();
      if (node.position() == history.certified.size()) {
        furthest = node;
        return Verdict.FOUND;
      } else if (++workCount > maxWork || stalledNodes > maxStalledNodes) {
        return Verdict.BUDGET_EXCEEDED;
      } else if (task.isRetry()) {
        pushNodes(stack, strategy.listMoves(this, node));
      } else if (history.unknown.isEmpty() || visited.add(computeFingerprint(node))) {
        stalledNodes++;
        if (node.position() > furthest.position()) {
          furthest = node;
          stalledNodes = 0;
        }
        if (!history.unknown.isEmpty()) {
          stack.push(new Task(node, true));
        }
        pushNodes(stack, applyCertified(node));
        pushNodes(stack, strategy.listEagerMoves(this, node));
      }
    }
    return Verdict.EXHAUSTED;
  }

  /** Returns the first node that reached the first result that no node could explain. */
  SearchNode getFurthestNode() {
    return furthest;
  }

  void addWork(long stepCount) {
    workCount += stepCount;
  }

  long getWorkCount() {
    return workCount;
  }

  List<SearchNode> listAllMoves(SearchNode node) {
    List<SearchNode> moves = new ArrayList<>();
    for (int index = 0; index < history.unknown.size(); index++) {
      applyUnknown(node, index).ifPresent(moves::add);
    }
    return moves;
  }

  List<SearchNode> applyCertified(SearchNode node) {
    return model.applyCertified(node.state(), history.certified.get(node.position())).stream()
        .map(state -> new SearchNode(node.position() + 1, state, node.applied()))
        .toList();
  }

  /** Executes an unknown request, unless it cannot execute here or would store nothing. */
  Optional<SearchNode> applyUnknown(SearchNode node, int index) {
    Step step = history.unknown.get(index);
    int position = node.position();
    workCount++;
    if (step.position() > position
        || !strategy.allowsMove(index, position)
        || node.applied().getValue(index) != 0) {
      return Optional.empty();
    }
    for (PrescriptionModel.Transition transition :
        model.listTransitions(node.state(), step, history.getTimeBefore(position))) {
      ModelState state = transition.state();
      if (transition.written()
          && isPossible(step.reversedClaim(), state, position)
          && isPossible(step.approvedClaim(), state, position)) {
        return Optional.of(new SearchNode(position, state, node.applied().withValue(index, 1)));
      }
    }
    return Optional.empty();
  }

  private boolean isPossible(int claim, ModelState state, int position) {
    return !history.contradictsLaterResult(claim, state.getClaim(claim), position);
  }

  /**
   * A write has an effect only once, unless a deletion, a reinstatement or a transfer undoes it.
   * Only then does it matter which requests were applied.
   */
  private long computeFingerprint(SearchNode node) {
    long stateHash = node.state().computeFingerprint(strategy.hashClaims(this, node));
    long hash = PersistentLongArray.mixHash(stateHash, node.position());
    if (history.mayBeUndone()) {
      for (int index : history.unknownToggles) {
        hash = PersistentLongArray.mixHash(hash, node.applied().getValue(index));
      }
    }
    return history.mayBeDeleted() ? hash ^ node.applied().getFingerprint() : hash;
  }

  private static void pushNodes(Deque<Task> stack, List<SearchNode> nodes) {
    for (SearchNode node : nodes.reversed()) {
      stack.push(new Task(node, false));
    }
  }
}
