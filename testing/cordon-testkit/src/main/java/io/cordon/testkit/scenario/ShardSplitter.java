package io.cordon.testkit.scenario;

import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.operations.keys.SigningKey;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.SignedOperatorChange;
import io.cordon.protocol.proto.SplitShard;
import io.cordon.setup.ClusterDirectory;
import io.cordon.testkit.files.Fault;
import io.cordon.testkit.load.HistoryClock;
import java.io.IOException;
import java.util.List;

/** Submits the {@code split} lines of a fault schedule as operator changes. */
public final class ShardSplitter {
  private static final long TIMEOUT_MS = 30_000;

  private final CordonClient client;
  private final ClusterDirectory directory;

  public ShardSplitter(CordonClient client, ClusterDirectory directory) {
    this.client = client;
    this.directory = directory;
  }

  /** Returns when the log has accepted the last split. Each change waits for the one before it. */
  public void runSchedule(List<Fault> faults, long startNs)
      throws IOException, InterruptedException {
    for (Fault fault : faults) {
      if (fault.split() instanceof SplitShard split) {
        HistoryClock.sleepUntil(HistoryClock.addMillis(startNs, fault.atMs()));
        submitSplit(split);
      }
    }
  }

  private void submitSplit(SplitShard split) throws IOException {
    VerifiedState state = client.fetchStatus(TIMEOUT_MS);
    OperatorChange.Builder change =
        OperatorChange.newBuilder().setSequence(state.getGlobalState().getOperatorSequence());
    change.addActionsBuilder().setSplitShard(split.hasShard() ? halveShard(split, state) : split);
    String error = client.submitOperatorChange(signChange(change.build()), TIMEOUT_MS).getError();
    if (!error.isEmpty()) {
      throw new IOException("the log refused split_shard: " + error);
    }
  }

  private static SplitShard halveShard(SplitShard split, VerifiedState state) throws IOException {
    if (split.getShard() >= state.getShardCount()) {
      throw new IOException(
          "split names shard %d, expected 0 to %d"
              .formatted(split.getShard(), state.getShardCount() - 1));
    }
    int[] objects = state.getShardMap().getObjects(split.getShard()).streamObjects().toArray();
    return split.toBuilder().setFirstMovedObject(objects[objects.length / 2]).build();
  }

  private SignedOperatorChange signChange(OperatorChange change) throws IOException {
    SignedOperatorChange.Builder signed = SignedOperatorChange.newBuilder().setChange(change);
    for (int index = 0; index < directory.readGenesis().getOperators().getThreshold(); index++) {
      try (SigningKey key = SigningKey.openKey(directory.getOperatorKeyFile(index).toString())) {
        signed
            .addSignaturesBuilder()
            .setKeyIndex(index)
            .setSignature(
                key.createSigner(client.getCluster())
                    .signDigest(
                        Purpose.OPERATOR_CHANGE, MessageDigests.hashOperatorChange(change)));
      }
    }
    return signed.build();
  }
}
