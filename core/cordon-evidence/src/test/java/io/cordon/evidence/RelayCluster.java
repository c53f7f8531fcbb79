package io.cordon.evidence;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.execution.ServiceResolver;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.Limits;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.protocol.runtime.EventHandler;
import io.cordon.protocol.runtime.HostContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Relays on simulated hosts, with a log that excludes a domain on f + 1 corroborations. */
final class RelayCluster {
  private static final long COMMIT_DELAY_MS = 60;

  final TestCluster keys;
  final SimulatedCluster simulation;

  /** The domains that have submitted each corroboration. */
  final Map<Corroboration, Set<Integer>> submissions = new LinkedHashMap<>();

  boolean isLogStalled;
  boolean hasExclusionAlarm;
  long restartView;
  EpochChain chain;
  long sentBytes;
  private final List<GroupUpdate> groups = new ArrayList<>();
  private final Map<Integer, Map<Integer, ByteString>> tallies = new TreeMap<>();

  /** For each lookup of the service, whether a timeout would have ended its calls. */
  final List<Boolean> serviceTimeoutFlags = new ArrayList<>();

  /** The verifications whose calls a timeout would have ended in the shared process. */
  int sharedTimeoutCount;

  private final class RecordingResolver implements ServiceResolver {
    private boolean hasTimeout;

    @Override
    public Optional<Service> findService(ServiceVersion version) {
      serviceTimeoutFlags.add(hasTimeout);
      return CounterService.RESOLVER.findService(version);
    }

    @Override
    public <T> T runWithSharedTimeout(Supplier<T> task) {
      sharedTimeoutCount++;
      return task.get();
    }

    @Override
    public <T> T runWithTimeout(Supplier<T> task) {
      hasTimeout = true;
      try {
        return task.get();
      } finally {
        hasTimeout = false;
      }
    }
  }

  final class RelayHost implements EventHandler {
    final LocalClusterState clusterState;
    final EvidenceRelay relay;
    BiConsumer<Integer, ByteString> listener;

    RelayHost(HostContext context) {
      clusterState = new LocalClusterState(context.cluster());
      relay =
          new EvidenceRelay(
              context,
              clusterState,
              () -> chain,
              new RecordingResolver(),
              () ->
                  OptionalInt.of(clusterState.getRoster().getStandbys(context.domain()).getFirst()),
              payload ->
                  payload
                      .getCorroborationsList()
                      .forEach(claim -> submitClaim(context.domain(), claim)));
      listener = relay::onMessage;
    }

    @Override
    public void start() {
      relay.start();
      applyUpdate();
    }

    void applyUpdate() {
      ClusterUpdate update =
          ClusterUpdate.newBuilder()
              .setMembership(chain.getRoster().getMembership())
              .setGlobalState(
                  GlobalState.newBuilder()
                      .setExclusionAlarm(hasExclusionAlarm)
                      .setProtocolVersion(Limits.MAX_PROTOCOL_VERSION)
                      .setRestartView(restartView))
              .addAllGroups(groups)
              .build();
      clusterState.applyUpdate(update);
      relay.onUpdate(update);
    }

    @Override
    public void onPeerMessage(int host, Channel channel, ByteString message) {
      listener.accept(host, message);
    }

    @Override
    public void onClientMessage(ClientConnection connection, ByteString message) {
      connection.close();
    }

    @Override
    public HostStatus getStatus() {
      return HostStatus.getDefaultInstance();
    }
  }

  RelayCluster(int domainCount, int hostsPerDomain, long seed) {
    keys =
        ObjectHistory.createClusterBuilder()
            .setDomains(domainCount, hostsPerDomain)
            .setObjects(50, 4)
            .build();
    chain = new EpochChain(keys.getIdentity());
    simulation = new SimulatedCluster(keys, seed);
    simulation.getNetwork().addFilter((_, _, _, message) -> (sentBytes += message.size()) >= 0);
    simulation.startAll(RelayHost::new);
  }

  RelayHost getHost(int host) {
    return simulation.getHost(host).getHandler(RelayHost.class);
  }

  EvidenceRelay getRelay(int host) {
    return getHost(host).relay;
  }

  boolean waitUntilExcluded(int domain, long timeoutMs) {
    return simulation.runUntil(() -> !chain.getRoster().isActiveDomain(domain), timeoutMs);
  }

  long sumMetric(String name) {
    return simulation.getHosts().stream()
        .filter(SimulatedHost::isRunning)
        .mapToLong(host -> host.getEnvironment().getMetrics().getValue(name))
        .sum();
  }

  void sendMessage(int sender, int receiver, ByteString message) {
    simulation
        .getHost(sender)
        .getEnvironment()
        .getNetwork()
        .send(receiver, Channel.EVIDENCE, message);
  }

  /** Makes {@code member} the shard's only member, and certifies {@code headers} as checkpoints. */
  void setCheckpoints(int shard, int member, List<ResultHeader.Builder> headers) {
    GroupUpdate.Builder update = GroupUpdate.newBuilder();
    update.getHeadBuilder().setShard(shard).setHeight(ObjectHistory.HEIGHT_COUNT);
    update.getGroupBuilder().getViewBuilder().addMembersBuilder().setHost(member);
    for (ResultHeader.Builder header : headers) {
      update
          .getGroupBuilder()
          .addCheckpointsBuilder()
          .setHeight(header.getHeight())
          .setOrderHash(header.getOrderHash())
          .setStateRoot(header.getStateRoot());
    }
    groups.add(update.build());
    publishUpdate();
  }

  void setViewNumber(int shard, long viewNumber) {
    GroupUpdate.Builder update = GroupUpdate.newBuilder();
    update.getHeadBuilder().setShard(shard);
    update.getGroupBuilder().getViewBuilder().setNumber(viewNumber);
    groups.add(update.build());
    publishUpdate();
  }

  private void submitClaim(int domain, Corroboration claim) {
    submissions.computeIfAbsent(claim, _ -> new TreeSet<>()).add(domain);
    if (!isLogStalled && !claim.hasWrongRoot()) {
      simulation
          .getScheduler()
          .scheduleUs(COMMIT_DELAY_MS * 1000, () -> commitClaim(domain, claim));
    }
  }

  private void commitClaim(int domain, Corroboration claim) {
    Roster roster = chain.getRoster();
    int accused = roster.getDomainOf(claim.getAccusedHost());
    Map<Integer, ByteString> tally = tallies.computeIfAbsent(accused, _ -> new TreeMap<>());
    tally.putIfAbsent(domain, claim.getEvidenceDigest());
    if (roster.isActiveDomain(accused) && tally.size() > roster.getMaxFaulty()) {
      chain = Epochs.excludeDomain(keys, chain, accused, tally);
      publishUpdate();
    }
  }

  void publishUpdate() {
    simulation.getHosts().stream()
        .filter(SimulatedHost::isRunning)
        .forEach(host -> getHost(host.getIndex()).applyUpdate());
  }
}
