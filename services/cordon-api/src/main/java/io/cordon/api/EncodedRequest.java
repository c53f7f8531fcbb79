package io.cordon.api;

/**
 * A request that is ready to be signed and sent. The arrays are shared, not copied.
 *
 * @param routingKey selects the object, through {@link ObjectRouter}
 * @param payload the argument of {@link Service#execute}
 */
@SuppressWarnings("ArrayRecordComponent")
public record EncodedRequest(byte[] routingKey, byte[] payload) {
  /** Returns the index of the object that must receive this request. */
  public int getObjectIndex(int objectCount) {
    return ObjectRouter.getObjectIndex(routingKey, objectCount);
  }
}
