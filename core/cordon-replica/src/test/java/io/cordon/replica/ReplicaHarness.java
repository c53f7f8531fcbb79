package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.cordon.evidence.EvidenceVerifier;
import io.cordon.evidence.UndecidedException;
import io.cordon.evidence.Verdict;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.proto.Admission;
import io.cordon.protocol.proto.BlockRecord;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderQuery;
import io.cordon.protocol.proto.OrderStatus;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.ReceiptAudit;
import io.cordon.protocol.proto.RecordQuery;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.host.ReplicaOutputs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Ten one-host domains under a scripted log. Each shard starts on hosts 0 to n - 1. */
public final class ReplicaHarness {
  record Accusation(int accuser, Evidence evidence) {}

  final TestCluster testCluster;
  public final SimulatedCluster cluster;
  public final ScriptedLog log;
  final ScriptedGroup group;
  final Set<Integer> lyingHosts = new HashSet<>();

  /** Each of these hosts computes one wrong result, as a service with an empty cache can. */
  final Set<Integer> coldHosts = new HashSet<>();

  /** The feed of each of these hosts replays stored commits, as after a restart. */
  final Set<Integer> unconfirmedHosts = new HashSet<>();

  long stateMemoryBytesAtStart = Long.MAX_VALUE;
  boolean serviceInstalledAtStart = true;
  final List<Accusation> accusations = new ArrayList<>();
  boolean keepsAccusationsOpen;

  private final Map<Long, ManagerMessage> replies = new HashMap<>();
  private final Map<Long, SignedRequest> requests = new HashMap<>();

  private final Map<Long, Long> sendTimesMs = new HashMap<>();
  private final Map<Long, Long> replyTimesMs = new HashMap<>();

  public ReplicaHarness(int replicaCount) {
    this(createBuilder(replicaCount), _ -> InitialStateSource.NONE, 1);
  }

  public ReplicaHarness(
      TestCluster.Builder builder, IntFunction<InitialStateSource> sources, long seed) {
    testCluster = builder.build();
    cluster = new SimulatedCluster(testCluster, seed);
    log = new ScriptedLog(cluster);
    group = log.groups.getFirst();
    cluster.startAll(
        context -> {
          TestHost host =
              new TestHost(
                  context,
                  new CounterService(
                      () ->
                          lyingHosts.contains(context.host()) || coldHosts.remove(context.host())),
                  sources.apply(context.host()),
                  new RecordingOutputs(context.host()));
          host.stateMemoryBytes = stateMemoryBytesAtStart;
          host.serviceInstalled = serviceInstalledAtStart;
          return host;
        });
    cluster.runForMs(100);
  }

  static TestCluster.Builder createBuilder(int replicaCount) {
    return TestCluster.newBuilder()
        .setDomains(10, 1)
        .setObjects(1, replicaCount)
        .setServiceName(CounterService.NAME);
  }

  public SimulatedHost getHost(int host) {
    return cluster.getHost(host);
  }

  ReplicaHost getReplicas(int host) {
    return getHost(host).getHandler(TestHost.class).replicas;
  }

  ReplicaStatus getStatus(int host) {
    return getReplicas(host).getStatuses().getLast();
  }

  public long getMetric(int host, String name) {
    return getHost(host).getEnvironment().getMetrics().getValue(name);
  }

  long getTimeMs() {
    return cluster.getScheduler().getTimeMs();
  }

  void waitUntil(BooleanSupplier condition, long timeoutMs) {
    assertThat(cluster.runUntil(condition, timeoutMs)).as("condition in %d ms", timeoutMs).isTrue();
  }

  public SignedRequest createRequest(int client, int shard, String payload) {
    return testCluster.signRequest(
        Request.newBuilder()
            .setClient(client)
            .setObject(shard)
            .setRequestId(Digests.encodeLong(requests.size()))
            .setDeadlineMs(cluster.getScheduler().getWallTimeMs() + 5_000)
            .setPayload(ByteString.copyFromUtf8(payload))
            .build());
  }

