package io.cordon.execution;

import io.cordon.protocol.crypto.Digests;
import java.security.DigestException;
import java.security.MessageDigest;

/**
 * SHA-256 with one-byte tags, which keep the input of a branch within two compression blocks. Each
 * thread has one instance.
 */
final class StateHashes {
  static final int TAG_BYTES = 1;
  static final byte PAGE_TAG = 0;
  static final byte BRANCH_TAG = 1;
  static final byte SERVICE_KEY_TAG = 2;
  static final byte REQUEST_KEY_TAG = 3;
  static final byte PAYLOAD_TAG = 4;
  static final byte DIRECTORY_TAG = 5;

  private static final ThreadLocal<StateHashes> INSTANCES =
      ThreadLocal.withInitial(StateHashes::new);

  /** The tag, after which the caller writes the two summaries. */
  final byte[] branchInput = new byte[TAG_BYTES + 2 * TrieNode.SUMMARY_BYTES];

  private final MessageDigest digest = Digests.createSha256();

  private StateHashes() {
    branchInput[0] = BRANCH_TAG;
  }

  static StateHashes getThreadInstance() {
    return INSTANCES.get();
  }

  static byte[] computeHash(byte tag, byte[] content) {
    MessageDigest digest = getThreadInstance().startDigest();
    digest.update(tag);
    return digest.digest(content);
  }

  static byte[] hashBranch(TrieNode left, TrieNode right) {
    StateHashes hashes = getThreadInstance();
    left.writeSummary(hashes.branchInput, TAG_BYTES);
    right.writeSummary(hashes.branchInput, TAG_BYTES + TrieNode.SUMMARY_BYTES);
    return hashes.startDigest().digest(hashes.branchInput);
  }

  void hashBranchInput(byte[] output, int offset) {
    startDigest().update(branchInput);
    try {
      digest.digest(output, offset, Digests.DIGEST_BYTES);
    } catch (DigestException e) {
      throw new IllegalArgumentException("a hash does not fit at offset " + offset, e);
    }
  }

  /** A service can overflow the stack in the middle of a hash, and leave input behind. */
  private MessageDigest startDigest() {
    digest.reset();
    return digest;
  }
}
