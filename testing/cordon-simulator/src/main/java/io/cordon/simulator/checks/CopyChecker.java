package io.cordon.simulator.checks;

import com.google.protobuf.ByteString;
import io.cordon.execution.NodeCache;
import io.cordon.execution.StateScrubber;
import io.cordon.execution.StoredStates;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.pages.FilePageStore;
import io.cordon.pages.GroupCache;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.StoreFiles;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.proto.SnapshotManifest;
import io.cordon.replica.proto.StoredEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the durable data of the correct hosts, without any one of them, can rebuild every
 * receipt. So the order entry and the batch of each height up to a shard's last receipt must be on
 * two correct hosts, where a later snapshot stands for both.
 *
 * <p>An injected disk loss removes no holder, so only the product's deletions can break this.
 */
final class CopyChecker {
  private static final int REQUIRED_HOLDER_COUNT = 2;

  /** A batch or an order entry. */
  private record Item(int shard, ByteString digest) {}

  private record Snapshot(
      int host, long partition, SnapshotManifest manifest, Set<String> fileNames) {}

  private final SimulatedCluster cluster;
  private final ShardHistories histories;
  private final boolean enabled;
  private final BitSet correctHosts = new BitSet();

  /** A host is listed once for each key under which it stores the item. */
  private final Map<Item, List<Integer>> hostsByItem = new HashMap<>();

  /** The last height of each item that a receipt depends on. */
  private final Map<Item, Long> requiredHeights = new HashMap<>();

  private final List<Snapshot> snapshots = new ArrayList<>();
  private final long[] receiptHeights;

  CopyChecker(SimulatedCluster cluster, ShardHistories histories) {
    this.cluster = cluster;
    this.histories = histories;
    enabled = cluster.getTestCluster().getGenesis().getParameters().getCopyCount() == 0;
    receiptHeights = new long[cluster.getTestCluster().getIdentity().getObjectCount()];
  }

  /** Call it before the first write of a correct host. */
  void observeHost(SimulatedHost host) {
    int index = host.getIndex();
    if (enabled) {
      correctHosts.set(index);
      host.getLogStorage()
          .setDurabilityListener(
              (key, oldValue, newValue) -> applyLogWrite(index, key.table(), oldValue, newValue));
      host.getSnapshotStorage()
          .setDurabilityListener((key, _, newValue) -> applySnapshotWrite(index, key, newValue));
      host.getStateDisk()
          .setChangeListener(partition -> removeSnapshotWithoutPages(index, partition));
    }
  }

  void markCompromised(int domain) {
    cluster.getHostsOfDomain(domain).forEach(host -> correctHosts.clear(host.getIndex()));
    requiredHeights.forEach(this::checkHolders);
  }

  void checkReceipt(int shard, long height) {

    receiptHeights[shard] = Math.max(receiptHeights[shard], histories.getEmptyStartHeight(shard));
    while (enabled && receiptHeights[shard] < height) {

      OrderEntry entry =
          Objects.requireNonNull(histories.findPosition(shard, ++receiptHeights[shard])).entry();
      requireItem(createItem(entry), entry.getHeight());
      if (histories.needsBatch(entry)) {
        requireItem(new Item(entry.getShard(), entry.getBatchDigest()), entry.getHeight());
      }
    }
  }

  private void requireItem(Item item, long height) {
    requiredHeights.put(item, height);
    checkHolders(item, height);
  }

  private void applyLogWrite(
      int host, Table table, @Nullable ByteString oldValue, @Nullable ByteString newValue) {
    if (newValue != null && parseItem(table, newValue) instanceof Item item) {
      hostsByItem.computeIfAbsent(item, _ -> new ArrayList<>()).add(host);
    }
    if (oldValue != null
        && parseItem(table, oldValue) instanceof Item item
        && hostsByItem.get(item) instanceof List<Integer> hosts) {
      hosts.remove(Integer.valueOf(host));
      if (!hosts.contains(host) && requiredHeights.get(item) instanceof Long height) {
        checkHolders(item, height);
      }
    }
  }

