package io.cordon.testkit.generate;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.protocol.Quorums;
import io.cordon.testkit.files.Fault.Disk;
import io.cordon.testkit.files.InputException;
import io.cordon.testkit.files.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Writes a random schedule of honest faults in which at most f domains are impaired at any time,
 * and every fault is undone before the end.
 */
public final class FaultGenerator {
  private static final List<Disk> USABLE_DISKS =
      List.of(Disk.KEEP, Disk.EMPTY, Disk.OLD, Disk.DAMAGED);

  /**
   * The schedule's size and pace.
   *
   * @param recoveryMs how long a domain still counts as impaired after its fault is undone
   */
  public record Settings(
      int domainCount,
      int hostsPerDomain,
      double seconds,
      int meanGapMs,
      int recoveryMs,
      boolean partitions,
      long seed) {
    public Settings {
      InputException.requireAtLeast("--domains", domainCount, 4);
      InputException.requireAtLeast("--hosts-per-domain", hostsPerDomain, 1);
      InputException.requireAtLeast("--seconds", seconds, 1);
      InputException.requireAtLeast("--mean-gap-ms", meanGapMs, 2);
      InputException.requireAtLeast("--recovery-ms", recoveryMs, 0);
    }
  }

  private static final int MAX_DURATION_MS = 12_000;

  private final Settings settings;
  private final SplittableRandom random;
  private final List<ObjectNode> lines = new ArrayList<>();
  private final long[] impairedUntilMs;

  /** A write survives only while one holder keeps its disk, so disk losses must not overlap. */
  private long diskLossUntilMs;

  public FaultGenerator(Settings settings) {
    this.settings = settings;
    this.random = new SplittableRandom(settings.seed());
    this.impairedUntilMs = new long[settings.domainCount()];
  }

  /** Returns the number of lines written. */
  public int writeFaults(Path file) throws IOException {
    long endMs = (long) (settings.seconds() * 1000);
    for (long atMs = drawGapMs(); atMs < endMs - 1; atMs += drawGapMs()) {
      long nowMs = atMs;
      int[] healthy =
          IntStream.range(0, settings.domainCount())
              .filter(d -> impairedUntilMs[d] < nowMs)
              .toArray();
      if (settings.domainCount() - healthy.length < Quorums.getMaxFaulty(settings.domainCount())) {
        long durationMs = Math.min(random.nextInt(200, MAX_DURATION_MS), endMs - atMs - 1);
        addFault(healthy[random.nextInt(healthy.length)], atMs, durationMs);
      }
    }
    lines.sort(Comparator.comparingLong(line -> line.path("at_ms").asLong()));
    Files.write(file, lines.stream().map(Json::formatLine).toList());
    return lines.size();
  }

  private void addFault(int domain, long atMs, long durationMs) {
    String target =
        random.nextBoolean()
            ? "d%02d".formatted(domain)
            : "d%02d-h%02d".formatted(domain, random.nextInt(settings.hostsPerDomain()));
    impairedUntilMs[domain] = atMs + durationMs + settings.recoveryMs();
    switch (random.nextInt(settings.partitions() ? 4 : 3)) {
      case 0 -> addLine(atMs, "pause", target).put("duration_ms", durationMs);
      case 3 -> {
        addLine(atMs, "partition", target).put("one_way", random.nextInt(3) == 0);
        addLine(atMs + durationMs, "heal", target);
      }
      default -> {
        Disk disk =
            atMs <= diskLossUntilMs
                ? Disk.KEEP
                : USABLE_DISKS.get(random.nextInt(USABLE_DISKS.size()));
        if (disk != Disk.KEEP) {
          diskLossUntilMs = impairedUntilMs[domain];
        }
        addLine(atMs, "kill", target);
        addLine(atMs + durationMs, "restart", target).put("disk", Json.formatEnum(disk));
      }
    }
  }

  private ObjectNode addLine(long atMs, String action, String target) {
    ObjectNode line = Json.MAPPER.createObjectNode().put("at_ms", atMs).put("action", action);
    line.putArray("targets").add(target);
    lines.add(line);
    return line;
  }

  private long drawGapMs() {
    return random.nextLong(settings.meanGapMs() / 2, settings.meanGapMs() * 3L / 2);
  }
}
