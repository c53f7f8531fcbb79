package io.cordon.client.changefeed;

import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.proto.ChangeBlocks;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Keeps about a second of the link's capacity in flight, because head reads wait behind the
 * replies. It affects only the speed, never the outcome.
 */
final class DownloadPacer {
  private static final long TARGET_LATENCY_MS = 1_000;
  private static final long MIN_WINDOW_BYTES = ChangeChains.FULL_REPLY_BYTES;
  private static final long MAX_WINDOW_BYTES = 64L * ChangeChains.FULL_REPLY_BYTES;
  private static final long MIN_SILENCE_MS = 250;
  private static final long MAX_SILENCE_MS = 4_000;
  private static final int LATENCY_SAMPLE_COUNT = 15;

  private final Deque<Long> latenciesMs = new ArrayDeque<>();
  private long medianLatencyMs;
  private long windowBytes = 2 * MIN_WINDOW_BYTES;
  private long meanBlockBytes = ChangeChains.FULL_REPLY_BYTES / ChangeChains.SKIP_FACTOR;
  private boolean isWindowFull;

  /** Returns how long a host may send nothing before a further one is asked. */
  long getMaxSilenceMs() {
    return Math.clamp(2 * medianLatencyMs, MIN_SILENCE_MS, MAX_SILENCE_MS);
  }

  long estimateReplyBytes(long blockCount) {
    return Math.min(
        Math.min(blockCount, ChangeChains.SKIP_FACTOR) * meanBlockBytes,
        Math.max(meanBlockBytes, ChangeChains.FULL_REPLY_BYTES));
  }

  /** Returns whether a download may start. The window grows only after it has refused one. */
  boolean admitDownload(long pendingBytes, long replyBytes) {
    isWindowFull = pendingBytes > 0 && replyBytes > 0 && pendingBytes + replyBytes > windowBytes;
    return !isWindowFull;
  }

  /** {@code reply} has at least one block. The median keeps one slow host from slowing the rest. */
  void recordReply(ChangeBlocks reply, long latencyMs) {
    latenciesMs.addLast(latencyMs);
    if (latenciesMs.size() > LATENCY_SAMPLE_COUNT) {
      latenciesMs.removeFirst();
    }
    medianLatencyMs = latenciesMs.stream().sorted().toList().get((latenciesMs.size() - 1) / 2);
    long byteCount = reply.getSerializedSize();
    meanBlockBytes += (byteCount / reply.getBlocksCount() - meanBlockBytes) / 4;
    if (Math.min(latencyMs, medianLatencyMs) > TARGET_LATENCY_MS) {
      windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes - byteCount / 2);
    } else if (isWindowFull && latencyMs <= TARGET_LATENCY_MS) {
      windowBytes = Math.min(MAX_WINDOW_BYTES, windowBytes + byteCount);
    }
  }
}
