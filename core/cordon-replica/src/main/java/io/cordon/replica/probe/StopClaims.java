package io.cordon.replica.probe;

import io.cordon.protocol.FrozenShards;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.replica.proto.Demand;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.StopReason;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the copies of one shard have told a witness about a failure of its service.
 *
 * <p>No correct member of a failed shard can answer a demand, and a hostile copy can still have one
 * sent. Hostile members can claim a failure too. So a claim exempts its member only if f + 2
 * domains make it, which one faulty host and all hostile domains together cannot.
 */
final class StopClaims {
  private static final long QUERY_INTERVAL_MS = 1_000;

  private record Claim(StopReason reason, ProbeClock.Instant time) {}

  private final int shard;
  private final ProbeContext context;
  private final ProbeClock clock;
  private final WitnessBudget budget;
  private final Map<Integer, Claim> claimsByDomain = new TreeMap<>();
  private long nextQueryMs = Long.MIN_VALUE;

  StopClaims(int shard, ProbeContext context, ProbeClock clock, WitnessBudget budget) {
    this.shard = shard;
    this.context = context;
    this.clock = clock;
    this.budget = budget;
  }

  /** Takes the claim of a member or learner. */
  void recordClaim(Member copy, StopReason reason) {
    claimsByDomain.put(copy.getDomain(), new Claim(reason, clock.getNow()));
  }

  /** Asks all other copies whether they share the claim of the probed member {@code claimant}. */
  void queryCopies(Member claimant) {
    if (context.getNowMs() < nextQueryMs || !budget.tryChargeStopQuery(claimant.getHost())) {
      return;
    }
    nextQueryMs = context.getNowMs() + QUERY_INTERVAL_MS;
    Group group = context.clusterState().getGroup(shard);
    Demand query = Demand.newBuilder().setShard(shard).setAsksStopReason(true).build();
    Stream.concat(group.getView().getMembersList().stream(), group.getCandidatesList().stream())
        .filter(copy -> copy.getHost() != claimant.getHost())
        .forEach(
            copy ->
                context.sendMessage(copy.getHost(), ProbeMessage.newBuilder().addDemands(query)));
  }

  /** Returns whether several domains have stopped, so that no single host is likely the cause. */
  boolean isShared() {
    deleteExpiredClaims();
    return claimsByDomain.size() > 1;
  }

  /** Returns the reason for which {@code member} is exempt, or STOP_REASON_UNSPECIFIED. */
  StopReason getConfirmedReason(Member member) {
    deleteExpiredClaims();
    int requiredCount = context.getRoster().getMaxFaulty() + 2;
    if (claimsByDomain.size() < requiredCount
        || !(claimsByDomain.get(member.getDomain()) instanceof Claim own)) {
      return FrozenShards.isFrozen(context.clusterState().getGlobalState(), shard)
          ? StopReason.STOP_REASON_SIGNING_SUSPENDED
          : StopReason.STOP_REASON_UNSPECIFIED;
    }
    long sameReasonCount =
        claimsByDomain.values().stream().filter(claim -> claim.reason() == own.reason()).count();
    return sameReasonCount >= requiredCount
        ? own.reason()
        : StopReason.STOP_REASON_SIGNING_SUSPENDED;
  }

  private void deleteExpiredClaims() {
    claimsByDomain.values().removeIf(claim -> clock.hasTimedOut(claim.time()));
  }
}
