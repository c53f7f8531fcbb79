package io.cordon.cli;

import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.ReceiptHeights;
import io.cordon.client.VerifiedState;
import io.cordon.protocol.proto.AbandonHeights;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "recover",
    description =
        "Write the operator change that restarts objects on which the service hangs, fails or diverges. It keeps every write that has a receipt.")
final class ServiceRecoverCommand implements Callable<Integer> {
  private static final long TIMEOUT_MS = 10_000;
  private static final long POLL_INTERVAL_MS = 500;

  @Mixin GenesisOptions genesis;
  @Mixin ObjectOptions objectOptions;
  @Mixin BackupKeyOptions keyOptions;

  @Option(
      names = "--trust-members",
      description =
          "Keep only the results that a quorum reports. A member that lies, or that restarted or joined after a result, can then hide a receipt.")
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
        AbandonHeights action = prepareAbandonment(client, key, object);
        output.printProgress(
            "Object %d: no height from %d on has a receipt. Their requests are discarded."
                .formatted(object, action.getFirstHeight()));
        change.addActionsBuilder().setAbandonHeights(action);
      }
      ChangeFiles.writeUnsignedChange(changeFile, change.build(), output);
      return CordonCommand.EXIT_SUCCESS;
    }
  }

  /** The first query fences the members. A later one shows that their fences are durable. */
  private AbandonHeights prepareAbandonment(CordonClient client, ClientKey key, int object)
      throws IOException, InterruptedException {
    if (queryMembers(client, key, client.fetchStatus(TIMEOUT_MS).getView(object)).isEmpty()) {
      throw new IOException("no member of object " + object + " answered");
    }
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS);
    while (true) {
      Thread.sleep(POLL_INTERVAL_MS);
      VerifiedState state = client.fetchStatus(TIMEOUT_MS);
      View view = state.getView(object);
      long headHeight = state.getHead(object).getHeight();
      Map<Integer, HostStatus> statuses = queryMembers(client, key, view);
      List<Integer> unfencedHosts =
          view.getMembersList().stream()
              .filter(member -> ReceiptHeights.findFence(statuses, member, headHeight).isEmpty())
              .map(Member::getHost)
              .toList();
      if (unfencedHosts.isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
        unfencedHosts.forEach(
            host ->
                output.printProgress(
                    "Host %d has not confirmed a fence for object %d.".formatted(host, object)));
        return planAbandonment(view, statuses, headHeight);
      }
    }
  }

  private Map<Integer, HostStatus> queryMembers(CordonClient client, ClientKey key, View view) {
    Map<Integer, HostStatus> statuses = new TreeMap<>();
    for (Member member : view.getMembersList()) {
      try {
        statuses.put(
            member.getHost(),
            client.getMaintenanceCalls().prepareRecovery(member.getHost(), key, view.getObject()));
      } catch (IOException e) {
        if (unreachableHosts.add(member.getHost())) {
          output.printProgress("No answer from " + e.getMessage());
        }
      }
    }
    return statuses;
  }

  private AbandonHeights planAbandonment(
      View view, Map<Integer, HostStatus> statuses, long headHeight) throws IOException {
    int signerCount = ReceiptHeights.countCorrectSigners(view, trustsMembers);
    AbandonHeights action =
        ReceiptHeights.planAbandonment(view, statuses, headHeight, trustsMembers);
    if (action.getFirstHeight() > headHeight) {
      throw new IOException(
          "object %d has nothing to discard: %d of its %d members agree on its last height, %d, or are not fenced, not caught up or started after it"
              .formatted(view.getObject(), signerCount, view.getReplicaCount(), headHeight));
    }
    return action;
  }
}
