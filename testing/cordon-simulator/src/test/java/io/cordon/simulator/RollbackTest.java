package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.cordon.client.Outcome;
import io.cordon.evidence.EvidenceBuilders;
import io.cordon.evidence.EvidenceVerifier;
import io.cordon.evidence.proto.RelayMessage;
import io.cordon.execution.ClassPathServiceResolver;
import io.cordon.execution.ServiceResolver;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.HostFailureException;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HistoryConflictException;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.proto.ProbeMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The disks of five of seven domains return to one instant, and those domains continue alone. That
 * forks the log, so these runs have no {@link io.cordon.simulator.checks.InvariantMonitor}.
 */
class RollbackTest {
  private static final int ROLLED_BACK_DOMAINS = 5;

  private final Set<Integer> haltedHosts = new TreeSet<>();
  private final List<Receipt> receipts = new ArrayList<>();
  private SimulatedCluster cluster;
  private int evidenceMessageCount;
  private int requestCount;
  private ByteString payload =
      ByteString.copyFrom(new PrescriptionRequest.Get("RX").encode().payload());

  @ParameterizedTest
  @CsvSource({"1, 12000, 1000", "1, 1000, 45000", "3, 12000, 12000"})
  void intactHostsHaltWithoutEvidenceAndTheirHistoryCanBeResumed(
      int hostsPerDomain, long lostMs, long forkedMs) {
    createCluster(hostsPerDomain);
    List<SimulatedHost> hosts = cluster.getHosts();
    List<SimulatedHost> rolledBack = hosts.subList(0, ROLLED_BACK_DOMAINS * hostsPerDomain);
    List<SimulatedHost> intact = hosts.subList(rolledBack.size(), hosts.size());
    startHosts(hosts, false);
    sendRequests(3);
    List<SimulatedHost.DiskImage> images =
        rolledBack.stream().map(SimulatedHost::copyDisk).toList();
    runForMs(lostMs);
    long lostHeight = sendRequests(10);

    hosts.forEach(SimulatedHost::crash);
    rolledBack.forEach(host -> host.restoreDisk(images.get(host.getIndex())));
    startHosts(rolledBack, false);
    runForMs(forkedMs);
    assertThat(sendRequests(5)).isLessThan(lostHeight);
    startHosts(intact, false);
    runForMs(10_000);

    assertThat(evidenceMessageCount).isZero();
    assertThat(haltedHosts).containsAll(intact.stream().map(SimulatedHost::getIndex).toList());
    if (lostMs > 10_000) {
      assertThat(haltedHosts).as("the lost history has a certified snapshot").hasSameSizeAs(hosts);
    }

    rolledBack.forEach(SimulatedHost::eraseDisk);
    haltedHosts.clear();
    startHosts(intact, false);
    startHosts(rolledBack, true);
    runForMs(20_000);
    assertThat(sendRequests(1)).isGreaterThan(lostHeight);
    assertThat(haltedHosts).isEmpty();
    assertThat(evidenceMessageCount).isZero();
  }

