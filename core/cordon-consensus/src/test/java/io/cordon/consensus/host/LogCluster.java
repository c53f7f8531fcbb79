package io.cordon.consensus.host;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.PayloadLimits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.runtime.Channel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A simulated cluster of {@link TestHost}s. All durations are virtual time. */
public final class LogCluster {
  /** Replaces what a hostile domain sends. */
  interface Behavior {
    void sendMessage(int sender, int receiver, Channel channel, ByteString message);
  }

  public final TestCluster keys;
  final SimulatedCluster simulation;
  final SimulatedNetwork network;
  final LogOracle oracle;

  /** Hosts that start with the operator's permission to resume after a loss of state. */
  final Set<Integer> resumingHosts = new HashSet<>();

  /** Hosts whose snapshots differ from the others', like those of a build with other rules. */
  final Set<Integer> divergentHosts = new HashSet<>();

  /** Hosts that sign their blocks correctly, and their attestations invalidly. */
  final Set<Integer> invalidAttesters = new HashSet<>();

  /** Hosts that omit the periodic checkpoints, and so attest none of them. */
  final Set<Integer> withholdingAttesters = new HashSet<>();

  /** If set, it carries the messages between correct domains. */
  @Nullable LinkRates links;

  int payloadBytes = Long.BYTES;
  int statePaddingBytes;
  boolean checkpointsEnabled = true;

  private final List<Membership> memberships = new ArrayList<>();
  private final Map<Long, Membership> membershipsByCommit = new HashMap<>();
  private final Map<Integer, Behavior> behaviors = new HashMap<>();
  private boolean injecting;

  public LogCluster(TestCluster keys, long seed) {
    this.keys = keys;
    simulation = new SimulatedCluster(keys, seed);
    network = simulation.getNetwork();
    oracle = new LogOracle(simulation.getScheduler());
    memberships.add(keys.getGenesis().getMembership());
    network.addFilter(this::filterMessage);
  }

  public LogCluster(int domainCount, int hostsPerDomain, long seed) {
    this(TestCluster.newBuilder().setDomains(domainCount, hostsPerDomain).build(), seed);
  }

  /** Returns four one-host domains whose blocks may have the largest configurable payload. */
  static LogCluster createWithLargestBlocks(long seed) {
    Parameters parameters =
        Limits.DEFAULT_PARAMETERS.toBuilder()
            .setBlockPayloadBytes(PayloadLimits.MAX_CONFIGURED_BYTES)
            .build();
    return new LogCluster(TestCluster.newBuilder().setParameters(parameters).build(), seed);
  }

  /** Starts every host and runs until every domain has committed blocks. */
  public LogCluster startCluster() {
    simulation.getHosts().forEach(host -> startHost(host.getIndex()));
    waitForDomains(keys.getRoster().getActiveDomains(), 5_000);
    return this;
  }

  public void startHost(int host) {
    simulation
        .getHost(host)
        .start(
            context ->
                new TestHost(
                    invalidAttesters.contains(host)
                        ? Behaviors.invalidateAttestations(context)
                        : context,
                    this));
  }

  void setBehavior(int domain, Behavior behavior) {
    oracle.hostileDomains.add(domain);
    behaviors.put(domain, behavior);
  }

  /** Sends a message in the name of {@code sender}, past its behavior and the oracle. */
  void injectMessage(int sender, int receiver, Channel channel, ByteString message) {
    if (getMachine(sender).isRunning()) {
      injecting = true;
      getMachine(sender).getEnvironment().send(receiver, channel, message);
      injecting = false;
    }
  }

  private boolean filterMessage(int sender, int receiver, Channel channel, ByteString message) {
    if (injecting) {
      return true;
    }
    Behavior behavior = behaviors.get(getMachine(sender).getDomain());
    if (behavior == null || channel == Channel.FAILOVER) {
      oracle.inspectMessage(channel, message);
      if (links == null || channel == Channel.FAILOVER) {
        return true;
      }
      behavior = links;
    }
    behavior.sendMessage(sender, receiver, channel, message);
    return false;
  }

