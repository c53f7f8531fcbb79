package io.cordon.consensus.dag;

import static io.cordon.protocol.Invariants.checkInvariant;

import io.cordon.protocol.EncodingArena;
import io.cordon.protocol.Roster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The accepted blocks of one epoch. Every parent of an accepted block is accepted too, or is at or
 * below the <em>garbage round</em>, which is a function of the commit sequence. Rounds at or below
 * it are kept for lagging peers until they are <em>pruned</em>; no decision depends on them.
 */
public final class Dag {
  /**
   * Conflicting blocks under different boot ids can be an accident, so they count for this many
   * rounds only.
   */
  private static final int EQUIVOCATION_MEMORY_ROUNDS = 32;

  private final Roster roster;
  private final DagRound emptyRound;
  private final List<DagRound> rounds = new ArrayList<>();
  private final @Nullable Vertex[] latestVertices;
  private final long[] equivocatorUntilRounds;
  private final EncodingArena arena = new EncodingArena();
  private long archivedRound;
  private long prunedRound;
  private long garbageRound;
  private long quorumRound;
  private long payloadRound;
  private long retainedBytes;

  public Dag(Roster roster, long garbageRound) {
    this.roster = roster;
    this.emptyRound = new DagRound(roster.getDomainCount());
    this.latestVertices = new Vertex[roster.getDomainCount()];
    this.equivocatorUntilRounds = new long[roster.getDomainCount()];
    this.prunedRound = garbageRound;
    this.garbageRound = garbageRound;
    this.quorumRound = garbageRound;
  }

  /**
   * Adds a new, well-formed block above the garbage round in O(D) steps.
   *
   * @return null, with no change, if a parent is missing
   */
  public @Nullable Vertex tryAddBlock(Block block) {
    List<Vertex> parents = new ArrayList<>(roster.getDomainCount());
    List<BlockKey> missingParents = new ArrayList<>();
    resolveParents(block, garbageRound, parents, missingParents);
    if (!missingParents.isEmpty()) {
      return null;
    }
    if (block.getRound() > getHighestRound()) {
      rounds.add(new DagRound(roster.getDomainCount()));
    }
    checkInvariant(block.getRound() <= getHighestRound(), "block skips a round of the DAG");
    DagRound round = getRound(block.getRound());
    for (Vertex conflicting : round.getSlot(block.getDomain())) {
      boolean proven = conflicting.block.getBootId() == block.getBootId();
      long untilRound = proven ? Long.MAX_VALUE : getHighestRound() + EQUIVOCATION_MEMORY_ROUNDS;
      equivocatorUntilRounds[block.getDomain()] =
          Math.max(equivocatorUntilRounds[block.getDomain()], untilRound);
    }
    Vertex vertex = round.addVertex(block, parents);
    if (block.getRound() > garbageRound + 1) {
      countVotes(vertex);
      countCertificates(vertex);
    }
    if (block.getRound() > getLatestRound(block.getDomain())) {
      latestVertices[block.getDomain()] = vertex;
    }
    if (round.getDomainCount() >= roster.getQuorum()) {
      quorumRound = Math.max(quorumRound, block.getRound());
    }
    if (!block.getPayload().isEmpty()) {
      payloadRound = getHighestRound();
    }
    retainedBytes += block.getEncodedBytes();
    return vertex;
  }

  /** Returns the parents of {@code vertex} that are not pruned. */
  public List<Vertex> listParents(Vertex vertex) {
    if (!vertex.isReleased()) {
      return vertex.parents.stream().filter(parent -> parent.getRound() > prunedRound).toList();
    }
    List<Vertex> parents = new ArrayList<>();
    resolveParents(
        Block.decodeTrusted(vertex.block.getEncoding()), prunedRound, parents, new ArrayList<>());
    return parents;
  }

  public List<BlockKey> findMissingParents(Block block) {
    List<BlockKey> missingParents = new ArrayList<>();
    resolveParents(block, garbageRound, new ArrayList<>(), missingParents);
    return missingParents;
  }

  private void resolveParents(
      Block block, long skippedRound, List<Vertex> parents, List<BlockKey> missingParents) {
    int parentIndex = 0;
    for (int domain = 0; domain < roster.getDomainCount(); domain++) {
      long parentRound = block.getParentRound(domain);
      if (parentRound > skippedRound) {
        Vertex parent = getRound(parentRound).findParent(block, parentIndex, domain);
        if (parent == null) {
          missingParents.add(block.getParentKey(domain, parentIndex));
        } else {
          parents.add(parent);
        }
      }
      parentIndex += parentRound == 0 ? 0 : 1;
    }
  }

