package io.cordon.manager.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.TestCluster;
import io.cordon.manager.status.ClusterActivity.ClientLoad;
import io.cordon.manager.status.ClusterActivity.HostLoad;
import io.cordon.manager.status.ClusterActivity.ObjectLoad;
import io.cordon.manager.status.ClusterActivity.ShardLoad;
import io.cordon.node.ActivityReports;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.ShardLearners;
import io.cordon.protocol.proto.View;
import io.cordon.replica.proto.HostActivity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Of 40 one-host domains, so f = 13, hosts 0 to 19 hold object 0 and the others object 1. */
class ActivityAggregatorTest {
  private final Map<Integer, ByteString> reports = new HashMap<>();
  private int incompleteHost = -1;

  @BeforeEach
  void addCorrectReports() {
    setReports(0, 20, createReport(0, 100, 5, 60));
    setReports(20, 40, createReport(1, 300, 5, 20));
  }

  @Test
  void clientsAreSummedOverObjectsAndCopiesCountOnce() {
    assertCorrectLoad();
  }

  @Test
  void thirteenOfTwentyCopiesCannotRaiseARate() {
    setReports(0, 13, createReport(0, 1_000_000, 5, 1_000_000).setAttemptCount(1_000_000));

    assertCorrectLoad();
  }

  @Test
  void thirteenOfTwentyCopiesCanHideTheirObjectsClientsButInventNone() {
    setReports(0, 13, createReport(0, 1_000_000, 6, 1_000_000));

    assertThat(createTables().activity().clients())
        .containsExactly(new ClientLoad("client-5", 2, true));
  }

  @Test
  void sixOfTwentyCopiesCannotLowerARate() {
    setReports(20, 26, createReport(1, -1, 5, 0));

    assertCorrectLoad();
  }

  @Test
  void reportsOfHostsWithoutACopyDoNotCount() {
    HostActivity.Builder report = createReport(0, 100, 5, 60);
    setReports(0, 20, report.addObjects(createReport(1, 9_999, 5, 9_999).getObjects(0)));
    IntStream.range(20, 26).forEach(reports::remove);

    assertCorrectLoad();
  }

  @Test
  void malformedReportsCountAsMissing() {
    reports.put(0, ByteString.copyFromUtf8("not protobuf"));
    setReports(1, 2, createReport(0, 100, 5, 60).clearClients());

    assertCorrectLoad();
    assertThat(createTables().listSummaryLines().getFirst()).contains("38 of 40 hosts");
  }

  @Test
  void aRateFromAtMostFDomainsIsMarkedAndStaysOutOfCorroboratedSums() {
    setReports(0, 13, createReport(0, 1_000_000, 6, 1_000_000));
    IntStream.range(13, 20).forEach(reports::remove);

    ActivityTables tables = createTables();
    assertThat(tables.activity().requestsPerSecond()).isEqualTo(30);
    assertThat(tables.activity().objects()).extracting(ObjectLoad::object).containsExactly(1, 0);
    assertThat(tables.listTables().get(1).rows())
        .containsExactly(List.of("client-5", "2.0"), List.of("client-6", "~100000.0"));
    assertThat(tables.listSummaryLines().getLast()).contains("too few reports");
  }

  @Test
  void anIncompleteLearnerShowsItsProgress() {
    incompleteHost = 39;
    HostActivity.Builder report = HostActivity.newBuilder();
    report.addReplicasBuilder().setShard(1).setPhase("retired").setExecutedHeight(395);
    report
        .addReplicasBuilder()
        .setShard(1)
        .setPhase("catching-up")
        .setExecutedHeight(4)
        .setOrderedHeight(9);
    setReports(39, 40, report);

    assertThat(createTables().listSummaryLines())
        .contains("Members: 14 of 14. Complete copies: 39 of 40. Incomplete learners: 1.");
    assertThat(createTables().listTables().getLast().rows())
        .containsExactly(List.of("d39-h00", 1, "catching-up", "4/9"));
  }

  @Test
  void ofEquallyBusyHostsThatWithTheMostAttemptsIsFirst() {
    setReports(25, 26, createReport(1, 300, 5, 20).setAttemptCount(300));

    assertThat(createTables().activity().hosts().getFirst().name()).isEqualTo("d25-h00");
  }

  @Test
  void aShardHasTheSumOfItsObjectsRates() {
    setReports(
        0, 20, createReport(0, 100, 5, 60).addObjects(createReport(2, 300, 5, 20).getObjects(0)));
    View.Builder view = View.newBuilder().addAllObjectRanges(List.of(0, 3)).setReplicaCount(20);
    IntStream.range(0, 20).forEach(host -> view.addMembersBuilder().setHost(host));
    ActivityAggregator aggregator = createAggregator();
    aggregator.addShard(view.build(), ShardLearners.getDefaultInstance());

    ClusterActivity activity = aggregator.buildActivity();
    assertThat(activity.objects()).extracting(ObjectLoad::object).containsExactly(2, 0, 1);
    assertThat(activity.shards()).containsExactly(new ShardLoad(0, "0-2", 40, true, 0));
    assertThat(activity.hosts().getFirst().memberCount()).isEqualTo(3);
  }

  private void assertCorrectLoad() {
    ClusterActivity activity = createTables().activity();
    assertThat(activity.requestsPerSecond()).isEqualTo(40);
    assertThat(activity.objects())
        .extracting(ObjectLoad::requestsPerSecond)
        .containsExactly(30.0, 10.0);
    assertThat(activity.clients()).containsExactly(new ClientLoad("client-5", 8, true));
    assertThat(activity.hosts().getFirst())
        .extracting(HostLoad::name, HostLoad::requestsPerSecond)
        .containsExactly("d20-h00", 30.0);
  }

  private ActivityAggregator createAggregator() {
    return new ActivityAggregator(
        TestCluster.newBuilder().setDomains(40, 1).build().getRoster(),
        new ActivityReports(
            Parameters.getDefaultInstance(), id -> Optional.of("client-" + id), reports));
  }

  private ActivityTables createTables() {
    ActivityAggregator aggregator = createAggregator();
    for (int object = 0; object < 2; object++) {
      View.Builder view = View.newBuilder().setShard(object).setReplicaCount(7);
      ShardLearners.Builder learners = ShardLearners.newBuilder();
      for (int host = 20 * object; host < 20 * (object + 1); host++) {
        if (view.getMembersCount() < 7) {
          view.addMembersBuilder().setHost(host);
        } else if (host == incompleteHost) {
          learners.addIncompleteHosts(host);
        } else {
          learners.addCompleteHosts(host);
        }
      }
      aggregator.addShard(view.build(), learners.build());
    }
    return new ActivityTables(aggregator.buildActivity(), 10);
  }

  private void setReports(int firstHost, int endHost, HostActivity.Builder report) {
    IntStream.range(firstHost, endHost)
        .forEach(host -> reports.put(host, report.build().toByteString()));
  }

  private static HostActivity.Builder createReport(
      int object, int requestCount, int client, int clientRequestCount) {
    HostActivity.Builder report = HostActivity.newBuilder().addClients(client);
    report
        .addObjectsBuilder()
        .setObject(object)
        .setRequestCount(requestCount)
        .addClientRequestCounts(clientRequestCount);
    return report;
  }
}
