package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.client.Outcome;
import io.cordon.execution.ClassPathServiceResolver;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ServiceResolver;
import io.cordon.fixtures.HostFailureException;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.prescriptions.PrescriptionResult;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.prescriptions.Status;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.BackupRequest;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.HistoryConflictException;
import io.cordon.replica.host.InitialStateSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * The runbook's steps for conflicting histories, after five of seven domains were rolled back. The
 * log forks, so these runs have no {@link io.cordon.simulator.checks.InvariantMonitor}.
 */
class ConflictProcedureTest {
  private final Map<Integer, ObjectState> stateFilesByHost = new HashMap<>();
  private SimulatedCluster cluster;
  private BackupCalls calls;
  private List<SimulatedHost> intactHosts;
  private List<SimulatedHost> rolledBackHosts;
  private ByteString originalRoot;
  private int requestCount;

  @Test
  void anObjectWithoutAnIntactCopyIsRestoredFromTheDiscardedHistory() {
    startCluster(/* copyCount= */ 5);
    SimulatedHost member = cluster.getHost(getView().getMembers(0).getHost());
    forkHistory(cluster.getHosts().stream().filter(host -> !hasCopy(host)).limit(2).toList());

    startHosts(rolledBackHosts, false);
    runForMs(10_000);
    ObjectState backup = calls.downloadNewestState(member);
    rolledBackHosts.forEach(SimulatedHost::eraseDisk);
    startHosts(intactHosts, false);
    startHosts(rolledBackHosts, true);
    runForMs(60_000);
    assertThat(getView().getMembersList()).isEmpty();

    stateFilesByHost.put(intactHosts.getLast().getIndex(), backup);
    submitRestore(backup.getRoot());
    runForMs(30_000);
    assertThat(getView().getMembersList()).hasSize(4);
    assertThat(readStatus("COMMON")).isEqualTo(Status.FOUND);
    assertThat(readStatus("FORKED")).isEqualTo(Status.FOUND);
    assertThat(readStatus("ORIGINAL")).isEqualTo(Status.NOT_FOUND);
    assertThat(cluster.getHosts()).allMatch(SimulatedHost::isRunning);
    assertThat(member.getHandler(Node.class).getClusterState().getRoster().getActiveDomains())
        .hasSize(7);
  }

  @Test
  void haltedIntactHostsSupplyTheirLastWriteWithoutALogQuorum() {
    startCluster(Attack.DEFAULT_LEARNERS);
    forkHistory(
        getView().getMembersList().stream()
            .limit(2)
            .map(member -> cluster.getHost(member.getHost()))
            .toList());

    startHosts(intactHosts, false);
    runForMs(10_000);
    for (SimulatedHost host : intactHosts) {
      assertThat(calls.sendQuery(host, BackupRequest.newBuilder()).hasStateProof()).isTrue();
      assertThat(calls.downloadNewestState(host).getRoot()).isEqualTo(originalRoot);
    }
  }

  private void startCluster(int copyCount) {
    cluster =
        new SimulatedCluster(
            TestCluster.newBuilder()
                .setDomains(7, 1)
                .setObjects(1, 4)
                .addClientRole(Role.ROLE_BACKUP)
                .setParameters(
                    Limits.DEFAULT_PARAMETERS.toBuilder().setCopyCount(copyCount).build())
                .build(),
            1);
    calls = new BackupCalls(cluster, /* client= */ 0);
    startHosts(cluster.getHosts(), false);
    registerPrescription("COMMON");
    runForMs(5_000);
  }

  /** Ends with all hosts stopped, after {@code hostsToKeep} have halted on the conflict. */
  private void forkHistory(List<SimulatedHost> hostsToKeep) {
    intactHosts = hostsToKeep;
    rolledBackHosts =
        cluster.getHosts().stream().filter(host -> !hostsToKeep.contains(host)).toList();
    assertThat(rolledBackHosts).hasSize(5);
    List<SimulatedHost.DiskImage> images =
        cluster.getHosts().stream().map(SimulatedHost::copyDisk).toList();
    runForMs(12_000);
    // The first batch after an idle interval is a checkpoint, so the write follows the last one.
    readStatus("COMMON");
    originalRoot = registerPrescription("ORIGINAL").receipt().getHeader().getStateRoot();
    runForMs(100);

    cluster.getHosts().forEach(SimulatedHost::crash);
    rolledBackHosts.forEach(host -> host.restoreDisk(images.get(host.getIndex())));
    startHosts(rolledBackHosts, false);
    // The intact members are replaced after the grace period.
    runForMs(30_000);
    registerPrescription("FORKED");
    startHosts(intactHosts, false);
    runForMs(10_000);
    assertThat(intactHosts).noneMatch(SimulatedHost::isRunning);
    cluster.getHosts().forEach(SimulatedHost::crash);
  }

