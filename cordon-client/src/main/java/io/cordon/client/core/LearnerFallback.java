package io.cordon.client.core;

import io.cordon.protocol.proto.View;
import java.util.List;
import java.util.OptionalInt;

/**
 * A group of hostile members could ignore its clients unseen. So a request that has waited long
 * also goes to learners, whose batches the members must vote for.
 */
record LearnerFallback(
    ProposerSelector proposers, StateTracker tracker, ClientEnvironment environment) {
  private static final long FALLBACK_DELAY_MS = 1_000;

  /**
   * Returns the next member or, in turn with them once the object seems to ignore this client, a
   * random learner.
   */
  OptionalInt selectNextHost(PendingRequest pending, View view, long nowMs) {
    OptionalInt member = proposers.selectNextHost(view, pending::isTriedInPass, nowMs);
    long firstSendMs = pending.attempts.getFirst().firstSendMs;
    if (nowMs - firstSendMs < FALLBACK_DELAY_MS
        || proposers.getOvertakenMs(view.getObject(), firstSendMs) >= 0
        || (member.isPresent() && pending.attempts.size() % 2 == 0)) {
      return member;
    }
    List<Integer> learners =
        tracker.getLearners(view.getObject()).getCompleteHostsList().stream()
            .filter(host -> !pending.isTriedInPass(host))
            .toList();
    return learners.isEmpty()
        ? member
        : OptionalInt.of(learners.get(environment.getRandom().nextInt(learners.size())));
  }
}