  /** Sends the request on its client's connection, and returns the call id. */
  public long sendRequest(int host, SignedRequest request) {
    return sendRequest(host, request, request.getRequest().getClient());
  }

  public long sendRequest(int host, SignedRequest request, long connectionId) {
    return sendRequest(host, request, connectionId, Admission.ADMISSION_DEFAULT);
  }

  long sendRequest(int host, SignedRequest request, long connectionId, Admission admission) {
    long callId = requests.size();
    requests.put(callId, request);
    sendTimesMs.put(callId, getTimeMs());
    ClientConnection connection = new RecordingConnection(connectionId);
    getHost(host)
        .getEnvironment()
        .runEvent(
            () ->
                getReplicas(host)
                    .onRequest(
                        connection,
                        ClientMessage.newBuilder()
                            .setCallId(callId)
                            .setRequest(request)
                            .setAdmission(admission)
                            .build()));
    return callId;
  }

  public long sendIncrement(int host) {
    return sendRequest(host, createRequest(0, 0, ""));
  }

  long queryProcessId(int host) throws InvalidMessageException {
    long callId = -1;
    getReplicas(host)
        .onReceiptAudit(new RecordingConnection(0), callId, ReceiptAudit.getDefaultInstance());
    return replies.remove(callId).getAuditResult().getProcessId();
  }

  void sendSample(int host, Receipt receipt, long processId) {
    getReplicas(host).onReceiptSample(new RecordingConnection(0), receipt, processId);
  }

  void sendMessage(int sender, int receiver, Channel channel, Message message) {
    getHost(sender).getEnvironment().send(receiver, channel, message.toByteString());
  }

  long getLatencyMs(long callId) {
    return replyTimesMs.get(callId) - sendTimesMs.get(callId);
  }

  boolean hasReply(long callId) {
    return replies.containsKey(callId);
  }

  public ManagerMessage waitForReply(long callId) {
    waitUntil(() -> hasReply(callId), 5_000);
    return replies.get(callId);
  }

  /** Returns the call's receipt after checking its path and its q signatures. */
  public Receipt waitForReceipt(long callId) {
    ManagerMessage reply = waitForReply(callId);
    assertThat(reply.hasReceipt()).as("%s", reply).isTrue();
    Receipt receipt = reply.getReceipt();
    assertThat(receipt.getResult().getRequestDigest())
        .isEqualTo(MessageDigests.hashRequest(requests.get(callId).getRequest()));
    assertThat(receipt.getSignaturesList().stream().map(HeaderSignature::getHost).distinct())
        .hasSize(Views.getQuorum(group.getView()));
    try {
      MerkleTree.verifyPath(
          MessageDigests.hashResult(receipt.getResult()),
          receipt.getPath(),
          receipt.getHeader().getResultsRoot());
      for (HeaderSignature signature : receipt.getSignaturesList()) {
        new ResultHeaders(testCluster.getIdentity())
            .verifyHeader(testCluster.getRoster(), receipt.getHeader(), signature);
      }
    } catch (InvalidMessageException e) {
      throw new AssertionError(e);
    }
    return receipt;
  }

  long waitForCount(long callId) {
    return Long.parseLong(waitForReceipt(callId).getResult().getPayload().toStringUtf8());
  }

  long incrementCounter(int host) {
    return waitForCount(sendIncrement(host));
  }

