package io.cordon.replica.endorsement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProofBudgetTest {
  private static final int DOMAIN = 7;

  private final ProofBudget budget = new ProofBudget();

  @Test
  void shardsWithARecentInvalidProofShareTheirDomainsPenalty() {
    long nowMs = ProofBudget.PENALTY_SCOPE_MS;
    budget.recordInvalidProof(DOMAIN, /* shard= */ 0, /* nowMs= */ 0);
    budget.recordInvalidProof(DOMAIN, /* shard= */ 1, nowMs - ProofBudget.PENALTY_MS);
    assertThat(budget.isPenalized(DOMAIN, /* shard= */ 1, nowMs)).isFalse();

    budget.recordInvalidProof(DOMAIN, /* shard= */ 2, nowMs);

    assertThat(budget.isPenalized(DOMAIN, /* shard= */ 0, nowMs)).isFalse();
    assertThat(budget.isPenalized(DOMAIN, /* shard= */ 1, nowMs)).isTrue();
    assertThat(budget.isPenalized(DOMAIN, /* shard= */ 2, nowMs)).isTrue();
    assertThat(budget.isPenalized(DOMAIN + 1, /* shard= */ 2, nowMs)).isFalse();
  }
}
