package io.cordon.adversary;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.consensus.proto.BlockContent;
import io.cordon.consensus.proto.EncodedBlock;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.BlockHeader;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedBlockHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.replica.probe.WitnessSelection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * What one behavior is constructed with.
 *
 * @param host the real context; what is sent through it bypasses all behaviors
 * @param floodIntervalMs the interval between two bursts of a flood
 * @param enabled whether the behavior acts now; {@link MixedBehavior} changes it over time
 */
record AttackContext(
    String behaviorName,
    HostContext host,
    Coalition coalition,
    AttackCounters counters,
    Observations observations,
    long floodIntervalMs,
    BooleanSupplier enabled) {

  private static final long DOMAIN_SUBMISSION_INTERVAL_MS = 200;
  private static final long ROUND_POLL_INTERVAL_MS = 20;

  /** Returns a context that is enabled while this one is and {@code condition} holds. */
  AttackContext deriveContext(String name, BooleanSupplier condition) {
    BooleanSupplier both = () -> enabled.getAsBoolean() && condition.getAsBoolean();
    return new AttackContext(name, host, coalition, counters, observations, floodIntervalMs, both);
  }

  /** Adds to this behavior's counter {@code action}, a name in snake case. */
  void countAction(String action, long count) {
    if (count > 0) {
      counters.addCount(behaviorName + "." + action, count);
    }
  }

  /** Runs {@code task} periodically while the behavior is enabled and the host has a view. */
  void repeatAction(long intervalMs, Runnable task) {
    host.environment()
        .scheduleRepeating(
            intervalMs,
            () -> {
              if (enabled.getAsBoolean()
                  && getView().isInitialized()
                  && getView().getRoster().isActiveHost(host.host())) {
                task.run();
              }
            });
  }

  /**
   * Returns the interval at which each host keeps its domain's budgets in the log exhausted.
   * Further submissions would only overload its own validator and displace its votes.
   */
  long getSubmissionIntervalMs() {
    int hostCount = host.cluster().getGenesisRoster().getActiveHosts(host.domain()).size();
    return Math.max(floodIntervalMs, DOMAIN_SUBMISSION_INTERVAL_MS * hostCount);
  }

  /** Runs {@code task} once for each commit that the host sees. */
  void repeatEachRound(long minIntervalMs, Runnable task) {
    AtomicLong lastCommitIndex = new AtomicLong();
    repeatAction(
        Math.max(minIntervalMs, ROUND_POLL_INTERVAL_MS),
        () -> {
          long commitIndex = getView().getCommitIndex();
          if (lastCommitIndex.getAndSet(commitIndex) != commitIndex) {
            task.run();
          }
        });
  }

  long getNowMs() {
    return host.environment().getMonotonicTimeMs();
  }

  /** Returns the time since the start of the attack, which is the same for all colluders. */
  long getElapsedMs() {
    return host.environment().getWallTimeMs() - coalition.getStartTimeMs();
  }

  LocalClusterState getView() {
    return observations.getView();
  }

  RandomGenerator getRandom() {
    return host.environment().getRandom();
  }

  boolean isCorrectHost(int other) {
    return !coalition.containsHost(other);
  }

  List<Integer> listCorrectHosts() {
    Roster roster = getView().getRoster();
    return observations.correctHosts.getValue(
        getView().getCommitIndex(),
        () ->
            IntStream.range(0, roster.getHostCount())
                .filter(other -> roster.isActiveHost(other) && isCorrectHost(other))
                .boxed()
                .toList());
  }

  List<Member> listCorrectMembers(int shard) {
    return getView().getGroup(shard).getView().getMembersList().stream()
        .filter(member -> isCorrectHost(member.getHost()))
        .toList();
  }

  /** Returns the correct members and complete learners of {@code shard}. */
  List<Member> listCorrectHolders(int shard) {
    return Views.listHolders(getView().getGroup(shard)).stream()
        .filter(holder -> isCorrectHost(holder.getHost()))
        .toList();
  }

  boolean isMember(long replicaId) {
    return Views.findByReplicaId(
            getView().getGroup(ReplicaIds.getShard(replicaId)).getView().getMembersList(),
            replicaId)
        != null;
  }

  boolean isLearner(long replicaId) {
    return Views.findByReplicaId(
            getView().getGroup(ReplicaIds.getShard(replicaId)).getCandidatesList(), replicaId)
        != null;
  }

  List<Member> listHostileMembers(int shard) {
    return getView().getGroup(shard).getView().getMembersList().stream()
        .filter(member -> !isCorrectHost(member.getHost()))
        .toList();
  }

  List<Member> listAllMembers() {
    return IntStream.range(0, getView().getShardCount())
        .mapToObj(getView()::getGroup)
        .flatMap(group -> group.getView().getMembersList().stream())
        .toList();
  }

  /** Returns the hosts in the order of their domains. */
  List<Integer> listCorrectWitnesses(int shard) {
    return getView().getRoster().getActiveDomains().stream()
        .map(domain -> WitnessSelection.selectWitness(getView(), domain, shard))
        .filter(this::isCorrectHost)
        .toList();
  }

  List<Member> listOwnMembers() {
    return observations.ownMembers.getValue(
        getView().getCommitIndex(),
        () -> listOwnReplicas(group -> group.getView().getMembersList()));
  }

  /** Returns the host's members and complete learners, all of which may propose. */
  List<Member> listOwnHolders() {
    return observations.ownHolders.getValue(
        getView().getCommitIndex(), () -> listOwnReplicas(Views::listHolders));
  }

  List<Member> listOwnCandidates() {
    return listOwnReplicas(Group::getCandidatesList);
  }

  /** Returns at most {@code count} consecutive elements, from a random index on and wrapping. */
  <T> List<T> drawElements(List<T> elements, int count) {
    int offset = getRandom().nextInt(Math.max(1, elements.size()));
    List<T> selected = new ArrayList<>();
    for (int i = 0; i < Math.min(count, elements.size()); i++) {
      selected.add(elements.get(Math.floorMod(i - offset, elements.size())));
    }
    return selected;
  }

  ByteString drawBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    getRandom().nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  void sendMessage(int receiver, Channel channel, ByteString message) {
    host.environment().getNetwork().send(receiver, channel, message);
  }

  /** Passes items to the domain's validator, which keeps its blocks within the quotas. */
  void submitPayload(Payload.Builder payload) {
    ByteString message = payload.build().toByteString();
    for (int standby : getView().getRoster().getStandbys(host.domain())) {
      sendMessage(standby, Channel.SUBMISSION, message);
    }
  }

  ByteString signStatement(Member colluder, Purpose purpose, MessageLite statement) {
    return coalition
        .getSigner(colluder.getHost())
        .signDigest(purpose, Digests.computeDigest(purpose, statement));
  }

  SignedHeader signHeader(long replicaId, ResultHeader header) {
    return ResultHeaders.signHeaders(
            host.signer(), host.host(), List.of(new ResultHeaders.Unsigned(replicaId, header)))
        .getFirst();
  }

  /** Returns the {@code EncodedBlock} of {@code content}, signed by this host. */
  ByteString signBlock(
      BlockHeader.Builder header, BlockContent.Builder content, ByteString parentIds) {
    ByteString bytes = content.build().toByteString();
    header.setContentDigest(Digests.computeDigest(Purpose.BLOCK_CONTENT, bytes));
    ByteString signature =
        host.signer().signDigest(Purpose.BLOCK, MessageDigests.hashBlockHeader(header.build()));
    return EncodedBlock.newBuilder()
        .setSignedHeader(
            SignedBlockHeader.newBuilder()
                .setHeader(header)
                .setHost(host.host())
                .setSignature(signature))
        .setContent(bytes)
        .setParentIds(parentIds)
        .build()
        .toByteString();
  }

  private List<Member> listOwnReplicas(Function<Group, List<Member>> selector) {
    return IntStream.range(0, getView().getShardCount())
        .mapToObj(getView()::getGroup)
        .flatMap(group -> selector.apply(group).stream())
        .filter(member -> member.getHost() == host.host())
        .toList();
  }
}
