package io.cordon.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.testkit.TestGenesis;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryCheckerTest {
  private static final String GET = "'op':'get'";
  private static final String CANCEL = "'op':'cancel'";

  @TempDir Path directory;
  private final RecordedHistory history = new RecordedHistory();

  @Test
  void passesACorrectHistoryWithInvalidAndForbiddenRequests() throws IOException {
    history.addCertified(formatRegister(2, 0));
    history.addCertified(formatClaim("a"));
    history.addCertified(formatClaim("a"));
    history.addCertified("'op':'authorize','claim_id':'b','quantity':'30'");
    history.addCertified("'op':'refill'");
    history.addCertified("'op':'get','prescription_id':''");
    history.addCertified("'op':'get','pharmacy':" + TestGenesis.CLIENT_COUNT);
    history.addCertified(GET);
    assertPasses();
  }

  @Test
  void failsOnARepeatedApprovalOfAnotherQuantity() throws IOException {
    history.addCertified(formatRegister(2, 0));
    history.addCertified(formatClaim("a"));
    history.addCertified("'op':'history'");
    history.addCertified("'op':'get','drug_code':'D'");
    ObjectNode repeat = history.addCertified("'op':'authorize','claim_id':'a','quantity':9000");
    assertPasses();
    repeat
        .putObject("result")
        .put("status", "APPROVED")
        .put("fill_number", 1)
        .put("fills_remaining", 1);
    assertViolation("returned APPROVED", "gives CLAIM_CONFLICT");
  }

  @Test
  void failsOnACompletionBeyondItsFill() throws IOException {
    history.addCertified(formatRegister(1, 0));
    history.addCertified("'op':'authorize','claim_id':'a','quantity':10.5");
    ObjectNode completion =
        history.addCertified(
            "'op':'authorize','claim_id':'b','quantity':19.75,'partial_claim_id':'a'");
    assertPasses();
    completion
        .putObject("result")
        .put("status", "APPROVED")
        .put("fill_number", 1)
        .put("fills_remaining", 0)
        .put("quantity_remaining", 0);
    assertViolation("returned APPROVED", "gives QUANTITY_EXCEEDED");
  }

  @Test
  void failsOnASecondOverrideWithinOneInterval() throws IOException {
    history.addCertified(formatRegister(3, 1_000) + ",'allows_override':true");
    history.addCertified(formatClaim("a"));
    history.addCertified(formatClaim("b") + ",'override_reason':'lost'");
    ObjectNode second = history.addCertified(formatClaim("c") + ",'override_reason':'lost'");
    assertPasses();
    second
        .putObject("result")
        .put("status", "APPROVED")
        .put("fill_number", 3)
        .put("fills_remaining", 0);
    assertViolation("returned APPROVED", "gives OVERRIDE_DENIED");
  }

  @Test
  void failsOnALostTransferUnlessAnUnknownOneExplainsIt() throws IOException {
    history.addCertified(formatRegister(3, 0) + ",'assigned_pharmacy':0");
    history.addCertified("'op':'transfer','to_pharmacy':1");
    ObjectNode unknown = history.addFailed("'op':'transfer','to_pharmacy':0", "unknown");
    history
        .addCertified(formatClaim("a"))
        .putObject("result")
        .put("status", "APPROVED")
        .put("fill_number", 1)
        .put("fills_remaining", 2);
    assertPasses();
    history.lines.remove(unknown);
    assertViolation("returned APPROVED", "gives WRONG_PHARMACY");
  }

  @Test
  void failsOnALostWrite() throws IOException {
    history.addCertified(formatRegister(2, 0));
    history.addCertified(formatClaim("a"));
    history.addCertified(GET).withObject("result").put("fills_remaining", 2);
    assertViolation("line 3", "returned FOUND fills_remaining=2", "gives FOUND fills_remaining=1");
  }

  @Test
  void failsOnALostRegistration() throws IOException {
    history.addCertified(formatRegister(2, 0));
    history.addCertified(GET).putObject("result").put("status", "NOT_FOUND");
    assertViolation("returned NOT_FOUND");
  }

  @Test
  void failsOnAStaleReadUnlessClockErrorExplainsIt() throws IOException {
    history.addCertified(formatRegister(2, 0));
    ObjectNode read = history.addCertified(GET);
    long writeCompleteNs = history.addCertified(formatClaim("a")).get("complete_ns").asLong();
    read.put("invoke_ns", writeCompleteNs + 1000).put("complete_ns", writeCompleteNs + 2000);
    assertViolation("real-time order", "get of 'RX'");
    assertThat(history.checkHistory(directory, 999, 1000).violations()).hasSize(1);
    assertThat(history.checkHistory(directory, 1000, 1000).violations()).isEmpty();
  }

  @Test
  void failsOnADoubleExecution() throws IOException {
    history.addCertified(formatRegister(5, 0));
    history.addCertified(formatClaim("a"));
    history
        .addCertified(formatClaim("a"))
        .withObject("result")
        .put("fill_number", 2)
        .put("fills_remaining", 3);
    assertViolation("returned APPROVED fill_number=2", "gives APPROVED fill_number=1");
  }

  @Test
  void failsOnADoubleExecutionOfAnUnknownRequest() throws IOException {
    history.addCertified(formatRegister(5, 0));
    history.addFailed(formatClaim("a"), "unknown");
    ObjectNode result = history.addCertified(GET).withObject("result");
    assertPasses();
    result.put("fills_remaining", 4);
    assertPasses();
    result.put("fills_remaining", 3);
    assertViolation("between 0 and 1 fills");
  }

  @Test
  void failsOnAShortQuorum() throws IOException {
    ArrayNode signers = history.addCertified(GET).withArray("signers");
    assertPasses();
    signers.remove(3);
    assertViolation("has 3 signers");
    signers.add("d00-h01");
    assertViolation("two signers from one domain");
    signers.set(3, "d99-h00");
    assertViolation("not a host");
  }

  @Test
  void acceptsAddedHostsAndSmallerGroupsOnlyFromManagementRecords() throws IOException {
    ArrayNode signers = history.addCertified(GET).withArray("signers");
    signers.set(3, "added");
    assertViolation("not a host");
    ManagementRecord.Builder record = ManagementRecord.newBuilder();
    record
        .getMembershipChangeBuilder()
        .getMembershipBuilder()
        .addHostsBuilder()
        .setName("added")
        .setDomain(99);
    history.managementRecords.add(record.build());
    assertPasses();
    signers.remove(0);
    assertViolation("has 3 signers");
    record.getViewChangeBuilder().getViewBuilder().setReplicaCount(4);
    history.managementRecords.add(record.build());
    assertPasses();
  }

  @Test
  void failsOnTwoRequestsAtOnePosition() throws IOException {
    history.addCertified(GET);
    history.addCertified(GET).put("height", 1);
    assertViolation("has the position of");
  }

  @Test
  void failsWhenLogTimeDecreases() throws IOException {
    history.addCertified(GET);
    history.addCertified(GET).put("log_time_ms", 1);
    assertViolation("log time changes");
  }

  @Test
  void failsWhenARefusedRequestExecuted() throws IOException {
    history.addCertified(formatRegister(5, 0));
    history.addFailed(formatClaim("a"), "refused");
    history.addCertified(GET).withObject("result").put("fills_remaining", 4);
    assertViolation("gives FOUND fills_remaining=5");
  }

  @Test
  void anUnknownRequestCanExecuteLateButNotBeforeItWasSent() throws IOException {
    history.addCertified(formatRegister(5, 0));
    ObjectNode earlyResult = history.addCertified(GET).withObject("result");
    history.addFailed("'op':'cancel'", "unknown");
    history.nowMs += 60_000;
    history.addCertified(GET);
    history.addCertified(GET).withObject("result").put("cancelled", true);
    assertPasses();
    earlyResult.put("cancelled", true);
    assertViolation("line 2");
  }

  @Test
  void failsWhenTheEffectOfAnUnknownRequestDisappears() throws IOException {
    history.addCertified(formatRegister(5, 0));
    history.addFailed(formatClaim("a"), "unknown");
    history.addCertified(GET).withObject("result").put("fills_remaining", 4);
    history.addCertified(GET);
    assertViolation("line 4");
  }

  @Test
  void anUnknownApprovalHasOneLogTime() throws IOException {
    history.addCertified(formatRegister(5, 1000));
    history.addFailed(formatClaim("a"), "unknown");
    history.nowMs += 500;
    history.executeRequest(RecordedHistory.parseRequest(formatClaim("a")));
    history.addCertified(GET);
    history.nowMs += 900;
    history.addCertified(formatClaim("b"));
    history.nowMs += 200;
    ObjectNode late = history.addCertified(formatClaim("c"));
    assertPasses();
    late.putObject("result").put("status", "REFILL_TOO_SOON");
    assertViolation("returned REFILL_TOO_SOON");
  }

  @Test
  void findsALostWriteAmongThousandsOfUnknownRequests() throws IOException {
    history.addCertified(formatRegister(10_000, 0));
    history.addCertified(formatClaim("saved"));
    addUnknownClaims(3000);
    history.addCertified(GET).withObject("result").put("fills_remaining", 10_000);
    assertViolation("between 1 and 3001 fills");
  }

  @Test
  void reportsAnExhaustedBudgetAsUndecided() throws IOException {
    history.addCertified(formatRegister(10_000, 0));
    addUnknownClaims(200);
    history.addCertified(GET).withObject("result").put("fills_remaining", 9_900);
    history.addCertified(GET).withObject("result").put("fills_remaining", 9_901);
    CheckResult result = history.checkHistory(directory, 0, 100_000);
    assertThat(result.violations()).isEmpty();
    assertThat(result.undecided()).singleElement().asString().contains("line 203", "budget");
  }

  @Test
  void rejectsAWrongOrMissingFillReleased() throws IOException {
    history.genesis.getServiceBuilder().setRevision(PrescriptionService.UNDO_REVISION);
    history.addCertified(formatRegister(2, 0));
    history.addCertified(formatClaim("a") + ",'pharmacy':1");
    ObjectNode result =
        history
            .addCertified("'op':'reverse','claim_id':'a','claim_pharmacy':1")
            .withObject("result");
    assertPasses();
    result.put("fill_released", false);
    assertViolation("gives REVERSED fill_released=true");
    result.remove("fill_released");
    assertViolation("without fill_released");
  }

  @Test
  void rejectsAWrongOrMissingAlreadyCancelled() throws IOException {
    history.genesis.getServiceBuilder().setRevision(PrescriptionService.REVISION);
    history.addCertified(formatRegister(2, 0));
    ObjectNode first = history.addCertified(CANCEL).withObject("result");
    ObjectNode repeat = history.addCertified(CANCEL).withObject("result");
    assertPasses();
    repeat.remove("already_cancelled");
    assertViolation("line 3", "gives CANCELLED already_cancelled=true");
    first.put("already_cancelled", true);
    assertViolation("line 2", "returned CANCELLED already_cancelled=true");
  }

  @Test
  void anUnknownCancellationExplainsAlreadyCancelled() throws IOException {
    history.addCertified(formatRegister(2, 0));
    ObjectNode unknown = history.addFailed(CANCEL, "unknown");
    history.executeRequest(RecordedHistory.parseRequest(CANCEL));
    history.addCertified(CANCEL);
    assertPasses();
    history.lines.remove(unknown);
    assertViolation("returned CANCELLED already_cancelled=true");
  }

  @Test
  void alreadyCancelledFollowsTheAuditedRevision() throws IOException {
    history.revision = PrescriptionService.UNDO_REVISION;
    history.genesis.getServiceBuilder().setRevision(history.revision);
    history.addCertified(formatRegister(2, 0));
    history.addCertified(CANCEL);
    ObjectNode before = history.addCertified(CANCEL);
    history.revision = PrescriptionService.REVISION;
    ObjectNode after = history.addCertified(CANCEL);
    addServiceChange(/* logTimeMs= */ 0, "the change has expired");
    addServiceChange(before.path("log_time_ms").asLong() + 1, "");
    assertPasses();
    after.withObject("result").remove("already_cancelled");
    assertViolation("line 4", "gives CANCELLED already_cancelled=true");
    after.withObject("result").put("already_cancelled", true);
    before.withObject("result").put("already_cancelled", true);
    assertViolation("line 3", "under service revision 2");
  }

  @Test
  void rejectsAWrongTimeOfTheNextFill() throws IOException {
    history.addCertified(formatRegister(2, 500));
    history.addCertified(formatClaim("a"));
    ObjectNode result = history.addCertified(formatClaim("b")).withObject("result");
    assertPasses();
    result.put("next_fill_at_ms", result.path("next_fill_at_ms").asLong() + 1);
    assertViolation("gives REFILL_TOO_SOON next_fill_at_ms=");
  }

  @Test
  void rejectsAnUndoByAnotherClientThanTheRegistrant() throws IOException {
    history.addCertified(formatRegister(2, 0));
    ObjectNode reinstatement = history.addCertified("'op':'reinstate','pharmacy':1");
    ObjectNode reversal =
        history.addCertified("'op':'reverse','claim_id':'a','pharmacy':1,'claim_pharmacy':0");
    assertPasses();
    reversal.withObject("result").put("status", "REVERSED").put("fill_released", false);
    assertViolation("returned REVERSED", "gives FORBIDDEN");
    reinstatement.withObject("result").put("status", "REINSTATED");
    assertViolation("returned REINSTATED", "gives FORBIDDEN");
  }

  @Test
  void anUnknownReinstatementUndoesOnlyOneCancellation() throws IOException {
    history.addCertified(formatRegister(2, 0));
    ObjectNode unknown = history.addFailed("'op':'reinstate'", "unknown");
    for (String claimId : List.of("a", "b")) {
      history.addCertified("'op':'cancel'");
      history.executeRequest(RecordedHistory.parseRequest("'op':'reinstate'"));
      history.addCertified(formatClaim(claimId));
    }
    assertViolation("gives CANCELLED");
    history.lines.add(unknown);
    assertPasses();
  }

  private void addServiceChange(long logTimeMs, String error) {
    ManagementRecord.Builder record = ManagementRecord.newBuilder().setLogTimeMs(logTimeMs);
    record
        .getOperatorChangeBuilder()
        .setError(error)
        .getChangeBuilder()
        .getChangeBuilder()
        .addActionsBuilder()
        .getSetServiceBuilder()
        .setRevision(history.revision);
    history.managementRecords.add(record.build());
  }

  private void addUnknownClaims(int count) {
    for (int index = 0; index < count; index++) {
      history.addFailed(formatClaim("u" + index), "unknown");
    }
  }

  private static String formatRegister(int fills, int intervalMs) {
    return "'op':'register','patient_id':'P','drug_code':'D','quantity_per_fill':30,'valid_for_ms':1000000,"
        + "'fills':%d,'min_refill_interval_ms':%d".formatted(fills, intervalMs);
  }

  private static String formatClaim(String claimId) {
    return "'op':'authorize','quantity':30,'claim_id':'" + claimId + "'";
  }

  private void assertPasses() throws IOException {
    assertThat(history.checkHistory(directory, 0, 1_000_000)).isEqualTo(new CheckResult());
  }

  private void assertViolation(String... expectedParts) throws IOException {
    assertThat(history.checkHistory(directory, 0, 1_000_000).violations())
        .singleElement()
        .asString()
        .contains(expectedParts);
  }
}
