package io.cordon.adversary;

import io.cordon.protocol.Limits;

/** Each member and learner proposes an authentic batch of the largest size in every round. */
record LargeBatchesBehavior(AttackContext attack) implements Behavior {
  @Override
  public void start() {
    new HostileProposer(attack).startProposing(Limits.MAX_BATCH_BYTES, /* minIntervalMs= */ 0);
  }
}
