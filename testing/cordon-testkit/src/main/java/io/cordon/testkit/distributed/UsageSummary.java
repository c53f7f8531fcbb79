package io.cordon.testkit.distributed;

import io.cordon.testkit.report.ProcessUsage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Computes the managers' usage in a time window from scrapes, which do not fall on its ends. */
public final class UsageSummary {
  /** A host with no answer for this long is left out of the timeline. */
  private static final long MAX_SAMPLE_AGE_MS = 10_000;

  private final Collection<List<UsageSample>> series;

  public UsageSummary(List<UsageSample> samples) {
    series =
        samples.stream()
            .sorted(Comparator.comparingLong(UsageSample::timeMs))
            .collect(Collectors.groupingBy(UsageSample::host))
            .values();
  }

  public ProcessUsage computeUsage(long fromMs, long toMs) {
    List<ProcessUsage.Sample> timeline = new ArrayList<>();
    for (long timeMs = fromMs; timeMs < toMs; timeMs += 1000) {
      timeline.add(computeSample(timeMs));
    }
    return new ProcessUsage(
        Math.round(1e6 * sumIncrease(UsageSample::cpuSeconds, fromMs, toMs)),
        Math.round(sumIncrease(UsageSample::verificationCount, fromMs, toMs)),
        toMib(
            series.stream()
                .flatMap(List::stream)
                .mapToDouble(UsageSample::peakRssBytes)
                .max()
                .orElse(0)),
        timeline);
  }

  /** Interpolates linearly. A counter that decreased was reset by a restart, and counts from 0. */
  private double sumIncrease(ToDoubleFunction<UsageSample> counter, long fromMs, long toMs) {
    double total = 0;
    for (List<UsageSample> samples : series) {
      for (int index = 1; index < samples.size(); index++) {
        UsageSample before = samples.get(index - 1);
        UsageSample after = samples.get(index);
        long overlapMs = Math.min(toMs, after.timeMs()) - Math.max(fromMs, before.timeMs());
        if (overlapMs > 0) {
          double increase = counter.applyAsDouble(after) - counter.applyAsDouble(before);
          double share = (double) overlapMs / (after.timeMs() - before.timeMs());
          total += share * (increase < 0 ? counter.applyAsDouble(after) : increase);
        }
      }
    }
    return total;
  }

  private ProcessUsage.Sample computeSample(long timeMs) {
    List<UsageSample> current =
        series.stream()
            .map(samples -> findLatest(samples, timeMs))
            .filter(Objects::nonNull)
            .toList();
    DoubleSummaryStatistics rss =
        current.stream().mapToDouble(UsageSample::rssBytes).summaryStatistics();
    DoubleSummaryStatistics disk =
        current.stream().mapToDouble(UsageSample::diskBytes).summaryStatistics();
    return new ProcessUsage.Sample(
        toMib(rss.getMax()), toMib(rss.getSum()), toMib(disk.getMax()), toMib(disk.getSum()));
  }

  private static @Nullable UsageSample findLatest(List<UsageSample> samples, long timeMs) {
    return samples.reversed().stream()
        .filter(sample -> sample.timeMs() <= timeMs && timeMs - sample.timeMs() < MAX_SAMPLE_AGE_MS)
        .findFirst()
        .orElse(null);
  }

  private static double toMib(double bytes) {
    return Math.round(Math.max(0, bytes) * 10 / (1 << 20)) / 10.0;
  }
}
