package io.cordon.consensus.validator;

import io.cordon.consensus.commit.Committer;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.dag.BlockLimits;
import io.cordon.consensus.dag.Dag;
import io.cordon.consensus.dag.Vertex;
import io.cordon.consensus.intake.BlockIntake;
import io.cordon.protocol.Roster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The parents of one new block. It affects liveness and latency, never safety.
 *
 * <p>Every validator must fetch the ancestors of a correct block, possibly from its author alone.
 * So the ancestors that are not {@link Vertex#available} are limited to {@link
 * BlockLimits#getAuthorBudgetBytes} for each of their authors, whichever parent leads to them.
 * Reaching Q parents is no exception, and needs none: every correct domain obtains a correct block,
 * and Q confirmations make it available.
 */
public final class ParentSelection {

  private static final int WITHHOLDER_AVOIDANCE_ROUNDS = 4;

  private final Committer committer;
  private final Dag dag;
  private final long round;
  private final BlockLimits limits;
  private final @Nullable Vertex[] parents;
  private final Set<Vertex> chargedVertices = new HashSet<>();
  private final List<Vertex> deferredVertices = new ArrayList<>();
  private final int[] chargedBytes;
  private int previousRoundCount;

  /**
   * Selects the parents for a block of {@code ownDomain} in {@code round}.
   *
   * @param chained whether the own parent is a block of the same proposal, and so not in the DAG
   */
  public ParentSelection(
      Committer committer, BlockLimits limits, long round, int ownDomain, boolean chained) {
    this.committer = committer;
    this.limits = limits;
    this.dag = committer.getDag();
    this.round = round;
    Roster roster = dag.getRoster();
    this.parents = new Vertex[roster.getDomainCount()];
    this.chargedBytes = new int[roster.getDomainCount()];
    List<Vertex> ownCandidates = listCandidates(ownDomain);
    if (chained) {
      previousRoundCount++;
    } else if (!ownCandidates.isEmpty()) {
      ownCandidates.getLast().markAvailable();
      trySelect(ownCandidates.getLast());
    }
    for (int domain : roster.getActiveDomains()) {
      if (domain != ownDomain && !isAvoided(domain, ownDomain)) {
        selectNewest(domain);
      }
    }
    // These are referenced only to reach Q parents, since the others must fetch their blocks.
    for (int domain : roster.getActiveDomains()) {
      if (domain != ownDomain && !isComplete() && isAvoided(domain, ownDomain)) {
        selectFromSlot(dag.getRound(round - 1).getSlot(domain));
      }
    }
  }

  /**
   * Returns whether {@code domain} has conflicting blocks, or is demoted and has recently shown a
   * block to few besides this validator. Serving that one's blocks in every round would exceed the
   * others' request rate, and make this validator's blocks late.
   */
  private boolean isAvoided(int domain, int ownDomain) {
    if (dag.isEquivocator(domain)) {
      return true;
    }
    for (long past = round - 2; past > round - 2 - WITHHOLDER_AVOIDANCE_ROUNDS; past--) {
      for (Vertex vertex : dag.getRound(past).getSlot(domain)) {
        if (vertex.voteDomains.contains(ownDomain)
            && vertex.voteDomains.getSize() <= dag.getRoster().getMaxFaulty()) {
          return !committer.getSchedule().isAnchor(domain);
        }
      }
    }
    return false;
  }

  /** Selects the domain's newest block, or else a little more of its backlog than a round adds. */
  private void selectNewest(int domain) {
    List<Vertex> candidates = listCandidates(domain);
    if (candidates.isEmpty() || trySelect(candidates.getLast())) {
      return;
    }
    Vertex newest = candidates.removeLast();
    if (newest.getRound() == round - 1 || candidates.isEmpty()) {
      deferredVertices.add(newest);
    }
    for (Vertex candidate : candidates) {
      if (!trySelect(candidate)) {
        deferredVertices.add(candidate);
        return;
      }
    }
  }

  private void selectFromSlot(List<Vertex> slot) {
    for (Vertex conflicting : slot) {
      if (trySelect(conflicting)) {
        return;
      }
    }
    slot.stream().limit(BlockIntake.MAX_UNSOLICITED_PER_SLOT).forEach(deferredVertices::add);
  }

  /** Lists the domain's blocks below the round, oldest first, except old committed ones. */
  private List<Vertex> listCandidates(int domain) {
    long uncommittedRound = Math.max(committer.getTipRound(domain), dag.getGarbageRound()) + 1;
    long lastRound = Math.min(round - 1, dag.getLatestRound(domain));
    List<Vertex> candidates = new ArrayList<>();
    for (long next = Math.min(round - 1, uncommittedRound); next <= lastRound; next++) {
      List<Vertex> slot = dag.getRound(next).getSlot(domain);
      if (!slot.isEmpty()) {
        candidates.add(slot.getFirst());
      }
    }
    return candidates;
  }

  private boolean trySelect(Vertex vertex) {
    if (!tryChargeHistory(vertex)) {
      return false;
    }
    parents[vertex.getDomain()] = vertex;
    previousRoundCount += vertex.getRound() == round - 1 ? 1 : 0;
    return true;
  }

  /** Charges {@code start} and its ancestors to their authors, or nothing if one is over budget. */
  private boolean tryChargeHistory(Vertex start) {

    List<Vertex> history = new ArrayList<>();
    addCharge(start, history);
    for (int i = 0; i < history.size(); i++) {
      if (chargedBytes[history.get(i).getDomain()] > limits.getAuthorBudgetBytes()) {
        for (Vertex vertex : history) {
          chargedVertices.remove(vertex);
          chargedBytes[vertex.getDomain()] -= vertex.block.getEncodedBytes();
        }
        return false;
      }
      for (Vertex parent : history.get(i).parents) {
        addCharge(parent, history);
      }
    }
    return true;
  }

  private void addCharge(Vertex vertex, List<Vertex> history) {
    if (!vertex.available
        && vertex.getRound() > dag.getGarbageRound()
        && chargedVertices.add(vertex)) {
      chargedBytes[vertex.getDomain()] += vertex.block.getEncodedBytes();
      history.add(vertex);
    }
  }

  /** Returns whether a block with these parents is valid. */
  boolean isComplete() {
    return round == 1 || previousRoundCount >= dag.getRoster().getQuorum();
  }

  /** Records that a block with these parents is proposed. */
  void markReferenced() {
    for (Vertex parent : parents) {
      if (parent != null) {
        parent.markAvailable();
      }
    }
  }

  long getRound() {
    return round;
  }

  @Nullable Block getParent(int domain) {
    Vertex parent = parents[domain];
    return parent == null ? null : parent.block;
  }

  /** Returns blocks that the budget excluded, at most two for each domain. */
  List<Vertex> getDeferredVertices() {
    return deferredVertices;
  }
}
