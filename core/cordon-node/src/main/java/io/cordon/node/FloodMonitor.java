package io.cordon.node;

import io.cordon.protocol.Quota;
import io.cordon.protocol.Roster;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.HostContext;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restricts a domain that keeps flooding this host, for a time that doubles. Only messages on
 * authenticated connections count, and none that a third domain can make it send. A restriction is
 * local, and proves nothing to other hosts. See docs/floods.md.
 */
public final class FloodMonitor {
  static final long FIRST_PENALTY_MS = 10_000;
  static final long MAX_PENALTY_MS = 640_000;

  private static final Logger LOG = LoggerFactory.getLogger(FloodMonitor.class);
  private static final long CHECK_INTERVAL_MS = 1_000;

  /** A domain is restricted after a backlog of about this many checks in a row. */
  private static final int TOLERATED_OFFENCES = 12;

  /** A backlog gains one offence a second on the quota's rate. */
  private static final int OFFENCES_PER_BACKLOG = 2;

  /** A throttled domain's messages are read slowly, so the fourth such message must suffice. */
  private static final int OFFENCES_PER_FORBIDDEN_MESSAGE = 4;

  private static final class Penalty {
    int count;
    long durationMs;
    long endMs;
    boolean active;
    List<Integer> hosts = List.of();
  }

  private final HostContext context;
  private final Environment environment;
  private final Supplier<Roster> roster;
  private final BooleanSupplier isStateCurrent;
  private final Quota offences = new Quota(/* tokensPerSecond= */ 1, TOLERATED_OFFENCES);
  private final Map<Integer, Penalty> penaltiesByDomain = new TreeMap<>();
  private final LongConsumer penaltyCounter;

  /** While {@code isStateCurrent} is false, needed messages can look unsolicited. */
  FloodMonitor(HostContext context, Supplier<Roster> roster, BooleanSupplier isStateCurrent) {
    this.context = context;
    environment = context.environment();
    this.roster = roster;
    this.isStateCurrent = isStateCurrent;
    penaltyCounter =
        environment
            .getMetrics()
            .registerCounter("flood_penalties", "Restrictions of flooding domains, and renewals.");
  }

  void start() {
    environment
        .getMetrics()
        .registerGauge(
            "flooding_domains",
            "Domains that this host restricts because they keep exceeding their allowance.",
            () -> listRestrictedDomains().size());
    environment.scheduleRepeating(CHECK_INTERVAL_MS, this::checkDomains);
  }

  public List<Integer> listRestrictedDomains() {
    return penaltiesByDomain.keySet().stream().filter(this::isRestricted).toList();
  }

  /**
   * Returns the restrictions of {@code domain} and their renewals, since it last had none for
   * {@link #MAX_PENALTY_MS}. From 2 on, it has flooded for longer than any correct burst lasts.
   */
  public int getPenaltyCount(int domain) {
    return penaltiesByDomain.get(domain) instanceof Penalty penalty ? penalty.count : 0;
  }

  /** Returns the restricted domains that have flooded for longer than any correct burst lasts. */
  List<Integer> listPersistentDomains() {
    return listRestrictedDomains().stream().filter(domain -> getPenaltyCount(domain) >= 2).toList();
  }

  /** Counts a message of the known {@code host} as an offence if its role cannot send it. */
  void recordMessage(int host, Channel channel) {
    // Every host asks standbys for new epochs on CATCH_UP.
    boolean needsStandby =
        channel == Channel.CONSENSUS
            || (channel == Channel.CATCH_UP && !roster.get().isStandby(context.host()));
    if (needsStandby && !roster.get().isStandby(host)) {
      recordOffences(roster.get().getDomainOf(host), OFFENCES_PER_FORBIDDEN_MESSAGE);
    }
  }

  private boolean isRestricted(int domain) {
    return penaltiesByDomain.get(domain) instanceof Penalty penalty && penalty.active;
  }

  private void checkDomains() {
    long nowMs = environment.getMonotonicTimeMs();
    penaltiesByDomain.forEach(
        (domain, penalty) -> {
          // A domain whose keys are all replaced starts afresh.
          if (penalty.hosts.stream().noneMatch(roster.get()::isActiveHost)) {
            penalty.endMs = nowMs - MAX_PENALTY_MS;
          }
          if (penalty.active && nowMs >= penalty.endMs) {
            penalty.active = false;
            environment.getNetwork().setRestricted(domain, false);
          }
        });
    penaltiesByDomain.values().removeIf(penalty -> nowMs >= penalty.endMs + MAX_PENALTY_MS);
    for (int domain : roster.get().getActiveDomains()) {
      // A backlog under a restriction does not count, or it could renew itself.
      if (!isRestricted(domain) && environment.getNetwork().hasExcessBacklog(domain)) {
        recordOffences(domain, OFFENCES_PER_BACKLOG);
      }
    }
  }

  private void recordOffences(int domain, int offenceCount) {
    long nowMs = environment.getMonotonicTimeMs();
    if (domain == context.domain()
        || !isStateCurrent.getAsBoolean()
        || offences.tryAcquire(domain, offenceCount, nowMs)) {
      return;
    }
    Penalty penalty = penaltiesByDomain.computeIfAbsent(domain, _ -> new Penalty());
    if (!penalty.active) {
      penalty.active = true;
      penalty.count++;
      penalty.hosts = roster.get().getActiveHosts(domain);
      penalty.durationMs = Math.clamp(2 * penalty.durationMs, FIRST_PENALTY_MS, MAX_PENALTY_MS);
      penalty.endMs = nowMs + penalty.durationMs;
      environment.getNetwork().setRestricted(domain, true);
      penaltyCounter.accept(1);
      LOG.atWarn()
          .addKeyValue("domain", roster.get().getDomain(domain).getName())
          .addKeyValue("duration_ms", penalty.durationMs)
          .log("flooding domain restricted");
    }
  }
}
