package io.cordon.protocol.runtime;

/** The protocol that a frame belongs to. Each has its own message schema and size limit. */
public enum Channel {
  /** Blocks and block fetches between validators. */
  CONSENSUS(1, 4 << 20, false, false),
  /** Certified snapshots, epoch changes and block ranges for lagging standbys. */
  CATCH_UP(2, 8 << 20, true, false),
  /** Election and replication among the standbys of one domain. */
  FAILOVER(3, 32 << 20, false, true),
  /** Heartbeats and cluster updates between a domain's validator and its hosts. */
  FEED(4, 32 << 20, false, true),
  /** A {@code Payload} from a host to its domain's validator. */
  SUBMISSION(5, 4 << 20, false, true),
  /** Batches and result headers among the members of a group. */
  REPLICA(6, 4 << 20, false, false),
  /** State chunks, past batches and change blocks, of up to 8.2 MiB, for other holders. */
  TRANSFER(7, 10 << 20, true, false),
  /** Evidence on its way to verifiers and standbys. */
  EVIDENCE(8, 16 << 20, true, false),
  /** Management records and past evidence for standbys that lack them, and reports of load. */
  HISTORY(9, 16 << 20, true, false),
  /** {@code ClientMessage} and {@code ManagerMessage}. The limit applies to the latter. */
  CLIENT(10, 32 << 20, false, false),
  /** Probes, their answers and relayed batches and headers, between any two hosts. */
  PROBE(11, 4 << 20, false, false),
  /** Proofs of single heights for hosts outside a group, and their endorsements. */
  ENDORSEMENT(12, 16 << 20, true, false);

  private final int wireId;
  private final int maxMessageBytes;
  private final boolean bulk;
  private final boolean domainLocal;

  Channel(int wireId, int maxMessageBytes, boolean bulk, boolean domainLocal) {
    this.wireId = wireId;
    this.maxMessageBytes = maxMessageBytes;
    this.bulk = bulk;
    this.domainLocal = domainLocal;
  }

  public int getWireId() {
    return wireId;
  }

  public int getMaxMessageBytes() {
    return maxMessageBytes;
  }

  /** Returns whether the channel's messages must yield to those of other channels. */
  public boolean isBulk() {
    return bulk;
  }

  /** Returns whether messages are accepted from hosts of the receiver's own domain only. */
  public boolean isDomainLocal() {
    return domainLocal;
  }
}
