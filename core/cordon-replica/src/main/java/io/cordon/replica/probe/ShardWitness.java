package io.cordon.replica.probe;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Batches;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.MemberStatus;
import io.cordon.protocol.proto.ShardQuery;
import io.cordon.protocol.proto.ShardStatus;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.replica.proto.Answer;
import io.cordon.replica.proto.Demand;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ProbeRequest;
import io.cordon.replica.proto.ProbedBatch;
import io.cordon.replica.proto.SignedGap;
import io.cordon.replica.proto.StopReason;
import io.cordon.replica.proto.VoteExemption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A witness's probes and handovers for one shard. */
final class ShardWitness {
  /** Why a learner would serve the group better than a member. */
  enum Delay {
    NONE,

    /** Fewer than q members are prompt, and a header of this one exceeds its margin. */
    HEADER,

    /** The same for a vote that enough other holders have cast. */
    VOTE,

    /** A report exceeds its allowance. */
    REPORT
  }

  /**
   * A member with a {@code delay}, or whose oldest item exceeds its allowance by {@code overdueMs}.
   */
  record LateMember(MemberStatus status, long overdueMs, Delay delay) {}

  private final int shard;
  private final ProbeContext context;
  private final ProbeClock clock;
  private final WitnessBudget budget;
  private final AnswerValidator validator;
  private final DiskSpaceProofValidator diskSpaceProofs;
  private final StopClaims stopClaims;

  /** By height, the batches that this host hands over without a demand on their voters. */
  private final LongFunction<@Nullable Batch> localBatches;

  /** Takes each member that has supplied a demanded item. */
  private final Consumer<Member> deliveryListener;

  /** The latest request of each requester host, until the next query. */
  private final Map<Integer, ProbeRequest> newRequests = new LinkedHashMap<>();

  private final Map<Integer, ProbeRequest> queriedRequests = new LinkedHashMap<>();
  private final Map<Long, Probe> probesByReplica = new TreeMap<>();
  private final Map<Long, Handover> handoversByReplica = new TreeMap<>();

  private long renumberedHeight;

  ShardWitness(
      int shard,
      ProbeContext context,
      ProbeClock clock,
      WitnessBudget budget,
      AnswerValidator validator,
      LongFunction<@Nullable Batch> localBatches,
      Consumer<Member> deliveryListener) {
    this.localBatches = localBatches;
    this.shard = shard;
    this.context = context;
    this.clock = clock;
    this.budget = budget;
    this.validator = validator;
    diskSpaceProofs = new DiskSpaceProofValidator(shard, context, clock);
    stopClaims = new StopClaims(shard, context, clock, budget);
    this.deliveryListener = deliveryListener;
  }

  boolean isActive() {
    return !newRequests.isEmpty()
        || !probesByReplica.isEmpty()
        || handoversByReplica.values().stream().anyMatch(Handover::isActive);
  }

  void acceptRequest(int requesterHost, ProbeRequest request) {
    newRequests.put(requesterHost, request);
    if (request.hasGap()) {
      acceptGap(requesterHost, request.getGap());
    }
  }

  /** Takes the word of a member or learner. */
  void acceptStopReason(Member copy, StopReason reason) {
    if (reason == StopReason.STOP_REASON_UNSPECIFIED || reason == StopReason.UNRECOGNIZED) {
      return;
    }
    stopClaims.recordClaim(copy, reason);
    if (probesByReplica.containsKey(copy.getReplicaId())) {
      stopClaims.queryCopies(copy);
      if (stopClaims.isShared()) {
        // Without f + 2 claims the member is still late, but stays out of purgatory.
        recordDelivery(copy);
      }
    }
  }

  void acceptAnswer(Member accused, Answer answer) {
    answer.getBatchesList().forEach(batch -> forwardBatch(accused, batch));
    if (!(probesByReplica.get(accused.getReplicaId()) instanceof Probe probe)) {
      return;
    }
    for (SignedHeader header : answer.getHeadersList()) {
      Set<Integer> requesterHosts = probe.getRequesterHosts(header.getHeader().getHeight());
      if (!requesterHosts.isEmpty()) {
        if (!validator.isValidHeader(shard, accused, header, renumberedHeight)) {
          // This host's feed can lag behind the member's.
          if (!Views.isFutureView(
              context.clusterState().getGroup(shard), header.getHeader().getView())) {
            probe.recordInvalidAnswer();
          }
          return;
        }
        recordDelivery(accused);
        probe.removeHeader(header.getHeader().getHeight());
        requesterHosts.forEach(
            host -> context.sendMessage(host, ProbeMessage.newBuilder().addRelayedHeaders(header)));
      }
    }
    for (VoteExemption exemption : answer.getVoteExemptionsList()) {
      if (probe.findBatch(exemption.getBatchDigest()) instanceof ProbedBatch batch) {
        boolean valid =
            exemption.hasMemoryProof()
                ? diskSpaceProofs.acceptProof(accused.getHost(), exemption.getMemoryProof())
                : validator.isValidExemption(batch, exemption);
        if (!valid) {
          return;
        }
        recordDelivery(accused);
        probe.removeVotes(batch::equals);
      }
    }
    if (answer.getSyncing()) {
      recordDelivery(accused);
    }
    if (answer.hasGap()) {
      acceptGap(accused.getHost(), answer.getGap());
    }
  }

