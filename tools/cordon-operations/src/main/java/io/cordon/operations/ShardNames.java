package io.cordon.operations;

import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.View;

/** Names a shard in messages, always with its objects, which operators' commands take. */
public final class ShardNames {
  private ShardNames() {}

  /** Returns {@code object 3} for a shard of one object, or else {@code shard 1 (objects 4-7)}. */
  public static String describeShard(View view) {
    ObjectSet objects = Views.getObjects(view);
    return objects.getObjectCount() == 1
        ? "object " + objects
        : "shard %d (objects %s)"
            .formatted(view.getShard(), TextTable.abbreviateObjects(objects.toString()));
  }
}
