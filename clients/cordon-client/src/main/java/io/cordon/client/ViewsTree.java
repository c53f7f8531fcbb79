package io.cordon.client;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.ShardMap;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.proto.ReceiptRecord;
import io.cordon.protocol.proto.ShardViews;
import io.cordon.protocol.proto.View;
import java.util.BitSet;
import java.util.List;

/** The recent views of every shard, with their Merkle tree. It is immutable. */
final class ViewsTree {
  private final List<ShardViews> viewsByShard;
  private final int[] firstLeafIndexes;
  private final MerkleTree tree;
  private final List<View> currentViews;
  private final ShardMap shardMap;
  private final int objectCount;

  /** The root covers only the sequence of views, so this checks their division into shards. */
  ViewsTree(List<ShardViews> viewsByShard, ByteString certifiedRoot)
      throws InvalidMessageException {
    this.viewsByShard = viewsByShard;
    firstLeafIndexes = new int[viewsByShard.size()];
    int leafCount = 0;
    for (int shard = 0; shard < viewsByShard.size(); shard++) {
      List<View> views = viewsByShard.get(shard).getViewsList();
      List<Integer> shards = views.stream().map(View::getShard).distinct().limit(2).toList();
      if (!shards.equals(List.of(shard))) {
        throw new InvalidMessageException(
            "views at index %d are of shards %s, expected only that shard", shard, shards);
      }
      firstLeafIndexes[shard] = leafCount;
      leafCount += views.size();
    }
    tree = MessageDigests.buildViewsTree(viewsByShard);
    VerifiedState.checkDigest("views", tree.getRoot(), certifiedRoot);
    currentViews = viewsByShard.stream().map(views -> views.getViewsList().getLast()).toList();
    objectCount = countPartitionedObjects(currentViews);
    shardMap = ShardMap.ofViews(currentViews);
  }

  private static int countPartitionedObjects(List<View> views) throws InvalidMessageException {
    BitSet assignedObjects = new BitSet();
    for (View view : views) {
      BitSet objects = Views.getObjects(view).toBits();
      if (objects.isEmpty() || objects.intersects(assignedObjects)) {
        throw new InvalidMessageException(
            "object_ranges of shard %d are malformed or overlap an earlier shard's",
            view.getShard());
      }
      assignedObjects.or(objects);
    }
    if (assignedObjects.cardinality() != assignedObjects.length()) {
      throw new InvalidMessageException("no shard has object %d", assignedObjects.nextClearBit(0));
    }
    return assignedObjects.length();
  }

  ByteString getRoot() {
    return tree.getRoot();
  }

  List<View> listCurrentViews() {
    return currentViews;
  }

  ShardMap getShardMap() {
    return shardMap;
  }

  int getObjectCount() {
    return objectCount;
  }

  ShardViews getShardViews(int shard) {
    return viewsByShard.get(shard);
  }

  /** Returns a record with only {@code views} and {@code views_path}. */
  ReceiptRecord.Builder createProof(int shard, long viewNumber) {
    List<View> views = viewsByShard.get(shard).getViewsList();
    for (int index = 0; index < views.size(); index++) {
      if (views.get(index).getNumber() == viewNumber) {
        return ReceiptRecord.newBuilder()
            .setViews(ShardViews.newBuilder().addViews(views.get(index)))
            .setViewsPath(tree.createPath(firstLeafIndexes[shard] + index));
      }
    }
    throw new IllegalArgumentException(
        "shard %d has no recent view %d".formatted(shard, viewNumber));
  }
}
