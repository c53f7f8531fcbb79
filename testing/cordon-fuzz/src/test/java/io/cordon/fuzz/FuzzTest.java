package io.cordon.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first seeds of every target. {@code bin/cordon-fuzz} runs more. */
class FuzzTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "PEERS, 4, consensus catch_up replica transfer evidence history payload",
    "DOMAIN, 4, failover feed submission",
    "CLIENTS, 2, client reply",
    "PAYLOADS, 100, payload epoch_changed",
    "RECORDS, 1000, accepted rejected",
    "EVIDENCE, 3000, accepted rejected",
    "STATE, 10000, accepted rejected",
    "STORAGE, 200, accepted rejected",
    "ARCHIVE, 1000, accepted rejected verify_rejected",
    "FRAMING, 10000, accepted rejected hello_rejected",
    "SERVICE, 3000, accepted rejected result_rejected",
    "JSON, 10000, accepted rejected"
  })
  void mutantsReachTheTargetAndBreakNothing(Target target, int caseCount, String expectedEvents)
      throws Exception {
    runTarget(target, caseCount, expectedEvents);
  }

  @Test
  void theJavaAndJavaScriptVerifiersAgree() throws Exception {
    assumeTrue(
        JavaScriptVerifier.isInstalled() || System.getenv("CORDON_REQUIRE_TOOLS") != null,
        "verifier/node_modules is missing");
    runTarget(Target.VERIFIERS, 5_000, "accepted block_accepted block_B2 F1 F2 R8 R11 L1 X5");
  }

  private static void runTarget(Target target, int caseCount, String expectedEvents)
      throws Exception {
    FuzzRun run = new FuzzRun(target);
    run.runSeeds(0, caseCount, Long.MAX_VALUE, 4);
    for (FuzzRun.Finding finding : run.findings.values()) {
      throw new AssertionError(
          "bin/cordon-fuzz --targets %s --first-seed %d --cases 1"
              .formatted(target, finding.seed()),
          finding.cause());
    }
    assertThat(run.counts).containsKeys(expectedEvents.split(" "));
  }
}
