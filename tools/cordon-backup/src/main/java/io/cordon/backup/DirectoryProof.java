package io.cordon.backup;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectDirectory;
import io.cordon.execution.ObjectState;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.View;

/** The verified directory of a shard's state, which proves the root of each of its objects. */
public record DirectoryProof(ByteString shardRoot, ByteString encoding, ObjectDirectory objects) {
  static DirectoryProof verifyEncoding(ByteString shardRoot, ByteString encoding)
      throws InvalidMessageException {
    return new DirectoryProof(
        shardRoot, encoding, ObjectDirectory.verifyDirectory(shardRoot, encoding));
  }

  /** Returns false if {@code shardRoot} is also the root of each object of {@code view}. */
  static boolean isRequired(View view, ByteString shardRoot) {
    return view.getObjectRangesCount() > 0 && !ObjectState.EMPTY.hasRoot(shardRoot);
  }

  ByteString getObjectRoot(int object) {
    return objects.getObjectRoot(object);
  }
}
