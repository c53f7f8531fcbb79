package io.cordon.client.core;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Divides time into slots, and gives each slot of a busy shard to one holder. All clients choose
 * alike, so the shard has about one batch a round, and no request waits for a later round. See
 * journal/proposer-rotation.md.
 *
 * <p>A holder's share of the slots follows the idle time that it reports. A disagreement between
 * clients costs only further batches, which the proposers limit.
 */
final class ProposerRotation {
  /** A slot has at most about this many requests, so that it delays no other work for long. */
  private static final int MAX_SLOT_REQUESTS = 160;

  /** Slots last a power of two, so that clients with similar estimates of the rate agree. */
  private static final long MAX_SLOT_MS = 128;

  /** Each slot adds a batch. */
  private static final long MIN_SLOT_MS = 32;

  /** A suspected host keeps this much of its weight, because a slow log makes every host slow. */
  private static final double SUSPECTED_SHARE = 0.1;

  /** A host that others have overtaken by this much loses its share before a hedge shows why. */
  private static final long SUSPECTED_SILENCE_MS = 500;

  /** Each further failure halves that share, up to this many times. */
  private static final int MAX_HALVINGS = 4;

  /** A host loses its share above this multiple of the latency of the fastest third. */
  private static final double MAX_LATENCY_FACTOR = 1.5;

  private static final int LATENCY_EXPONENT = 12;
  private static final double LATENCY_STEP = 1.0 / 16;

  /** An old latency fades in this period, so that its host gets another slot. */
  private static final double LATENCY_DECAY_MS = 20_000;

  private static final long QUERY_INTERVAL_MS = 2_000;

  private static final long CLOCK_WINDOW_MS = 2_000;
  private static final long REPORT_LIFETIME_MS = 8_000;

  /** With this share of idle time added, equally saturated hosts get equal shares. */
  private static final double MIN_IDLE_SHARE = 0.05;

  private record Report(int busyPercent, long timeMs) {}

  private record Latency(MedianLatency median, long timeMs) {}

  private final HostHealth health;
  private final Map<Integer, Latency> latenciesByHost = new HashMap<>();
  private final Map<Integer, Report> reportsByHost = new HashMap<>();

  /** When each host last reported its load, or was asked for it. */
  private final Map<Integer, Long> queryTimesMsByHost = new HashMap<>();

  private long windowEndMs = Long.MIN_VALUE;

  /** The highest log time less the client's time, of this window's receipts. */
  private long windowOffsetMs;

  /** The same, of this window and the previous one. */
  private long offsetMs;

  ProposerRotation(HostHealth health) {
    this.health = health;
  }

  /** Sets the slots' clock by a receipt, because the clients' own clocks differ by over a slot. */
  void recordLogTime(long logTimeMs, long nowMs) {
    long sampleMs = logTimeMs - nowMs;
    if (nowMs >= windowEndMs) {
      offsetMs = nowMs < windowEndMs + CLOCK_WINDOW_MS ? windowOffsetMs : sampleMs;
      windowOffsetMs = sampleMs;
      windowEndMs = nowMs + CLOCK_WINDOW_MS;
    }
    windowOffsetMs = Math.max(windowOffsetMs, sampleMs);
    offsetMs = Math.max(offsetMs, sampleMs);
  }

  /** {@code busyPercent} is untrusted. */
  void recordLoad(int host, int busyPercent, long nowMs) {
    reportsByHost.put(host, new Report(Math.clamp(busyPercent, 0, 100), nowMs));
    queryTimesMsByHost.put(host, nowMs);
  }

  /** Takes the latency of a verified receipt. */
  void recordLatency(int host, long latencyMs, long nowMs) {
    MedianLatency median =
        latenciesByHost.get(host) instanceof Latency known
                && nowMs - known.timeMs() < REPORT_LIFETIME_MS
            ? known.median()
            : new MedianLatency(Math.max(1, latencyMs), LATENCY_STEP);
    median.addSample(latencyMs);
    latenciesByHost.put(host, new Latency(median, nowMs));
  }

