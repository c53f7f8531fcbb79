package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.SimulatedStateDisk;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.RefusalReason;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host whose disk has space for one copy and the reserve, but not for two copies. */
class DiskSpaceTest {
  private static final int HOST = 4;
  private static final int REQUEST_COUNT = 250;
  private static final long STATE_BYTES = REQUEST_COUNT * CounterService.FILL_BYTES;

  private final ReplicaHarness harness = new ReplicaHarness(5);

  @BeforeEach
  void createState() {
    harness.waitForJoin(HOST, 1_000);
    replaceAllValues();
    harness.runLoad(0, 10_000);
    getDisk().setCapacityBytes(STATE_BYTES * 18 / 10);
  }

  @Test
  void aHostBelowItsReserveRefusesRequestsUntilItHasSpace() {
    getDisk().setCapacityBytes(getDisk().countBytes() + (9 << 20));
    harness.cluster.runForMs(1_100);

    assertThat(harness.getReplicas(HOST).findDiskShortage()).contains("short of space");
    // The first request is admitted if the copy has an old version.
    harness.waitForReply(harness.sendIncrement(HOST));
    assertThat(harness.waitForReply(harness.sendIncrement(HOST)).getRefusal().getReason())
        .isEqualTo(RefusalReason.REFUSAL_REASON_UNAVAILABLE);
    long count = harness.incrementCounter(0);

    getDisk().setCapacityBytes(2 * STATE_BYTES);
    harness.cluster.runForMs(4_000);
    assertThat(harness.incrementCounter(HOST)).isEqualTo(count + 1);
  }

  @Test
  void aHostWhoseOldVersionsTakeItsReserveAdmitsEnoughRequestsToDeleteThem() {
    getDisk().setCapacityBytes(3 * STATE_BYTES);
    replaceAllValues();
    harness.cluster.runForMs(30_000);
    getDisk().setCapacityBytes(getDisk().countBytes() + (19 << 20));
    harness.cluster.runForMs(10_000);
    assertThat(harness.getReplicas(HOST).findDiskShortage()).isNotEmpty();

    for (int second = 0; second < 40; second++) {
      harness.sendIncrement(HOST);
      harness.cluster.runForMs(1_000);
    }
    assertThat(harness.getReplicas(HOST).findDiskShortage()).isEmpty();
  }

  @Test
  void aHostWhoseReserveIsTakenByExpiredEntriesServesAgain() {
    fillReserveWithExpiredEntries();

    for (int step = 0; step < 1_200; step++) {
      harness.sendIncrement(HOST);
      harness.cluster.runForMs(50);
    }
    assertThat(harness.getReplicas(HOST).findDiskShortage())
        .as("shortage after the expiry")
        .isEmpty();
  }

