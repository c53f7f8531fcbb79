package io.cordon.transport;

import io.cordon.protocol.runtime.Channel;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Decides when the input of one connection is processed. */
interface InboundScheduler {
  /**
   * Runs {@code task} as a later event.
   *
   * @param channel the channel of the frame, or null for input that belongs to no frame
   * @param task returns the microseconds of CPU time to charge in addition to its own
   */
  void submitTask(@Nullable Channel channel, LongSupplier task);
}
