package io.cordon.simulator;

import io.cordon.protocol.runtime.Channel;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a run prints. Without an output it prints nothing. Tracing never changes the run.
 *
 * @param channels the channels whose messages are printed
 * @param hosts if not empty, only messages from or to these hosts are printed
 * @param statusIntervalMs the interval between dumps of every host's status; 0 for none
 */
public record TraceOptions(
    @Nullable Consumer<String> output,
    Set<Channel> channels,
    Set<Integer> hosts,
    long statusIntervalMs) {
  public static final TraceOptions SILENT = new TraceOptions(null, Set.of(), Set.of(), 0);
}
