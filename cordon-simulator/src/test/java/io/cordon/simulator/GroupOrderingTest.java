package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.adversary.AttackCounters;
import io.cordon.adversary.Behaviors;
import io.cordon.adversary.Coalition;
import io.cordon.adversary.CompromisedNode;
import io.cordon.client.Outcome;
import io.cordon.execution.ClassPathServiceResolver;
import io.cordon.execution.ServiceResolver;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.replica.InitialStateSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One group of 7 in 13 domains, judged by its receipts, because the log has no reference order. */
class GroupOrderingTest {
  private static final long REQUEST_INTERVAL_MS = 20;

  private final ServiceResolver services =
      new ClassPathServiceResolver(List.of(new PrescriptionService()));
  private final Map<Long, ResultHeader> headersByHeight = new HashMap<>();
  private final List<String> violations = new ArrayList<>();
  private TestCluster keys;
  private SimulatedCluster cluster;
  private SimulatedClient client;
  private RequestGenerator generator;
  private Coalition coalition;
  private long requestCount;
  private long certifiedHeight;
  private int receiptCount;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("cordon.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void receiptsFormOneHistoryUnderCrashesPausesAndPartitions(long seed) {
    startCluster(seed, "silent");
    RandomGenerator random = cluster.createRandom();
    for (int step = 0; step < 8; step++) {
      List<SimulatedHost> targets =
          cluster.getHosts().stream().filter(_ -> random.nextInt(4) == 0).toList();
      long durationMs = random.nextLong(20, random.nextBoolean() ? 500 : 7_000);
      injectFault(random.nextInt(4), targets, durationMs);
      sendLoad(random.nextLong(1_500));
    }
    sendLoad(40_000);

    assertServing();
    assertThat(violations).isEmpty();
  }

  @Test
  void twoLostMembersWithThePrimaryAreReplaced() {
    startCluster(1, "silent");
    List<Integer> lostHosts = listMemberHosts().subList(0, 2);
    lostHosts.forEach(host -> cluster.getHost(host).crash());
    sendLoad(2_000);
    assertServing();
    sendLoad(10_000);

    assertThat(listMemberHosts()).hasSize(7).doesNotContainAnyElementsOf(lostHosts);
    assertServing();
    assertThat(violations).isEmpty();
  }

  @Test
  void threeLostMembersStopTheGroupUntilOneReturns() {
    startCluster(1, "silent");
    List<Integer> lostHosts = listMemberHosts().subList(0, 3);
    lostHosts.forEach(host -> cluster.getHost(host).crash());
    sendLoad(1_000);
    assertThat(sendLoad(30_000)).isZero();

    cluster.getHost(lostHosts.getFirst()).restart();
    sendLoad(20_000);

    assertServing();
    assertThat(violations).isEmpty();
  }

  @Test
  void threeSilentMembersStopTheGroup() {
    startCluster(1, "silent");
    compromiseMembers(3);
    sendLoad(1_000);

    assertThat(sendLoad(40_000)).isZero();
  }

  @Test
  void groupServesWhileTheLogLacksAQuorum() {
    startCluster(1, "silent");
    cluster.getNetwork().partition(listMemberHosts());
    listMemberHosts().forEach(host -> cluster.getNetwork().setClientsBlocked(host, false));
    sendLoad(3_000);

    assertServing();
  }

  @Test
  void twoColludersCannotForkTheGroup() {
    runForkAttack(2);

    assertServing();
    assertThat(violations).isEmpty();
  }

  @Test
  void threeColludersForkTheGroup() {
    runForkAttack(3);

    assertThat(violations).anyMatch(violation -> violation.startsWith("two headers"));
  }

  private void runForkAttack(int colluderCount) {
    startCluster(1, "fork-agreement");
    compromiseMembers(colluderCount);
    sendLoad(25_000);
  }

  private void compromiseMembers(int colluderCount) {
    coalition.setStartTimeMs(cluster.getScheduler().getWallTimeMs());
    for (int host : listMemberHosts().subList(1, 1 + colluderCount)) {
      coalition.addHost(host, TestCluster.getHostKey(host));
      cluster.getHost(host).restart();
    }
  }

