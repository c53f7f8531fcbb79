package io.cordon.client;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.crypto.Signer;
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

  /** Returns whether {@code client} has this key's public key and is not revoked. */
  public boolean isValidFor(ClusterIdentity cluster, Client client) {
    ByteString digest = cluster.getClusterId();
    return !client.getRevoked()
        && cluster.isValidSignature(
            client.getPublicKey(),
            Purpose.REQUEST,
            digest,
            signer.signDigest(Purpose.REQUEST, digest));
  }
}
