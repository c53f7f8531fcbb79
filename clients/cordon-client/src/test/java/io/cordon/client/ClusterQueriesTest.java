package io.cordon.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.cordon.client.core.LogTimeEstimator;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.AuditResult;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Corroborator;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.HistoryPage;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.TwinBlocks;
import io.cordon.protocol.proto.VerifiableRecord;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterQueriesTest {
  private final TestCluster cluster =
      TestCluster.newBuilder().setDomains(7, 1).setObjects(3, 5).build();
  private final ScriptedAuthority authority = new ScriptedAuthority(cluster);
  private final Map<Integer, UnaryOperator<ManagerMessage.Builder>> liars = new HashMap<>();
  private final ClusterQueries queries =
      new ClusterQueries(
          cluster.getIdentity(),
          new LogTimeEstimator(System::currentTimeMillis, System::currentTimeMillis),
          this::answerCall);
  private final Evidence evidence =
      Evidence.newBuilder().setTwinBlocks(TwinBlocks.getDefaultInstance()).build();
  private long reportedEpoch;

  @Test
  void historyComesFromTheOnlyHostWhosePagesMatchTheDigest() throws IOException {
    IntStream.range(0, 3).forEach(host -> liars.put(host, ClusterQueriesTest::alterHistory));
    IntStream.range(3, 6)
        .forEach(
            host -> liars.put(host, reply -> reply.setHistory(HistoryPage.getDefaultInstance())));
    assertThat(queries.fetchHistory(new Deadline(20_000)).records())
        .hasSize(3)
        .isEqualTo(authority.getHistory());
  }

  /** Four of the seven domains end the epoch, and three certify a state. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void anEpochIsConfirmedByAsManyDomainsAsEndIt(int domainCount) throws IOException {
    VerifiedState state = queries.fetchState(new Deadline(20_000));
    IntStream.range(domainCount, 7).forEach(host -> liars.put(host, reply -> reply.clear()));

    Throwable error = catchThrowable(() -> queries.confirmEpoch(state, new Deadline(20_000)));

    assertThat(error == null).as("%s", error).isEqualTo(domainCount == 4);
  }

  @Test
  void aStateOfAnEndedEpochIsReplacedByThatOfTheLatest() throws IOException {
    VerifiedState forked = queries.fetchState(new Deadline(20_000));
    authority.moveHost(1, 9_000, System.currentTimeMillis());
    reportedEpoch = 1;
    IntStream.range(0, 3)
        .forEach(host -> liars.put(host, reply -> reply.setAuditResult(createEpochReport(0))));

    assertThat(queries.confirmEpoch(forked, new Deadline(20_000)).getRoster().getEpoch()).isOne();
  }

  private static AuditResult.Builder createEpochReport(long epoch) {
    return AuditResult.newBuilder().setEpoch(epoch).setLogTimeMs(System.currentTimeMillis());
  }

  @Test
  void aStateThatIsOldAfterTheVerificationOfItsEpochsIsFetchedAgain() throws IOException {
    long nowMs = System.currentTimeMillis();
    authority.moveHost(1, 9_000, 1);
    ClusterQueries delayedQueries =
        new ClusterQueries(
            cluster.getIdentity(),
            new LogTimeEstimator(() -> nowMs, () -> nowMs),
            (_, _, call, _) -> {
              long ageMs = call.getStateQuery().getKnownEpoch() == 0 ? 5_000 : 0;
              CertifiedState.Builder state =
                  authority.certifyState(nowMs - ageMs).toBuilder().setAgeMs(ageMs);
              return CompletableFuture.completedFuture(
                  ManagerMessage.newBuilder().setState(state).build());
            });

    assertThat(delayedQueries.fetchState(new Deadline(20_000)).getLogTimeMs()).isEqualTo(nowMs);
  }

  @Test
  void oneOldStateThatAgreesWithASlowClockDoesNotDecideTheLogTimeOfAQuorumQuery()
      throws IOException {
    long nowMs = System.currentTimeMillis();
    long slowTimeMs = nowMs - 60_000;
    AtomicInteger callCount = new AtomicInteger();
    ClusterQueries slowClockQueries =
        new ClusterQueries(
            cluster.getIdentity(),
            new LogTimeEstimator(() -> slowTimeMs, () -> 0),
            (_, _, _, _) -> {
              boolean isLagging = callCount.getAndIncrement() == 0;
              ManagerMessage reply =
                  ManagerMessage.newBuilder()
                      .setState(authority.certifyState(isLagging ? slowTimeMs : nowMs))
                      .build();
              return new CompletableFuture<ManagerMessage>()
                  .completeOnTimeout(reply, isLagging ? 0 : 2_000, TimeUnit.MILLISECONDS);
            });
    slowClockQueries.fetchState(new Deadline(20_000), /* needsQuorum= */ true);
    assertThat(slowClockQueries.getLogTimeMs()).isEqualTo(nowMs);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 60_000})
  void onlyARecentStateShowsWhichClientsAreEnrolled(long ageMs) {
    long nowMs = System.currentTimeMillis();
    CertifiedState.Builder state =
        authority.certifyState(nowMs - ageMs).toBuilder().setAgeMs(ageMs);
    ClusterQueries isolatedQueries =
        new ClusterQueries(
            cluster.getIdentity(),
            new LogTimeEstimator(() -> nowMs, () -> nowMs),
            (_, _, _, _) ->
                CompletableFuture.completedFuture(
                    ManagerMessage.newBuilder().setState(state).build()));

    assertThat(
            new Revocations(cluster.getIdentity(), isolatedQueries).tryRefresh(System.nanoTime()))
        .isEqualTo(ageMs == 0);
  }

  @Test
  void aDownloadOutlastsItsTimeoutOnlyWhileBytesArrive() throws Exception {
    ManagerMessage reply = ManagerMessage.newBuilder().setEvidence(evidence).build();
    AtomicLong receivedBytes = new AtomicLong();
    ClusterQueries slowLinkQueries =
        new ClusterQueries(
            cluster.getIdentity(),
            new LogTimeEstimator(() -> 0, () -> 0),
            (_, _, _, timeoutMs) ->
                new CompletableFuture<ManagerMessage>()
                    .completeOnTimeout(reply, 2, TimeUnit.SECONDS)
                    .orTimeout(timeoutMs, TimeUnit.MILLISECONDS),
            host -> host == 0 ? receivedBytes.addAndGet(10_000) : 0);
    ClientMessage.Builder call = ClientMessage.newBuilder();
    assertThat(slowLinkQueries.downloadFromHost(0, call, reply.getReplyCase(), new Deadline(10)))
        .isEqualTo(reply);
    assertThatThrownBy(
            () -> slowLinkQueries.downloadFromHost(1, call, reply.getReplyCase(), new Deadline(10)))
        .hasMessageContaining("no reply in time");
  }

  @Test
  void clientNamesAreFetchedAgainAfterAnIncreaseOfF() throws IOException {
    EpochChainCache cache = new EpochChainCache(cluster.getIdentity(), queries);
    Deadline deadline = new Deadline(20_000);
    authority.resetDomain(6, /* removed= */ true, 1);
    int clientId = authority.enrolClient("shop");
    cache.fetchChain(queries.fetchState(deadline), deadline);
    authority.resetDomain(6, /* removed= */ false, 2);

    EpochChain chain = cache.fetchChain(queries.fetchState(deadline), deadline);

    assertThat(chain.getClientNames().getCertificate().getStatement().getEpoch()).isEqualTo(2);
    assertThat(chain.findClientName(clientId)).hasValue("shop");
  }

  @Test
  void clientNamesAreFetchedOncePerEnrolmentAndNeverReplacedByOlderOnes() throws IOException {
    EpochChainCache cache = new EpochChainCache(cluster.getIdentity(), queries);
    Deadline deadline = new Deadline(20_000);
    VerifiedState initialState = queries.fetchState(deadline);
    int clientId = authority.enrolClient("shop");
    EpochChain chain = cache.fetchChain(queries.fetchState(deadline), deadline);
    assertThat(chain.findClientName(clientId)).hasValue("shop");

    IntStream.range(0, 7).forEach(host -> liars.put(host, ClusterQueriesTest::alterHistory));
    assertThat(cache.fetchChain(queries.fetchState(deadline), deadline)).isSameAs(chain);
    assertThat(cache.fetchChain(initialState, deadline)).isSameAs(chain);
    authority.excludeDomain(6, List.of(), 1);
    chain = cache.fetchChain(queries.fetchState(deadline), deadline);
    assertThat(chain.getChanges()).hasSize(1);
    assertThat(chain.findClientName(clientId)).hasValue("shop");

    authority.enrolClient("second-shop");
    assertThatThrownBy(() -> cache.fetchChain(queries.fetchState(deadline), deadline))
        .hasMessageContaining("history_digest");
  }

  @Test
  void aStateWhoseViewsAreDividedWronglyAmongObjectsIsRefused() {
    authority.changeView(0, List.of(1, 2, 3, 4, 5), 1);
    CertifiedState.Builder state = authority.certifyState(1).toBuilder();
    state.getViewsBuilder(1).addViews(0, authority.getView(0));
    state.getViewsBuilder(0).removeViews(1);
    assertThatThrownBy(
            () -> VerifiedState.verifyState(cluster.getIdentity(), null, false, state.build()))
        .hasMessageContaining("views at index 1 are of shards [0, 1]");
  }

  @Test
  void alteredHistoryIsNeverReturned() {
    IntStream.range(0, 7).forEach(host -> liars.put(host, ClusterQueriesTest::alterHistory));
    assertThatThrownBy(() -> queries.fetchHistory(new Deadline(20_000)))
        .hasMessageContaining("history_digest");
  }

  @Test
  void oldStateIsReturnedOnlyIfNoStandbyHasARecentOne() throws IOException {
    CertifiedState old =
        authority.certifyState(1).toBuilder().setAgeMs(System.currentTimeMillis()).build();
    IntStream.range(0, 7).forEach(host -> liars.put(host, reply -> reply.setState(old)));
    assertThat(queries.fetchState(new Deadline(20_000)).getLogTimeMs()).isEqualTo(1);
    liars.remove(5);
    assertThat(queries.fetchState(new Deadline(20_000)).getLogTimeMs()).isGreaterThan(1);
  }

  @Test
  void exportSkipsCorroboratorsWithOtherEvidence() throws IOException {
    ByteString digest = MessageDigests.hashEvidence(evidence);
    authority.excludeDomain(
        6,
        IntStream.range(0, 3)
            .mapToObj(d -> Corroborator.newBuilder().setDomain(d).setEvidenceDigest(digest).build())
            .toList(),
        1);
    authority.excludeDomain(5, List.of(), 2);
    IntStream.range(0, 2)
        .forEach(
            host -> liars.put(host, reply -> reply.setEvidence(Evidence.getDefaultInstance())));
    ClientKey key = new ClientKey(0, cluster.createClientSigner(0));
    VerifiableRecord record =
        new ExclusionExporter(queries, key, _ -> true)
            .exportExclusion("D06", 2, new Deadline(20_000));
    assertThat(record.getExclusion().getEvidence()).isEqualTo(evidence);
    assertThat(record.getEpochsCount()).isEqualTo(1);
    assertThatThrownBy(
            () ->
                new ExclusionExporter(queries, key, _ -> false)
                    .exportExclusion("d06", 2, new Deadline(20_000)))
        .hasMessageContaining("no standby returned evidence");
  }

  @Test
  void eachExclusionOfOneDomainIsExportedByItsEpoch() throws IOException {
    List<Corroborator> corroborators =
        List.of(
            Corroborator.newBuilder()
                .setEvidenceDigest(MessageDigests.hashEvidence(evidence))
                .build());
    authority.excludeDomain(6, corroborators, 1);
    authority.excludeDomain(6, corroborators, 2);
    IntStream.range(0, 7)
        .forEach(
            host ->
                liars.put(host, reply -> reply.hasState() ? reply : reply.setEvidence(evidence)));
    ExclusionExporter exporter =
        new ExclusionExporter(queries, new ClientKey(0, cluster.createClientSigner(0)), _ -> true);
    for (int epoch = 1; epoch <= 2; epoch++) {
      assertThat(exporter.exportExclusion("d06", epoch, new Deadline(20_000)).getEpochsCount())
          .isEqualTo(epoch);
    }
  }

  /** Every standby serves the evidence against d06, whose exclusion waits behind the alarm. */
  @Test
  void theEvidenceOfAPendingExclusionIsExported() throws IOException {
    authority.excludeDomain(4, List.of(), 1);
    authority.excludeDomain(5, List.of(), 2);
    GlobalState.Builder globalState = GlobalState.newBuilder().setExclusionAlarm(true);
    globalState
        .addPendingExclusionsBuilder()
        .setDomain(6)
        .addCorroboratorsBuilder()
        .setEvidenceDigest(MessageDigests.hashEvidence(evidence));
    authority.setGlobalState(globalState.build());
    ExclusionExporter exporter =
        new ExclusionExporter(queries, new ClientKey(0, cluster.createClientSigner(0)), _ -> true);

    assertThat(
            exporter
                .exportExclusion("d06", Integer.MAX_VALUE, new Deadline(20_000))
                .getExclusion()
                .getEvidence())
        .isEqualTo(evidence);
  }

  private static ManagerMessage.Builder alterHistory(ManagerMessage.Builder reply) {
    if (reply.hasHistory()) {
      reply.getHistoryBuilder().getRecordsBuilder(0).setLogTimeMs(7);
    }
    return reply;
  }

  private CompletableFuture<ManagerMessage> answerCall(
      int host, Host endpoint, ClientMessage.Builder call, long timeoutMs) {
    ManagerMessage.Builder reply = ManagerMessage.newBuilder();
    if (call.hasStateQuery()) {
      reply.setState(authority.certifyState(System.currentTimeMillis()));
    } else if (call.hasReceiptAudit()) {
      reply.setAuditResult(createEpochReport(reportedEpoch));
    } else if (call.hasHistoryQuery()) {
      reply.setHistory(authority.createHistoryPage(call.getHistoryQuery(), 1));
    } else {
      reply.setEvidence(evidence);
    }
    return CompletableFuture.completedFuture(
        liars.getOrDefault(host, UnaryOperator.identity()).apply(reply).build());
  }
}