  private void injectFault(int kind, List<SimulatedHost> targets, long durationMs) {
    switch (kind) {
      case 0, 1 -> {
        List<SimulatedHost> crashed = kind == 0 ? targets : cluster.getHosts();
        crashed.forEach(SimulatedHost::crash);
        sendLoad(durationMs);
        crashed.forEach(SimulatedHost::restart);
      }
      case 2 -> {
        targets.forEach(SimulatedHost::pause);
        sendLoad(durationMs);
        targets.forEach(SimulatedHost::resume);
      }
      default -> {
        cluster.getNetwork().partition(targets.stream().map(SimulatedHost::getIndex).toList());
        sendLoad(durationMs);
        cluster.getNetwork().removePartitions();
      }
    }
  }

  private void startCluster(long seed, String behavior) {
    keys =
        TestCluster.newBuilder()
            .setDomains(13, 1)
            .setObjects(1, 7)
            .setPlacementSeed(seed)
            .setParameters(
                Limits.DEFAULT_PARAMETERS.toBuilder()
                    .setRoundIntervalMs(60)
                    .setGracePeriodMs(5_000)
                    .setPurgatoryMs(2_000)
                    .setGroupPipelineDepth(4)
                    .setGroupVoteRelay((int) (seed % 2))
                    .build())
            .build();
    cluster = new SimulatedCluster(keys, seed);
    coalition = new Coalition(keys.getIdentity());
    InitialStateSource initialStates = PreloadedState.createSource(keys.getGenesis());
    cluster.startAll(
        context ->
            coalition.containsHost(context.host())
                ? new CompromisedNode(
                    context,
                    services,
                    initialStates,
                    Behaviors.createBehaviors(
                        List.of(behavior), context, coalition, new AttackCounters(), 200))
                : new Node(context, services, initialStates));
    generator = new RequestGenerator(cluster.createRandom());
    client = new SimulatedClient(cluster);
    client.getCore().start();
    sendLoad(4_000);
    assertServing();
  }

  /** Returns the primary first. */
  private List<Integer> listMemberHosts() {
    SimulatedHost host =
        cluster.getHosts().stream()
            .filter(other -> other.isRunning() && !coalition.containsHost(other.getIndex()))
            .map(other -> Map.entry(other, getGroup(other).getTerm().getNumber()))
            .max(Map.Entry.comparingByValue())
            .orElseThrow()
            .getKey();
    Group group = getGroup(host);
    List<Integer> hosts =
        new ArrayList<>(group.getView().getMembersList().stream().map(Member::getHost).toList());
    hosts.remove((Integer) group.getTerm().getPrimaryHost());
    hosts.addFirst(group.getTerm().getPrimaryHost());
    return hosts;
  }

  private static Group getGroup(SimulatedHost host) {
    return host.getHandler(Node.class).getClusterState().getGroup(0);
  }

  private void assertServing() {
    assertThat(sendLoad(2_000)).isGreaterThan(50);
  }

  /** Returns the number of receipts that arrived meanwhile. */
  private int sendLoad(long durationMs) {
    int startCount = receiptCount;
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += REQUEST_INTERVAL_MS) {
      Request request =
          Request.newBuilder()
              .setRequestId(ByteString.copyFromUtf8(Long.toString(requestCount++)))
              .setDeadlineMs(cluster.getScheduler().getWallTimeMs() + 5_000)
              .setPayload(ByteString.copyFrom(generator.drawRequest().encode().payload()))
              .build();
      long heightAtSend = certifiedHeight;
      client
          .getCore()
          .submitRequest(
              keys.signRequest(request), 5_000, outcome -> checkOutcome(outcome, heightAtSend));
      cluster.runForMs(REQUEST_INTERVAL_MS);
    }
    return receiptCount - startCount;
  }

  private void checkOutcome(Outcome outcome, long heightAtSend) {
    if (!(outcome instanceof Outcome.Certified certified)) {
      return;
    }
    receiptCount++;
    ResultHeader header = certified.receipt().getHeader();
    long height = header.getHeight();
    certifiedHeight = Math.max(certifiedHeight, height);
    if (!headersByHeight.computeIfAbsent(height, _ -> header).equals(header)) {
      violations.add("two headers at height " + height);
    } else if (headersByHeight.get(height - 1) instanceof ResultHeader previous
        && !previous.getStateRoot().equals(header.getPreviousStateRoot())) {
      violations.add("height " + height + " does not start from the previous root");
    } else if (certified.getResult().getHeight() <= heightAtSend) {
      violations.add("height " + height + " was certified before its request was sent");
    }
  }
}
