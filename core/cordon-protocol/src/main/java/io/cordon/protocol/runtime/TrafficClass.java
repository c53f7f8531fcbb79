package io.cordon.protocol.runtime;

/**
 * The priority classes of {@link HostScheduler}, highest first. Each of D domains may use 1/D of a
 * class's share of one core, so fewer than D/3 hostile domains get less than a third of it.
 */
public enum TrafficClass {
  /** Everything from the host's own domain: heartbeats, acknowledgements, votes and the feed. */
  OWN_DOMAIN(/* quantumMs= */ 8, /* sharePercent= */ 0, /* burstMs= */ 0),
  /** Messages of the other domains' current validators. */
  BLOCKS(/* quantumMs= */ 16, /* sharePercent= */ 100, /* burstMs= */ 250),
  /** Batches and headers from the hosts of a common group, and its endorsements. */
  GROUPS(/* quantumMs= */ 8, /* sharePercent= */ 300, /* burstMs= */ 250),
  /** Probes and their answers, between a shard's witnesses and its holders. */
  PROBES(/* quantumMs= */ 4, /* sharePercent= */ 60, /* burstMs= */ 250),
  /** Calls of clients. Their source is an address. */
  CLIENTS(/* quantumMs= */ 8, /* sharePercent= */ 0, /* burstMs= */ 0),
  /** Handshakes from addresses that no host has, which are those of clients. */
  CLIENT_HANDSHAKES(/* quantumMs= */ 4, /* sharePercent= */ 0, /* burstMs= */ 0),

  /** Transfers within a group, requested log ranges, and handshakes of needed peers. */
  REPAIR(/* quantumMs= */ 4, /* sharePercent= */ 200, /* burstMs= */ 500),
  /** Messages for which the receiver's state gives no reason. */
  UNSOLICITED(/* quantumMs= */ 2, /* sharePercent= */ 9, /* burstMs= */ 50),
  /** Handshakes from the addresses of strangers, which also have a quota of connections. */
  HANDSHAKES(/* quantumMs= */ 2, /* sharePercent= */ 9, /* burstMs= */ 150);

  /** The CPU time that the class may use before every lower class has had its own quantum. */
  final int quantumMs;

  /** The sum of all domains' allowances, in percent of one core, or 0 for no limit. */
  final int sharePercent;

  /** The most CPU time that one source can save. */
  final int burstMs;

  TrafficClass(int quantumMs, int sharePercent, int burstMs) {
    this.quantumMs = quantumMs;
    this.sharePercent = sharePercent;
    this.burstMs = burstMs;
  }

  /** Returns whether hosts outside this host's groups can cause tasks in this class. */
  boolean isOpenToAllHosts() {
    return this == PROBES || this == UNSOLICITED || this == HANDSHAKES;
  }

  /** Returns the class of a message on {@code channel} from a peer that is expected to send it. */
  public static TrafficClass getExpectedClass(Channel channel) {
    return switch (channel) {
      case FAILOVER, FEED, SUBMISSION -> OWN_DOMAIN;
      case CONSENSUS -> BLOCKS;
      case REPLICA, ENDORSEMENT -> GROUPS;
      case PROBE -> PROBES;
      case CLIENT -> CLIENTS;
      case CATCH_UP, TRANSFER, EVIDENCE, HISTORY -> REPAIR;
    };
  }
}
