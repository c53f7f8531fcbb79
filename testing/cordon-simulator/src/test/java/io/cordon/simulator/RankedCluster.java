package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.replica.proto.TransferMessage;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A simulation with the default learners, in which a domain's index is its rank for every object.
 * Hostile hosts run the correct node, and a test decides what they omit or add.
 */
final class RankedCluster {
  static final long DEFAULT_SEED = Long.getLong("attack.seed", 1);

  static final Set<Channel> OBJECT_CHANNELS =
      Set.of(Channel.REPLICA, Channel.TRANSFER, Channel.PROBE, Channel.ENDORSEMENT);

  /** The defaults, with rounds that are as long as those of 40 domains on separate machines. */
  static final Parameters PARAMETERS =
      Limits.DEFAULT_PARAMETERS.toBuilder().setRoundIntervalMs(50).build();

  private static final int REQUESTS_PER_SECOND = 40;
  private static final long CLIENT_TIMEOUT_MS = 5_000;

  final Simulation simulation;
  final List<Integer> hostileDomains;

  /** Edits each payload that a hostile host submits. */
  Consumer<Payload.Builder> payloadEditor = _ -> {};

  /** Selects the calls of clients that hostile hosts accept. */
  Predicate<ClientMessage> callFilter = _ -> true;

  /** False for a test that leaves an object stopped. */
  boolean readsBackWrites = true;

  RankedCluster(TestCluster.Builder builder, IntStream hostile) {
    this(builder, hostile, DEFAULT_SEED);
  }

  RankedCluster(TestCluster.Builder builder, IntStream hostile, long seed) {
    CoreLogging.disableLogging();
    hostileDomains = hostile.boxed().toList();
    simulation =
        new Simulation(
            new Scenario(
                seed,
                builder.build(),
                REQUESTS_PER_SECOND,
                List.of(),
                0,
                0,
                hostileDomains,
                List.of(),
                /* outage= */ true),
            TraceOptions.SILENT);
    simulation.addBehavior(_ -> new ScriptedBehavior());
  }

  /** Returns a builder for one object and one host a domain, so that a host's index is its rank. */
  static TestCluster.Builder createBuilder(int domainCount, int replicaCount) {
    List<Integer> ranking = IntStream.range(0, domainCount).boxed().toList();
    return TestCluster.newBuilder()
        .setDomains(domainCount, 1)
        .setObjects(1, replicaCount)
        .setCapacity(4)
        .setServiceRevision(PrescriptionService.REVISION)
        .setParameters(PARAMETERS)
        .customizeGenesis(
            genesis ->
                genesis
                    .getObjectsBuilderList()
                    .forEach(
                        object ->
                            object
                                .addAllPinnedDomains(ranking)
                                .setInitialStateRoot(PreloadedState.getRoot())));
  }

  /** Runs {@code steps} under load, and then reads back every write that has a receipt. */
  void runSteps(Runnable steps) {
    if (runScenario(steps).failure() instanceof Throwable failure) {
      throw new AssertionError(failure.toString(), failure);
    }
  }

  RunResult runScenario(Runnable steps) {
    return simulation.runScenario(
        () -> {
          simulation.cluster.startAll(simulation::createHandler);
          hostileDomains.forEach(simulation::compromiseDomain);
          simulation.waitUntilServing("the start", /* outage= */ false);
          simulation.workload.startLoad(REQUESTS_PER_SECOND);
          simulation.runForMs(2_000);
          steps.run();
          simulation.workload.stopLoad();
          // A request that is still open can get a receipt while the first reads run.
          for (int pass = 0; readsBackWrites && pass < 2; pass++) {
            simulation.workload.readBackWrites();
            assertThat(simulation.workload.getPendingReadCount()).isPositive();
            simulation.waitForReads("reading back");
          }
          simulation.monitor.checkFinalState();
        });
  }

  void waitUntil(String description, BooleanSupplier condition, long timeoutMs) {
    long deadlineMs = getTimeMs() + timeoutMs;
    while (!condition.getAsBoolean()) {
      assertThat(getTimeMs()).as("time until %s", description).isLessThan(deadlineMs);
      simulation.runForMs(PARAMETERS.getRoundIntervalMs());
    }
  }

  /** Waits until a checkpoint above the present height of object 0 has settled. */
  void waitForSettling(long timeoutMs) {
    long height = getHeight();
    waitUntil("a new checkpoint settles", () -> getGroup().getSettledHeight() > height, timeoutMs);
  }

