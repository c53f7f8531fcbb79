package io.cordon.consensus;

/**
 * When the validator expects to create its next blocks.
 *
 * @param delayMs the time until the next one; 0 if it is overdue
 * @param intervalMs the time between the later ones; 0 if the log is idle, so that a payload would
 *     leave at once
 * @param minIntervalMs the interval that the validators' processors allow, whatever the network
 *     does
 */
public record BlockForecast(long delayMs, long intervalMs, long minIntervalMs) {
  public static final BlockForecast IDLE = new BlockForecast(0, 0, 0);
}