  /** Returns one of {@code hosts} that should be asked for its load, and counts it as asked. */
  OptionalInt takeHostToQuery(List<Integer> hosts, long nowMs) {
    int host =
        Collections.min(
            hosts,
            Comparator.comparing(other -> queryTimesMsByHost.getOrDefault(other, Long.MIN_VALUE)));
    if (nowMs - QUERY_INTERVAL_MS < queryTimesMsByHost.getOrDefault(host, Long.MIN_VALUE)) {
      return OptionalInt.empty();
    }
    queryTimesMsByHost.put(host, nowMs);
    return OptionalInt.of(host);
  }

  /** Returns the start of the current slot of a shard with the given rate, in shortest slots. */
  int getSlot(int requestsPerSecond, long nowMs) {
    long slotMs =
        Long.highestOneBit(
            Math.clamp(
                MAX_SLOT_REQUESTS * 1_000L / Math.max(1, requestsPerSecond),
                MIN_SLOT_MS,
                MAX_SLOT_MS));
    return (int) (Math.floorDiv(nowMs + offsetMs, slotMs) * (slotMs / MIN_SLOT_MS));
  }

  /**
   * Returns {@code hosts} in their order of preference for one slot, by weighted rendezvous
   * hashing. Clients whose weights or lists differ a little still agree on most slots.
   */
  List<Integer> rankHosts(List<Integer> hosts, int shard, int slot, long nowMs) {
    double[] weights = hosts.stream().mapToDouble(host -> computeWeight(host, nowMs)).toArray();
    // A minority of hosts that claim to be idle gets no higher weight than a correct one.
    double maxWeight = Arrays.stream(weights).sorted().skip(weights.length / 2).min().orElse(0);
    double maxLatencyMs = MAX_LATENCY_FACTOR * computeFastLatencyMs(hosts);
    double[] scores = new double[weights.length];
    for (int index = 0; index < scores.length; index++) {
      int host = hosts.get(index);
      double draw = new SplittableRandom((long) slot << 32 | shard << 16 ^ host).nextDouble();
      // Hosts that are never tried would leave the latencies to those that claim to be idle.
      double weight =
          latenciesByHost.containsKey(host) ? Math.min(weights[index], maxWeight) : maxWeight;
      scores[index] =
          -StrictMath.log(draw)
              / weight
              / computeLatencyShare(host, maxLatencyMs, nowMs)
              / computeSuspectedShare(host);
    }
    return IntStream.range(0, scores.length)
        .boxed()
        .sorted(Comparator.comparingDouble(index -> scores[index]))
        .map(hosts::get)
        .toList();
  }

  /** Counts hosts and not receipts, so that hosts cannot raise it by attracting requests. */
  private double computeFastLatencyMs(List<Integer> hosts) {
    double[] latenciesMs =
        hosts.stream()
            .map(latenciesByHost::get)
            .filter(Objects::nonNull)
            .mapToDouble(latency -> latency.median().getMedianMs())
            .sorted()
            .toArray();
    return latenciesMs.length == 0 ? 0 : latenciesMs[latenciesMs.length / 3];
  }

  private double computeLatencyShare(int host, double maxLatencyMs, long nowMs) {
    if (!(latenciesByHost.get(host) instanceof Latency latency)) {
      return 1;
    }
    double latencyMs =
        latency.median().getMedianMs()
            * StrictMath.exp((latency.timeMs() - nowMs) / LATENCY_DECAY_MS);
    return latencyMs <= maxLatencyMs
        ? 1
        : StrictMath.pow(maxLatencyMs / latencyMs, LATENCY_EXPONENT);
  }

  private double computeSuspectedShare(int host) {
    if (health.isSuspected(host)) {
      return SUSPECTED_SHARE / (1 << Math.min(health.getFailureCount(host) - 1, MAX_HALVINGS));
    }
    return health.getSilenceMs(host) >= SUSPECTED_SILENCE_MS ? SUSPECTED_SHARE : 1;
  }

  private double computeWeight(int host, long nowMs) {
    int busyPercent =
        reportsByHost.get(host) instanceof Report report
                && nowMs - report.timeMs() < REPORT_LIFETIME_MS
            ? report.busyPercent()
            : 0;
    double idleShare = MIN_IDLE_SHARE + (100 - busyPercent) / 100.0;
    return idleShare * idleShare * idleShare;
  }
}
