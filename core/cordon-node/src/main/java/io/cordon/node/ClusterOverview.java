package io.cordon.node;

import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.replica.RequestSummary;
import java.util.List;

/**
 * An immutable copy of what one host knows about the cluster. It is not certified.
 *
 * @param groups indexed by shard; empty until the first commit arrives
 * @param historyConfirmed false while the commits may be stored ones that a restart replays
 * @param missingDomains those that take no part in the log, as the domain's validator sees it
 * @param inGracePeriod hosts that have not started may not be reported as down yet
 * @param events the latest since the host started, newest first
 * @param recoveries the latest since the host started, newest first
 */
public record ClusterOverview(
    Roster roster,
    GlobalState globalState,
    List<Group> groups,
    HostStatus status,
    long commitAgeMs,
    long maxCommitAgeMs,
    boolean historyConfirmed,
    long activeTimeMs,
    List<Integer> missingDomains,
    boolean inGracePeriod,
    RequestSummary requests,
    List<Event> events,
    List<Recovery> recoveries,
    ActivityReports activity) {

  /** A change of the cluster state. {@code subjects} names its hosts, domains or objects. */
  public record Event(long logTimeMs, EventKind kind, List<String> subjects) {}

  /** The messages are also those of the log, where operators match on them. */
  public enum EventKind {
    DOMAIN_EXCLUDED("domain excluded", "domains", true),
    DOMAIN_READMITTED("domain readmitted", "domains", false),
    DOMAIN_ADDED("domain added", "domains", false),
    DOMAIN_REMOVED("domain removed", "domains", false),
    EXCLUSION_ALARM("exclusion alarm raised", "domains", true),
    PURGATORY_ENTERED("purgatory entered", "hosts", true),
    PURGATORY_LEFT("purgatory left", "hosts", false),
    QUARANTINE_STARTED("quarantine started", "hosts", true),
    QUARANTINE_ENDED("quarantine ended", "hosts", false),
    SUSPICION_STARTED("domain suspected", "suspicions", true),
    SUSPICION_ENDED("suspicion ended", "suspicions", false),
    DRAIN_STARTED("drain started", "hosts", false),
    DRAIN_ENDED("drain ended", "hosts", false),
    QUORUM_LOST("quorum lost", "objects", true),
    QUORUM_RESTORED("quorum restored", "objects", false),
    SHARD_SPLIT("objects split off", "objects", false),
    LOG_STALLED("log stalled", "domains", true),
    LOG_RESUMED("log resumed", "duration", false),
    VALIDATOR_CHANGED("validator changed", "hosts", false),
    OPERATOR_CHANGE("operator change recorded", "sequences", false);

    public final String message;
    public final boolean warning;
    final String subjectKey;

    EventKind(String message, String subjectKey, boolean warning) {
      this.message = message;
      this.subjectKey = subjectKey;
      this.warning = warning;
    }
  }

  /**
   * A period of log time from the loss of a member until every group is full. It is 0 ms long if
   * learners replace the members at once.
   *
   * @param domains the domains that lost replicas
   * @param replicaCount the members that were lost, once for each of their objects
   */
  public record Recovery(
      long startTimeMs,
      long durationMs,
      boolean complete,
      List<String> domains,
      int replicaCount) {}

  public boolean isStalled() {
    return groups.isEmpty() || !historyConfirmed || commitAgeMs > maxCommitAgeMs;
  }
}
