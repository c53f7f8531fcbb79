package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.cluster.state.DomainBlock;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes whose expiry is after log time, while log time may lack a downtime. */
class ChangeExpiryTest {
  private static final long VALIDITY_MS = 60_000;

  private final LogDriver driver = LogDriver.startGroup(4, 1, 4);
  private final ChangeDriver changes = new ChangeDriver(driver);

  @Test
  void unconfirmedLogTimeAdmitsOnlyItsConfirmation() {
    List.of(1, 2, 3).forEach(domain -> driver.getPayload(domain).addClockAheadReports(true));
    driver.applyCommit();
    SignedOperatorChange change = signResize();

    changes.submitChange(change);
    assertThat(getSequence()).isZero();
    assertThatThrownBy(() -> driver.machine.verifyOperatorChange(change))
        .hasMessageContaining("confirm_time");

    OperatorChange.Builder confirmation = createChange();
    confirmation.addActionsBuilder().setConfirmTimeMs(driver.logTimeMs);
    assertThat(changes.applyChange(confirmation)).isEmpty();
  }

  @Test
  void aDomainThatReportsADowntimeSubmitsNoChangeBeforeTheOtherReports() {
    driver.getPayload(0).addClockAheadReports(true);

    changes.submitChange(signResize());

    assertThat(getSequence()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"60000, 1", "60001, 0"})
  void theFirstBlockAfterAStallIsCheckedAgainstItsTimestamp(long leadMs, long expectedSequence) {
    PayloadQueue queue = new PayloadQueue();
    queue.addPayload(0, Payload.newBuilder().addOperatorChanges(signResize()).build());
    driver.extraBlocks.add(
        new DomainBlock(
            0,
            driver.clusterState.getCommitIndex(),
            driver.logTimeMs + leadMs,
            /* equivocation= */ false,
            queue.takePayload(driver.machine)));

    driver.runFor(500);

    assertThat(getSequence()).isEqualTo(expectedSequence);
  }

  private SignedOperatorChange signResize() {
    OperatorChange.Builder change = createChange();
    change.addActionsBuilder().getSetReplicaCountBuilder().setReplicaCount(4);
    return changes.signChange(List.of(0, 1), change);
  }

  private OperatorChange.Builder createChange() {
    return OperatorChange.newBuilder().setExpiryMs(driver.logTimeMs + VALIDITY_MS);
  }

  private long getSequence() {
    return driver.clusterState.getGlobalState().getOperatorSequence();
  }
}
