package io.cordon.cluster.operator;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Quarantines;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Quarantine;
import io.cordon.protocol.proto.QuarantineSlot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps the quarantines of a stolen key from stopping a shard or depleting its copies. */
record QuarantineLimits(ClusterState state) {
  /** Throws unless {@code additions} may start beside the current quarantines. */
  void checkQuarantines(List<Quarantine> additions) throws InvalidMessageException {
    Set<Integer> slotDomains = new TreeSet<>();
    state.operators.getQuarantineSlotsList().forEach(slot -> slotDomains.add(slot.getDomain()));
    additions.forEach(quarantine -> slotDomains.add(quarantine.getDomain()));
    if (slotDomains.size() > Quarantines.MAX_DOMAIN_COUNT) {
      throw new InvalidMessageException(
          "at most %d domains can have quarantined hosts, or copies that are being rebuilt after a quarantine; these would: %s",
          Quarantines.MAX_DOMAIN_COUNT,
          slotDomains.stream()
              .map(domain -> state.roster.getDomain(domain).getName())
              .collect(Collectors.joining(" ")));
    }
    BitSet newHosts = Quarantines.findHosts(state.roster, additions);
    newHosts.andNot(Quarantines.findHosts(state.roster, state.operators.getQuarantinesList()));
    if (!newHosts.isEmpty()) {
      Set<Integer> domains = findQuarantinedDomains();
      additions.forEach(quarantine -> domains.add(quarantine.getDomain()));
      checkOtherDomains(domains);
      checkRemainingCopies(newHosts);
    }
  }

  /** Gives each domain with a quarantine a slot, and notes when the last one of a domain ends. */
  void updateSlots() {
    Set<Integer> domains = findQuarantinedDomains();
    List<QuarantineSlot> slots = new ArrayList<>();
    for (QuarantineSlot slot : state.operators.getQuarantineSlotsList()) {
      if (!domains.contains(slot.getDomain()) && state.roster.isActiveDomain(slot.getDomain())) {
        slots.add(
            slot.hasReleaseMs()
                ? slot
                : slot.toBuilder().setReleaseMs(state.getActiveMs()).build());
      }
    }
    domains.forEach(domain -> slots.add(QuarantineSlot.newBuilder().setDomain(domain).build()));
    state.operators.clearQuarantineSlots().addAllQuarantineSlots(slots);
  }

  /** Without this wait, short quarantines in turn would remove copies faster than their repair. */
  void freeSlots() {
    List<QuarantineSlot> slots =
        state.operators.getQuarantineSlotsList().stream()
            .filter(
                slot ->
                    !slot.hasReleaseMs()
                        || !state.groups.stream().allMatch(group -> isRebuilt(group, slot)))
            .toList();
    if (slots.size() < state.operators.getQuarantineSlotsCount()) {
      state.operators.clearQuarantineSlots().addAllQuarantineSlots(slots);
      state.changes.markGlobalStateChanged();
    }
  }

  /**
   * After maxTransferMs, the copies that the correct domains can supply suffice, so that hostile
   * ones cannot keep a slot occupied by refusing theirs.
   */
  private boolean isRebuilt(GroupState group, QuarantineSlot slot) {
    int domainCount = state.roster.getActiveDomains().size() - findQuarantinedDomains().size();
    int requiredCount =
        state.getActiveMs() < slot.getReleaseMs() + state.timeouts.maxTransferMs
            ? Math.min(state.getCopyCount(group), domainCount)
            : Math.min(state.getUrgentCopyCount(group), domainCount - state.roster.getMaxFaulty());
    return Candidates.countCurrentCopies(group) >= requiredCount;
  }

  private void checkOtherDomains(Set<Integer> quarantinedDomains) throws InvalidMessageException {
    int objectCount = state.cluster.getObjectCount();
    int domainCount = 0;
    long capacity = 0;
    for (int domain : state.roster.getActiveDomains()) {
      long domainCapacity =
          state.roster.getActiveHosts(domain).stream()
              .filter(state::isAvailableHost)
              .mapToLong(host -> state.roster.getHost(host).getCapacity())
              .sum();
      if (domainCapacity > 0 && !quarantinedDomains.contains(domain)) {
        domainCount++;
        capacity += Math.min(domainCapacity, objectCount);
      }
    }
    int requiredDomainCount = Endorsements.getRequiredDomainCount(state.roster);
    long requiredCapacity = 0;
    for (GroupState group : state.groups) {
      int replicaCount = group.placement.getTargetCount();
      requiredDomainCount = Math.max(requiredDomainCount, replicaCount);
      requiredCapacity +=
          (long) group.getObjectCount()
              * Math.max(replicaCount, state.getRequiredHolderCount(group));
    }
    if (domainCount < requiredDomainCount) {
      throw new InvalidMessageException(
          "%d other domains would be available, expected at least %d",
          domainCount, requiredDomainCount);
    }
    if (capacity < requiredCapacity) {
      throw new InvalidMessageException(
          "the other domains would have capacity for %d copies of objects, expected at least %d",
          capacity, requiredCapacity);
    }
  }

  /** No shard may have to wait for a transfer before it has a quorum again. */
  private void checkRemainingCopies(BitSet hosts) throws InvalidMessageException {
    for (GroupState group : state.groups) {
      List<Member> holders =
          Stream.concat(
                  group.members.stream().map(member -> member.member),
                  group.candidates.stream()
                      .filter(Candidates::hasCurrentCopy)
                      .map(CandidateRecord.Builder::getMember))
              .toList();
      List<Member> remaining =
          holders.stream().filter(holder -> !hosts.get(holder.getHost())).toList();
      long domainCount = remaining.stream().map(Member::getDomain).distinct().count();
      if (remaining.size() < holders.size() && domainCount < group.getQuorum()) {
        throw new InvalidMessageException(
            "shard %d would keep %d complete copies, and its quorum is %d; name fewer hosts, or wait until 'cordon status' shows its copies",
            group.shard, domainCount, group.getQuorum());
      }
    }
  }

  private Set<Integer> findQuarantinedDomains() {
    return state.operators.getQuarantinesList().stream()
        .map(Quarantine::getDomain)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
