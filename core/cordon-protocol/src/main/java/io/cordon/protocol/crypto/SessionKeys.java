package io.cordon.protocol.crypto;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.protocol.proto.Request;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The keys and tags of client sessions, from HMAC-SHA256. All methods are thread-safe. */
public final class SessionKeys {
  public static final int KEY_BYTES = 32;
  public static final int TAG_BYTES = 16;

  private static final String ALGORITHM = "HmacSHA256";
  private static final ThreadLocal<Mac> MACS = ThreadLocal.withInitial(SessionKeys::createMac);

  private SessionKeys() {}

  /** Returns the key that the session with the random {@code secret} shares with {@code host}. */
  public static ByteString deriveKey(ByteString secret, int host) {
    return UnsafeByteOperations.unsafeWrap(
        computeMac(secret, Purpose.SESSION_KEY, Digests.encodeLong(host)));
  }

  /**
   * Returns a leaf under the session id. It binds the host, so no host can use its key at another.
   */
  public static ByteString hashKey(int host, ByteString key) {
    return Digests.computeDigest(Purpose.SESSION_KEY, Digests.encodeLong(host), key);
  }

  /** Returns the id of the statement that a client's key has signed a request of the session. */
  public static ByteString hashGrant(ByteString sessionRoot, int client, ByteString publicKey) {
    return Digests.computeDigest(
        Purpose.SESSION_GRANT, sessionRoot, Digests.encodeLong(client), publicKey);
  }

  /** Returns {@code session_id} without the annotation. */
  public static ByteString getSessionRoot(Request request) {
    ByteString id = request.getSessionId();
    return id.substring(0, Math.min(id.size(), Digests.DIGEST_BYTES));
  }

  /**
   * Returns the bytes of {@code session_id} after the root. Their position is part of the request
   * digest in stored receipts.
   */
  public static ByteString getAnnotation(Request request) {
    return request.getSessionId().substring(getSessionRoot(request).size());
  }

  public static byte[] computeTag(ByteString key, ByteString requestDigest) {
    return Arrays.copyOf(computeMac(key, Purpose.REQUEST_TAG, requestDigest), TAG_BYTES);
  }

  /** Compares in constant time. */
  public static boolean isValidTag(ByteString key, ByteString requestDigest, ByteString tag) {
    return MessageDigest.isEqual(computeTag(key, requestDigest), tag.toByteArray());
  }

  private static byte[] computeMac(ByteString key, Purpose purpose, ByteString content) {
    Mac mac = MACS.get();
    try {
      mac.init(new SecretKeySpec(key.toByteArray(), ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          ALGORITHM + " rejects a key of " + key.size() + " bytes", e);
    }
    mac.update(purpose.tag);
    return mac.doFinal(content.toByteArray());
  }

  private static Mac createMac() {
    try {
      return Digests.NATIVE_SHA_256
          ? Mac.getInstance(ALGORITHM, NativeProvider.INSTANCE)
          : Mac.getInstance(ALGORITHM);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no " + ALGORITHM, e);
    }
  }
}
