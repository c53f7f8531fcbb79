package io.cordon.replica.endorsement;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.crypto.Digests;
import org.junit.jupiter.api.Test;

class ProposalBudgetTest {
  private static final int MAX_BATCH_COUNT =
      ProposalBudget.MAX_DOMAIN_KIB / ProposalBudget.MIN_CHARGE_KIB;

  private final ProposalBudget budget = new ProposalBudget();
  private long nextBatchIndex;

  @Test
  void aDomainRegainsItsBudgetOnlyByARefundOrWithTime() {
    assertThat(countAcceptedBatches(0, 0)).isEqualTo(MAX_BATCH_COUNT);
    assertThat(countAcceptedBatches(1, 0)).isEqualTo(MAX_BATCH_COUNT);

    budget.refundCharge(Digests.encodeLong(0));
    budget.refundCharge(Digests.encodeLong(0));

    assertThat(countAcceptedBatches(0, ProposalBudget.CHARGE_LIFETIME_MS - 1)).isOne();
    assertThat(countAcceptedBatches(0, ProposalBudget.CHARGE_LIFETIME_MS))
        .isEqualTo(MAX_BATCH_COUNT - 1);
  }

  private int countAcceptedBatches(int domain, long nowMs) {
    int acceptedCount = 0;
    for (int index = 0; index < 2 * MAX_BATCH_COUNT; index++) {
      acceptedCount +=
          budget.tryCharge(domain, Digests.encodeLong(nextBatchIndex++), 1, nowMs) ? 1 : 0;
    }
    return acceptedCount;
  }
}
