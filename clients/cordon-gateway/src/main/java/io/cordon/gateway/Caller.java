package io.cordon.gateway;

import com.google.protobuf.ByteString;
import io.cordon.client.ClientKey;
import io.cordon.protocol.crypto.Signer;
import java.util.Optional;

/** The key that signs one caller's requests. It has a client id once operators have enrolled it. */
record Caller(ByteString publicKey, Signer signer) {
  Optional<ClientKey> findKey(GatewayBackend backend) {
    return backend.findClientId(publicKey).map(clientId -> new ClientKey(clientId, signer));
  }
}
