package io.cordon.testkit.distributed;

import io.cordon.testkit.files.JsonLine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The fields that reports use of one line of {@code metrics.jsonl}: one answer of one host. */
public record UsageSample(
    long timeMs,
    String host,
    double cpuSeconds,
    double verificationCount,
    double rssBytes,
    double peakRssBytes,
    double diskBytes) {

  public static List<UsageSample> readSamples(Path file) throws IOException {
    List<UsageSample> samples = new ArrayList<>();
    JsonLine.readLines(
        file,
        line -> {
          JsonLine metrics = line.getObject("metrics");
          samples.add(
              new UsageSample(
                  line.getLong("time_ms"),
                  line.getString("host"),
                  metrics.getDouble("process_cpu_seconds_total"),
                  metrics.getDouble("cordon_signature_verifications_total"),
                  metrics.getDouble("process_resident_memory_bytes"),
                  metrics.getDouble("process_peak_resident_memory_bytes"),
                  metrics
                      .getFields()
                      .propertyStream()
                      .filter(field -> field.getKey().matches("cordon_.*_used_bytes"))
                      .mapToDouble(field -> field.getValue().asDouble())
                      .sum()));
        });
    return samples;
  }
}
