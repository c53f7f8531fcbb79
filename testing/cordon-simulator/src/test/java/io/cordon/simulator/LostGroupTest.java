package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The first 13 of an object's 40 domains turn against it at once. They hold its seven members and
 * six of its learners, which leaves seven correct copies.
 */
class LostGroupTest {
  private static final int HOSTILE_COUNT = 13;
  private static final int REPLICA_COUNT = 7;
  private static final int COPY_COUNT = 20;

  /** The limit of {@code AVAILABLE_UNDER_ATTACK}. */
  private static final long MAX_OUTAGE_MS = 15_000;

  /** The limit of P4 for a replacement. */
  private static final long MAX_REPAIR_MS = 30_000;

  private final RankedCluster cluster =
      new RankedCluster(
          RankedCluster.createBuilder(40, REPLICA_COUNT), IntStream.range(0, HOSTILE_COUNT));

  @Test
  void theObjectRecoversAfterTheyEraseTheirDisksAndStop() {
    cluster.runSteps(
        () -> {
          eraseDisksAfterWithholding();
          assertRecovery("erase and stop", /* replacesMembers= */ true);
        });
  }

  @Test
  void theObjectRecoversAfterTheyRestartWithEmptyDisks() {
    cluster.runSteps(
        () -> {
          eraseDisksAfterWithholding();
          cluster.listHostileHosts().forEach(SimulatedHost::restart);
          assertRecovery("erase and restart", /* replacesMembers= */ true);
        });
  }

  /** They keep their blocks timely, so that they are not convicted as silent. */
  @Test
  void theObjectRecoversWhileTheyWithholdEverything() {
    cluster.runSteps(
        () -> {
          cluster.callFilter = _ -> false;
          cluster.payloadEditor = Payload.Builder::clear;
          cluster.addFilter(
              (sender, _, channel, _) ->
                  !cluster.isHostile(sender) || !RankedCluster.OBJECT_CHANNELS.contains(channel));
          assertRecovery("withhold", /* replacesMembers= */ true);
        });
  }

  @Test
  void theObjectServesWhileTheyIgnoreClients() {
    cluster.runSteps(
        () -> {
          cluster.callFilter = _ -> false;
          assertRecovery("ignore clients", /* replacesMembers= */ false);
        });
  }

  /** Each receipt then needs eight endorsers that have no state. */
  @Test
  void theSevenCorrectLearnersBecomeTheGroupAndServeWithoutATransfer() {
    cluster.runSteps(
        () -> {
          cluster.blockStateTransfers();
          cluster.listHostileHosts().forEach(SimulatedHost::eraseDisk);
          cluster.waitForReceipt(MAX_OUTAGE_MS);
          cluster.assertNoFailureSince(cluster.getTimeMs());

          assertThat(cluster.listMemberDomains())
              .isEqualTo(IntStream.range(HOSTILE_COUNT, COPY_COUNT).boxed().toList())
              .isEqualTo(cluster.listHolderDomains());
        });
  }

  /** The last receipts are of batches that only the two worst-ranked correct learners have. */
  private void eraseDisksAfterWithholding() {
    Runnable removeFilter =
        cluster.addFilter(
            (_, receiver, channel, _) ->
                !RankedCluster.OBJECT_CHANNELS.contains(channel)
                    || cluster.isHostile(receiver)
                    || receiver == COPY_COUNT - 1
                    || receiver == COPY_COUNT - 2);
    cluster.waitForReceipt(2_000);
    cluster.listHostileHosts().forEach(SimulatedHost::eraseDisk);
    removeFilter.run();
  }

  /** Prints the simulated time from now to each stage of the recovery. */
  private void assertRecovery(String attack, boolean replacesMembers) {
    long startMs = cluster.getTimeMs();
    long startHeight = cluster.getHeight();
    List<Member> oldMembers = cluster.getGroup().getView().getMembersList();
    Map<String, Long> timesMs = new LinkedHashMap<>();
    Map<String, BooleanSupplier> stages = new LinkedHashMap<>();
    stages.put("receipt", () -> cluster.hasReceiptSince(startMs));
    stages.put("settled", () -> cluster.getGroup().getSettledHeight() > startHeight);
    if (replacesMembers) {
      stages.put(
          "group",
          () ->
              cluster.getGroup().getView().getMembersList().stream()
                      .filter(member -> !oldMembers.contains(member))
                      .count()
                  == REPLICA_COUNT);
      stages.put(
          "copies",
          () -> timesMs.containsKey("group") && cluster.listHolderDomains().size() >= COPY_COUNT);
    }
    while (timesMs.size() < stages.size() && cluster.getTimeMs() - startMs < MAX_REPAIR_MS) {
      cluster.simulation.runForMs(50);
      stages.forEach(
          (name, condition) -> {
            if (condition.getAsBoolean()) {
              timesMs.putIfAbsent(name, cluster.getTimeMs() - startMs);
            }
          });
    }
    System.out.printf("%s: %s ms%n", attack, timesMs);
    assertThat(timesMs).containsOnlyKeys(stages.keySet());
    assertThat(timesMs.get("receipt")).as("time until a receipt").isLessThan(MAX_OUTAGE_MS);
    cluster.assertNoFailureSince(startMs + timesMs.get("receipt"));
    System.out.printf("%s: %d failed requests%n", attack, cluster.countFailuresSince(0));
    assertThat(StagedAttack.listSanctionedHosts(cluster.simulation)).allMatch(cluster::isHostile);
  }
}
