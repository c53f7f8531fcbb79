package io.cordon.consensus.dag;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A block in the {@link Dag}, with the tallies that the commit rule reads.
 *
 * <p>A <em>position</em> is a vertex's index in its round, in local order of arrival. Sets of
 * positions tell conflicting blocks apart, which sets of domains cannot.
 */
public final class Vertex {
  /**
   * The fetches of one block from this host.
   *
   * @param requesterDomains the domains that have fetched it, or tried to
   * @param exemptedDomains the domains that have received it without a charge
   */
  public record Requests(IndexSet requesterDomains, IndexSet exemptedDomains) {}

  public final Block block;
  public final int position;

  /** The parents above the garbage round, until {@link #releaseTallies}. */
  public List<Vertex> parents;

  /** Positions of the parents in the previous round; there is at most one for each domain. */
  public IndexSet parentPositions = new IndexSet();

  /** The vertices of the next round that reference this one, and their domains. */
  IndexSet votePositions = new IndexSet();

  public IndexSet voteDomains = new IndexSet();

  /** The vertices two rounds later that reference Q votes for this one, and their domains. */
  public IndexSet certificatePositions = new IndexSet();

  public IndexSet certificateDomains = new IndexSet();

  /**
   * A correct domain has referenced this block, or Q domains have confirmed that they hold it. The
   * same then holds for its ancestors. It is local knowledge, which only {@code ParentSelection}
   * reads.
   */
  public boolean available;

  /** The other domains that have confirmed that they hold this block, while it is unavailable. */
  public IndexSet holderDomains = new IndexSet();

  private @Nullable Requests requests;
  private final long round;
  private final int domain;

  Vertex(Block block, int position, List<Vertex> parents) {
    this.round = block.getRound();
    this.domain = block.getDomain();
    this.block = block;
    this.position = position;
    this.parents = parents;
  }

  /** Sets {@link #available} on this vertex and its ancestors. */
  public void markAvailable() {
    if (available) {
      return;
    }
    available = true;
    Deque<Vertex> queue = new ArrayDeque<>();
    for (Vertex next = this; next != null; next = queue.poll()) {
      for (Vertex parent : next.parents) {
        if (!parent.available) {
          parent.available = true;
          queue.add(parent);
        }
      }
    }
  }

  /**
   * Frees what only decisions and the selection of parents read. The block must be available and at
   * or below its domain's committed tip, so neither a budget nor a commit follows its parents. A
   * collection would otherwise copy these objects for every retained block; see
   * journal/constant-log.md.
   */
  void releaseTallies() {
    parents = List.of();
    parentPositions = IndexSet.RELEASED;
    votePositions = IndexSet.RELEASED;
    voteDomains = IndexSet.RELEASED;
    certificatePositions = IndexSet.RELEASED;
    certificateDomains = IndexSet.RELEASED;
    holderDomains = IndexSet.RELEASED;
  }

  boolean isReleased() {
    return parentPositions == IndexSet.RELEASED;
  }

  public Requests getRequests() {
    if (requests == null) {
      requests = new Requests(new IndexSet(), new IndexSet());
    }
    return requests;
  }

  public long getRound() {
    return round;
  }

  public int getDomain() {
    return domain;
  }
}
