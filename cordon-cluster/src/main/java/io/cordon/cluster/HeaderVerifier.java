package io.cordon.cluster;

import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.SignedHeader;

/** Checks the headers that a domain posts for its replicas. */
final class HeaderVerifier {
  /** Exceeds the largest valid signed header, so that padding cannot fill a quota or the state. */
  private static final int MAX_HEADER_BYTES = 640;

  private final ClusterState state;
  private final ResultHeaders resultHeaders;

  HeaderVerifier(ClusterState state) {
    this.state = state;
    resultHeaders = new ResultHeaders(state.cluster.createSanctionIdentity());
  }

  /** Checks everything about the signer and the size, and not the signature. */
  static boolean isWellFormed(SignedHeader header, Member signer) {
    return header.getSignature().getHost() == signer.getHost()
        && header.getSignature().getReplicaId() == signer.getReplicaId()
        && header.getSerializedSize() <= MAX_HEADER_BYTES;
  }

  /** Every standby repeats this verification. */
  boolean hasValidSignature(SignedHeader header) {
    return resultHeaders.isValidHeader(state.roster, header);
  }
}