  /** The replicas are on the second host of each domain, which is no standby. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaHostsHaltWithoutEvidenceIfAllStandbysAreRolledBack(boolean replicaHostsRestart) {
    createCluster(2);
    Roster roster = cluster.getTestCluster().getRoster();
    List<SimulatedHost> hosts = cluster.getHosts();
    List<SimulatedHost> standbys =
        hosts.stream().filter(host -> roster.isStandby(host.getIndex())).toList();
    startHosts(hosts, false);
    sendRequests(3);
    List<SimulatedHost.DiskImage> images = hosts.stream().map(SimulatedHost::copyDisk).toList();
    sendRequests(10);
    runForMs(1_000);

    List<SimulatedHost> restarted = replicaHostsRestart ? hosts : standbys;
    restarted.forEach(SimulatedHost::crash);
    standbys.forEach(host -> host.restoreDisk(images.get(host.getIndex())));
    startHosts(restarted, false);
    List<Outcome> outcomes = new ArrayList<>();
    submitRequest(outcomes);
    runForMs(10_000);

    assertThat(outcomes).singleElement().isNotInstanceOf(Outcome.Certified.class);
    assertThat(evidenceMessageCount).isZero();
    assertThat(haltedHosts).hasSameSizeAs(hosts);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplicaHostThatReturnsLateHaltsAtEachStart(boolean othersRestart) {
    SimulatedHost survivor = continueWithoutSurvivor();
    if (othersRestart) {
      List<SimulatedHost> others =
          cluster.getHosts().stream().filter(SimulatedHost::isRunning).toList();
      others.forEach(SimulatedHost::crash);
      startHosts(others, false);
      runForMs(10_000);
    }

    for (int start = 0; start < 2; start++) {
      haltedHosts.clear();
      // Its first start has halted the standbys too.
      startHosts(cluster.getHosts().stream().filter(host -> !host.isRunning()).toList(), false);
      runForMs(10_000);
      assertThat(haltedHosts).as("halted hosts").contains(survivor.getIndex());
    }
  }

  @Test
  void aReplicaHostWithALostHistoryHaltsTheOtherHostsToo() {
    startHosts(List.of(continueWithoutSurvivor()), false);
    runForMs(10_000);
    assertThat(haltedHosts)
        .as("halted hosts")
        .hasSizeGreaterThan(1)
        .contains(0, 2, 4, 6, 8, 10, 12);
  }

  /** Hosts 1, 3 and 5 are of f + 1 domains, and have no certificate of the lost writes. */
  @Test
  void hostsOfEnoughDomainsHaltTheStandbysWithoutACertificate() {
    for (SimulatedHost survivor : loseUncertifiedWrites(List.of(1, 3, 5))) {
      assertThat(haltedHosts).as("halted standbys").allMatch(host -> host % 2 == 1);
      startHosts(List.of(survivor), false);
      runForMs(10_000);
    }
    assertThat(haltedHosts).as("halted standbys").contains(0, 2, 4, 6, 8, 10, 12);
  }

  @Test
  @ExpectedFailure(
      reason = "Without a certificate, one host's report resembles that of a hostile host",
      messagePattern = "halted standbys")
  void oneHostHaltsTheStandbysWithoutACertificate() {
    startHosts(loseUncertifiedWrites(List.of(1)), false);
    runForMs(10_000);
    assertThat(haltedHosts).contains(1);
    assertThat(haltedHosts).as("halted standbys").contains(0, 2, 4, 6, 8, 10, 12);
  }

  /** Rolls back three writes on all other hosts, and returns the stopped survivors. */
  private List<SimulatedHost> loseUncertifiedWrites(List<Integer> survivorIndexes) {
    createCluster(2);
    List<SimulatedHost> hosts = cluster.getHosts();
    List<SimulatedHost> survivors = survivorIndexes.stream().map(hosts::get).toList();
    List<SimulatedHost> others = hosts.stream().filter(host -> !survivors.contains(host)).toList();
    startHosts(hosts, false);
    sendRequests(3);
    List<SimulatedHost.DiskImage> images = hosts.stream().map(SimulatedHost::copyDisk).toList();
    sendRequests(3);
    hosts.forEach(SimulatedHost::crash);
    others.forEach(host -> host.restoreDisk(images.get(host.getIndex())));
    startHosts(others, false);
    runForMs(5_000);
    return survivors;
  }

  /** Rolls back all hosts but one, and runs until they have pruned the heights of the fork. */
  private SimulatedHost continueWithoutSurvivor() {
    createCluster(2);
    List<SimulatedHost> hosts = cluster.getHosts();
    SimulatedHost survivor = hosts.get(1);
    List<SimulatedHost> others = hosts.stream().filter(host -> host != survivor).toList();
    startHosts(hosts, false);
    sendRequests(3);
    List<SimulatedHost.DiskImage> images = hosts.stream().map(SimulatedHost::copyDisk).toList();
    sendRequests(10);
    hosts.forEach(SimulatedHost::crash);
    others.forEach(host -> host.restoreDisk(images.get(host.getIndex())));
    startHosts(others, false);
    payload = ByteString.copyFrom(new byte[Limits.MAX_REQUEST_PAYLOAD_BYTES]);
    for (int round = 0; round < 3; round++) {
      runForMs(20_000);
      sendRequests(20);
    }
    return survivor;
  }

