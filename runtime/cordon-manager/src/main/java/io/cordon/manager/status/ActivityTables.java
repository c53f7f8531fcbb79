package io.cordon.manager.status;

import io.cordon.manager.status.ClusterActivity.Attempts;
import io.cordon.manager.status.ClusterActivity.HostLoad;
import io.cordon.manager.status.ClusterActivity.IncompleteLearner;
import io.cordon.manager.status.ClusterActivity.ObjectLoad;
import io.cordon.manager.status.ClusterActivity.Progress;
import io.cordon.manager.status.ClusterActivity.Recovery;
import io.cordon.manager.status.ClusterActivity.ShardLoad;
import io.cordon.replica.host.ActivityCounter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** The text that both {@code cordon top} and the status page show. */
public record ActivityTables(ClusterActivity activity, int maxRowCount) {
  public record Table(String title, List<String> headings, List<List<Object>> rows) {}

  public List<String> listSummaryLines() {
    Recovery recovery = activity.recovery();
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s requests/s over %d s. %d of %d hosts have reported."
            .formatted(
                formatRate(activity.requestsPerSecond(), activity.corroborated()),
                ActivityCounter.WINDOW_MS / 1_000,
                activity.hosts().stream().filter(host -> host.reported() != null).count(),
                activity.hosts().size()));
    lines.add(
        "Members: %d of %d. Complete copies: %d of %d. Incomplete learners: %d."
            .formatted(
                recovery.memberCount(),
                recovery.expectedMemberCount(),
                recovery.completeCopyCount(),
                recovery.expectedCopyCount(),
                recovery.incompleteLearners().size()));
    long uncorroboratedCount =
        activity.objects().stream().filter(object -> !object.corroborated()).count();
    if (uncorroboratedCount > 0) {
      lines.add(
          "Objects with too few reports to rule out a lie: %d. Only rates marked ~ include them."
              .formatted(uncorroboratedCount));
    }
    return lines;
  }

  public List<Table> listTables() {
    return List.of(
        new Table(
            "Busiest objects",
            List.of("Object", "Shard", "Requests/s", "State MB", "Members", "Learners", "Copies"),
            createRows(activity.objects(), ActivityTables::createObjectRow)),
        new Table(
            "Busiest clients",
            List.of("Client", "Requests/s"),
            createRows(
                activity.clients(),
                client ->
                    List.of(
                        client.name(),
                        formatRate(client.requestsPerSecond(), client.corroborated())))),
        new Table(
            "Busiest hosts",
            List.of(
                "Host", "Requests/s", "Members", "Learners", "Attempts/s", "Failed/s", "Mean ms"),
            createRows(activity.hosts(), ActivityTables::createHostRow)),
        new Table(
            "Busiest shards",
            List.of("Shard", "Objects", "Requests/s", "State MB"),
            // With one object in each shard, this would repeat the table of objects.
            activity.shards().size() == activity.objects().size()
                ? List.of()
                : createRows(activity.shards(), ActivityTables::createShardRow)),
        new Table(
            "Incomplete learners",
            List.of("Learner", "Shard", "Phase", "Height"),
            createRows(
                activity.recovery().incompleteLearners(), ActivityTables::createLearnerRow)));
  }

  private <T> List<List<Object>> createRows(List<T> entries, Function<T, List<Object>> createRow) {
    return entries.stream().limit(maxRowCount).map(createRow).toList();
  }

  private static List<Object> createObjectRow(ObjectLoad object) {
    return List.of(
        object.object(),
        object.shard(),
        formatRate(object.requestsPerSecond(), object.corroborated()),
        formatDecimal(object.stateBytes() / 1e6),
        object.memberCount() + "/" + object.replicaCount(),
        object.learnerCount(),
        object.completeCopyCount() + "/" + object.copyCount());
  }

  private static List<Object> createShardRow(ShardLoad shard) {
    return List.of(
        shard.shard(),
        shard.objects(),
        formatRate(shard.requestsPerSecond(), shard.corroborated()),
        formatDecimal(shard.stateBytes() / 1e6));
  }

  private static List<Object> createHostRow(HostLoad host) {
    Attempts attempts = host.reported();
    return List.of(
        host.name(),
        formatRate(host.requestsPerSecond(), host.corroborated()),
        host.memberCount(),
        host.learnerCount(),
        attempts == null ? "-" : formatDecimal(attempts.attemptsPerSecond()),
        attempts == null ? "-" : formatDecimal(attempts.failedPerSecond()),
        attempts == null ? "-" : attempts.meanLatencyMs());
  }

  private static List<Object> createLearnerRow(IncompleteLearner learner) {
    Progress progress = learner.reported();
    return List.of(
        learner.host(),
        learner.shard(),
        progress == null ? "-" : progress.phase(),
        progress == null ? "-" : progress.executedHeight() + "/" + progress.orderedHeight());
  }

  private static String formatRate(double rate, boolean corroborated) {
    return (corroborated ? "" : "~") + formatDecimal(rate);
  }

  private static String formatDecimal(double value) {
    return String.format(Locale.ROOT, "%.1f", value);
  }
}
