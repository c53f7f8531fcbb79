package io.cordon.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.client.core.LogTimeEstimator;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.RefusalReason;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HistoryDownloadTest {
  private final TestCluster cluster =
      TestCluster.newBuilder().setDomains(4, 2).setObjects(1, 4).build();
  private final ScriptedAuthority authority = new ScriptedAuthority(cluster);
  private final ClusterQueries queries =
      new ClusterQueries(
          cluster.getIdentity(),
          new LogTimeEstimator(System::currentTimeMillis, System::currentTimeMillis),
          this::answerCall);
  private final AtomicInteger pageCount = new AtomicInteger();
  private Consumer<ManagerMessage.Builder> pageEditor = _ -> {};
  private long pageDelayMs;

  @Test
  void rateLimitedPageIsRequestedAgain() throws IOException {
    enrolClients(12, "shop");
    pageEditor =
        reply -> {
          if (pageCount.get() % 2 == 0) {
            reply.getRefusalBuilder().setReason(RefusalReason.REFUSAL_REASON_RATE_LIMITED);
          }
        };
    assertThat(queries.fetchHistory(new Deadline(60_000)).records())
        .isEqualTo(authority.getHistory());
  }

  @Test
  void nextStandbyContinuesAtAForgedPage() throws IOException {
    enrolClients(11, "shop");
    pageEditor =
        reply -> {
          if (pageCount.get() % 5 == 0) {
            reply.getHistoryBuilder().getRecordsBuilder(0).setLogTimeMs(7);
          }
        };
    assertThat(queries.fetchHistory(new Deadline(60_000)).records())
        .isEqualTo(authority.getHistory());
    assertThat(pageCount).hasValue(14);
  }

  @Test
  void verifiedBytesExtendTheTimeoutOfASource() throws IOException {
    enrolClients(12, "x".repeat(256 << 10));
    queries.fetchState(new Deadline(60_000));
    pageDelayMs = 100;
    assertThat(queries.fetchHistory(new Deadline(4_000)).records()).hasSize(13);
    assertThat(pageCount).hasValue(13);
  }

  @Test
  void aHistoryArrivesAtTwoMegabitsPerSecondFromEveryStandby() throws IOException {
    enrolClients(15, "x".repeat(256 << 10));
    queries.fetchState(new Deadline(60_000));
    pageDelayMs = 1_000;
    assertThat(queries.fetchHistory(new Deadline(10_000)).records()).hasSize(16);
  }

  @Test
  void operatorChangesAreDownloadedOnce() throws IOException {
    enrolClients(10, "shop");
    queries.fetchOperatorChanges(new Deadline(60_000));
    enrolClients(1, "later-shop");
    pageCount.set(0);
    assertThat(queries.fetchOperatorChanges(new Deadline(60_000)).records())
        .isEqualTo(authority.getHistory().subList(1, 12));
    assertThat(pageCount).hasValue(1);
  }

  @Test
  void reducedMembershipIsTakenFromTheEpochChain() throws IOException {
    authority.moveHost(1, 9_000, 1);
    authority.recordMembership();
    pageEditor =
        reply -> {
          ManagementRecord.Builder record = reply.getHistoryBuilder().getRecordsBuilder(0);
          if (record.hasMembershipChange()) {
            record.getMembershipChangeBuilder().getMembershipBuilder().clear().setEpoch(1);
          }
        };
    assertThat(queries.fetchHistory(new Deadline(60_000)).records())
        .isEqualTo(authority.getHistory());
  }

  @Test
  void aPageThatRepeatsAReducedMembershipIsRejectedBeforeItsHash() {
    authority.moveHost(1, 9_000, 1);
    authority.recordMembership();
    ManagementRecord.Builder reduced = ManagementRecord.newBuilder();
    reduced.getMembershipChangeBuilder().getMembershipBuilder().setEpoch(1);
    pageEditor =
        reply -> reply.getHistoryBuilder().clearRecords().addRecords(reduced).addRecords(reduced);

    assertThatThrownBy(() -> queries.fetchHistory(new Deadline(60_000)))
        .hasMessageContaining("history page has epoch 1 twice");
  }

  @Test
  void firstStateQueryContinuesTheEpochFileWithDeltas() throws InvalidMessageException {
    authority.moveHost(1, 9_000, 1);
    ClusterIdentity identity =
        cluster.getIdentity().withKnownEpochs(authority.certifyState(1).getEpochsList());
    authority.moveHost(1, 9_001, 2);
    CertifiedState state = authority.certifyState(2);
    EpochChain chain = identity.getKnownChain().extendChain(state.getEpochsList());
    CertifiedState reply =
        state.toBuilder().clearEpochs().addAllEpochDeltas(chain.getDeltasAfter(1)).build();

    assertThat(VerifiedState.createQuery(identity, null, false).getKnownEpoch()).isEqualTo(1);
    assertThat(VerifiedState.verifyState(identity, null, false, reply).getChain().getChanges())
        .isEqualTo(state.getEpochsList());
  }

  private void enrolClients(int clientCount, String namePrefix) {
    IntStream.range(0, clientCount).forEach(index -> authority.enrolClient(namePrefix + index));
  }

  /** Each page has one record. */
  private CompletableFuture<ManagerMessage> answerCall(
      int host, Host endpoint, ClientMessage.Builder call, long timeoutMs) {
    ManagerMessage.Builder reply = ManagerMessage.newBuilder();
    if (call.hasStateQuery()) {
      return CompletableFuture.completedFuture(
          reply.setState(authority.certifyState(System.currentTimeMillis())).build());
    }
    reply.setHistory(authority.createHistoryPage(call.getHistoryQuery(), 1));
    pageCount.incrementAndGet();
    pageEditor.accept(reply);
    return CompletableFuture.supplyAsync(
        reply::build, CompletableFuture.delayedExecutor(pageDelayMs, TimeUnit.MILLISECONDS));
  }
}