  /** Host 6 relays the lost headers to the members, and offers conflicts as evidence. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void receiptsOfTheLostHistoryExcludeNobody(boolean lostHistoryRestarts, boolean offersEvidence) {
    createCluster(1);
    List<SimulatedHost> hosts = cluster.getHosts();
    startHosts(hosts, false);
    sendRequests(3);
    List<SimulatedHost.DiskImage> images = hosts.stream().map(SimulatedHost::copyDisk).toList();
    if (lostHistoryRestarts) {
      hosts.forEach(SimulatedHost::crash);
      runForMs(3_000);
      startHosts(hosts, false);
      runForMs(3_000);
    }
    sendRequests(10);
    List<SignedHeader> lostHeaders = takeSignedHeaders();
    hosts.forEach(SimulatedHost::crash);
    hosts.forEach(host -> host.restoreDisk(images.get(host.getIndex())));
    runForMs(3_000);
    startHosts(hosts, false);
    runForMs(3_000);
    sendRequests(5);

    if (offersEvidence) {
      offerEvidence(findConflict(lostHeaders, takeSignedHeaders()));
    } else {
      broadcastMessage(
          Channel.PROBE, ProbeMessage.newBuilder().addAllRelayedHeaders(lostHeaders).build());
    }
    runForMs(5_000);

    assertThat(
            cluster
                .getHost(0)
                .getHandler(Node.class)
                .getClusterState()
                .getRoster()
                .getActiveDomains())
        .hasSize(7);
    assertThat(haltedHosts).isEmpty();
  }

  private List<SignedHeader> takeSignedHeaders() {
    List<SignedHeader> headers = new ArrayList<>();
    for (Receipt receipt : receipts) {
      for (HeaderSignature signature : receipt.getSignaturesList()) {
        headers.add(
            SignedHeader.newBuilder()
                .setHeader(receipt.getHeader())
                .setSignature(signature)
                .build());
      }
    }
    receipts.clear();
    return headers;
  }

  private static Evidence findConflict(
      List<SignedHeader> lostHeaders, List<SignedHeader> newHeaders) {
    for (SignedHeader lost : lostHeaders) {
      for (SignedHeader current : newHeaders) {
        if (lost.getHeader().getHeight() == current.getHeader().getHeight()
            && lost.getSignature().getReplicaId() == current.getSignature().getReplicaId()) {
          return EvidenceBuilders.buildConflictingHeaders(lost, current);
        }
      }
    }
    throw new AssertionError("no replica has signed one height in both histories");
  }

  private void offerEvidence(Evidence evidence) {
    Corroboration.Builder claim =
        EvidenceVerifier.createClaim(evidence, cluster.getTestCluster().getRoster())
            .setEvidenceDigest(MessageDigests.hashEvidence(evidence));
    RelayMessage.Builder message = RelayMessage.newBuilder();
    message.getOfferBuilder().setClaim(claim).setEvidenceBytes(evidence.getSerializedSize());
    broadcastMessage(Channel.EVIDENCE, message.build());
    runForMs(50);
    message.getDeliveryBuilder().setClaim(claim).setEvidence(evidence.toByteString());
    broadcastMessage(Channel.EVIDENCE, message.build());
  }

  private void broadcastMessage(Channel channel, MessageLite message) {
    for (int host = 0; host < 6; host++) {
      cluster.getHost(6).getEnvironment().getNetwork().send(host, channel, message.toByteString());
    }
  }

  @Test
  void aConflictAcrossAnEpochChangeHaltsTheRolledBackHostsToo() {
    createCluster(2);
    List<SimulatedHost> rolledBack = cluster.getHosts().subList(0, ROLLED_BACK_DOMAINS * 2);
    startHosts(cluster.getHosts(), false);
    sendRequests(3);
    List<SimulatedHost.DiskImage> images =
        rolledBack.stream().map(SimulatedHost::copyDisk).toList();
    replaceStandbys(6);
    cluster.getHosts().forEach(SimulatedHost::crash);
    rolledBack.forEach(host -> host.restoreDisk(images.get(host.getIndex())));
    startHosts(rolledBack, false);
    runForMs(12_000);

    startHosts(cluster.getHostsOfDomain(ROLLED_BACK_DOMAINS), false);
    runForMs(10_000);

    assertThat(haltedHosts).as("halted standbys").contains(0, 2, 4, 6, 8, 10);
  }

  /** The standbys that certified the lost history are no standbys of the continuing one. */
  @Test
  void aReplicaHostHaltsTheStandbysIfBothHistoriesChangedTheMembership() {
    createCluster(2);
    List<SimulatedHost> hosts = cluster.getHosts();
    SimulatedHost survivor = hosts.get(1);
    List<SimulatedHost> others = hosts.stream().filter(host -> host != survivor).toList();
    startHosts(hosts, false);
    sendRequests(3);
    List<SimulatedHost.DiskImage> images = hosts.stream().map(SimulatedHost::copyDisk).toList();
    replaceStandbys(1, 2, 3, 4, 5);
    sendRequests(3);
    runForMs(5_000);
    hosts.forEach(SimulatedHost::crash);
    others.forEach(host -> host.restoreDisk(images.get(host.getIndex())));
    startHosts(others, false);
    runForMs(12_000);
    replaceStandbys(6);

    startHosts(List.of(survivor), false);
    runForMs(10_000);

    assertThat(haltedHosts).as("halted standbys").contains(0, 2, 4, 6, 8, 10, 13);
  }

