package io.cordon.protocol.runtime;

import static io.cordon.protocol.runtime.TrafficBudget.MESSAGE_COST_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TrafficBudgetTest {
  private final TrafficBudget budget = new TrafficBudget(false, 40, 10, 0);
  private final TrafficBudget.Account account = budget.openAccount(0);

  @ParameterizedTest
  @CsvSource({"40, 1, 40", "40, 20, 40", "128, 10, 40", "10, 10, 160"})
  void domainGainsLittleFromMoreHosts(int domainCount, int hostCount, int messagesPerSecond) {
    TrafficBudget shared = new TrafficBudget(false, domainCount, hostCount, 0);
    long messageCount = 0;
    TrafficBudget.Account[] accounts = new TrafficBudget.Account[hostCount];
    long[] readTimesMs = new long[hostCount];
    for (int host = 0; host < hostCount; host++) {
      accounts[host] = shared.openAccount(0);
    }

    for (long nowMs = 0; nowMs < 70_000; nowMs++) {
      for (int host = 0; host < hostCount; host++) {
        while (readTimesMs[host] <= nowMs) {
          readTimesMs[host] = nowMs + accounts[host].admitMessage(0, nowMs);
          messageCount += nowMs >= 10_000 ? 1 : 0;
        }
      }
    }

    assertThat(messageCount / 60).isBetween(messagesPerSecond - 1L, messagesPerSecond * 5L / 4);
  }

  @Test
  void linkWithCreditIsNotDelayedByTheDebtOfItsDomain() {
    budget.openAccount(0).chargeCost(1L << 30, 0);

    for (int i = 0; i < 10_000; i++) {
      assertThat(account.admitMessage(20_000, 0)).isZero();
      account.grantCredit(20_000, 0);
    }

    assertThat(account.admitMessage(1 << 20, 0)).isGreaterThan(1_000_000);
  }

  @Test
  void creditAfterALargeMessageRepaysTheDomain() {
    assertThat(account.admitMessage(16 << 20, 0)).isZero();
    assertThat(account.grantCredit(16 << 20, 0)).isTrue();

    assertThat(budget.openAccount(0).admitMessage(1 << 20, 0)).isZero();
  }

  @Test
  void unusedCreditIsCapped() {
    budget.openAccount(0).chargeCost(1L << 30, 0);
    account.grantCredit(1L << 30, 0);

    assertThat(account.admitMessage((1 << 20) - MESSAGE_COST_BYTES, 0)).isZero();
    assertThat(account.admitMessage(0, 0)).isPositive();
  }
}
