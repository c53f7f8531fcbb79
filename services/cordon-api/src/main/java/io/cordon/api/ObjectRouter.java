package io.cordon.api;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The mapping from routing keys to objects, shared by clients and services. */
public final class ObjectRouter {
  /** It is only cloned, which costs much less than a lookup of the provider. */
  private static final MessageDigest SHA_256 = createSha256();

  private ObjectRouter() {}

  /**
   * Returns the first 8 bytes of SHA-256({@code routingKey}), read as an unsigned big-endian
   * integer, modulo {@code objectCount}. Stored data depends on this definition.
   */
  public static int getObjectIndex(byte[] routingKey, int objectCount) {
    if (objectCount < 1) {
      throw new IllegalArgumentException("objectCount must be positive, got " + objectCount);
    }
    try {
      byte[] digest = ((MessageDigest) SHA_256.clone()).digest(routingKey);
      return (int) Long.remainderUnsigned(ByteBuffer.wrap(digest).getLong(), objectCount);
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("the platform's SHA-256 must be cloneable", e);
    }
  }

  private static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the Java platform must provide SHA-256", e);
    }
  }
}
