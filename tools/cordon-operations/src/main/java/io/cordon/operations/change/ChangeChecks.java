package io.cordon.operations.change;

import com.google.protobuf.ByteString;
import io.cordon.client.CordonClient;
import io.cordon.client.History;
import io.cordon.client.VerifiedState;
import io.cordon.cluster.operator.ChangeContext;
import io.cordon.cluster.operator.ChangeContext.ShardStatus;
import io.cordon.cluster.operator.RetiredKeys;
import io.cordon.operations.ChangeHistoryCheck;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochTransition;
import io.cordon.protocol.InitialShard;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.View;
import io.cordon.setup.ChangeReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The checks of a change against the running cluster, which both prepare and submit make.
 *
 * @param force whether to accept a service version that some hosts do not report
 */
public record ChangeChecks(boolean force) {
  private static final long HOST_TIMEOUT_MS = 10_000;
  private static final Duration CHECKPOINT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration HISTORY_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private interface ContextCheck<T> {
    T checkContext(ChangeContext context) throws InvalidMessageException;
  }

  void checkChanges(
      CordonClient client, History history, List<OperatorChange> changes, Consumer<String> progress)
      throws IOException {
    ClusterIdentity cluster = client.getCluster();
    Map<Integer, HostStatus> statuses = client.queryHosts(HOST_TIMEOUT_MS);
    if (requiresCheckpoint(createContext(cluster, history, statuses), changes)) {
      progress.accept(
          "Waiting up to %d s for every shard to settle a checkpoint after the previous change."
              .formatted(CHECKPOINT_TIMEOUT.toSeconds()));
      long startNs = System.nanoTime();
      do {
        sleepPollInterval();
        statuses = client.queryHosts(HOST_TIMEOUT_MS);
      } while (requiresCheckpoint(createContext(cluster, history, statuses), changes)
          && System.nanoTime() - startNs < CHECKPOINT_TIMEOUT.toNanos());
      history = client.fetchHistory(CHECKPOINT_TIMEOUT.toMillis());
    }

    checkCombinedParts(createContext(cluster, history, statuses), changes);
    for (OperatorChange change : changes) {
      checkChange(cluster, history, statuses, change);
      if (waitForChangeHistory(
          client, createContext(cluster, history, statuses), change, statuses, progress)) {
        checkChange(
            cluster,
            client.fetchHistory(CHECKPOINT_TIMEOUT.toMillis()),
            client.queryHosts(HOST_TIMEOUT_MS),
            change);
      }
    }
  }

  /** Throws the error with which the log would refuse a registrar's {@code actions}. */
  public static void checkRegistrarActions(
      ClusterIdentity cluster, History history, List<OperatorAction> actions) throws IOException {
    try {
      createContext(cluster, history, Map.of()).validateRegistrarActions(actions);
    } catch (InvalidMessageException e) {
      throw createRejection(e);
    }
  }

  /** Parts that are each within the log's limit of clients can exceed it together. */
  static void checkCombinedParts(ChangeContext context, List<OperatorChange> parts)
      throws IOException {
    if (parts.size() > 1) {
      try {
        context.validateClientParts(parts);
      } catch (InvalidMessageException e) {
        throw createRejection(e);
      }
    }
  }

