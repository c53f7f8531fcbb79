package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Delegates;
import io.cordon.protocol.proto.DelegateKeys;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OperatorChangeOutcome;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.util.Arrays;
import java.util.List;

/** Commits the changes of two responders and one registrar through a {@link LogDriver}. */
record DelegateDriver(LogDriver driver) {
  static final int RESPONDER = 0;
  static final int OTHER_RESPONDER = 1;
  static final int REGISTRAR = 2;

  static DelegateDriver addDelegates(LogDriver driver) {
    DelegateDriver delegates = new DelegateDriver(driver);
    OperatorChange.Builder change = delegates.createResponderChange(RESPONDER, OTHER_RESPONDER);
    change
        .addActionsBuilder()
        .getSetRegistrarsBuilder()
        .addPublicKeys(driver.cluster.getDelegatePublicKey(REGISTRAR));
    assertThat(new ChangeDriver(driver).applyChange(change)).isEmpty();
    return delegates;
  }

  OperatorChange.Builder createResponderChange(int... delegates) {
    DelegateKeys.Builder keys = DelegateKeys.newBuilder();
    Arrays.stream(delegates)
        .mapToObj(driver.cluster::getDelegatePublicKey)
        .forEach(keys::addPublicKeys);
    return OperatorChange.newBuilder()
        .addActions(OperatorAction.newBuilder().setSetResponders(keys));
  }

  static OperatorChange.Builder createQuarantine(int durationSeconds, String... names) {
    OperatorChange.Builder change = OperatorChange.newBuilder();
    change
        .addActionsBuilder()
        .getQuarantineBuilder()
        .addAllNames(List.of(names))
        .setDurationSeconds(durationSeconds)
        .setReason("test");
    return change;
  }

  /** Returns the recorded error. */
  String applyChange(int delegate, OperatorChange.Builder change) {
    SignedOperatorChange signed = signChange(delegate, change);
    new ChangeDriver(driver).submitChange(signed);
    assertThat(listOutcomes(signed)).hasSize(1);
    return listOutcomes(signed).getFirst().getError();
  }

  List<OperatorChangeOutcome> listOutcomes(SignedOperatorChange change) {
    return driver.records.stream()
        .map(ManagementRecord::getOperatorChange)
        .filter(outcome -> outcome.getChange().equals(change))
        .toList();
  }

  SignedOperatorChange signChange(int delegate, OperatorChange.Builder change) {
    long sequence =
        Delegates.findDelegate(
                driver.clusterState.getGlobalState().getDelegatesList(),
                driver.cluster.getDelegatePublicKey(delegate))
            .orElseThrow()
            .getSequence();
    return driver.cluster.signDelegatedChange(
        delegate, change.setSequence(sequence).setExpiryMs(driver.logTimeMs + 60_000));
  }
}
