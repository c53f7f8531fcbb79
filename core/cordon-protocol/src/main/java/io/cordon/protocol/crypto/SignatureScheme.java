package io.cordon.protocol.crypto;

import com.google.protobuf.ByteString;
import java.util.function.UnaryOperator;

/** A deterministic signature algorithm with 32-byte keys. Implementations are thread-safe. */
public interface SignatureScheme {
  int KEY_BYTES = 32;
  int SIGNATURE_BYTES = 64;

  /** Returns the public key of {@code privateKey}, which is any 32 random bytes. */
  ByteString derivePublicKey(ByteString privateKey);

  /** Returns a thread-safe function from a message to its signature. */
  UnaryOperator<byte[]> createSigningFunction(ByteString privateKey);

  /** Returns false, and never throws, for a malformed key or signature. */
  boolean verifySignature(ByteString publicKey, byte[] message, ByteString signature);
}