  /** Sends an increment every 20 ms, checks every receipt, and returns the highest count. */
  public long runLoad(int host, long durationMs) {
    List<Long> callIds = new ArrayList<>();
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 20) {
      callIds.add(sendIncrement(host));
      cluster.runForMs(20);
    }
    List<Long> counts = callIds.stream().map(this::waitForCount).toList();
    assertThat(counts).doesNotHaveDuplicates();
    return counts.stream().mapToLong(Long::longValue).max().orElseThrow();
  }

  void removeMember(int host) {
    group.removeReplica(group.findMember(host).getReplicaId());
  }

  void waitForJoin(int host, long timeoutMs) {
    waitUntil(() -> group.findMember(host) != null && getStatus(host).getServing(), timeoutMs);
  }

  /** Drops the messages of {@code sender} on {@code channel}, and returns the filter. */
  SimulatedNetwork.Filter blockChannel(int sender, Channel channel) {
    SimulatedNetwork.Filter filter = (from, _, sent, _) -> from != sender || sent != channel;
    cluster.getNetwork().addFilter(filter);
    return filter;
  }

  List<Payload> listPayloads(int host) {
    return log.submissions.stream()
        .filter(submission -> submission.host() == host)
        .map(ScriptedLog.Submission::payload)
        .toList();
  }

  long countVotes(int host) {
    return listPayloads(host).stream().mapToLong(Payload::getVotesCount).sum();
  }

  SignedHeader signHeader(int host, ResultHeader header) {
    var unsigned = new ResultHeaders.Unsigned(group.findMember(host).getReplicaId(), header);
    return ResultHeaders.signHeaders(testCluster.createHostSigner(host), host, List.of(unsigned))
        .getFirst();
  }

  /** Returns an outsider's verdict on each accusation by {@code accuser}; all must be valid. */
  List<Verdict> verifyAccusations(int accuser) {
    EvidenceVerifier verifier =
        new EvidenceVerifier(
            testCluster.getIdentity(), _ -> Optional.of(new CounterService(() -> false)));
    List<Verdict> verdicts = new ArrayList<>();
    for (Accusation accusation : accusations) {
      try {
        if (accusation.accuser() == accuser) {
          EpochChain chain = new EpochChain(testCluster.getIdentity());
          verdicts.add(verifier.verifyEvidence(accusation.evidence(), chain));
        }
      } catch (InvalidMessageException | UndecidedException e) {
        throw new AssertionError(e);
      }
    }
    return verdicts;
  }

  private final class RecordingOutputs implements ReplicaOutputs {
    private final int host;

    RecordingOutputs(int host) {
      this.host = host;
    }

    @Override
    public void submitPayload(Payload payload) {
      log.submitPayload(host, payload);
    }

    @Override
    public boolean isHistoryConfirmed() {
      return !unconfirmedHosts.contains(host);
    }

    @Override
    public void sendOrderQuery(OrderQuery query) {
      OrderStatus status = log.answerQuery(query);
      getHost(host).getEnvironment().schedule(1, () -> getReplicas(host).onOrderStatus(status));
    }

    @Override
    public Roster getEpochRoster() {
      return new Roster(testCluster.getGenesis().getMembership());
    }

    @Override
    public void fetchConfig(OrderEntry entry) {
      throw new AssertionError("every scripted entry names the initial configuration");
    }

    @Override
    public long getMinBlockIntervalMs() {
      return 0;
    }

    @Override
    public long getSubmissionDelayMs() {
      return 0;
    }

    @Override
    public void submitAccusation(Evidence evidence) {
      accusations.add(new Accusation(host, evidence));
    }

    @Override
    public boolean isAccusing(int domain) {
      return keepsAccusationsOpen && accusations.stream().anyMatch(open -> open.accuser() == host);
    }

    @Override
    public void fetchRecords(RecordQuery query, boolean retry, Consumer<BlockRecord> callback) {
      getHost(host).getEnvironment().schedule(1, () -> log.findRecords(query).forEach(callback));
    }

    @Override
    public void fetchCertifiedState(Consumer<CertifiedState> callback) {
      CertifiedState state = log.createCertifiedState();
      getHost(host).getEnvironment().schedule(1, () -> callback.accept(state));
    }
  }

  private final class RecordingConnection implements ClientConnection {
    private final long id;

    RecordingConnection(long id) {
      this.id = id;
    }

    @Override
    public long getId() {
      return id;
    }

    @Override
    public void send(ByteString message) {
      ManagerMessage reply = Messages.parseTrusted(ManagerMessage.parser(), message);
      assertThat(replies.put(reply.getCallId(), reply)).as("earlier reply").isNull();
      replyTimesMs.put(reply.getCallId(), getTimeMs());
    }

    @Override
    public void close() {
      throw new AssertionError("replicas do not close connections");
    }
  }
}
