package io.cordon.execution;

import io.cordon.protocol.crypto.Digests;
import java.security.MessageDigest;

/** SHA-256 with one-byte tags, which keep the input of a branch within two compression blocks. */
final class StateHashes {
  static final byte PAGE_TAG = 0;
  static final byte BRANCH_TAG = 1;
  static final byte SERVICE_KEY_TAG = 2;
  static final byte REQUEST_KEY_TAG = 3;
  static final byte PAYLOAD_TAG = 4;
  static final byte DIRECTORY_TAG = 5;

  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(Digests::createSha256);

  private StateHashes() {}

  static byte[] computeHash(byte tag, byte[] content) {
    MessageDigest digest = SHA_256.get();
    // A service can overflow the stack in the middle of this method and leave input behind.
    digest.reset();
    digest.update(tag);
    return digest.digest(content);
  }
}