  /** A removed host serves no block. Returns whether this has waited. */
  private static boolean waitForChangeHistory(
      CordonClient client,
      ChangeContext context,
      OperatorChange change,
      Map<Integer, HostStatus> statuses,
      Consumer<String> progress)
      throws IOException {
    Roster current = context.roster();
    Roster planned = runCheck(context, checked -> checked.planRoster(change));
    IntPredicate isRemoved = host -> current.isActiveHost(host) && !planned.isActiveHost(host);
    ChangeHistoryCheck check =
        new ChangeHistoryCheck(object -> !change.getAllowLossOfObjectsList().contains(object));
    List<String> blockers =
        check.listRemovalBlockers(
            current,
            context.shards().stream().map(ShardStatus::view).toList(),
            context.globalState(),
            statuses,
            isRemoved);
    if (blockers.isEmpty() || IntStream.range(0, current.getHostCount()).noneMatch(isRemoved)) {
      return false;
    }
    progress.accept(
        "Waiting up to %d s: %s"
            .formatted(HISTORY_TIMEOUT.toSeconds(), String.join("; ", blockers)));
    for (long startNs = System.nanoTime(); !blockers.isEmpty(); ) {
      if (System.nanoTime() - startNs >= HISTORY_TIMEOUT.toNanos()) {
        throw new IOException(String.join("; ", blockers));
      }
      sleepPollInterval();
      // A silent member or learner can be replaced meanwhile.
      VerifiedState state = client.fetchStatus(CHECKPOINT_TIMEOUT.toMillis());
      blockers =
          check.listRemovalBlockers(
              current,
              state.listViews(),
              state.getGlobalState(),
              client.queryHosts(HOST_TIMEOUT_MS),
              isRemoved);
    }
    return true;
  }

  private static boolean requiresCheckpoint(ChangeContext context, List<OperatorChange> changes)
      throws IOException {
    // Only a change of clients has several parts.
    return changes.size() == 1
        && runCheck(context, checked -> checked.requiresCheckpoint(changes.getFirst()));
  }

  /** In a stall no domain creates blocks, so the validators report running domains as silent. */
  private static <T> T runCheck(ChangeContext context, ContextCheck<T> check) throws IOException {
    try {
      return check.checkContext(context);
    } catch (InvalidMessageException e) {
      Roster roster = context.roster();
      if (context.runningDomains().size() >= roster.getQuorum()
          || failsWithAllDomainsRunning(context, check, e)) {
        throw createRejection(e);
      }
      throw new IOException(
          "the change cannot be checked while the log is stalled: it needs recent blocks from %d of %d domains; run 'cordon status' for the cause, and try again when the log runs"
              .formatted(roster.getQuorum(), roster.getActiveDomains().size()),
          e);
    }
  }

  /** Returns whether {@code error} is independent of the domains that are reported as silent. */
  private static boolean failsWithAllDomainsRunning(
      ChangeContext context, ContextCheck<?> check, InvalidMessageException error) {
    try {
      check.checkContext(
          new ChangeContext(
              context.parameters(),
              context.roster(),
              context.globalState(),
              context.clients(),
              context.shards(),
              context.roster().getActiveDomains(),
              context.quorumEndsEpochs(),
              context.maxShardCount()));
      return false;
    } catch (InvalidMessageException e) {
      return Objects.equals(e.getMessage(), error.getMessage());
    }
  }

  private static IOException createRejection(InvalidMessageException cause) {
    return new IOException("the change would be rejected: " + cause.getMessage(), cause);
  }

  private static void sleepPollInterval() throws InterruptedIOException {
    try {
      Thread.sleep(POLL_INTERVAL);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the cluster");
    }
  }

  void checkChange(
      ClusterIdentity cluster,
      History history,
      Map<Integer, HostStatus> statuses,
      OperatorChange change)
      throws IOException {
    runCheck(
        createContext(cluster, history, statuses),
        context -> {
          RetiredKeys.checkChange(cluster.getGenesis(), change);
          RunningCopyChecks.validateChange(context, change, statuses);
          return change;
        });
    Roster roster = history.state().getRoster();
    for (OperatorAction action : change.getActionsList()) {
      ByteString digest = action.getSetService().getJarDigest();
      if (!digest.isEmpty()) {
        checkHosts(
            roster,
            statuses,
            status -> status.getServiceJarDigestsList().contains(digest),
            "jar " + Digests.formatHex(digest) + " in their services directory");
      }
      List<ByteString> jdkDigests = action.getSetService().getJdkDigestsList();
      if (!jdkDigests.isEmpty()) {
        checkHosts(
            roster,
            statuses,
            status -> status.getJdkDigestsList().stream().anyMatch(jdkDigests::contains),
            "a JDK of jdk_digests " + jdkDigests.stream().map(Digests::formatHex).toList());
      }
      if (action.hasConfirmTimeMs()) {
        checkConfirmedTime(action.getConfirmTimeMs(), roster, statuses);
      }
    }
  }