  /** Waits for the receipt of a request that has not been sent yet. */
  void waitForReceipt(long timeoutMs) {
    long startMs = getTimeMs();
    waitUntil("a new request has a receipt", () -> hasReceiptSince(startMs), timeoutMs);
  }

  boolean hasReceiptSince(long startMs) {
    return listCompletionsSince(startMs).stream().anyMatch(Workload.Completion::certified);
  }

  /** Returns the ended requests that were sent after {@code startMs}. */
  List<Workload.Completion> listCompletionsSince(long startMs) {
    return simulation.workload.getCompletions().stream()
        .filter(request -> request.sendTimeMs() > startMs)
        .toList();
  }

  long countFailuresSince(long startMs) {
    return listCompletionsSince(startMs).stream().filter(request -> !request.certified()).count();
  }

  /**
   * Runs until the requests of the next second have ended. All from {@code startMs} on must have a
   * receipt.
   */
  void assertNoFailureSince(long startMs) {
    simulation.runForMs(1_000 + CLIENT_TIMEOUT_MS);
    assertThat(hasReceiptSince(startMs)).as("any receipt").isTrue();
    assertThat(countFailuresSince(startMs))
        .as("failed requests of %d", listCompletionsSince(startMs).size())
        .isZero();
  }

  /** Drops the messages that {@code filter} rejects, until the returned task runs. */
  Runnable addFilter(SimulatedNetwork.Filter filter) {
    simulation.cluster.getNetwork().addFilter(filter);
    return () -> simulation.cluster.getNetwork().removeFilter(filter);
  }

  /** Lets no state transfer end, as if the state were very large, until the returned task runs. */
  Runnable blockStateTransfers() {
    return addFilter(
        (_, _, channel, message) ->
            channel != Channel.TRANSFER
                || Messages.parseTrusted(TransferMessage.parser(), message).getChunkRepliesCount()
                    == 0);
  }

  void sendMessage(int sender, int receiver, Channel channel, ByteString message) {
    getHost(sender).getEnvironment().getNetwork().send(receiver, channel, message);
  }

  void submitPayload(int host, Payload.Builder payload) {
    for (int standby :
        simulation.getClusterState().getRoster().getStandbys(getHost(host).getDomain())) {
      sendMessage(host, standby, Channel.SUBMISSION, payload.build().toByteString());
    }
  }

  boolean isHostile(int host) {
    return hostileDomains.contains(getHost(host).getDomain());
  }

  List<SimulatedHost> listHostileHosts() {
    return simulation.cluster.getHosts().stream()
        .filter(host -> isHostile(host.getIndex()))
        .toList();
  }

  /** Returns the sum of a counter over the running correct hosts. */
  long sumCounter(String name) {
    return simulation.cluster.getHosts().stream()
        .filter(host -> host.isRunning() && !isHostile(host.getIndex()))
        .mapToLong(host -> host.getEnvironment().getMetrics().getValue(name))
        .sum();
  }

  List<Integer> listMemberDomains() {
    return getGroup().getView().getMembersList().stream().map(Member::getDomain).sorted().toList();
  }

  /** Returns the domains of the members and complete learners of object 0. */
  List<Integer> listHolderDomains() {
    return Views.listHolders(getGroup()).stream().map(Member::getDomain).sorted().toList();
  }

  SimulatedHost getHost(int host) {
    return simulation.cluster.getHost(host);
  }

  Group getGroup() {
    return simulation.getClusterState().getGroup(0);
  }

  long getHeight() {
    return simulation.getClusterState().getHead(0).getHeight();
  }

  long getCertifiedHeight() {
    return getGroup().getCheckpointsList().getLast().getHeight();
  }

  long getTimeMs() {
    return simulation.cluster.getScheduler().getTimeMs();
  }

  private final class ScriptedBehavior implements Behavior {
    @Override
    public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
      if (channel == Channel.SUBMISSION) {
        Payload.Builder payload = Messages.parseTrusted(Payload.parser(), message).toBuilder();
        payloadEditor.accept(payload);
        next.acceptMessage(host, channel, payload.build().toByteString());
      } else {
        next.acceptMessage(host, channel, message);
      }
    }

    @Override
    public void receiveFromClient(
        ClientConnection connection, ByteString message, Consumer<ByteString> next) {
      if (callFilter.test(Messages.parseTrusted(ClientMessage.parser(), message))) {
        next.accept(message);
      }
    }
  }
}
