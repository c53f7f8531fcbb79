package io.cordon.adversary;

/** The longest delays that correct witnesses accept, less a margin. See docs/probes.md. */
record ProbeTolerance(AttackContext attack) {
  /** Witnesses allow 12 rounds for a vote, of which its submission and commit take 7 at most. */
  static final int VOTE_DELAY_ROUNDS = 5;

  /** A full short-term bucket drains in four times its capacity. */
  private static final int BUCKET_CAPACITIES_PER_CYCLE = 5;

  /** Returns the delay of an answer that adds no lateness. */
  long getAnswerDelayMs() {
    return getSuspicionTimeoutMs() / 10;
  }

  /** Returns the further delay of a member that has been late since the attack began. */
  long getBacklogDelayMs() {
    long maxSilenceMs = getSuspicionTimeoutMs() * 3 / 4;
    return Math.clamp(maxSilenceMs - attack.getElapsedMs() / 5, 0, maxSilenceMs * 9 / 10);
  }

  /** Returns the delay of the reports of a member that keeps reporting earlier checkpoints. */
  long getReportDelayMs() {
    return getSuspicionTimeoutMs() * 5;
  }

  /** Returns the time after a demand for a report within which such a member must submit any. */
  long getProgressDelayMs() {
    return Math.max(
        getSuspicionTimeoutMs() / 4,
        attack.host().cluster().getParameters().getCheckpointIntervalMs());
  }

  /** Returns the time that a gap adds to the allowance for a header. */
  long getGapExtensionMs() {
    return getSuspicionTimeoutMs() / 4;
  }

  /**
   * Returns whether {@code host} is one of the fewest correct witnesses that make a majority with f
   * hostile ones. A requester rotates through the domains in order, so adjacent ones relay least
   * often.
   */
  boolean isSelectedWitness(int host, int shard) {
    int toleratedCount = (attack.getView().getRoster().getActiveDomains().size() - 1) / 2;
    return attack.listCorrectWitnesses(shard).indexOf(host) >= toleratedCount;
  }

  /** Returns whether all colluders now use up the lateness that the witnesses' buckets hold. */
  boolean isBurstActive() {
    long capacityMs = getSuspicionTimeoutMs() * 3 / 4;
    return Math.floorMod(attack.getElapsedMs(), BUCKET_CAPACITIES_PER_CYCLE * capacityMs)
        < capacityMs * 9 / 10;
  }

  private long getSuspicionTimeoutMs() {
    return attack.host().cluster().getParameters().getSuspicionTimeoutMs();
  }
}
