package io.cordon.consensus.dag;

import io.cordon.protocol.crypto.Digests;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The vertices of one round. A <em>slot</em> is the part that belongs to one domain. */
public final class DagRound {
  private final List<Vertex> vertices = new ArrayList<>();
  private final List<List<Vertex>> slots;
  private final @Nullable IndexSet[] nonVoteDomains;

  /**
   * The first vertex of each slot, and their ids side by side: a parent lookup reads only these.
   */
  private final @Nullable Vertex[] firstVertices;

  private final ByteBuffer firstIds;
  private int domainCount;

  DagRound(int slotCount) {
    slots = new ArrayList<>(Collections.nCopies(slotCount, List.of()));
    nonVoteDomains = new IndexSet[slotCount];
    firstVertices = new Vertex[slotCount];
    firstIds = ByteBuffer.allocate(slotCount * Digests.DIGEST_BYTES);
  }

  Vertex addVertex(Block block, List<Vertex> parents) {
    Vertex vertex = new Vertex(block, vertices.size(), parents);
    vertices.add(vertex);
    List<Vertex> slot = getSlot(block.getDomain());
    if (slot.isEmpty()) {
      domainCount++;
      firstVertices[block.getDomain()] = vertex;
      firstIds.put(block.getDomain() * Digests.DIGEST_BYTES, block.getKey().id().toByteArray());
      slots.set(block.getDomain(), List.of(vertex));
    } else {
      slots.set(block.getDomain(), Stream.concat(slot.stream(), Stream.of(vertex)).toList());
    }
    return vertex;
  }

  /** Returns parent number {@code parentIndex} of {@code child}, which is in this round's slot. */
  @Nullable Vertex findParent(Block child, int parentIndex, int domain) {
    if (child.hasParentId(parentIndex, firstIds, domain * Digests.DIGEST_BYTES)) {
      return firstVertices[domain];
    }
    return findVertex(child.getParentKey(domain, parentIndex));
  }

  /**
   * Copies the id of the slot's first vertex to {@code target}, or returns false if it is empty.
   */
  public boolean copyFirstId(int domain, byte[] target, int offset) {
    firstIds.get(domain * Digests.DIGEST_BYTES, target, offset, Digests.DIGEST_BYTES);
    return firstVertices[domain] != null;
  }

  @Nullable Vertex findVertex(BlockKey key) {
    for (Vertex vertex : getSlot(key.domain())) {
      if (vertex.block.getKey().id().equals(key.id())) {
        return vertex;
      }
    }
    return null;
  }

  /** Records a block of the next round, by {@code voterDomain}, with no parent in the slot. */
  void addNonVote(int slotDomain, int voterDomain) {
    IndexSet voters = nonVoteDomains[slotDomain];
    if (voters == null) {
      voters = new IndexSet();
      nonVoteDomains[slotDomain] = voters;
    }
    voters.add(voterDomain);
  }

  public int countNonVotes(int slotDomain) {
    IndexSet voters = nonVoteDomains[slotDomain];
    return voters == null ? 0 : voters.getSize();
  }

  /** Returns the vertices by position. */
  public List<Vertex> getVertices() {
    return vertices;
  }

  /**
   * Returns the vertices of {@code domain} in order of arrival; more than one are conflicting
   * blocks.
   */
  public List<Vertex> getSlot(int domain) {
    return slots.get(domain);
  }

  /** Returns the median timestamp of each domain's first vertex. The round must have Q domains. */
  public long computeMedianTimestamp() {
    return computeMedianTimestamp(slots.stream().flatMap(slot -> slot.stream().limit(1)));
  }

  /** At most f of at least 2f + 1 values are hostile, so the median lies between correct ones. */
  public static long computeMedianTimestamp(Stream<Vertex> vertices) {
    long[] timestamps =
        vertices.mapToLong(vertex -> vertex.block.getTimestampMs()).sorted().toArray();
    return timestamps[timestamps.length / 2];
  }

  /** Returns the number of domains that have a vertex. */
  public int getDomainCount() {
    return domainCount;
  }
}
