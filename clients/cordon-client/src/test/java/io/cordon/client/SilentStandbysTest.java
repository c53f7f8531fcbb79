package io.cordon.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.client.core.LogTimeEstimator;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Corroborator;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.OperatorChangeOutcome;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SilentStandbysTest {
  private static final long LOG_TIME_MS = 1_000_000;

  private ScriptedAuthority authority;
  private ClusterQueries queries;
  private CertifiedState state;
  private ClientKey auditKey;

  @Test
  void theHistoryArrivesWhileEachFirstStandbyIsSilent() throws IOException {
    createCluster(4, 3, (host, _) -> isFirstStandby(host));

    assertThat(queries.fetchHistory(new Deadline(10_000)).records())
        .isNotEmpty()
        .isEqualTo(authority.getHistory());
  }

  @Test
  void aChangeIsSubmittedWhileEachFirstStandbyIsSilent() throws IOException {
    createCluster(4, 3, (host, _) -> isFirstStandby(host));
    authority.enrolClient("shop");
    OperatorChangeOutcome outcome = authority.getHistory().getLast().getOperatorChange();

    assertThat(
            new OperatorChangeSubmitter(queries)
                .submitChange(outcome.getChange(), new Deadline(30_000)))
        .isEqualTo(outcome);
  }

  @Test
  void theHistoryArrivesAfterFDomainsReturnAStateAndWithholdIt() throws IOException {
    Set<Integer> askedHosts = new HashSet<>();
    createCluster(
        16,
        1,
        (host, call) -> call.hasHistoryQuery() && askedHosts.add(host) && askedHosts.size() <= 5);

    assertThat(queries.fetchHistory(new Deadline(6_000)).records())
        .isEqualTo(authority.getHistory());
    assertThat(askedHosts).hasSize(6);
  }

  @Test
  void evidenceArrivesWhileEachFirstStandbyIsSilent() throws IOException {
    createCluster(7, 3, (host, _) -> isFirstStandby(host));
    Corroborator.Builder corroborator =
        Corroborator.newBuilder()
            .setEvidenceDigest(MessageDigests.hashEvidence(Evidence.getDefaultInstance()));
    authority.excludeDomain(
        6,
        IntStream.range(0, 3).mapToObj(domain -> corroborator.setDomain(domain).build()).toList(),
        LOG_TIME_MS);
    state = authority.certifyState(LOG_TIME_MS);

    assertThat(
            new ExclusionExporter(queries, auditKey, _ -> true)
                .exportExclusion(
                    queries.getRoster().getDomain(6).getName(), 1, new Deadline(10_000))
                .getExclusion()
                .getDomain())
        .isEqualTo(6);
  }

  private boolean isFirstStandby(int host) {
    Roster roster = queries.getRoster();
    return roster.getStandbys(roster.getDomainOf(host)).getFirst() == host;
  }

  private void createCluster(
      int domainCount, int standbyCount, BiPredicate<Integer, ClientMessage.Builder> isSilent) {
    TestCluster cluster =
        TestCluster.newBuilder().setDomains(domainCount, standbyCount).setObjects(1, 4).build();
    auditKey =
        new ClientKey(0, cluster.getIdentity().createSigner(ByteString.copyFrom(new byte[32])));
    authority = new ScriptedAuthority(cluster);
    state = authority.certifyState(LOG_TIME_MS);
    queries =
        new ClusterQueries(
            cluster.getIdentity(),
            new LogTimeEstimator(() -> LOG_TIME_MS, () -> 0),
            (host, _, call, timeoutMs) ->
                isSilent.test(host, call)
                    ? new CompletableFuture<ManagerMessage>()
                        .orTimeout(timeoutMs, TimeUnit.MILLISECONDS)
                    : new CompletableFuture<ManagerMessage>()
                        .completeOnTimeout(answerCall(call), 50, TimeUnit.MILLISECONDS));
    assertThat(queries.getRoster().getStandbys(0)).hasSize(standbyCount);
  }

  private ManagerMessage answerCall(ClientMessage.Builder call) {
    ManagerMessage.Builder reply = ManagerMessage.newBuilder();
    if (call.hasStateQuery()) {
      reply.setState(state);
    } else if (call.hasOperatorChange()) {
      state = authority.certifyState(LOG_TIME_MS);
      reply.setAccepted(true);
    } else if (call.hasEvidenceQuery()) {
      reply.setEvidence(Evidence.getDefaultInstance());
    } else {
      reply.setHistory(authority.createHistoryPage(call.getHistoryQuery(), Integer.MAX_VALUE));
    }
    return reply.build();
  }
}
