package io.cordon.testkit.report;

import java.util.List;

/**
 * What the managers used, adversaries excluded. CPU time and verifications cover the timed phase.
 *
 * @param samples one a second, from the start of the timed phase
 */
public record ProcessUsage(
    long cpuUs, long signatureVerifications, double maxRssMib, List<Sample> samples) {
  /** The largest and the total resident memory and disk use over the managers. */
  public record Sample(
      double maxRssMib, double totalRssMib, double maxDiskMib, double totalDiskMib) {}
}