  /** Compares the time with the median of the domains' clocks, as this machine's may be wrong. */
  public static void checkConfirmedTime(
      long timeMs, Roster roster, Map<Integer, HostStatus> statuses) throws IOException {
    Map<Integer, Long> clocksByDomain = new HashMap<>();
    statuses.forEach(
        (host, status) -> {
          if (status.getLogTimeMs() > 0) {
            clocksByDomain.merge(
                roster.getDomainOf(host),
                status.getLogTimeMs() + status.getClockOffsetMs(),
                Math::max);
          }
        });
    if (clocksByDomain.isEmpty()) {
      throw new IOException("confirm_time cannot be checked: no host reported its clock");
    }
    long medianMs =
        clocksByDomain.values().stream().sorted().toList().get(clocksByDomain.size() / 2);
    if (timeMs - ChangeReader.MAX_CONFIRMATION_LEAD.toMillis() > medianMs) {
      throw new IOException(
          "confirm_time is %s, expected at most %d hours after the hosts' clocks, %s; correct this machine's clock or theirs"
              .formatted(
                  Instant.ofEpochMilli(timeMs),
                  ChangeReader.MAX_CONFIRMATION_LEAD.toHours(),
                  Instant.ofEpochMilli(medianMs)));
    }
  }

  private void checkHosts(
      Roster roster,
      Map<Integer, HostStatus> statuses,
      Predicate<HostStatus> isPrepared,
      String requirement)
      throws IOException {
    List<String> names =
        IntStream.range(0, roster.getHostCount())
            .filter(roster::isActiveHost)
            .filter(
                host ->
                    !(statuses.get(host) instanceof HostStatus status && isPrepared.test(status)))
            .mapToObj(host -> roster.getHost(host).getName())
            .toList();
    if (!force && !names.isEmpty()) {
      throw new IOException(
          "these hosts are unreachable or lack %s: %s; install it there, or use --force"
              .formatted(requirement, String.join(" ", names)));
    }
  }

  private static ChangeContext createContext(
      ClusterIdentity cluster, History history, Map<Integer, HostStatus> statuses) {
    VerifiedState state = history.state();
    Roster roster = state.getRoster();

    // The operator may reach only some domains, and a hostile validator can report anything.
    List<HostStatus> validators =
        roster.getActiveDomains().stream()
            .flatMap(
                domain ->
                    roster.getStandbys(domain).stream()
                        .map(host -> statuses.getOrDefault(host, HostStatus.getDefaultInstance()))
                        .filter(HostStatus::getValidator)
                        .limit(1))
            .toList();
    List<Integer> runningDomains =
        roster.getActiveDomains().stream()
            .filter(
                domain ->
                    validators.stream()
                            .filter(status -> status.getSilentDomainsList().contains(domain))
                            .count()
                        <= roster.getMaxFaulty())
            .toList();

    GroupTransitions transitions = new GroupTransitions(roster, validators);
    List<ShardStatus> shards = new ArrayList<>();
    for (View view : state.listViews()) {
      int shard = view.getShard();
      long height = state.getHead(shard).getHeight();
      // Only the log knows which entries are markers.
      shards.add(
          new ShardStatus(
              view,
              height,
              /* minRestoreHeight= */ 0,
              /* certifiedHeight= */ 0,
              transitions.getTargetCount(view),
              transitions.listFormerHosts(shard),
              transitions.getUnsettledLoss(shard)));
    }
    return new ChangeContext(
        cluster.getParameters(),
        roster,
        state.getGlobalState(),
        new ChangeContext.ClientStatus(
            cluster.getGenesis().getClientsList(),
            List.copyOf(history.listClients(Genesis.getDefaultInstance()).values()),
            state.getLogTimeMs()),
        shards,
        runningDomains,
        EpochTransition.requiresQuorum(cluster, roster),
        InitialShard.getMaxShardCount(cluster.getGenesis()));
  }
}
