package io.cordon.client.core;

import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.View;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A group of hostile members could ignore its clients unseen. So a request that has waited long
 * also goes to learners, whose batches the members must vote for.
 */
record LearnerFallback(
    ProposerSelector proposers,
    HostHealth health,
    HedgePolicy hedging,
    StateTracker tracker,
    ClientEnvironment environment) {
  private static final long FALLBACK_DELAY_MS = 1_000;

  /**
   * Returns the next member or, in turn with them once the shard seems to ignore this client, a
   * random learner. A learner that is returning receipts comes before both, except one member that
   * returns receipts too.
   */
  OptionalInt selectNextHost(PendingRequest pending, View view, long nowMs) {
    OptionalInt answering = findAnsweringLearner(view, nowMs);
    OptionalInt member = proposers.selectNextHost(view, pending::isTriedInPass, nowMs);
    if (answering.isPresent()
        && (member.isEmpty()
            || !health.isDelivering(member.getAsInt(), nowMs)
            || pending.attempts.size() > 1)
        && !pending.isTriedInPass(answering.getAsInt())) {

      return answering;
    }

    long firstSendMs = pending.attempts.getFirst().firstSendMs;
    // Receipts for other requests do not excuse a group of which every member ignores this one.
    if (nowMs - firstSendMs < Math.max(FALLBACK_DELAY_MS, hedging.getHedgeDelayMs(view, nowMs))
        || (member.isPresent() && proposers.getOvertakenMs(view.getShard(), firstSendMs) >= 0)
        || (member.isPresent()
            && (pending.attempts.size() == 1 || pending.attempts.size() % 2 == 0))) {
      return member;
    }
    OptionalInt learner = selectLearner(view, pending::isTriedInPass);
    return learner.isPresent() ? learner : member;
  }

  /** Returns the last learner that returned a receipt, unless it has failed or left since. */
  OptionalInt findAnsweringLearner(View view, long nowMs) {
    int host = proposers.getAnsweringLearner(view.getShard(), nowMs);
    return host >= 0 && !health.isSuspected(host) && listLearners(view).contains(host)
        ? OptionalInt.of(host)
        : OptionalInt.empty();
  }

  /**
   * Returns a learner to ask while at most f domains refuse the request, since they may all be
   * hostile.
   */
  OptionalInt selectConfirmingLearner(
      PendingRequest pending, View view, IntPredicate isRefusing, long nowMs) {
    long refusingCount =
        IntStream.concat(
                view.getMembersList().stream().mapToInt(Member::getHost),
                listLearners(view).stream().mapToInt(host -> host))
            .filter(isRefusing)
            .map(tracker.getRoster()::getDomainOf)
            .distinct()
            .count();
    if (refusingCount > tracker.getRoster().getMaxFaulty()) {
      return OptionalInt.empty();
    }
    IntPredicate isExcluded = isRefusing.or(pending::isTriedInPass);
    OptionalInt answering = findAnsweringLearner(view, nowMs);
    return answering.isPresent() && !isExcluded.test(answering.getAsInt())
        ? answering
        : selectLearner(view, isExcluded);
  }

  private List<Integer> listLearners(View view) {
    return tracker.getLearners(view.getShard()).getCompleteHostsList();
  }

  private OptionalInt selectLearner(View view, IntPredicate isExcluded) {
    List<Integer> learners =
        listLearners(view).stream().filter(host -> !isExcluded.test(host)).toList();
    return learners.isEmpty()
        ? OptionalInt.empty()
        : OptionalInt.of(learners.get(environment.getRandom().nextInt(learners.size())));
  }
}
