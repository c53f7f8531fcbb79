package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.ChangeHead;

/**
 * Keeps the head of an object's chain of changes in its state, so that the root commits to them.
 */
public final class ChangeHeads {
  /** It shares a page with the horizon, which every batch of a service with a retention writes. */
  static final KeyHash KEY =
      new KeyHash(
          ExpiryHorizon.KEY.word0(),
          ExpiryHorizon.KEY.word1(),
          ExpiryHorizon.KEY.word2(),
          ExpiryHorizon.KEY.word3() ^ 1);

  private ChangeHeads() {}

  /**
   * Returns the stored head or, if this cluster has stored none, the origin that follows {@code
   * state}.
   */
  public static ChangeHead readHead(ObjectState state, ByteString clusterId, int object) {
    return new ChangeRecorder(
            new BatchState(state.getObjectState(object), /* logTimeMs= */ 0), clusterId, object)
        .getStartHead();
  }
}
