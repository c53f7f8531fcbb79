package io.cordon.cli;

import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.History;
import io.cordon.client.ReceiptHeights;
import io.cordon.client.ReceiptHeights.Assumption;
import io.cordon.client.UncertifiedOrder;
import io.cordon.client.VerifiedState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.AbandonHeights;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.OperatorChange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "recover",
    description =
        "Write the operator change that restarts objects on which the service hangs, fails or diverges. It keeps every write that has a receipt.")
final class ServiceRecoverCommand implements Callable<Integer> {
  private static final long TIMEOUT_MS = 10_000;
  private static final long HISTORY_TIMEOUT_MS = 60_000;
  private static final long POLL_INTERVAL_MS = 500;

  @Mixin GenesisOptions genesis;
  @Mixin ObjectOptions objectOptions;
  @Mixin BackupKeyOptions keyOptions;

  @Option(
      names = "--assume-uncaptured",
      description =
          "Assume that the attacker holds no quorum of the group. It is needed where q is at most f. A captured group can then hide a receipt that no endorser reports.")
  boolean assumesUncaptured;

  @Option(
      names = "--trust-members",
      description =
          "Keep only the results that a quorum reports and enough endorsers can reproduce. A host that lies, or that restarted or joined after a result, can then hide a receipt.")
  boolean trustsMembers;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The new change file, to sign and submit.")
  Path changeFile;

  @Mixin OutputOptions output;

  private final Set<Integer> unreachableHosts = new HashSet<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (objectOptions.objects.isEmpty()) {
      throw new IllegalArgumentException("--object is required; cordon status names the objects");
    }
    try (CordonClient client = genesis.connectClient()) {
      ClientKey key = keyOptions.loadKey(client, genesis);
      VerifiedState state = client.fetchStatus(TIMEOUT_MS);
      OperatorChange.Builder change =
          OperatorChange.newBuilder().setSequence(state.getStanding().getOperatorSequence());
      for (int object : objectOptions.listObjects(client.getCluster())) {
        change.addActionsBuilder().setAbandonHeights(prepareAbandonment(client, key, object));
      }
      ChangeFiles.writeUnsignedChange(changeFile, change.build(), output);
      return CordonCommand.EXIT_SUCCESS;
    }
  }

  /** The first query fences the copies. A later one shows that their fences are durable. */
  private AbandonHeights prepareAbandonment(CordonClient client, ClientKey key, int object)
      throws IOException, InterruptedException {
    Map<Integer, HostStatus> reachableHosts = client.queryHosts(TIMEOUT_MS);
    List<Integer> hosts = listHolders(reachableHosts, object);
    if (queryCopies(client, key, object, hosts).isEmpty()) {
      throw new IOException("no host with a copy of object " + object + " answered");
    }

    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS);
    while (true) {
      Thread.sleep(POLL_INTERVAL_MS);
      History history = client.fetchHistory(HISTORY_TIMEOUT_MS);
      Map<Integer, HostStatus> statuses = queryCopies(client, key, object, hosts);
      UncertifiedOrder order =
          UncertifiedOrder.verifyOrder(
              history.state().getHead(object), history.records(), statuses);

      List<String> unfencedHosts =
          order.listPossibleSigners().stream()
              .filter(
                  member ->
                      ReceiptHeights.findFencedCopy(statuses, member, order.headHeight()).isEmpty())
              .map(member -> history.state().getRoster().getHost(member.getHost()).getName())
              .distinct()
              .toList();
      if (unfencedHosts.isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
        unfencedHosts.forEach(
            host ->
                output.printProgress(
                    "Host %s has not confirmed a fence for object %d.".formatted(host, object)));
        if (history.state().getStatement().getSummary().getRequiresEndorsements()) {
          List<Integer> otherHosts = new ArrayList<>(reachableHosts.keySet());
          otherHosts.removeAll(hosts);
          statuses.putAll(queryCopies(client, key, object, otherHosts));
        }
        return planAbandonment(history.state().getRoster(), order, statuses);
      }
    }
  }

  /** Former members can have signed too, so every host that reports a copy is asked. */
  private static List<Integer> listHolders(Map<Integer, HostStatus> statuses, int object) {
    return statuses.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().getReplicasList().stream()
                    .anyMatch(copy -> copy.getObject() == object))
        .map(Map.Entry::getKey)
        .toList();
  }

  private Map<Integer, HostStatus> queryCopies(
      CordonClient client, ClientKey key, int object, List<Integer> hosts) {
    Map<Integer, HostStatus> statuses = new TreeMap<>();
    for (int host : hosts) {
      try {
        statuses.put(host, client.getMaintenanceCalls().prepareRecovery(host, key, object));
      } catch (IOException e) {
        if (unreachableHosts.add(host)) {
          output.printProgress("No answer from " + e.getMessage());
        }
      }
    }
    return statuses;
  }

  private AbandonHeights planAbandonment(
      Roster roster, UncertifiedOrder order, Map<Integer, HostStatus> statuses) throws IOException {
    Function<Assumption, AbandonHeights> planner =
        assumption -> ReceiptHeights.planAbandonment(roster, order, statuses, assumption);
    AbandonHeights action = planner.apply(getAssumption());
    long firstUncapturedHeight = planner.apply(Assumption.UNCAPTURED).getFirstHeight();
    long firstTrustedHeight = planner.apply(Assumption.TRUSTED_MEMBERS).getFirstHeight();
    if (firstTrustedHeight < Math.min(firstUncapturedHeight, action.getFirstHeight())) {
      output.printProgress(
          "Object %d: too few hosts agree on height %d, which may have a receipt and is kept. If the object stays stopped, --trust-members discards that height."
              .formatted(action.getObject(), firstTrustedHeight));
    }
    if (firstUncapturedHeight < action.getFirstHeight()) {
      throw new IOException(
          "object %d has no receipt from height %d on, unless its group is captured, which %d hostile domains suffice for; --assume-uncaptured accepts that risk and discards those heights"
              .formatted(action.getObject(), firstUncapturedHeight, roster.getMaxFaulty()));
    }
    if (action.getFirstHeight() > order.headHeight()) {
      throw new IOException(
          "object %d has nothing to discard: its last height, %d, or a later one may have a receipt, because too many replicas signed one result, are not fenced or lack the record of their results"
              .formatted(action.getObject(), order.headHeight()));
    }

    output.printProgress(
        describeAbandonment(
            action, firstUncapturedHeight, planner.apply(Assumption.NONE).getFirstHeight()));
    return action;
  }

  private Assumption getAssumption() {
    if (trustsMembers) {
      return Assumption.TRUSTED_MEMBERS;
    }
    return assumesUncaptured ? Assumption.UNCAPTURED : Assumption.NONE;
  }

  private static String describeAbandonment(
      AbandonHeights action, long firstUncapturedHeight, long firstSafeHeight) {
    return action.getFirstHeight() < firstSafeHeight
        ? "Object %d: the requests from height %d on are discarded. Heights up to %d MAY HAVE RECEIPTS%s."
            .formatted(
                action.getObject(),
                action.getFirstHeight(),
                firstSafeHeight - 1,
                action.getFirstHeight() < firstUncapturedHeight ? "" : " if the group is captured")
        : "Object %d: no height from %d on has a receipt. Their requests are discarded."
            .formatted(action.getObject(), action.getFirstHeight());
  }
}
