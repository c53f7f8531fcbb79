package io.cordon.operations.change;

import io.cordon.client.CordonClient;
import io.cordon.client.History;
import io.cordon.manager.ServiceCatalog;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.ShardMap;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.setup.ChangeParts;
import io.cordon.setup.ChangeReader;
import io.cordon.setup.ClientKeyDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Builds an operator change from a file of actions, and checks it against the running cluster. */
public record ChangePreparer(
    CordonClient client, ServiceCatalog catalog, ChangeChecks checks, Consumer<String> progress) {
  private static final long TIMEOUT_MS = 60_000;

  /** The signed fields besides the actions. */
  public record Options(
      int validHours,
      boolean allowsStall,
      ObjectSet allowedLossObjects,
      @Nullable Long previousRetentionMs) {}

  /** Writes the new keys of {@code keys} only after the checks have passed. */
  public OperatorChange prepareChange(
      Path actionsFile, @Nullable ClientKeyDirectory keys, Options options) throws IOException {
    History history = client.fetchHistory(TIMEOUT_MS);
    ClusterIdentity cluster = client.getCluster();
    ChangeReader.CurrentState current =
        new ChangeReader.CurrentState(
            cluster.getObjectCount(),
            history.state().getRoster(),
            history.state().getGlobalState(),
            history.listClients(cluster.getGenesis()));
    ShardMap shards = history.state().getShardMap();
    checkWholeShards(shards, options.allowedLossObjects());
    // After a downtime, log time is behind until operators confirm the clocks.
    long nowMs = Math.max(history.state().getLogTimeMs(), System.currentTimeMillis());
    OperatorChange change =
        ChangeReader.readChange(actionsFile, current, keys).toBuilder()
            .setExpiryMs(nowMs + TimeUnit.HOURS.toMillis(options.validHours()))
            .setAllowStall(options.allowsStall())
            .addAllAllowLossOfObjects(options.allowedLossObjects().streamObjects().boxed().toList())
            .build();
    change =
        PreviousRetention.addToChange(
            change, current.globalState(), catalog, options.previousRetentionMs());
    change = new SplitPoints(client, progress).addToChange(change, shards);
    checks.checkChanges(client, history, ChangeParts.splitChange(change), progress);
    if (keys != null) {
      progress.accept("New keys in " + keys.getDirectory() + ": " + keys.writeNewKeys() + ".");
    }
    return change;
  }

  /** The log ignores the objects of a shard that the list covers only in part. */
  static void checkWholeShards(ShardMap shards, ObjectSet allowedLossObjects) {
    BitSet affectedObjects = new BitSet();
    allowedLossObjects
        .streamObjects()
        .forEach(
            object -> affectedObjects.or(shards.getObjects(shards.getShardOf(object)).toBits()));
    ObjectSet omittedObjects = ObjectSet.ofBits(affectedObjects).subtract(allowedLossObjects);
    if (!omittedObjects.isEmpty()) {
      throw new IllegalArgumentException(
          "--allow-loss lacks objects %s, which share a shard with the listed ones and would be lost too; to accept that, pass --allow-loss %s"
              .formatted(omittedObjects, ObjectSet.ofBits(affectedObjects)));
    }
  }
}