  /** Returns the query whose answer {@link #applyStatus} takes. */
  ShardQuery createQuery() {
    queriedRequests.putAll(newRequests);
    newRequests.clear();
    ShardQuery.Builder query = ShardQuery.newBuilder().setShard(shard);
    Stream.concat(
            queriedRequests.values().stream().flatMap(request -> request.getBatchesList().stream()),
            probesByReplica.values().stream().flatMap(probe -> probe.listBatches().stream()))
        .map(Probe::createTallyKey)
        .distinct()
        .forEach(query::addBatches);
    handoversByReplica.values().stream()
        .flatMap(handover -> handover.prepareQuery().stream())
        .distinct()
        .forEach(query::addHeights);
    return query.addAllRootShards(diskSpaceProofs.prepareQuery()).build();
  }

  /** Sends the demands that are due, and returns the members that are late. */
  List<LateMember> applyStatus(ShardStatus status) {
    renumberedHeight = status.getRenumberedHeight();
    diskSpaceProofs.applyRoots(status.getCertifiedStateRootsList());
    handoversByReplica.keySet().removeIf(id -> context.findReplica(shard, id) == null);
    handoversByReplica.forEach((id, handover) -> advanceHandover(id, handover, status));
    // This precedes the requests, so that none can continue an item whose tally was evicted.
    for (MemberStatus member : status.getMembersList()) {
      if (probesByReplica.get(member.getMember().getReplicaId()) instanceof Probe probe) {
        if (probe.hasLoggedItem(status, member)) {
          recordDelivery(member.getMember());
        }
        probe.removeObsoleteItems(status, member);
        probe.removeExcusedItems(stopClaims.getConfirmedReason(member.getMember()));
      }
    }
    queriedRequests.forEach((host, request) -> applyRequest(host, request, status));
    queriedRequests.clear();

    // Late votes and headers harm nobody while q others answer, and a replacement only adds load.
    long delayingCount = status.getMembersList().stream().filter(this::delaysRequests).count();
    boolean blocked = status.getMembersCount() - delayingCount < status.getQuorum();
    Map<Long, Delay> delays = findDelays(status);
    List<LateMember> lateMembers = new ArrayList<>();
    Map<Long, Probe> probes = new TreeMap<>(probesByReplica);
    probesByReplica.clear();
    for (MemberStatus member : status.getMembersList()) {
      long replicaId = member.getMember().getReplicaId();
      long overdueMs =
          handoversByReplica.values().stream()
              .mapToLong(item -> item.getVoterOverdueMs(member, clock.getCrashAllowanceMs()))
              .max()
              .orElse(0);
      Delay delay = delays.getOrDefault(replicaId, Delay.NONE);
      if (probes.get(replicaId) instanceof Probe probe) {
        sendDemand(member.getMember(), probe.takeDemand());
        long extensionMs = getExtensionMs(member, status);
        long reportOverdueMs = probe.getReportOverdueMs(member, extensionMs);
        if (delay != Delay.VOTE && (reportOverdueMs > 0 || probe.delaysCertification(status))) {
          delay = Delay.REPORT;
        }
        overdueMs = Math.max(overdueMs, reportOverdueMs);
        overdueMs = Math.max(overdueMs, blocked ? probe.getReplyOverdueMs(extensionMs) : 0);
        // A complaint about a late domain's member has no effect, so the probe only relays.
        boolean redundant =
            context.clusterState().isInLateDomain(member.getMember().getHost())
                && (probe.getReportOverdueMs(member, 0) > 0 || probe.getReplyOverdueMs(0) > 0);
        if (!probe.isEmpty() && !redundant) {
          probesByReplica.put(replicaId, probe);
        }
      }
      if ((overdueMs > 0 || delay != Delay.NONE) && !member.getInGracePeriod()) {
        lateMembers.add(new LateMember(member, overdueMs, delay));
      }
    }
    return lateMembers;
  }

