package io.cordon.operations.change;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Delegates;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.crypto.Signer;
import io.cordon.protocol.proto.OperatorPolicy;
import io.cordon.protocol.proto.OperatorSignature;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.io.IOException;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;

/** Adds and verifies the operators' signatures on a change. */
public final class ChangeSignatures {
  private ChangeSignatures() {}

  public static SignedOperatorChange addSignature(
      SignedOperatorChange change, ByteString publicKey, Signer signer) {
    ByteString signature =
        signer.signDigest(
            Purpose.OPERATOR_CHANGE, MessageDigests.hashOperatorChange(change.getChange()));
    return change.toBuilder()
        .clearSignatures()
        .addAllSignatures(
            change.getSignaturesList().stream()
                .filter(other -> !other.getPublicKey().equals(publicKey))
                .toList())
        .addSignatures(
            OperatorSignature.newBuilder().setPublicKey(publicKey).setSignature(signature))
        .build();
  }

  /** Keeps the valid signatures of current operators. The cluster repeats this check. */
  static SignedOperatorChange indexSignatures(
      ClusterIdentity cluster, OperatorPolicy policy, SignedOperatorChange change)
      throws IOException {
    ByteString digest = MessageDigests.hashOperatorChange(change.getChange());
    SignedOperatorChange.Builder indexed = change.toBuilder().clearSignatures();
    for (int index = 0; index < policy.getPublicKeysCount(); index++) {
      for (OperatorSignature signature : change.getSignaturesList()) {
        if (cluster.isValidSignature(
            policy.getPublicKeys(index),
            Purpose.OPERATOR_CHANGE,
            digest,
            signature.getSignature())) {
          indexed.addSignaturesBuilder().setKeyIndex(index).setSignature(signature.getSignature());
          break;
        }
      }
    }
    if (indexed.getSignaturesCount() < policy.getThreshold()) {
      throw new IOException(
          "the change has valid signatures of %d current operators, expected %d"
              .formatted(indexed.getSignaturesCount(), policy.getThreshold()));
    }
    return indexed.build();
  }

  /**
   * Returns public keys by index. The log records invalid signatures too, if enough others are
   * valid.
   */
  public static Map<Integer, String> listSigners(
      ClusterIdentity cluster, OperatorPolicy policy, SignedOperatorChange change) {
    if (Delegates.isDelegated(change.getChange())) {
      return Map.of(0, formatKey(change.getChange().getDelegateKey()));
    }
    ByteString digest = MessageDigests.hashOperatorChange(change.getChange());
    Map<Integer, String> signers = new TreeMap<>();
    for (OperatorSignature signature : change.getSignaturesList()) {
      int index = signature.getKeyIndex();
      if (index >= 0
          && index < policy.getPublicKeysCount()
          && cluster.isValidSignature(
              policy.getPublicKeys(index),
              Purpose.OPERATOR_CHANGE,
              digest,
              signature.getSignature())) {
        signers.put(index, formatKey(policy.getPublicKeys(index)));
      }
    }
    return signers;
  }

  public static String formatKey(ByteString publicKey) {
    return Base64.getEncoder().encodeToString(publicKey.toByteArray());
  }
}
