package io.cordon.protocol.crypto;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.function.UnaryOperator;

/** Signs digests with one private key for one cluster. It is thread-safe. */
public final class Signer {
  private final ByteString clusterId;
  private final UnaryOperator<byte[]> signingFunction;

  public Signer(SignatureScheme scheme, ByteString clusterId, ByteString privateKey) {
    this(clusterId, scheme.createSigningFunction(privateKey));
  }

  /** Creates a signer that is as thread-safe as {@code signingFunction}. */
  public Signer(ByteString clusterId, UnaryOperator<byte[]> signingFunction) {
    this.clusterId = clusterId;
    this.signingFunction = signingFunction;
  }

  public ByteString signDigest(Purpose purpose, ByteString digest) {
    return UnsafeByteOperations.unsafeWrap(
        signingFunction.apply(encodeSignedBytes(purpose, clusterId, digest)));
  }

  /** Returns what a signature covers: the purpose tag, the cluster id and the digest. */
  public static byte[] encodeSignedBytes(Purpose purpose, ByteString clusterId, ByteString digest) {
    byte[] bytes = new byte[purpose.tag.length + clusterId.size() + digest.size()];
    System.arraycopy(purpose.tag, 0, bytes, 0, purpose.tag.length);
    clusterId.copyTo(bytes, purpose.tag.length);
    digest.copyTo(bytes, purpose.tag.length + clusterId.size());
    return bytes;
  }
}
