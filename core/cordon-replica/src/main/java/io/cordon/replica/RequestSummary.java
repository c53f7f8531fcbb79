package io.cordon.replica;

import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.runtime.DurationHistogram;
import java.util.Map;

/**
 * The requests that one host answered in a period, or whose reply is overdue. Each of a client's
 * attempts counts.
 *
 * @param failedCount those that the cluster refused or left without a receipt, or on which the
 *     service failed; not those that the client got wrong
 * @param refusalCounts by reason
 * @param latency from a request's arrival to its receipt
 */
public record RequestSummary(
    long durationMs,
    long requestCount,
    long failedCount,
    Map<RefusalReason, Long> refusalCounts,
    DurationHistogram latency) {}