  @Test
  void requestsThatWriteLargeValuesFreeTheSpaceOfExpiredEntriesToo() {
    fillReserveWithExpiredEntries();

    for (int step = 0; step < 2_400 && isShort(); step++) {
      String payload = CounterService.FILL_PREFIX + "new " + step;
      harness.sendRequest(HOST, harness.createRequest(0, 0, payload));
      harness.cluster.runForMs(50);
    }
    assertThat(harness.getReplicas(HOST).findDiskShortage()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", CounterService.LOCK_PAYLOAD})
  void aHostWhoseReserveIsTakenByCurrentEntriesStopsAdmittingRequests(String payload) {
    for (int step = 0; step < 600; step++) {
      getDisk().setCapacityBytes(getDisk().countBytes() + (16 << 20));
      harness.sendRequest(HOST, harness.createRequest(0, 0, payload));
      harness.cluster.runForMs(100);
    }
    long count = harness.incrementCounter(0);

    for (int step = 0; step < 200; step++) {
      harness.sendRequest(HOST, harness.createRequest(0, 0, payload));
      harness.cluster.runForMs(100);
    }
    assertThat(harness.incrementCounter(0)).isEqualTo(count + 1);
  }

  @Test
  void membersWhoseChangesAllDoNotFitKeepTheirQuorum() {
    assertUnwritableMembersKeepQuorum();
  }

  @Test
  @ExpectedFailure(
      reason = "The next member's turn starts before a late resignation is committed",
      messagePattern = "members after the resignations")
  void membersWhoseResignationsAreLateKeepTheirQuorum() {
    Set<Payload> delayedPayloads = Collections.newSetFromMap(new IdentityHashMap<>());
    harness.log.filter =
        (host, payload) -> {
          if (payload.getResignedReplicaIdsCount() == 0 || !delayedPayloads.add(payload)) {
            return true;
          }
          long delayMs = 40 * harness.log.roundIntervalMs;
          harness
              .cluster
              .getScheduler()
              .scheduleMs(delayMs, () -> harness.log.submitPayload(host, payload));
          return false;
        };
    assertUnwritableMembersKeepQuorum();
  }

  private void assertUnwritableMembersKeepQuorum() {
    List<SimulatedStateDisk> disks =
        IntStream.range(0, 5).mapToObj(host -> harness.getHost(host).getStateDisk()).toList();
    disks.forEach(disk -> disk.setCapacityBytes(STATE_BYTES * 18 / 10));
    harness.cluster.runForMs(5_000);
    disks.forEach(disk -> disk.setFull(true));
    replaceAllValues();
    harness.runLoad(0, 2_000);
    disks.forEach(disk -> disk.setFull(false));

    harness.cluster.runForMs(75_000);

    assertThat(harness.group.getView().getMembersCount())
        .as("members after the resignations")
        .isEqualTo(Views.getQuorum(harness.group.getView()));
  }

  @Test
  void aStaleCopyMakesWayForItsSuccessor() {
    harness.getHost(HOST).crash();
    harness.removeMember(HOST);
    replaceAllValues();
    // The peers delete the history that the copy lacks.
    harness.runLoad(0, 25_000);

    harness.getHost(HOST).restart();
    harness.cluster.runForMs(100);
    assertRejoins();
  }

  @Test
  void aMemberWhoseChangesDoNotFitBesideItsSnapshotIsRebuilt() {
    long replicaId = harness.group.findMember(HOST).getReplicaId();
    getDisk().setFull(true);
    replaceAllValues();
    harness.runLoad(0, 2_000);
    getDisk().setFull(false);

    harness.waitUntil(() -> harness.log.resignedIds.contains(replicaId), 65_000);
    harness.runLoad(0, 3_000);
    assertRejoins();
  }

  private boolean isShort() {
    return !harness.getReplicas(HOST).findDiskShortage().isEmpty();
  }

  private void fillReserveWithExpiredEntries() {
    getDisk().setCapacityBytes(5 * STATE_BYTES);
    writeValues(CounterService.EXPIRING_FILL_PREFIX);
    harness.runLoad(0, 10_000);
    harness.cluster.runForMs(CounterService.FILL_LIFETIME_MS);
    // The host frees its garbage first.
    for (int round = 0; round < 4; round++) {
      getDisk().setCapacityBytes(getDisk().countBytes() + (26 << 20));
      harness.cluster.runForMs(10_000);
    }
    assertThat(harness.getReplicas(HOST).findDiskShortage()).isNotEmpty();
  }

  private void assertRejoins() {
    harness.group.addCandidate(HOST);
    for (int step = 0; step < 20 && harness.group.findMember(HOST) == null; step++) {
      harness.runLoad(0, 1_000);
    }
    harness.waitForJoin(HOST, 1_000);
    harness.cluster.runForMs(3_000);
    assertThat(harness.getReplicas(HOST).findDiskShortage()).isEmpty();
  }

  private void replaceAllValues() {
    writeValues(CounterService.FILL_PREFIX);
  }

  private void writeValues(String prefix) {
    for (int start = 0; start < REQUEST_COUNT; start += 10) {
      List<Long> callIds =
          IntStream.range(start, start + 10)
              .mapToObj(index -> harness.createRequest(0, 0, prefix + index))
              .map(request -> harness.sendRequest(0, request))
              .toList();
      callIds.forEach(harness::waitForCount);
      harness.cluster.runForMs(100);
    }
  }

  private SimulatedStateDisk getDisk() {
    return harness.getHost(HOST).getStateDisk();
  }
}
