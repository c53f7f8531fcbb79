package io.cordon.cli;

import static io.cordon.protocol.proto.RefusalReason.REFUSAL_REASON_FORBIDDEN;
import static io.cordon.protocol.proto.RefusalReason.REFUSAL_REASON_INVALID;
import static io.cordon.protocol.proto.RefusalReason.REFUSAL_REASON_NOT_AUTHENTIC;
import static io.cordon.protocol.proto.RefusalReason.REFUSAL_REASON_OVERLOADED;
import static io.cordon.protocol.proto.RefusalReason.REFUSAL_REASON_RATE_LIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.Outcome;
import io.cordon.fixtures.ReservedPorts;
import io.cordon.fixtures.TestCluster;
import io.cordon.manager.HostDirectory;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.prescriptions.PrescriptionResult;
import io.cordon.prescriptions.Status;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.EvidenceQuery;
import io.cordon.protocol.proto.EvidenceRequest;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.SignedOperatorChange;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.setup.ManagerLauncher;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Hostile clients against four manager processes on loopback, which all hold the one object. */
class HostileClientIT {
  private static final int HOST_COUNT = 4;
  private static final long TIMEOUT_MS = 25_000;
  private static final int FLOOD_WINDOW = 40_000;
  private static final int HONEST = 0;
  private static final int HOSTILE = 1;
  private static final int ROLELESS = 2;
  private static final int REVOKED = 3;
  private static final int LIMITED = 4;
  private static final int UNLIMITED = 5;

  private static final AtomicLong NEXT_ID = new AtomicLong();
  private static final List<Process> MANAGERS = new ArrayList<>();
  private static TestCluster keys;
  private static CordonClient client;

