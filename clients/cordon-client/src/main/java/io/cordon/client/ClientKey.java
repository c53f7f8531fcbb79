package io.cordon.client;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.crypto.Signer;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.ChangeQuery;
import io.cordon.protocol.proto.ChangeRequest;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.SignedRequest;

/** The identity of one enrolled client. It is thread-safe. */
public record ClientKey(int clientId, Signer signer) {
  /** Sets the client id in {@code request} and signs it. */
  public SignedRequest signRequest(Request.Builder request) {
    Request complete = request.setClient(clientId).build();
    return SignedRequest.newBuilder()
        .setRequest(complete)
        .setSignature(signer.signDigest(Purpose.REQUEST, MessageDigests.hashRequest(complete)))
        .build();
  }

  public ChangeQuery signChangeQuery(int host, long deadlineMs, ChangePath path) {
    return signChangeQuery(host, deadlineMs, ChangeRequest.newBuilder().setPath(path));
  }

  ChangeQuery signChangeQuery(int host, long deadlineMs, ChangeRequest.Builder content) {
    ChangeRequest request =
        content.setClient(clientId).setHost(host).setDeadlineMs(deadlineMs).build();
    ByteString digest = Digests.computeDigest(Purpose.CHANGE_REQUEST, request);
    return ChangeQuery.newBuilder()
        .setRequest(request)
        .setSignature(signer.signDigest(Purpose.CHANGE_REQUEST, digest))
        .build();
  }

  /**
   * Returns the latest deadline of a request that this key may sign for {@code client}, or {@link
   * Long#MIN_VALUE}.
   */
  long findMaxDeadlineMs(ClusterIdentity cluster, Client client) {
    if (client.getRevoked()) {
      return Long.MIN_VALUE;
    }
    if (hasPublicKey(cluster, client.getPublicKey())) {
      return Long.MAX_VALUE;
    }
    return hasPublicKey(cluster, client.getPreviousPublicKey())
        ? client.getPreviousKeyExpiryMs()
        : Long.MIN_VALUE;
  }

  /** Returns whether this key may sign for {@code client} now, by this machine's clock. */
  public boolean isValidFor(ClusterIdentity cluster, Client client) {
    return findMaxDeadlineMs(cluster, client) >= System.currentTimeMillis();
  }

  private boolean hasPublicKey(ClusterIdentity cluster, ByteString publicKey) {
    ByteString digest = cluster.getClusterId();
    return !publicKey.isEmpty()
        && cluster.isValidSignature(
            publicKey, Purpose.REQUEST, digest, signer.signDigest(Purpose.REQUEST, digest));
  }
}
