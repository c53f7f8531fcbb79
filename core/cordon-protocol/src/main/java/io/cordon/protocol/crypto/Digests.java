package io.cordon.protocol.crypto;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** SHA-256 over a {@link Purpose} tag and content. All methods are thread-safe. */
public final class Digests {
  public static final int DIGEST_BYTES = 32;

  /**
   * Selects AWS-LC's SHA-256. The JDK's uses the processor's SHA instructions only in code that C2
   * compiled, and is then faster on short inputs, so set this only when C2 is disabled. See
   * journal/jvm-options.md.
   */
  public static final String NATIVE_SHA_256_PROPERTY = "cordon.sha256.native";

  static final boolean NATIVE_SHA_256 = Boolean.getBoolean(NATIVE_SHA_256_PROPERTY);
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(Digests::createSha256);

  private Digests() {}

  /** Hashes the canonical encoding of {@code message}. */
  public static ByteString computeDigest(Purpose purpose, MessageLite message) {
    byte[] encoding = message.toByteArray();
    MessageDigest digest = startDigest(purpose);
    digest.update(encoding);
    return finishDigest(digest);
  }

  /** Hashes the concatenation of {@code parts}, of which at most one may vary in length. */
  public static ByteString computeDigest(Purpose purpose, ByteString... parts) {
    MessageDigest digest = startDigest(purpose);
    for (ByteString part : parts) {
      digest.update(part.toByteArray());
    }
    return finishDigest(digest);
  }

  /** Returns the eight big-endian bytes of {@code value}, for use as a part of a digest. */
  public static ByteString encodeLong(long value) {
    return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(Long.BYTES).putLong(value).array());
  }

  public static String formatHex(ByteString bytes) {
    return HexFormat.of().formatHex(bytes.toByteArray());
  }

  /** Returns a new untagged SHA-256 instance, for callers with their own input format. */
  public static MessageDigest createSha256() {
    try {
      return NATIVE_SHA_256
          ? MessageDigest.getInstance("SHA-256", NativeProvider.INSTANCE)
          : MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK has no SHA-256", e);
    }
  }

  private static MessageDigest startDigest(Purpose purpose) {
    MessageDigest digest = SHA_256.get();
    digest.update(purpose.tag);
    return digest;
  }

  private static ByteString finishDigest(MessageDigest digest) {
    return UnsafeByteOperations.unsafeWrap(digest.digest());
  }
}
