package io.cordon.cluster.ordering;

import java.util.BitSet;

/** The voters of one batch in one commit. */
final class Voters {
  /** The members that voted, and those of them that say that they proposed the batch. */
  long voterMask;

  long proposerMask;

  /** The domains whose learner or endorser voted, and those whose learner proposed the batch. */
  final BitSet storageDomains = new BitSet();

  final BitSet learnerProposerDomains = new BitSet();

  boolean isEmpty() {
    return voterMask == 0 && storageDomains.isEmpty();
  }
}
