package io.cordon.node;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Vote;
import io.cordon.protocol.runtime.Environment;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Limits how often a host sends votes and reports to its validator. A packet costs the validator
 * more than the votes in it, and they leave it only once a round, so they are sent just before its
 * next block. A submission after a pause, and one with any other item, is sent at once.
 */
final class SubmissionBuffer {
  static final int MAX_BUFFERED_BYTES = 32 << 10;

  private static final int MIN_MARGIN_MS = 7;
  private static final int MAX_MARGIN_MS = 15;

  private static final int PAUSE_ROUNDS = 3;
  private static final long NO_TIMER = Long.MAX_VALUE;

  private final Environment environment;
  private final long intervalMs;
  private final LongSupplier logTimeMs;
  private final LongPredicate isPlaced;
  private final Consumer<ByteString> sender;
  private final Payload.Builder buffered = Payload.newBuilder();
  private int bufferedBytes;
  private long lastSendMs = Long.MIN_VALUE / 2;
  private long timerDueMs = NO_TIMER;
  private long roundMs;
  private long deadlineMs;

  /** {@code intervalMs} separates the submissions while the validator has no forecast. */
  SubmissionBuffer(
      Environment environment,
      long intervalMs,
      LongSupplier logTimeMs,
      LongPredicate isPlaced,
      Consumer<ByteString> sender) {
    this.environment = environment;
    this.intervalMs = intervalMs;
    this.logTimeMs = logTimeMs;
    this.isPlaced = isPlaced;
    this.sender = sender;
  }

  /** Takes the validator's forecast of its blocks. An interval of 0 means that it has none. */
  void setBlockTimes(long blockDelayMs, long blockIntervalMs) {
    long nowMs = environment.getMonotonicTimeMs();
    roundMs = Math.max(0, blockIntervalMs);
    deadlineMs = nowMs + Math.max(0, Math.min(blockDelayMs, roundMs) - computeMarginMs(roundMs));
    if (bufferedBytes > 0) {
      scheduleSend(getSendDelayMs());
    }
  }

  /**
   * Covers the round trip of the forecast and the submission. Rounds are long where machines are
   * slow, and there one such round trip in ten takes 15 ms. See journal/round-cost.md.
   */
  static long computeMarginMs(long roundMs) {
    return Math.clamp(roundMs / 4, MIN_MARGIN_MS, MAX_MARGIN_MS);
  }

  /** Returns the time until the next regular submission. */
  long getSendDelayMs() {
    long nowMs = environment.getMonotonicTimeMs();
    if (roundMs == 0) {
      return Math.max(0, lastSendMs + intervalMs - nowMs);
    }
    return Math.floorMod(deadlineMs - nowMs, roundMs);
  }

  void addPayload(Payload payload) {
    buffered.mergeFrom(payload);
    bufferedBytes += payload.getSerializedSize();
    long idleMs = environment.getMonotonicTimeMs() - lastSendMs;
    if (idleMs >= Math.max(intervalMs, PAUSE_ROUNDS * roundMs)
        || bufferedBytes >= MAX_BUFFERED_BYTES
        || isUrgent(payload)) {
      sendBuffered();
    } else {
      scheduleSend(getSendDelayMs());
    }
  }

  /** A timer only ever moves earlier, so a series of forecasts cannot postpone a vote. */
  private void scheduleSend(long delayMs) {
    long dueMs = environment.getMonotonicTimeMs() + delayMs;
    if (dueMs < timerDueMs) {
      timerDueMs = dueMs;
      environment.schedule(
          delayMs,
          () -> {
            if (dueMs == timerDueMs) {
              sendBuffered();
            }
          });
    }
  }

  private static boolean isUrgent(Payload payload) {
    return payload.toBuilder()
            .clearVotes()
            .clearBundles()
            .clearCheckpointReports()
            .build()
            .getSerializedSize()
        > 0;
  }

  /** Drops expired votes and those of removed replicas, because their batches may be deleted. */
  ByteString encodeWithoutStaleVotes(Payload payload) {
    Payload.Builder filtered = payload.toBuilder().clearVotes();
    for (Vote vote : payload.getVotesList()) {
      if (vote.getExpiryMs() >= logTimeMs.getAsLong()
          && (Endorsements.isEndorserId(vote.getReplicaId())
              || isPlaced.test(vote.getReplicaId()))) {
        filtered.addVotes(vote);
      }
    }
    return filtered.build().toByteString();
  }

  private void sendBuffered() {
    ByteString encoding = encodeWithoutStaleVotes(buffered.build());
    buffered.clear();
    bufferedBytes = 0;
    timerDueMs = NO_TIMER;
    if (!encoding.isEmpty()) {
      sender.accept(encoding);
      lastSendMs = environment.getMonotonicTimeMs();
    }
  }
}
