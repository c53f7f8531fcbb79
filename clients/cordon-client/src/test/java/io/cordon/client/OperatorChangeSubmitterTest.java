package io.cordon.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.core.LogTimeEstimator;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.HistoryPage;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.OperatorChangeOutcome;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OperatorChangeSubmitterTest {
  private static final int STANDBY_COUNT = 4;

  private final TestCluster cluster =
      TestCluster.newBuilder().setDomains(STANDBY_COUNT, 1).setObjects(1, 4).build();
  private final ScriptedAuthority authority = new ScriptedAuthority(cluster);
  private int historyQueryCount;

  @Test
  void theOutcomeIsAwaitedWhileNoStandbyHasTheHistory() throws IOException {
    authority.enrolClient("shop");
    OperatorChangeOutcome outcome = authority.getHistory().getLast().getOperatorChange();
    ClusterQueries queries =
        new ClusterQueries(
            cluster.getIdentity(),
            new LogTimeEstimator(System::currentTimeMillis, System::currentTimeMillis),
            (_, _, call, _) -> CompletableFuture.completedFuture(answerCall(call)));

    assertThat(
            new OperatorChangeSubmitter(queries)
                .submitChange(outcome.getChange(), new Deadline(20_000)))
        .isEqualTo(outcome);
  }

  private ManagerMessage answerCall(ClientMessage.Builder call) {
    ManagerMessage.Builder reply = ManagerMessage.newBuilder();
    if (call.hasStateQuery()) {
      return reply.setState(authority.certifyState(System.currentTimeMillis())).build();
    }

    HistoryPage.Builder page = HistoryPage.newBuilder();
    if (++historyQueryCount > STANDBY_COUNT) {
      page.mergeFrom(authority.createHistoryPage(call.getHistoryQuery(), Integer.MAX_VALUE));
    }
    return reply.setHistory(page).build();
  }
}