  private void applySnapshotWrite(int host, StorageKey key, @Nullable ByteString value) {
    if (key.table() == Table.REPLICA_STATE) {
      snapshots.removeIf(old -> old.host == host && old.partition == key.partition());
      if (value != null) {
        snapshots.add(
            new Snapshot(
                host,
                key.partition(),
                Messages.parseTrusted(SnapshotManifest.parser(), value),
                new HashSet<>()));
        removeSnapshotWithoutPages(host, key.partition());
      } else {
        requiredHeights.forEach(this::checkHolders);
      }
    }
  }

  /** A snapshot counts only while the durable files of its page store have its whole state. */
  private void removeSnapshotWithoutPages(int host, long partition) {
    if (snapshots.removeIf(
        old -> old.host == host && old.partition == partition && !hasDurableState(old))) {
      requiredHeights.forEach(this::checkHolders);
    }
  }

  /** Files only grow, so the records are verified again only after a deletion. */
  private boolean hasDurableState(Snapshot snapshot) {
    StoreFiles files =
        cluster.getHost(snapshot.host).getStateDisk().copyDurableFiles(snapshot.partition);
    ByteString root = snapshot.manifest.getCheckpoint().getStateRoot();
    try (FilePageStore store = new FilePageStore(files, new GroupCache(0))) {
      Set<String> names = files.listFiles().keySet();
      boolean isVerified = !snapshot.fileNames.isEmpty() && names.containsAll(snapshot.fileNames);
      snapshot.fileNames.clear();
      snapshot.fileNames.addAll(names);
      return root.isEmpty()
          || (store.listRoots().contains(root)
              && (isVerified
                  || new StateScrubber(new StoredStates(store, new NodeCache(0)))
                      .verifyNextRecords(root, Long.MAX_VALUE)
                      .failures()
                      .isEmpty()));
    } catch (IOException _) {
      return false;
    }
  }

  /** A snapshot above a split has only the objects of its own shard. */
  private void checkHolders(Item item, long height) {
    ShardLineage lineage = histories.getLineage();
    for (int shard = 0; shard < lineage.getShardCount(); shard++) {
      if (lineage.haveSameHistory(shard, item.shard, height)
          && height > histories.getEmptyStartHeight(shard)) {
        checkHolders(item, height, shard);
      }
    }
  }

  private void checkHolders(Item item, long height, int shard) {
    BitSet holders = new BitSet();
    hostsByItem.getOrDefault(item, List.of()).forEach(holders::set);
    for (Snapshot snapshot : snapshots) {
      long snapshotHeight = snapshot.manifest.getCheckpoint().getHeight();
      if (snapshotHeight >= height
          && histories
              .getLineage()
              .haveSameHistory(snapshot.manifest.getShard(), shard, snapshotHeight)) {
        holders.set(snapshot.host);
      }
    }
    holders.and(correctHosts);
    Invariant.RECEIPT_HAS_TWO_COPIES.checkCondition(
        holders.cardinality()
            >= Math.min(
                REQUIRED_HOLDER_COUNT, cluster.getTestCluster().getRoster().getDomainCount()),
        "shard %d has a receipt at height %d, but the correct hosts that store height %d for shard %d are %s",
        item.shard,
        receiptHeights[item.shard],
        height,
        shard,
        holders);
  }

  private static @Nullable Item parseItem(Table table, ByteString value) {
    return switch (table) {
      case REPLICA_BATCHES, ENDORSED_BATCHES, PROPOSED_BATCHES -> {
        Batch batch = Messages.parseTrusted(Batch.parser(), value);
        yield new Item(batch.getShard(), MessageDigests.hashBatch(batch));
      }
      case REPLICA_ORDER ->
          createItem(Messages.parseTrusted(StoredEntry.parser(), value).getEntry());
      case ENDORSED_ENTRIES -> createItem(Messages.parseTrusted(OrderEntry.parser(), value));
      default -> null;
    };
  }

  private static Item createItem(OrderEntry entry) {
    return new Item(entry.getShard(), MessageDigests.hashOrderEntry(entry));
  }
}
