package io.cordon.cli;

import io.cordon.client.CordonClient;
import io.cordon.client.ReceiptHeights;
import io.cordon.client.VerifiedState;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "recover",
    description =
        "Write the operator change that restarts objects on which the service hangs, fails or diverges. It keeps every write that has a receipt.")
final class ServiceRecoverCommand implements Callable<Integer> {
  private static final long TIMEOUT_MS = 10_000;

  @Mixin GenesisOptions genesis;
  @Mixin ObjectOptions objectOptions;

  @Option(
      names = "--trust-members",
      description =
          "Keep only the results that a quorum reports. A member that lies can then hide a receipt.")
  boolean trustsMembers;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The new change file, to sign and submit.")
  Path changeFile;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    if (objectOptions.objects.isEmpty()) {
      throw new IllegalArgumentException("--object is required; cordon status names the objects");
    }
    try (CordonClient client = genesis.connectClient()) {
      VerifiedState state = client.fetchStatus(TIMEOUT_MS);
      OperatorChange.Builder change =
          OperatorChange.newBuilder().setSequence(state.getStanding().getOperatorSequence());
      for (int object : objectOptions.listObjects(client.getCluster())) {
        long firstHeight = findLastKeptHeight(client, state, object) + 1;
        output.printProgress(
            "Object %d: no height from %d on has a receipt. Their requests are discarded."
                .formatted(object, firstHeight));
        change
            .addActionsBuilder()
            .getAbandonHeightsBuilder()
            .setObject(object)
            .setFirstHeight(firstHeight);
      }
      ChangeFiles.writeUnsignedChange(changeFile, change.build(), output);
      return CordonCommand.EXIT_SUCCESS;
    }
  }

  private long findLastKeptHeight(CordonClient client, VerifiedState state, int object)
      throws IOException {
    View view = state.getView(object);
    Map<Integer, HostStatus> statuses = new TreeMap<>();
    for (Member member : view.getMembersList()) {
      try {
        statuses.put(
            member.getHost(),
            client.getMaintenanceCalls().fetchResultDigests(member.getHost(), object));
      } catch (IOException e) {
        output.printProgress("No answer from " + e.getMessage());
      }
    }
    int signerCount =
        trustsMembers ? Views.getQuorum(view) : ReceiptHeights.countCorrectSigners(view);
    long headHeight = state.getHead(object).getHeight();
    long height = ReceiptHeights.findLastPossibleHeight(view, statuses, headHeight, signerCount);
    if (height == headHeight) {
      throw new IOException(
          "object %d has nothing to discard: %d of its %d members agree on its last height, %d, or have not answered or caught up"
              .formatted(object, signerCount, view.getReplicaCount(), headHeight));
    }
    return height;
  }
}
