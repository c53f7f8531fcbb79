package io.cordon.client;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.proto.ReceiptRecord;
import io.cordon.protocol.proto.ShardViews;
import io.cordon.protocol.proto.View;
import java.util.List;

/** The recent views of every object, with their Merkle tree. It is immutable. */
final class ViewsTree {
  private final List<ShardViews> viewsByObject;
  private final int[] firstLeafIndexes;
  private final MerkleTree tree;

  /** The root covers only the sequence of views, so this checks their division into objects. */
  ViewsTree(List<ShardViews> viewsByObject) throws InvalidMessageException {
    this.viewsByObject = viewsByObject;
    firstLeafIndexes = new int[viewsByObject.size()];
    int leafCount = 0;
    for (int object = 0; object < viewsByObject.size(); object++) {
      List<View> views = viewsByObject.get(object).getViewsList();
      List<Integer> objects = views.stream().map(View::getShard).distinct().limit(2).toList();
      if (!objects.equals(List.of(object))) {
        throw new InvalidMessageException(
            "views at index %d are of objects %s, expected only that object", object, objects);
      }
      firstLeafIndexes[object] = leafCount;
      leafCount += views.size();
    }
    tree = MessageDigests.buildViewsTree(viewsByObject);
  }

  ByteString getRoot() {
    return tree.getRoot();
  }

  int getObjectCount() {
    return viewsByObject.size();
  }

  ShardViews getObjectViews(int object) {
    return viewsByObject.get(object);
  }

  /** Returns a record with only {@code views} and {@code views_path}. */
  ReceiptRecord.Builder createProof(int object, long viewNumber) {
    List<View> views = viewsByObject.get(object).getViewsList();
    for (int index = 0; index < views.size(); index++) {
      if (views.get(index).getNumber() == viewNumber) {
        return ReceiptRecord.newBuilder()
            .setViews(ShardViews.newBuilder().addViews(views.get(index)))
            .setViewsPath(tree.createPath(firstLeafIndexes[object] + index));
      }
    }
    throw new IllegalArgumentException(
        "object %d has no recent view %d".formatted(object, viewNumber));
  }
}