  /**
   * Returns the delays of votes and headers by replica id, if the other members are no quorum. A
   * vote counts only once f + 1 holders have cast it, or all but f, so that a load which slows
   * every holder substitutes none. No gap excuses them, because the group needs these members.
   */
  private Map<Long, Delay> findDelays(ShardStatus status) {
    int maxFaulty = context.getRoster().getMaxFaulty();
    long holderCount = Views.countCompleteCopies(context.clusterState().getGroup(shard));
    Set<ByteString> batchDigests =
        status.getTalliesList().stream()
            .filter(
                tally -> tally.getVoterCount() >= Math.min(maxFaulty + 1, holderCount - maxFaulty))
            .map(tally -> tally.getBatch().getBatchDigest())
            .collect(Collectors.toSet());
    Map<Long, Delay> delays = new TreeMap<>();
    int promptCount = 0;
    for (MemberStatus member : status.getMembersList()) {
      long replicaId = member.getMember().getReplicaId();
      Probe probe = probesByReplica.get(replicaId);
      if (probe != null && probe.lacksVote(batchDigests, context.host().host())) {
        delays.put(replicaId, Delay.VOTE);
      } else if (probe != null && probe.lacksHeader()) {
        delays.put(replicaId, Delay.HEADER);
      } else if (!delaysRequests(member)) {
        promptCount++;
      }
    }
    return promptCount < status.getQuorum() ? delays : Map.of();
  }

  /** A late domain's member has no lasting probe, and must not shield other late members. */
  private boolean delaysRequests(MemberStatus status) {
    Member member = status.getMember();
    return context.clusterState().isInLateDomain(member.getHost())
        || (probesByReplica.get(member.getReplicaId()) instanceof Probe probe
            && probe.getReplyOverdueMs(0) > 0);
  }

  private void applyRequest(int requesterHost, ProbeRequest request, ShardStatus status) {
    Map<MemberStatus, Demand> demands = new LinkedHashMap<>();
    for (MemberStatus member : status.getMembersList()) {
      Probe probe = getProbe(member);
      Demand demand =
          DemandRules.selectItems(
              requesterHost, request, status, member, probe, clock.getNow().round());
      if (member.getMember().getHost() != requesterHost && demand.getSerializedSize() > 0) {
        demands.put(member, demand);
      }
    }
    if (!demands.isEmpty()
        && budget.tryChargeDemands(requesterHost, demands.values())
        && request.getBatchesList().stream()
            .allMatch(batch -> Reservations.isValidBatch(context, shard, batch))) {
      demands.forEach((member, demand) -> getProbe(member).addItems(demand, requesterHost, member));
    }
  }

  private Probe getProbe(MemberStatus member) {
    return probesByReplica.computeIfAbsent(
        member.getMember().getReplicaId(), _ -> new Probe(clock));
  }

  private void acceptGap(int host, SignedGap signed) {
    long replicaId = signed.getGap().getReplicaId();
    if (context.findReplica(shard, replicaId) instanceof Member replica
        && replica.getHost() == host) {
      handoversByReplica
          .computeIfAbsent(
              replicaId, _ -> new Handover(clock, gap -> context.isValidGap(shard, gap)))
          .acceptGap(signed);
    }
  }

  private long getExtensionMs(MemberStatus member, ShardStatus status) {
    return handoversByReplica.get(member.getMember().getReplicaId()) instanceof Handover handover
        ? handover.getExtensionMs(member.getReportedHeight() >= status.getCertifiedHeight())
        : 0;
  }

  private void advanceHandover(long replicaId, Handover handover, ShardStatus status) {
    handover.applyStatus(status, replicaId);
    if (context.findReplica(shard, replicaId) instanceof Member recipient) {
      List<MemberStatus> members = new ArrayList<>(status.getMembersList());
      Collections.shuffle(members, context.host().environment().getRandom());
      handover.demandBatches(
          members,
          sizeKib -> budget.tryChargeHandover(recipient.getHost(), sizeKib),
          height -> tryRelayLocalBatch(recipient, height),
          this::sendDemand);
    }
  }

  private boolean tryRelayLocalBatch(Member recipient, long height) {
    if (!(localBatches.apply(height) instanceof Batch batch)) {
      return false;
    }
    context.sendMessage(recipient.getHost(), ProbeMessage.newBuilder().addRelayedBatches(batch));
    return true;
  }

  private void forwardBatch(Member voter, Batch batch) {
    ByteString digest = MessageDigests.hashBatch(batch);
    handoversByReplica.forEach(
        (replicaId, handover) -> {
          if (batch.getShard() == shard
              && Batches.isWithinLimits(batch)
              && handover.acceptBatch(digest)
              && context.findReplica(shard, replicaId) instanceof Member recipient) {
            recordDelivery(voter);
            context.sendMessage(
                recipient.getHost(), ProbeMessage.newBuilder().addRelayedBatches(batch));
          }
        });
  }

  /** No backlog explains an invalid answer, so later items of that probe do not count. */
  private void recordDelivery(Member member) {
    if (!(probesByReplica.get(member.getReplicaId()) instanceof Probe probe
        && probe.hasInvalidAnswer())) {
      deliveryListener.accept(member);
    }
  }

  private void sendDemand(Member accused, Demand demand) {
    for (Demand part : DemandRules.splitDemand(demand)) {
      context.sendMessage(
          accused.getHost(),
          ProbeMessage.newBuilder().addDemands(part.toBuilder().setShard(shard)));
    }
  }
}
