package io.cordon.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HostSchedulerTest {
  private final VirtualLoop loop = new VirtualLoop();
  private final HostScheduler scheduler = new HostScheduler(loop, loop, /* domainCount= */ 40);

  @Test
  void higherClassesRunFirst() {
    List<TrafficClass> order = new ArrayList<>();
    for (TrafficClass trafficClass : List.of(TrafficClass.values()).reversed()) {
      scheduler.submitTask(trafficClass, 1, () -> order.add(trafficClass));
    }
    assertThat(order).isEmpty();

    loop.runForMs(1);

    assertThat(order).containsExactly(TrafficClass.values());
  }

  @Test
  void sourcesOfOneClassGetEqualTimeWhateverTheirTasksCostAndTheirConnectionCount() {
    Sender cheap = new Sender(TrafficClass.CLIENTS, 1, 200, 1);
    Sender expensive = new Sender(TrafficClass.CLIENTS, 2, 9_000, 10);

    loop.runForMs(2_000);

    assertThat(cheap.usedUs).isCloseTo(1_000_000L, withinPercentage(3));
    assertThat(expensive.usedUs).isCloseTo(1_000_000L, withinPercentage(3));
  }

  @Test
  void expensiveTaskWithinTheAllowanceCostsItsSourceNoFurtherTurn() {
    Sender other = new Sender(TrafficClass.BLOCKS, 1, 1_000, 1);
    List<Long> otherUsedUs = new ArrayList<>();
    scheduler.submitTask(TrafficClass.BLOCKS, 2, () -> scheduler.addCost(15_000));
    scheduler.submitTask(TrafficClass.BLOCKS, 2, () -> otherUsedUs.add(other.usedUs));

    loop.runForMs(50);

    assertThat(otherUsedUs).containsExactly(1_000L);
  }

  @Test
  void longTasksAreChargedInFull() {
    Sender sender = new Sender(TrafficClass.PROBES, 1, 400_000, 1);
    loop.runForMs(20_000);
    sender.usedUs = 0;

    loop.runForMs(200_000);

    // The domain's allowance is 1.5% of the core, and the excess 2%.
    assertThat(sender.usedUs).isCloseTo(7_000_000L, withinPercentage(15));
  }

  @Test
  void slowFirstTaskLeavesItsSourceTheRestOfItsBurst() {
    startFlood(13);
    scheduler.submitTask(TrafficClass.UNSOLICITED, 20, () -> loop.cpuTimeUs += 400_000);

    Sender correct = new Sender(TrafficClass.UNSOLICITED, 20, 1_000, 1);
    loop.runForMs(40);

    assertThat(correct.usedUs).isGreaterThanOrEqualTo(25_000);
  }

  @Test
  void saturatedClassDoesNotStarveALowerOne() {
    Sender higher = new Sender(TrafficClass.CLIENTS, 1, 500, 1);
    Sender lower = new Sender(TrafficClass.REPAIR, 2, 500, 1);

    loop.runForMs(600);

    assertThat(2 * lower.usedUs).isCloseTo(higher.usedUs, withinPercentage(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 40, 100})
  void unsolicitedFloodFromAThirdOfTheDomainsGetsFivePercentOfTheCore(int domainCount) {
    scheduler.setDomainCount(domainCount);
    startFlood((domainCount - 1) / 3);
    long startUs = loop.cpuTimeUs;

    loop.runForMs(10_000);

    assertThat(loop.cpuTimeUs - startUs).isBetween(400_000L, 520_000L);
  }

  @Test
  void restrictedDomainsGetAQuarterOfTheirAllowanceAndLeaveTheExcessToOthers() {
    startFlood(13);
    assertThat(scheduler.hasExcessBacklog(0)).isTrue();
    IntStream.range(0, 13).forEach(domain -> scheduler.setRestricted(domain, true));
    long startUs = loop.cpuTimeUs;

    loop.runForMs(20_000);
    // A domain's allowance is 0.225% of the core.
    assertThat(loop.cpuTimeUs - startUs).isCloseTo(13 * 45_000L / 4, withinPercentage(5));

    Sender correct = new Sender(TrafficClass.UNSOLICITED, 20, 1_000, 1);
    loop.runForMs(400);
    assertThat(correct.usedUs).isGreaterThanOrEqualTo(300_000);
  }

  @Test
  void aRestrictionDiscardsTheSavedBurst() {
    scheduler.submitTask(TrafficClass.PROBES, 1, () -> {});
    loop.runForMs(1_000);

    scheduler.setRestricted(1, true);
    Sender flooder = new Sender(TrafficClass.PROBES, 1, 1_000, 1);
    loop.runForMs(1_000);

    // A quarter of 1.5% of the core, in place of a burst of 250 ms.
    assertThat(flooder.usedUs).isBetween(3_000L, 5_000L);
  }

  @Test
  void aRestrictionSparesTheClassesOfBlocksAndGroups() {
    scheduler.setRestricted(1, true);
    Sender validator = new Sender(TrafficClass.BLOCKS, 1, 500, 3);
    loop.runForMs(2_000);
    validator.usedUs = 0;

    loop.runForMs(10_000);

    assertThat(validator.usedUs).isCloseTo(250_000L + 200_000, withinPercentage(2));
    assertThat(scheduler.hasExcessBacklog(1)).isFalse();
  }

  @Test
  void floodGetsAQuarterOfItsShareOnASaturatedHost() {
    scheduler.setSaturated(Workload.REPLICAS, true);
    startFlood(13);
    long startUs = loop.cpuTimeUs;

    loop.runForMs(10_000);

    assertThat(loop.cpuTimeUs - startUs).isBetween(100_000L, 130_000L);
  }

  @Test
  void theBurstsOfAFloodGetAQuarterOnASaturatedHost() {
    scheduler.setSaturated(Workload.REPLICAS, true);
    for (int domain = 0; domain < 13; domain++) {
      new Sender(TrafficClass.HANDSHAKES, domain, 1_000, 1);
    }

    loop.runForMs(3_000);

    // In full, the bursts of the domains and of the excess are 2,200 ms.
    assertThat(loop.cpuTimeUs).isBetween(400_000L, 600_000L);
  }

  @Test
  void domainWithinItsBurstDoesNotWaitForAFloodInItsClass() {
    startFlood(13);

    Sender correct = new Sender(TrafficClass.UNSOLICITED, 20, 1_000, 1);
    loop.runForMs(40);

    assertThat(correct.usedUs).isGreaterThanOrEqualTo(35_000);
  }

  @Test
  void validatorThatFloodsGetsItsDomainsShareAndTheExcess() {
    Sender flooder = new Sender(TrafficClass.BLOCKS, 1, 500, 3);
    loop.runForMs(2_000);
    flooder.usedUs = 0;

    loop.runForMs(10_000);

    assertThat(flooder.usedUs).isCloseTo(250_000L + 200_000, withinPercentage(2));
  }

  @Test
  void sendsThatAProbeCausesAreChargedToItsDomain() {
    List<Integer> handledIndexes = new ArrayList<>();
    IntStream.range(0, 1_000)
        .forEach(
            index ->
                scheduler.submitTask(
                    TrafficClass.PROBES,
                    1,
                    () -> {
                      handledIndexes.add(index);
                      IntStream.range(0, 9).forEach(_ -> scheduler.recordSend(0));
                    }));

    loop.runForMs(1);

    // Each costs 3 ms, and the bursts of the domain and the excess are 250 ms each.
    assertThat(handledIndexes).hasSize(2 * 84);
  }

  @Test
  void timerRunsWithinOneSliceOfABacklog() {
    Sender sender = new Sender(TrafficClass.OWN_DOMAIN, 1, 500, 100);
    List<Long> usedAtTimerUs = new ArrayList<>();
    loop.schedule(1, () -> usedAtTimerUs.add(sender.usedUs));

    loop.runForMs(100);

    assertThat(usedAtTimerUs).containsExactly(HostScheduler.SLICE_US);
  }

  @Test
  void queueDelayIsOneRoundOfTurnsHoweverLongTheBacklogLasts() {
    startFlood(13);
    assertThat(scheduler.getQueueDelayMs(TrafficClass.UNSOLICITED)).isLessThan(10);

    IntStream.range(0, 13).forEach(domain -> new Sender(TrafficClass.GROUPS, domain, 500, 10));
    loop.runForMs(1_000);

    assertThat(scheduler.getQueueDelayMs(TrafficClass.GROUPS)).isBetween(12L, 20L);
    assertThat(scheduler.getQueueDelayMs(TrafficClass.BLOCKS)).isZero();
  }

  /** Returns after the flood has used its bursts. */
  private void startFlood(int domainCount) {
    IntStream.range(0, domainCount)
        .forEach(domain -> new Sender(TrafficClass.UNSOLICITED, domain, 400, 10));
    loop.runForMs(5_000);
  }

  /** A source whose connections always have another message. */
  private final class Sender implements Runnable {
    private final TrafficClass trafficClass;
    private final long source;
    private final long costUs;
    long usedUs;

    Sender(TrafficClass trafficClass, long source, long costUs, int connectionCount) {
      this.trafficClass = trafficClass;
      this.source = source;
      this.costUs = costUs;
      for (int i = 0; i < connectionCount; i++) {
        scheduler.submitTask(trafficClass, source, this);
      }
    }

    @Override
    public void run() {
      // costUs includes the packet.
      scheduler.addCost(
          trafficClass.isOpenToAllHosts()
              ? -HostScheduler.SCATTERED_PACKET_COST_US
              : -HostScheduler.PACKET_COST_US);
      usedUs += costUs;
      loop.cpuTimeUs += costUs;
      loop.timeUs += costUs;
      scheduler.submitTask(trafficClass, source, this);
    }
  }

  private static final class VirtualLoop implements HostScheduler.Driver, Metrics {
    private record Event(long timeUs, long sequence, Runnable task) {}

    private final PriorityQueue<Event> events =
        new PriorityQueue<>(
            Comparator.comparingLong(Event::timeUs).thenComparingLong(Event::sequence));
    private long sequence;
    long timeUs;
    long cpuTimeUs;

    void runForMs(long durationMs) {
      long endUs = timeUs + durationMs * 1_000;
      while (timeUs < endUs && events.peek() instanceof Event event && event.timeUs() < endUs) {
        timeUs = Math.max(timeUs, events.remove().timeUs());
        event.task().run();
      }
      timeUs = Math.max(timeUs, endUs);
    }

    @Override
    public long getMonotonicTimeMs() {
      return timeUs / 1_000;
    }

    @Override
    public long getCpuTimeUs() {
      return cpuTimeUs;
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
      events.add(new Event(timeUs + delayMs * 1_000, sequence++, task));
    }

    @Override
    public void defer(Runnable task) {
      schedule(0, task);
    }

    @Override
    public LongConsumer registerCounter(String name, String description) {
      return _ -> {};
    }

    @Override
    public void registerGauge(String name, String description, LongSupplier value) {}
  }
}