  /** Makes a commit that no host has applied yet end the epoch, and returns its index. */
  long scheduleEpochChange(Consumer<Membership.Builder> edit) {
    Membership.Builder next = memberships.getLast().toBuilder().setEpoch(memberships.size());
    edit.accept(next);
    long commitIndex = oracle.getCommitCount() + 1;
    while (membershipsByCommit.containsKey(commitIndex)) {
      commitIndex++;
    }
    memberships.add(next.build());
    membershipsByCommit.put(commitIndex, memberships.getLast());
    return commitIndex;
  }

  @Nullable Membership findNextMembership(long commitIndex) {
    return membershipsByCommit.get(commitIndex);
  }

  Membership getMembership(long epoch) {
    return memberships.get((int) epoch);
  }

  /** Returns the membership after all scheduled epoch changes. */
  Roster getLatestRoster() {
    return new Roster(memberships.getLast());
  }

  int getMaxPayloadBytes() {
    return keys.getIdentity().getPayloadLimits().getMaxPayloadBytes(keys.getRoster());
  }

  public long getTimeMs() {
    return simulation.getScheduler().getTimeMs();
  }

  public SimulatedHost getMachine(int host) {
    return simulation.getHost(host);
  }

  TestHost getHost(int host) {
    return getMachine(host).getHandler(TestHost.class);
  }

  public long getMetric(int host, String name) {
    return getMachine(host).getEnvironment().getMetrics().getValue(name);
  }

  int findValidator(int domain) {
    return simulation.getHostsOfDomain(domain).stream()
        .filter(host -> host.isRunning() && !host.isPaused())
        .map(SimulatedHost::getIndex)
        .filter(host -> getHost(host).log.isValidator())
        .findFirst()
        .orElseThrow();
  }

  void crashDomain(int domain) {
    simulation.getHostsOfDomain(domain).forEach(SimulatedHost::crash);
  }

  public void runForMs(long durationMs) {
    simulation.runForMs(durationMs);
  }

  /** Runs for {@code durationMs} and returns the number of new commits. */
  public long countCommits(long durationMs) {
    long startCount = oracle.getCommitCount();
    runForMs(durationMs);
    return oracle.getCommitCount() - startCount;
  }

  public void waitUntil(BooleanSupplier condition, long timeoutMs) {
    if (!simulation.runUntil(condition, timeoutMs)) {
      throw new AssertionError("timeout after " + timeoutMs + " ms\n" + describeHosts());
    }
  }

  /** Waits until each domain has a committed block that was created after this call. */
  void waitForDomains(List<Integer> domains, long timeoutMs) {
    long startMs = getTimeMs();
    waitUntil(
        () -> domains.stream().allMatch(domain -> oracle.committedBlockTimesMs[domain] > startMs),
        timeoutMs);
  }

  /** Waits until {@code host} has applied a commit that did not exist at this call. */
  void waitForHost(int host, long timeoutMs) {
    long startCount = oracle.getCommitCount();
    waitUntil(() -> getHost(host).commitIndex > startCount, timeoutMs);
  }

  /** Waits until every standby of the latest membership applies new commits with every domain. */
  void waitForCluster(long timeoutMs) {
    Roster roster = getLatestRoster();
    waitForDomains(roster.getActiveDomains(), timeoutMs);
    roster.getActiveDomains().stream()
        .flatMap(domain -> roster.getStandbys(domain).stream())
        .forEach(host -> waitForHost(host, timeoutMs));
  }

  String describeHosts() {
    return simulation.getHosts().stream()
        .filter(SimulatedHost::isRunning)
        .map(host -> host.getIndex() + ": " + getHost(host.getIndex()).log.getStatus())
        .collect(Collectors.joining("\n"));
  }

  public static List<Integer> listRange(int first, int end) {
    return IntStream.range(first, end).boxed().toList();
  }
}
