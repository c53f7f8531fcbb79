package io.cordon.backup;

import io.cordon.execution.ObjectState;
import io.cordon.execution.OfflineObject;
import io.cordon.setup.ClusterSpec;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Consumer;

/**
 * Interprets the lines of one import file. It refuses one with {@link IllegalArgumentException}.
 */
interface LineImporter {
  /** The first pass, in file order. Returns the line's object, or nothing if it holds no data. */
  OptionalInt routeLine(Map<String, Object> line);

  /** Checks, after the first pass, that the file is complete. */
  default void checkComplete() {}

  /** Precedes each object's lines. The importer may keep its own data in {@code scratch}. */
  default void startObject(ScratchStore scratch) {}

  /** The second pass: all lines of one object in file order, then those of the next. */
  void applyLine(Map<String, Object> line, OfflineObject target);

  /** Returns the object's state after its last line. */
  default ObjectState buildState(OfflineObject target) {
    return target.commitState();
  }

  /** Sets the new cluster's start time and, if the file has them, its clients. Called last. */
  void configureCluster(ClusterSpec spec, Consumer<String> progress);
}
