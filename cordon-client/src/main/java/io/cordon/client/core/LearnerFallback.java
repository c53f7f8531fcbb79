package io.cordon.client.core;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.View;
import java.util.List;
import java.util.OptionalInt;

/**
 * A group of hostile members could ignore its clients unseen. So a request that has waited long
 * also goes to learners, whose batches the members must vote for.
 */
record LearnerFallback(
    ProposerSelector proposers,
    HostHealth health,
    StateTracker tracker,
    ClientEnvironment environment) {
  private static final long FALLBACK_DELAY_MS = 1_000;
  private static final long RECENT_SEND_MS = 8_000;
  private static final int MAX_CONFIRMING_LEARNERS = 3;

  /**
   * Returns the next member or, in turn with them once the object seems to ignore this client, a
   * random learner. A learner that is returning receipts comes before both.
   */
  OptionalInt selectNextHost(PendingRequest pending, View view, long nowMs) {
    OptionalInt answering = findAnsweringLearner(view);
    if (answering.isPresent()
        && health.hasRecentReceipt(answering.getAsInt(), nowMs)
        && !pending.isTriedInPass(answering.getAsInt())) {
      return answering;
    }
    OptionalInt member = proposers.selectNextHost(view, pending::isTriedInPass, nowMs);
    long firstSendMs = pending.attempts.getFirst().firstSendMs;
    // Receipts for other requests do not excuse a group of which every member ignores this one.
    if (nowMs - firstSendMs < FALLBACK_DELAY_MS
        || (member.isPresent() && proposers.getOvertakenMs(view.getObject(), firstSendMs) >= 0)
        || (member.isPresent()
            && (pending.attempts.size() == 1 || pending.attempts.size() % 2 == 0))) {
      return member;
    }
    OptionalInt learner = selectLearner(pending, view);
    return learner.isPresent() ? learner : member;
  }

  /** Returns the last learner that returned a receipt, unless it has failed or left since. */
  OptionalInt findAnsweringLearner(View view) {
    int host = proposers.getAnsweringLearner(view.getObject());
    return host >= 0
            && !health.isSuspected(host)
            && tracker.getLearners(view.getObject()).getCompleteHostsList().contains(host)
        ? OptionalInt.of(host)
        : OptionalInt.empty();
  }

  /** Returns a learner to ask before a request is shed on the word of members that certify none. */
  OptionalInt selectConfirmingLearner(PendingRequest pending, View view, long nowMs) {
    return nowMs - proposers.getMemberAnsweredSendMs(view.getObject()) > RECENT_SEND_MS
            && pending.attempts.stream()
                    .filter(
                        attempt -> Views.findByHost(view.getMembersList(), attempt.host) == null)
                    .count()
                < MAX_CONFIRMING_LEARNERS
        ? selectLearner(pending, view)
        : OptionalInt.empty();
  }

  private OptionalInt selectLearner(PendingRequest pending, View view) {
    List<Integer> learners =
        tracker.getLearners(view.getObject()).getCompleteHostsList().stream()
            .filter(host -> !pending.isTriedInPass(host))
            .toList();
    return learners.isEmpty()
        ? OptionalInt.empty()
        : OptionalInt.of(learners.get(environment.getRandom().nextInt(learners.size())));
  }
}