  private void countVotes(Vertex vertex) {
    long previousRound = vertex.getRound() - 1;
    for (Vertex parent : vertex.parents) {
      if (parent.getRound() == previousRound) {
        vertex.parentPositions.add(parent.position);
        parent.votePositions.add(vertex.position);
        parent.voteDomains.add(vertex.getDomain());
        if (!parent.available && parent.voteDomains.getSize() > roster.getMaxFaulty()) {
          parent.markAvailable();
        }
      }
    }
    for (int domain = 0; domain < roster.getDomainCount(); domain++) {
      if (vertex.block.getParentRound(domain) != previousRound) {
        getRound(previousRound).addNonVote(domain, vertex.getDomain());
      }
    }
  }

  private void countCertificates(Vertex vertex) {
    int quorum = roster.getQuorum();
    for (Vertex candidate : getRound(vertex.getRound() - 2).getVertices()) {
      if (candidate.votePositions.countCommon(vertex.parentPositions) >= quorum) {
        candidate.certificatePositions.add(vertex.position);
        candidate.certificateDomains.add(vertex.getDomain());
      }
    }
  }

  /** Returns the vertex of an untrusted {@code key}. */
  public @Nullable Vertex findVertex(BlockKey key) {
    return roster.isKnownDomain(key.domain()) ? getRound(key.round()).findVertex(key) : null;
  }

  /** Returns the round with this number, which is empty if it is pruned or in the future. */
  public DagRound getRound(long round) {
    return round > prunedRound && round <= getHighestRound()
        ? rounds.get((int) (round - prunedRound - 1))
        : emptyRound;
  }

  public void setGarbageRound(long round) {
    checkInvariant(round >= garbageRound, "garbage round fell from %d to %d", garbageRound, round);
    garbageRound = round;
  }

  /**
   * Archives the blocks up to {@code lastRound}, which are rarely read again. Each domain's latest
   * block is not archived, because it is read even after it is pruned.
   */
  public void archiveRounds(long lastRound) {
    for (archivedRound = Math.max(archivedRound, prunedRound); archivedRound < lastRound; ) {
      for (Vertex vertex : getRound(++archivedRound).getVertices()) {
        if (vertex.getRound() < getLatestRound(vertex.getDomain())) {
          vertex.block.archiveEncoding(arena);
        }
      }
    }
  }

  /**
   * Releases the tallies of the available blocks of {@code round} that are at or below {@code
   * tipRounds}, by domain. No later decision may depend on that round.
   */
  public void releaseTallies(long round, long[] tipRounds) {
    for (Vertex vertex : getRound(round).getVertices()) {
      if (vertex.available && round <= tipRounds[vertex.getDomain()]) {
        vertex.releaseTallies();
      }
    }
  }

  /** Discards the rounds up to {@code lastRound}, but none above the garbage round. */
  public void pruneRounds(long lastRound) {
    for (; prunedRound < Math.min(lastRound, garbageRound); prunedRound++) {
      for (Vertex vertex : rounds.removeFirst().getVertices()) {
        vertex.parents = List.of();
        vertex.block.releaseEncoding(arena);
        retainedBytes -= vertex.block.getEncodedBytes();
      }
    }
  }

  public Roster getRoster() {
    return roster;
  }

  public @Nullable Vertex getLatestVertex(int domain) {
    return roster.isKnownDomain(domain) ? latestVertices[domain] : null;
  }

  /** Returns the highest round in which {@code domain} has had a vertex, or 0. */
  public long getLatestRound(int domain) {
    Vertex latest = getLatestVertex(domain);
    return latest == null ? 0 : latest.getRound();
  }

  /** Returns for each domain the round up to which this host needs none of its blocks. */
  public List<Long> listLatestRounds() {
    return IntStream.range(0, roster.getDomainCount())
        .mapToObj(domain -> Math.max(getLatestRound(domain), garbageRound))
        .toList();
  }

  /**
   * Returns whether this host has seen conflicting blocks of {@code domain}. It is local knowledge.
   */
  public boolean isEquivocator(int domain) {
    return equivocatorUntilRounds[domain] > getHighestRound();
  }

  public long getPrunedRound() {
    return prunedRound;
  }

  public long getGarbageRound() {
    return garbageRound;
  }

  /** Returns the highest round that has vertices of Q domains. */
  public long getQuorumRound() {
    return quorumRound;
  }

  public long getHighestRound() {
    return prunedRound + rounds.size();
  }

  /** Returns the highest round at the time when the last block with a payload arrived, or 0. */
  public long getPayloadRound() {
    return payloadRound;
  }

  public long getRetainedBytes() {
    return retainedBytes;
  }
}