  /** Starts epoch 1, in which the second host of each of {@code domains} is its standby. */
  private void replaceStandbys(int... domains) {
    Roster roster = cluster.getTestCluster().getRoster();
    OperatorChange.Builder change = OperatorChange.newBuilder();
    for (int domain : domains) {
      change
          .addActionsBuilder()
          .getSetStandbysBuilder()
          .setDomain(roster.getDomain(domain).getName())
          .addHosts(roster.getHost(2 * domain + 1).getName());
    }
    cluster
        .getHost(0)
        .getEnvironment()
        .getNetwork()
        .send(
            0,
            Channel.SUBMISSION,
            Payload.newBuilder()
                .addOperatorChanges(cluster.getTestCluster().signOperatorChange(change.build()))
                .build()
                .toByteString());
    runForMs(12_000);
    assertThat(cluster.getHost(0).getHandler(Node.class).getStatus().getEpoch()).isOne();
  }

  private void createCluster(int hostsPerDomain) {
    cluster =
        new SimulatedCluster(
            TestCluster.newBuilder().setDomains(7, hostsPerDomain).setObjects(1, 7).build(), 1);
    cluster
        .getNetwork()
        .addFilter(
            (_, _, channel, _) -> {
              evidenceMessageCount += channel == Channel.EVIDENCE ? 1 : 0;
              return true;
            });
  }

  private void startHosts(List<SimulatedHost> hosts, boolean resumeAfterStateLoss) {
    ServiceResolver services = new ClassPathServiceResolver(List.of(new PrescriptionService()));
    InitialStateSource states = PreloadedState.createSource(cluster.getTestCluster().getGenesis());
    for (SimulatedHost host : hosts) {
      host.start(
          context -> {
            Node node = new Node(context, services, states);
            if (resumeAfterStateLoss) {
              node.permitResumeAfterStateLoss();
            }
            return node;
          });
    }
  }

  /** Returns the height of the last receipt. */
  private long sendRequests(int count) {
    List<Outcome> outcomes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      outcomes.clear();
      submitRequest(outcomes);
      cluster.runUntil(() -> !outcomes.isEmpty(), 6_000);
      assertThat(outcomes)
          .as(
              () ->
                  cluster.getHosts().stream()
                      .filter(SimulatedHost::isRunning)
                      .map(host -> host.getHandler(Node.class).getStatus().getNotReadyReason())
                      .collect(Collectors.joining("\n")))
          .singleElement()
          .isInstanceOf(Outcome.Certified.class);
      receipts.add(((Outcome.Certified) outcomes.getFirst()).receipt());
    }
    return receipts.getLast().getHeader().getHeight();
  }

  private void submitRequest(List<Outcome> outcomes) {
    SimulatedClient client = new SimulatedClient(cluster, () -> 0);
    client.getCore().start();
    Request request =
        Request.newBuilder()
            .setSessionId(client.getCore().getSessionId())
            .setRequestId(ByteString.copyFromUtf8(Integer.toString(requestCount++)))
            .setDeadlineMs(cluster.getScheduler().getWallTimeMs() + 10_000)
            .setPayload(payload)
            .build();
    client
        .getCore()
        .submitRequest(cluster.getTestCluster().signRequest(request), 5_000, outcomes::add);
  }

  private void runForMs(long durationMs) {
    long endMs = cluster.getScheduler().getTimeMs() + durationMs;
    while (cluster.getScheduler().getTimeMs() < endMs) {
      try {
        cluster.runForMs(endMs - cluster.getScheduler().getTimeMs());
      } catch (HostFailureException e) {
        assertThat(e).hasCauseInstanceOf(HistoryConflictException.class);
        haltedHosts.add(e.getHost());
        cluster.getHost(e.getHost()).crash();
      }
    }
  }
}