  private final RawClient attacker = new RawClient(keys);
  private final String prescriptionId = "RX-" + NEXT_ID.incrementAndGet();
  private final PrescriptionRequest registration = createRegistration(prescriptionId);

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    int basePort = ReservedPorts.reservePorts(2 * HOST_COUNT);
    keys =
        TestCluster.newBuilder()
            .setScheme(Ed25519.INSTANCE)
            .setClientCount(6)
            .customizeGenesis(
                genesis -> {
                  genesis.getClientsBuilder(ROLELESS).clearRoles();
                  genesis.getClientsBuilder(LIMITED).setRateLimit(20);
                  genesis.getClientsBuilder(UNLIMITED).setRateLimit(1_000_000);
                  for (int host = 0; host < HOST_COUNT; host++) {
                    genesis
                        .getMembershipBuilder()
                        .getHostsBuilder(host)
                        .setPort(basePort + 2 * host)
                        .setHttpPort(basePort + 2 * host + 1);
                  }
                })
            .build();
    Path genesisFile = directory.resolve(GenesisFile.FILE_NAME);
    GenesisFile.writeGenesis(genesisFile, keys.getGenesis());
    for (int host = 0; host < HOST_COUNT; host++) {
      String name = keys.getRoster().getHost(host).getName();
      HostDirectory.createDirectory(
          directory.resolve(name), name, TestCluster.getHostKey(host), genesisFile);
    }
    for (Host host : keys.getGenesis().getMembership().getHostsList()) {
      MANAGERS.add(ManagerLauncher.startManager(directory.resolve(host.getName())));
    }
    client = CordonClient.connect(keys.getGenesis());
    client.waitUntilServing(120_000);
  }

  @AfterAll
  static void stopCluster() {
    MANAGERS.forEach(manager -> manager.destroyForcibly().onExit().join());
    client.close();
  }

  /** The cluster serves with three hosts, but the attacks expect an answer from all four. */
  @BeforeEach
  void waitForAllHosts() throws Exception {
    waitUntil(
        () ->
            client.queryHosts(TIMEOUT_MS).values().stream()
                    .filter(status -> status.getNotReadyReason().isEmpty())
                    .count()
                == HOST_COUNT);
  }

  @AfterEach
  void checkClusterIsUnharmed() throws IOException {
    attacker.close();
    assertThat(submitRequest(HONEST, createRegistration("RX-" + NEXT_ID.incrementAndGet())))
        .isEqualTo(Status.REGISTERED);
    assertThat(MANAGERS).allMatch(Process::isAlive);
    assertThat(client.fetchStatus(TIMEOUT_MS).getView(0).getMembersCount()).isEqualTo(HOST_COUNT);
    assertThat(client.fetchHistory(TIMEOUT_MS).records())
        .noneMatch(ManagementRecord::hasPurgatoryChange);
  }

  @Test
  void forgedRequestsAreRefusedAndHaveNoEffect() {
    SignedRequest valid = signRequest(HOSTILE, registration);
    ClusterIdentity otherCluster =
        new ClusterIdentity(
            keys.getGenesis().toBuilder().setName("other").build(), Ed25519.INSTANCE);
    for (SignedRequest forged :
        List.of(
            valid.toBuilder().clearSignature().build(),
            valid.toBuilder().setRequest(valid.getRequest().toBuilder().setClient(HONEST)).build(),
            signRequest(HOSTILE, new PrescriptionRequest.Get("other")).toBuilder()
                .setRequest(valid.getRequest())
                .build(),
            keys.signRequest(valid.getRequest().toBuilder().setClient(-1).build()),
            new ClientKey(HOSTILE, otherCluster.createSigner(TestCluster.getClientKey(HOSTILE)))
                .signRequest(valid.getRequest().toBuilder()))) {
      assertRefusedEverywhere(forged, REFUSAL_REASON_NOT_AUTHENTIC);
    }
    assertThat(readStatus()).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void forgeriesInAClientsNameDoNotUseItsRate() {
    SignedRequest forged =
        signRequest(LIMITED, registration).toBuilder()
            .setSignature(signRequest(HOSTILE, registration).getSignature())
            .build();
    assertThat(sendCopies(forged, 200))
        .allMatch(reply -> reply.getRefusal().getReason() == REFUSAL_REASON_NOT_AUTHENTIC);
    assertThat(submitRequest(LIMITED, registration)).isEqualTo(Status.REGISTERED);
  }

  @Test
  void aReplayedRequestExecutesOnceAndItsOwnerStillGetsTheReceipt() {
    SignedRequest request = signRequest(HONEST, registration);
    List<ManagerMessage> replies = new ArrayList<>(sendCopies(request, 100));
    assertThat(replies)
        .anyMatch(reply -> reply.getRefusal().getReason() == REFUSAL_REASON_RATE_LIMITED);
    try (RawClient owner = new RawClient(keys)) {
      ManagerMessage reply = owner.sendRequest(0, request).join();
      assertThat(reply.hasReceipt()).as("receipt in %s", reply).isTrue();
      replies.add(reply);
    }
    // A second execution would have another position, and the status ALREADY_EXISTS.
    assertThat(
            replies.stream()
                .filter(ManagerMessage::hasReceipt)
                .map(reply -> reply.getReceipt().getResult())
                .distinct())
        .singleElement()
        .matches(
            result ->
                PrescriptionResult.decode(result.getPayload().toByteArray()).getStatus()
                    == Status.REGISTERED);
  }

  @Test
  void aRequestThatIsReplayedAfterItsDeadlineDoesNotExecute() {
    Request expired =
        signRequest(HONEST, registration).getRequest().toBuilder()
            .setDeadlineMs(System.currentTimeMillis() - 60_000)
            .build();
    assertThat(
            attacker
                .sendRequest(0, keys.signRequest(expired))
                .join()
                .getReceipt()
                .getResult()
                .getStatus())
        .isEqualTo(ResultStatus.RESULT_STATUS_DEADLINE_PASSED);
    assertThat(readStatus()).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void requestsAboveTheSizeLimitAreRefused() {
    assertThat(
            attacker
                .sendRequest(0, signPayload(Limits.MAX_REQUEST_PAYLOAD_BYTES))
                .join()
                .hasReceipt())
        .isTrue();
    assertRefusedEverywhere(
        signPayload(Limits.MAX_REQUEST_PAYLOAD_BYTES + 1), REFUSAL_REASON_NOT_AUTHENTIC);
    assertRefusedEverywhere(
        signPayload(Limits.MAX_CLIENT_MESSAGE_BYTES - 1024), REFUSAL_REASON_INVALID);
  }

  @Test
  void aCallOfEmptySubmessagesClosesItsConnection() throws Exception {
    double invalidCount = readMetric("cordon_invalid_messages_total");
    attacker.sendCall(
        0,
        ClientMessage.newBuilder()
            .setReceiptSample(
                Receipt.newBuilder()
                    .addAllSignatures(
                        Collections.nCopies(100_000, HeaderSignature.getDefaultInstance()))));
    assertThat(attacker.getFirstFailure().get(TIMEOUT_MS, TimeUnit.MILLISECONDS)).isZero();
    waitUntil(() -> readMetric("cordon_invalid_messages_total") == invalidCount + 1);
  }

  @Test
  void aClientWithoutRolesCanNeitherWriteNorReadNorExportEvidence() {
    assertThat(submitRequest(ROLELESS, registration)).isEqualTo(Status.FORBIDDEN);
    assertThat(submitRequest(HONEST, registration)).isEqualTo(Status.REGISTERED);
    assertThat(submitRequest(ROLELESS, new PrescriptionRequest.Get(prescriptionId)))
        .isEqualTo(Status.FORBIDDEN);
    EvidenceRequest request =
        EvidenceRequest.newBuilder()
            .setClient(ROLELESS)
            .setDeadlineMs(System.currentTimeMillis() + TIMEOUT_MS)
            .build();
    EvidenceQuery.Builder query =
        EvidenceQuery.newBuilder()
            .setRequest(request)
            .setSignature(
                keys.createClientSigner(ROLELESS)
                    .signDigest(
                        Purpose.EVIDENCE_REQUEST, MessageDigests.hashEvidenceRequest(request)));
    assertThat(
            attacker
                .sendCall(0, ClientMessage.newBuilder().setEvidenceQuery(query))
                .join()
                .getRefusal()
                .getReason())
        .isEqualTo(REFUSAL_REASON_FORBIDDEN);
  }

  @Test
  void aRevokedClientIsRefusedAndCannotReplayAnEarlierRequest() throws IOException {
    SignedRequest earlier = signRequest(REVOKED, new PrescriptionRequest.Get(prescriptionId));
    assertThat(sendCopies(earlier, 1)).allMatch(ManagerMessage::hasReceipt);
    OperatorChange.Builder change = OperatorChange.newBuilder();
    change
        .addActionsBuilder()
        .setPutClient(keys.getGenesis().getClients(REVOKED).toBuilder().setRevoked(true));
    SignedOperatorChange.Builder signed = SignedOperatorChange.newBuilder().setChange(change);
    for (int operator = 0; operator < 2; operator++) {
      signed
          .addSignaturesBuilder()
          .setKeyIndex(operator)
          .setSignature(
              keys.createOperatorSigner(operator)
                  .signDigest(
                      Purpose.OPERATOR_CHANGE, MessageDigests.hashOperatorChange(change.build())));
    }
    assertThat(client.submitOperatorChange(signed.build(), TIMEOUT_MS).getError()).isEmpty();

    // A host that has proposed a later request has seen the change.
    assertThat(sendCopies(signRequest(HONEST, new PrescriptionRequest.Get(prescriptionId)), 1))
        .allMatch(ManagerMessage::hasReceipt);
    assertRefusedEverywhere(signRequest(REVOKED, registration), REFUSAL_REASON_NOT_AUTHENTIC);
    assertRefusedEverywhere(earlier, REFUSAL_REASON_NOT_AUTHENTIC);
    assertThat(readStatus()).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void unfinishedHandshakesAreClosedAndDoNotLockOutANewClient() throws IOException {
    Host host = keys.getRoster().getHost(0);
    List<Socket> sockets = new ArrayList<>();
    try {
      // More than a host keeps pending, from three addresses to stay under its accept rate.
      for (int index = 0; index < 1_200; index++) {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.bind(new InetSocketAddress("127.0.0." + (2 + index % 3), 0));
        socket.connect(new InetSocketAddress(host.getAddress(), host.getPort()));
        socket.setSoTimeout(60_000);
        if (index % 2 == 0) {
          // The start of a TLS record of 512 bytes.
          socket.getOutputStream().write(new byte[] {22, 3, 1, 2, 0, 1});
        }
      }
      assertThat(attacker.sendRequest(0, signRequest(HONEST, registration)).join().hasReceipt())
          .isTrue();
      for (Socket socket : sockets) {
        waitForClose(socket);
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void aClientAboveItsRateIsRefusedBeforeItsSignaturesAreVerified() throws Exception {
    double verificationCount = readMetric("cordon_signature_verifications_total");
    long refusalCount = floodWhileServingOthers(LIMITED, REFUSAL_REASON_RATE_LIMITED, 40_000);
    assertThat(readMetric("cordon_signature_verifications_total") - verificationCount)
        .isLessThan(refusalCount / (double) HOST_COUNT / 2);
    assertThat(submitRequest(LIMITED, new PrescriptionRequest.Get(prescriptionId)))
        .isEqualTo(Status.FOUND);
  }

  @Test
  void aClientThatOverloadsTheObjectIsRefusedAndTheOverloadEndsWithItsFlood() throws Exception {
    floodWhileServingOthers(UNLIMITED, REFUSAL_REASON_OVERLOADED, 20_000);
    waitUntil(
        () ->
            readMetric("cordon_replica_unanswered_calls") == 0
                && sendCopies(
                        signRequest(UNLIMITED, new PrescriptionRequest.Get(prescriptionId)), 1)
                    .stream()
                    .allMatch(ManagerMessage::hasReceipt));
  }

  /**
   * Floods one prescription on every host until {@code minRefusalCount} calls were refused for
   * {@code reason} and an honest client has read it ten times. Returns the number of those
   * refusals.
   */
  private long floodWhileServingOthers(int flooder, RefusalReason reason, long minRefusalCount)
      throws Exception {
    assertThat(submitRequest(HONEST, registration)).isEqualTo(Status.REGISTERED);
    PrescriptionRequest claim = new PrescriptionRequest.Authorize(prescriptionId, "claim", 1);
    Semaphore window = new Semaphore(FLOOD_WINDOW);
    LongAdder unansweredCount = new LongAdder();
    LongAdder refusalCount = new LongAdder();
    AtomicBoolean stopped = new AtomicBoolean();
    Thread flood =
        Thread.ofPlatform()
            .start(
                () -> {
                  while (!stopped.get()) {
                    SignedRequest request = signRequest(flooder, claim);
                    for (int host = 0; host < HOST_COUNT; host++) {
                      window.acquireUninterruptibly();
                      attacker
                          .sendRequest(host, request)
                          .whenComplete(
                              (reply, failure) -> {
                                if (failure != null) {
                                  unansweredCount.increment();
                                } else if (reply.getRefusal().getReason() == reason) {
                                  refusalCount.increment();
                                }
                                window.release();
                              });
                    }
                  }
                });
    try {
      waitUntil(() -> refusalCount.sum() > 0);
      AtomicLong readCount = new AtomicLong();
      waitUntil(
          () -> {
            assertThat(readStatus()).isEqualTo(Status.FOUND);
            return readCount.incrementAndGet() >= 10 && refusalCount.sum() >= minRefusalCount;
          });
    } finally {
      stopped.set(true);
      flood.join();
    }
    window.acquire(FLOOD_WINDOW);
    assertThat(unansweredCount.sum()).as("calls without a reply").isZero();
    return refusalCount.sum();
  }

  private List<ManagerMessage> sendCopies(SignedRequest request, int countPerHost) {
    return IntStream.range(0, countPerHost * HOST_COUNT)
        .mapToObj(index -> attacker.sendRequest(index % HOST_COUNT, request))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  private void assertRefusedEverywhere(SignedRequest request, RefusalReason reason) {
    assertThat(sendCopies(request, 1))
        .extracting(reply -> reply.getRefusal().getReason())
        .containsOnly(reason);
  }

  private Status readStatus() {
    return submitRequest(HONEST, new PrescriptionRequest.Get(prescriptionId));
  }

  private static Status submitRequest(int clientId, PrescriptionRequest request) {
    Outcome outcome =
        client
            .submitRequest(
                client.createKey(clientId, TestCluster.getClientKey(clientId)),
                0,
                request.encode().payload(),
                TIMEOUT_MS)
            .join();
    assertThat(outcome).isInstanceOf(Outcome.Certified.class);
    return PrescriptionResult.decode(((Outcome.Certified) outcome).getPayload()).getStatus();
  }

  private static PrescriptionRequest createRegistration(String id) {
    return new PrescriptionRequest.Register(id, "patient", "drug", 30, 2, 0, 3_600_000);
  }

  private static SignedRequest signRequest(int clientId, PrescriptionRequest request) {
    return signRequest(clientId, request.encode().payload());
  }

  private static SignedRequest signRequest(int clientId, byte[] payload) {
    return keys.signRequest(
        Request.newBuilder()
            .setClient(clientId)
            .setRequestId(Digests.encodeLong(NEXT_ID.incrementAndGet()))
            .setDeadlineMs(System.currentTimeMillis() + TIMEOUT_MS)
            .setPayload(ByteString.copyFrom(payload))
            .build());
  }

  private static SignedRequest signPayload(int byteCount) {
    return signRequest(HOSTILE, new byte[byteCount]);
  }

  /** Throws a timeout if the host keeps the socket open. */
  private static void waitForClose(Socket socket) throws IOException {
    try {
      socket.getInputStream().readAllBytes();
    } catch (SocketException e) {
      assertThat(e).hasMessageContaining("reset");
    }
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadlineNs).as("time past the deadline").isNegative();
      Thread.sleep(10);
    }
  }

  /** Returns the sum of host 0's samples of a metric. */
  private static double readMetric(String name) throws IOException {
    Host host = keys.getRoster().getHost(0);
    try (InputStream page =
        URI.create("http://%s:%d/metrics".formatted(host.getAddress(), host.getHttpPort()))
            .toURL()
            .openStream()) {
      List<String> samples =
          new String(page.readAllBytes(), StandardCharsets.UTF_8)
              .lines()
              .filter(line -> line.startsWith(name))
              .toList();
      assertThat(samples).as(name).isNotEmpty();
      return samples.stream()
          .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
          .sum();
    }
  }
}
