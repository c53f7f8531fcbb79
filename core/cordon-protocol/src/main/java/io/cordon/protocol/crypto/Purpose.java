package io.cordon.protocol.crypto;

import java.nio.charset.StandardCharsets;
import java.util.Locale;

/**
 * Separates the inputs of hashes and signatures by meaning. The tag of a constant is {@code
 * cordon/1/}, its name in lower case, and a zero byte, so renaming a constant changes the format.
 */
public enum Purpose {
  GENESIS,
  MEMBERSHIP,
  EXECUTION_CONFIG,
  BUNDLE,
  REQUEST,
  BATCH,
  ORDER_ENTRY,
  RESULT,
  RESULT_HEADER,
  UNSIGNED_HEADER,
  MERKLE_NODE,
  MERKLE_ROOT,
  BLOCK,
  BLOCK_CONTENT,
  BLOCK_PARENTS,
  COMMIT_STATEMENT,
  CONSENSUS_STATE,
  CLUSTER_STATE,
  OBJECT_VIEWS,
  ORDER_HEAD,
  /** The digest of a {@code GlobalState}. */
  STANDING,
  CLIENT_NAMES,
  HISTORY,
  PLACEMENT,
  EVIDENCE,
  EVIDENCE_REQUEST,
  OPERATOR_CHANGE,
  DRAIN_INSTRUCTION,
  BACKUP_REQUEST,
  RESTORED_STATE,
  TLS_KEY,
  SESSION_KEY,
  SESSION_GRANT,
  PROBE_RESERVATION,
  PROBE_GAP,
  REQUEST_TAG,
  ENDORSEMENT,
  CHANGE_ORIGIN,
  CHANGE_BLOCK,
  CHANGE_WRITES,
  CHANGE_HEAD,
  CHANGE_REQUEST;

  @SuppressWarnings("ImmutableEnumChecker") // Never written and never leaves the package.
  final byte[] tag =
      ("cordon/1/" + name().toLowerCase(Locale.ROOT) + '\0').getBytes(StandardCharsets.US_ASCII);
}
