package io.cordon.consensus.dag;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * A block in the {@link Dag}, with the tallies that the commit rule reads.
 *
 * <p>A <em>position</em> is a vertex's index in its round, in local order of arrival. Sets of
 * positions tell conflicting blocks apart, which sets of domains cannot.
 */
public final class Vertex {
  public final Block block;
  public final int position;

  /** The parents above the garbage round. The list is cleared when the vertex is pruned. */
  public final List<Vertex> parents;

  /** Positions of the parents in the previous round; there is at most one for each domain. */
  public final IndexSet parentPositions = new IndexSet();

  /** The vertices of the next round that reference this one, and their domains. */
  final IndexSet votePositions = new IndexSet();

  public final IndexSet voteDomains = new IndexSet();

  /** The vertices two rounds later that reference Q votes for this one, and their domains. */
  public final IndexSet certificatePositions = new IndexSet();

  public final IndexSet certificateDomains = new IndexSet();

  /**
   * A correct domain has referenced this block, or Q domains have confirmed that they hold it. The
   * same then holds for its ancestors. It is local knowledge, which only {@code ParentSelection}
   * reads.
   */
  public boolean available;

  /** The other domains that have confirmed that they hold this block. */
  public final IndexSet holderDomains = new IndexSet();

  /** The domains that have fetched this block from this host, or tried to. */
  public final IndexSet requesterDomains = new IndexSet();

  /** The domains that have received it without a charge. */
  public final IndexSet exemptedDomains = new IndexSet();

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

  public long getRound() {
    return round;
  }

  public int getDomain() {
    return domain;
  }
}
