package io.cordon.prescriptions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.api.Service;
import io.cordon.prescriptions.PrescriptionRequest.Authorize;
import io.cordon.prescriptions.PrescriptionRequest.Cancel;
import io.cordon.prescriptions.PrescriptionRequest.Get;
import io.cordon.prescriptions.PrescriptionRequest.History;
import io.cordon.prescriptions.PrescriptionRequest.Rebill;
import io.cordon.prescriptions.PrescriptionRequest.Register;
import io.cordon.prescriptions.PrescriptionRequest.Reinstate;
import io.cordon.prescriptions.PrescriptionRequest.Reverse;
import io.cordon.prescriptions.PrescriptionResult.Approved;
import io.cordon.prescriptions.PrescriptionResult.Claim;
import io.cordon.prescriptions.PrescriptionResult.Found;
import io.cordon.prescriptions.PrescriptionResult.HistoryPage;
import io.cordon.prescriptions.PrescriptionResult.InvalidArgument;
import io.cordon.prescriptions.PrescriptionResult.RefillTooSoon;
import io.cordon.prescriptions.PrescriptionResult.Reversed;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PrescriptionServiceTest {
  private static final String ID = "RX-1";

  private Service service = ServiceLoader.load(Service.class).findFirst().orElseThrow();
  private InMemoryContext context = new InMemoryContext();

  @Test
  void registersOnceAndReturnsTheOriginalTerms() {
    Register terms = new Register(ID, "P-1", "D-1", 30, 3, 10, 1000);
    assertStatus(terms, Status.REGISTERED);
    assertStatus(new Register(ID, "P-2", "D-2", 1, 1, 0, 1), Status.ALREADY_EXISTS);
    assertThat(executeRequest(new Get(ID)))
        .isEqualTo(new Found(terms, context.logTimeMs + 1000, 3, false));
  }

  @Test
  void answersNotFoundForAnUnknownPrescriptionAndStoresNothing() {
    assertStatus(createClaim("a"), Status.NOT_FOUND);
    assertStatus(new Reverse(ID, "a"), Status.NOT_FOUND);
    assertStatus(new Rebill(ID, "a", "b", 1), Status.NOT_FOUND);
    assertStatus(new Cancel(ID), Status.NOT_FOUND);
    assertStatus(new Get(ID), Status.NOT_FOUND);
    assertThat(context.writeCount).isZero();
  }

  @Test
  void approvesUpToTheQuantityAndTheNumberOfFills() {
    registerPrescription(2, 0, 1000);
    assertStatus(new Authorize(ID, "a", 31), Status.QUANTITY_EXCEEDED);
    assertThat(executeRequest(createClaim("a"))).isEqualTo(new Approved(1, 1));
    assertThat(executeRequest(createClaim("b"))).isEqualTo(new Approved(2, 0));
    assertStatus(createClaim("c"), Status.NO_FILLS_LEFT);
  }

  @Test
  void repeatsTheOriginalApprovalEvenAfterCancellationAndExpiry() {
    registerPrescription(3, 0, 1000);
    assertStatus(createClaim("a"), Status.APPROVED);
    assertStatus(createClaim("b"), Status.APPROVED);
    assertStatus(new Cancel(ID), Status.CANCELLED);
    context.logTimeMs += 1000;
    int writeCount = context.writeCount;
    assertThat(executeRequest(createClaim("a"))).isEqualTo(new Approved(1, 2));
    assertThat(context.writeCount).isEqualTo(writeCount);
  }

  @Test
  void aRepeatedClaimWithAnotherQuantityIsAConflictAndChangesNothing() {
    registerPrescription(3, 0, 1000);
    assertStatus(createClaim("a"), Status.APPROVED);
    assertStatus(createClaim("b"), Status.APPROVED);
    int writeCount = context.writeCount;
    for (int quantity : List.of(29, 9000)) {
      assertStatus(new Authorize(ID, "a", quantity), Status.CLAIM_CONFLICT);
      assertStatus(new Rebill(ID, "b", "a", quantity), Status.CLAIM_CONFLICT);
    }
    assertThat(context.writeCount).isEqualTo(writeCount);
  }

  @Test
  void historyShowsAPharmacyItsOwnClaimsAndTheRegistrantAndAuditorsAll() {
    assertStatus(new History(ID, 0), Status.NOT_FOUND);
    registerPrescription(3, 0, 1000);
    long startMs = context.logTimeMs;
    context.callerId = 2;
    assertStatus(createClaim("a"), Status.APPROVED);
    context.logTimeMs += 5;
    assertStatus(new Rebill(ID, "a", "b", 20), Status.APPROVED);
    assertStatus(new Rebill(ID, "x", "y", 31), Status.QUANTITY_EXCEEDED);
    context.callerId = 3;
    assertStatus(new Reverse(ID, "a"), Status.REVERSED);
    List<Claim> claims =
        List.of(
            new Claim(2, "a", 30, startMs, true, startMs + 5),
            new Claim(2, "b", 20, startMs + 5, false, 0),
            new Claim(3, "a", 0, 0, true, startMs + 5));
    assertThat(executeRequest(new History(ID, 0)))
        .isEqualTo(new HistoryPage(claims.subList(2, 3), 1, 0));
    context.callerId = 1;
    assertThat(executeRequest(new History(ID, 0))).isEqualTo(new HistoryPage(claims, 1, 0));
    context.callerId = 4;
    context.roles = Set.of("audit");
    assertThat(executeRequest(new History(ID, 0))).isEqualTo(new HistoryPage(claims, 1, 0));
    context.roles = Set.of("backup");
    assertStatus(new History(ID, 0), Status.FORBIDDEN);
  }

  @Test
  void pagesListEveryClaimOnceInOrder() {
    registerPrescription(1000, 0, 1000);
    List<String> expectedIds = new ArrayList<>();
    while (expectedIds.size() <= 3 * ClaimHistory.CLAIMS_PER_PAGE) {
      List<String> ids =
          IntStream.range(0, 3).mapToObj(index -> "c" + (expectedIds.size() + index)).toList();
      assertStatus(createClaim(ids.get(0)), Status.APPROVED);
      assertStatus(new Rebill(ID, ids.get(1), ids.get(2), 1), Status.APPROVED);
      expectedIds.addAll(ids);
      List<HistoryPage> pages =
          IntStream.range(0, 5)
              .mapToObj(page -> (HistoryPage) executeRequest(new History(ID, page)))
              .toList();
      assertThat(pages.stream().flatMap(page -> page.claims().stream()).map(Claim::claimId))
          .containsExactlyElementsOf(expectedIds);
      assertThat(pages.stream().filter(page -> !page.claims().isEmpty()))
          .hasSize(pages.getFirst().pageCount());
    }
  }

  @Test
  void aClaimOfRevisionZeroStaysValidButIsUnlisted() {
    registerPrescription(3, 0, 1000);
    service.findRevision(0).orElseThrow().execute(context, createClaim("a").encode().payload());
    assertThat(executeRequest(createClaim("a"))).isEqualTo(new Approved(1, 2));
    assertStatus(new Authorize(ID, "a", 9000), Status.CLAIM_CONFLICT);
    assertStatus(createClaim("b"), Status.APPROVED);
    assertThat(executeRequest(new History(ID, 0)))
        .isEqualTo(
            new HistoryPage(List.of(new Claim(1, "b", 30, context.logTimeMs, false, 0)), 1, 1));

    context.logTimeMs += 1000 + PrescriptionService.DEFAULT_RETENTION_MS;
    registerPrescription(1, 0, 1000);
    assertStatus(createClaim("c"), Status.APPROVED);
    assertStatus(createClaim("a"), Status.NO_FILLS_LEFT);
  }

  @Test
  void allowsARefillExactlyWhenTheIntervalHasPassed() {
    registerPrescription(3, 100, 1000);
    assertStatus(createClaim("a"), Status.APPROVED);
    context.logTimeMs += 99;
    assertStatus(createClaim("b"), Status.REFILL_TOO_SOON);
    context.logTimeMs += 1;
    assertStatus(createClaim("b"), Status.APPROVED);
  }

  @Test
  void onlyReversingTheLatestFillLiftsTheRefillInterval() {
    registerPrescription(3, 100, 1000);
    assertStatus(createClaim("a"), Status.APPROVED);
    context.logTimeMs += 100;
    assertStatus(createClaim("b"), Status.APPROVED);
    assertStatus(new Reverse(ID, "a"), Status.REVERSED);
    assertStatus(createClaim("c"), Status.REFILL_TOO_SOON);
    assertStatus(new Reverse(ID, "b"), Status.REVERSED);
    assertThat(executeRequest(createClaim("c"))).isEqualTo(new Approved(1, 2));
  }

  @Test
  void expiresExactlyAtTheEndOfItsValidity() {
    registerPrescription(3, 0, 1000);
    context.logTimeMs += 999;
    assertStatus(createClaim("a"), Status.APPROVED);
    context.logTimeMs += 1;
    assertStatus(createClaim("b"), Status.EXPIRED);
  }

  @Test
  void deletesTheRecordAndItsClaimsAfterTheRetentionTime() {
    context.settings.put(PrescriptionService.RETENTION_SETTING, "500");
    registerPrescription(3, 0, 1000);
    assertStatus(new Reverse(ID, "a"), Status.REVERSED);
    context.logTimeMs += 1499;
    assertStatus(new Get(ID), Status.FOUND);
    context.logTimeMs += 1;
    assertThat(context.countStoredBytes()).isZero();
    registerPrescription(3, 0, 1000);
    assertStatus(createClaim("a"), Status.APPROVED);
  }

  @Test
  void aRaisedRetentionAppliesToAnExistingRecord() {
    context.settings.put(PrescriptionService.RETENTION_SETTING, "500");
    registerPrescription(3, 0, 1000);
    context.settings.put(PrescriptionService.RETENTION_SETTING, "5000");
    context.logTimeMs += 5999;
    assertStatus(new Get(ID), Status.FOUND);
  }

  @Test
  void aReversalReturnsTheFillOnce() {
    registerPrescription(1, 0, 1000);
    assertStatus(createClaim("a"), Status.APPROVED);
    assertStatus(new Reverse(ID, "a"), Status.REVERSED);
    assertStatus(createClaim("a"), Status.CLAIM_REVERSED);
    assertStatus(createClaim("b"), Status.APPROVED);
    assertStatus(new Reverse(ID, "a"), Status.REVERSED);
    assertStatus(createClaim("c"), Status.NO_FILLS_LEFT);
  }

  @Test
  void remembersAReversalThatOvertakesItsClaim() {
    registerPrescription(1, 0, 1000);
    assertStatus(new Reverse(ID, "a"), Status.REVERSED);
    assertStatus(createClaim("a"), Status.CLAIM_REVERSED);
    assertThat(executeRequest(createClaim("b"))).isEqualTo(new Approved(1, 0));
  }

  @Test
  void claimIdsBelongToTheirPharmacy() {
    registerPrescription(2, 0, 1000);
    assertStatus(createClaim("a"), Status.APPROVED);
    context.callerId = 2;
    assertStatus(new Reverse(ID, "a"), Status.REVERSED);
    context.callerId = 3;
    assertThat(executeRequest(createClaim("a"))).isEqualTo(new Approved(2, 0));
    context.callerId = 1;
    assertThat(executeRequest(createClaim("a"))).isEqualTo(new Approved(1, 1));
  }

  @Test
  void aRebillReplacesTheClaimOrChangesNothing() {
    registerPrescription(1, 100, 1000);
    assertStatus(createClaim("a"), Status.APPROVED);
    int writeCount = context.writeCount;
    assertStatus(new Rebill(ID, "a", "b", 31), Status.QUANTITY_EXCEEDED);
    assertThat(context.writeCount).isEqualTo(writeCount);
    assertThat(executeRequest(new Rebill(ID, "a", "b", 20))).isEqualTo(new Approved(1, 0));
    assertThat(executeRequest(new Rebill(ID, "a", "b", 20))).isEqualTo(new Approved(1, 0));
    assertStatus(createClaim("a"), Status.CLAIM_REVERSED);
    assertThat(executeRequest(new Rebill(ID, "b", "b", 20)))
        .isEqualTo(new InvalidArgument(Field.NEW_CLAIM_ID));
  }

  @Test
  void onlyTheRegisteringClientCancels() {
    registerPrescription(2, 0, 1000);
    context.callerId = 2;
    assertStatus(new Cancel(ID), Status.FORBIDDEN);
    assertStatus(createClaim("a"), Status.APPROVED);
    context.callerId = 1;
    assertStatus(new Cancel(ID), Status.CANCELLED);
    assertStatus(createClaim("b"), Status.CANCELLED);
  }

  @Test
  void onlyTheRegistrantReinstatesAndEarlierFillsStayUsed() {
    assertStatus(new Reinstate(ID), Status.NOT_FOUND);
    registerPrescription(2, 0, 1000);
    assertStatus(createClaim("a"), Status.APPROVED);
    assertStatus(new Cancel(ID), Status.CANCELLED);
    context.callerId = 2;
    assertStatus(new Reinstate(ID), Status.FORBIDDEN);
    assertStatus(createClaim("b"), Status.CANCELLED);
    context.callerId = 1;
    assertStatus(new Reinstate(ID), Status.REINSTATED);
    assertStatus(new Reinstate(ID), Status.REINSTATED);
    assertThat(executeRequest(createClaim("b"))).isEqualTo(new Approved(2, 0));
    context.roles = Set.of("dispense");
    assertStatus(new Reinstate(ID), Status.FORBIDDEN);
  }

  @Test
  void onlyTheRegistrantReversesTheClaimOfAnotherPharmacy() {
    registerPrescription(1, 0, 1000);
    Reverse reversal = new Reverse(ID, "a", OptionalLong.of(2));
    context.callerId = 2;
    assertStatus(createClaim("a"), Status.APPROVED);
    context.callerId = 3;
    assertStatus(reversal, Status.FORBIDDEN);
    context.callerId = 1;
    context.roles = Set.of("dispense");
    assertStatus(reversal, Status.FORBIDDEN);
    assertThat(executeRequest(new Reverse(ID, "a"))).isEqualTo(new Reversed(false));
    context.roles = Set.of("register");
    assertThat(executeRequest(reversal)).isEqualTo(new Reversed(true));
    context.callerId = 2;
    context.roles = Set.of("dispense");
    assertThat(executeRequest(reversal)).isEqualTo(new Reversed(false));
    assertStatus(createClaim("a"), Status.CLAIM_REVERSED);
    assertStatus(createClaim("b"), Status.APPROVED);
  }

  @Test
  void anEarlyRefillNamesTheFirstTimeAtWhichItIsApproved() {
    registerPrescription(2, 100, 1000);
    assertStatus(createClaim("a"), Status.APPROVED);
    context.logTimeMs += 99;
    assertThat(executeRequest(createClaim("b")))
        .isEqualTo(new RefillTooSoon(context.logTimeMs + 1));
    context.logTimeMs++;
    assertStatus(createClaim("b"), Status.APPROVED);
  }

  @Test
  void enforcesRoles() {
    context.roles = Set.of("register");
    registerPrescription(2, 0, 1000);
    assertStatus(createClaim("a"), Status.FORBIDDEN);
    assertStatus(new Reverse(ID, "a"), Status.FORBIDDEN);
    assertStatus(new Rebill(ID, "a", "b", 1), Status.FORBIDDEN);
    assertStatus(new Get(ID), Status.FOUND);
    context.roles = Set.of("dispense");
    assertStatus(new Register("RX-2", "P", "D", 1, 1, 0, 1), Status.FORBIDDEN);
    assertStatus(new Cancel(ID), Status.FORBIDDEN);
    assertStatus(createClaim("a"), Status.APPROVED);
    context.roles = Set.of("audit");
    assertStatus(new Get(ID), Status.FORBIDDEN);
  }

  @Test
  void rejectsAPrescriptionSentToAnotherObject() {
    context.objectCount = 300;
    context.objectIndex = 14;
    assertThat(executeRequest(new Get(ID))).isEqualTo(new InvalidArgument(Field.PRESCRIPTION_ID));
    context.objectIndex = 15;
    assertStatus(new Get(ID), Status.NOT_FOUND);
  }

  @Test
  void theLargestDurationsDoNotOverflow() {
    registerPrescription(Integer.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
    assertThat(executeRequest(createClaim("a"))).isEqualTo(new Approved(1, Integer.MAX_VALUE - 1));
    context.logTimeMs *= 2;
    assertStatus(createClaim("b"), Status.REFILL_TOO_SOON);
  }

  @Test
  void boundsClaimsButStillReversesAnApprovedOne() {
    registerPrescription(5, 0, 1000);
    for (int index = 1; index < PrescriptionService.MAX_CLAIMS_PER_PRESCRIPTION; index++) {
      assertStatus(new Reverse(ID, "r" + index), Status.REVERSED);
    }
    assertStatus(createClaim("a"), Status.APPROVED);
    assertStatus(createClaim("b"), Status.CLAIM_LIMIT_REACHED);
    assertStatus(new Reverse(ID, "b"), Status.CLAIM_LIMIT_REACHED);
    assertStatus(new Reverse(ID, "a"), Status.REVERSED);
  }

  @Test
  void storesATypicalPrescriptionWithFourClaimsIn300Bytes() {
    storeTypicalPrescription();
    InMemoryContext adjacent = context;
    context = new InMemoryContext();
    service = service.findRevision(3).orElseThrow();
    storeTypicalPrescription();

    assertThat(context.countStoredBytes()).isLessThanOrEqualTo(300);
    // A state has only the hash of a key, so the marker of an adjacent key takes no space.
    assertThat(adjacent.listValueSizes()).isEqualTo(context.listValueSizes());
  }

  private void storeTypicalPrescription() {
    String id = "RX-0099999999";
    context.callerId = 8999;
    assertStatus(
        new Register(id, "PT-0099999999", "00093-7146-56", 90, 4, 0, 31_536_000_000L),
        Status.REGISTERED);
    for (int index = 0; index < 4; index++) {
      assertStatus(new Authorize(id, "C-1234567" + index, 90), Status.APPROVED);
    }
  }

  @Test
  void validatesItsSettings() {
    service.validateSettings(Map.of("record_retention_ms", "0"));
    assertThatThrownBy(() -> service.validateSettings(Map.of("record_retention_ms", "-1")))
        .hasMessageContaining("record_retention_ms");
    assertThatThrownBy(() -> service.validateSettings(Map.of("retention", "1")))
        .hasMessageContaining("'retention'");
  }

  private void registerPrescription(int fills, long intervalMs, long validForMs) {
    assertStatus(
        new Register(ID, "P-1", "D-1", 30, fills, intervalMs, validForMs), Status.REGISTERED);
  }

  private static Authorize createClaim(String claimId) {
    return new Authorize(ID, claimId, 30);
  }

  private void assertStatus(PrescriptionRequest request, Status expected) {
    assertThat(executeRequest(request).getStatus()).isEqualTo(expected);
  }

  private PrescriptionResult executeRequest(PrescriptionRequest request) {
    return PrescriptionResult.decode(service.execute(context, request.encode().payload()));
  }
}