  private void submitRestore(ByteString root) {
    SimulatedHost host = intactHosts.getFirst();
    ClientMessage.Builder query = ClientMessage.newBuilder();
    query.getStateQueryBuilder().setDetailed(true);
    OperatorChange.Builder change = OperatorChange.newBuilder();
    change
        .addActionsBuilder()
        .getRestoreObjectBuilder()
        .setExpectedHeight(calls.callHost(host, query).getState().getHeads(0).getHeight())
        .setStateRoot(root);
    ByteString digest = MessageDigests.hashOperatorChange(change.build());
    ClientMessage.Builder call = ClientMessage.newBuilder();
    TestCluster keys = cluster.getTestCluster();
    for (int operator = 0; operator < keys.getGenesis().getOperators().getThreshold(); operator++) {
      call.getOperatorChangeBuilder()
          .setChange(change)
          .addSignaturesBuilder()
          .setKeyIndex(operator)
          .setSignature(
              keys.createOperatorSigner(operator).signDigest(Purpose.OPERATOR_CHANGE, digest));
    }
    assertThat(calls.callHost(host, call).getAccepted()).isTrue();
  }

  private Outcome.Certified registerPrescription(String id) {
    return executeRequest(new PrescriptionRequest.Register(id, "P", "D", 30, 1, 0, 3_600_000));
  }

  private Status readStatus(String id) {
    Outcome.Certified outcome = executeRequest(new PrescriptionRequest.Get(id));
    return PrescriptionResult.decode(outcome.receipt().getResult().getPayload().toByteArray())
        .getStatus();
  }

  private Outcome.Certified executeRequest(PrescriptionRequest operation) {
    SimulatedClient client = new SimulatedClient(cluster, () -> 0);
    client.getCore().start();
    Request.Builder request =
        Request.newBuilder()
            .setPayload(ByteString.copyFrom(operation.encode().payload()))
            .setRequestId(Digests.encodeLong(requestCount++))
            .setSessionId(client.getCore().getSessionId())
            .setDeadlineMs(cluster.getScheduler().getWallTimeMs() + 10_000);
    List<Outcome> outcomes = new ArrayList<>();
    client
        .getCore()
        .submitRequest(cluster.getTestCluster().signRequest(request.build()), 5_000, outcomes::add);
    cluster.runUntil(() -> !outcomes.isEmpty(), 6_000);
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Certified.class);
    return (Outcome.Certified) outcomes.getFirst();
  }

  private void startHosts(List<SimulatedHost> hosts, boolean resumesAfterStateLoss) {
    ServiceResolver services = new ClassPathServiceResolver(List.of(new PrescriptionService()));
    for (SimulatedHost host : hosts) {
      host.start(
          context -> {
            Node node = new Node(context, services, createStateSource(host.getIndex()));
            if (resumesAfterStateLoss) {
              node.permitResumeAfterStateLoss();
            }
            return node;
          });
    }
  }

  private InitialStateSource createStateSource(int host) {
    return InitialStateSource.createFromStates(
        _ -> Optional.ofNullable(stateFilesByHost.get(host)));
  }

  /** A host that finds conflicting histories stops. */
  private void runForMs(long durationMs) {
    long endMs = cluster.getScheduler().getTimeMs() + durationMs;
    try {
      cluster.runForMs(durationMs);
    } catch (HostFailureException e) {
      assertThat(e).hasCauseInstanceOf(HistoryConflictException.class);
      cluster.getHost(e.getHost()).crash();
      runForMs(endMs - cluster.getScheduler().getTimeMs());
    }
  }

  private View getView() {
    return cluster.getHost(0).getHandler(Node.class).getClusterState().getGroup(0).getView();
  }

  private static boolean hasCopy(SimulatedHost host) {
    return host.getHandler(Node.class).getStatus().getReplicasCount() > 0;
  }
}
