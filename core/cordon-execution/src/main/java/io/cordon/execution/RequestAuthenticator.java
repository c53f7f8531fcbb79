package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.LruCache;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.SignedRequest;
import java.util.List;

/**
 * Decides whether a request is well-formed and signed by an active client. It is thread-safe.
 *
 * <p>It remembers valid signatures, so a repeated request costs no verification. The cache key has
 * every input of the verification, the public key included, so a hit cannot change an outcome.
 */
public final class RequestAuthenticator {
  private static final int MAX_CACHED_SIGNATURES = 1 << 12;

  private record SignatureInput(ByteString publicKey, ByteString digest, ByteString signature) {}

  private final ClusterIdentity cluster;
  private final boolean trustsSignatures;
  private final LruCache<SignatureInput, Boolean> validSignatures =
      new LruCache<>(MAX_CACHED_SIGNATURES);

  public RequestAuthenticator(ClusterIdentity cluster) {
    this(cluster, false);
  }

  private RequestAuthenticator(ClusterIdentity cluster, boolean trustsSignatures) {
    this.cluster = cluster;
    this.trustsSignatures = trustsSignatures;
  }

  /**
   * Returns an authenticator that skips only the signature check. It may see a batch only if this
   * host has verified all of its requests under the configuration that the batch's order entry
   * names. Under another one a client's key may differ, and the host would sign a wrong result.
   */
  public static RequestAuthenticator createForVerifiedRequests(ClusterIdentity cluster) {
    return new RequestAuthenticator(cluster, true);
  }

  /**
   * Returns the client that signed a request in a batch of {@code shard}. The deadline is not
   * checked.
   */
  public Client verifyRequest(SignedRequest signedRequest, int shard, ClientDirectory clients)
      throws InvalidMessageException {
    ByteString digest = MessageDigests.hashRequest(signedRequest.getRequest());
    return verifyRequest(signedRequest, digest, shard, clients);
  }

  /** {@code digest} is that of the request. */
  public Client verifyRequest(
      SignedRequest signedRequest, ByteString digest, int shard, ClientDirectory clients)
      throws InvalidMessageException {
    Client client = checkRequest(signedRequest.getRequest(), shard, clients);
    if (!trustsSignatures) {
      findSigningKey(signedRequest, digest, client);
    }
    return client;
  }

  /** Returns the key of {@code client} that signed the request with {@code digest}. */
  public ByteString findSigningKey(SignedRequest signedRequest, ByteString digest, Client client)
      throws InvalidMessageException {
    ByteString signature = signedRequest.getSignature();
    List<ByteString> keys =
        ClientDirectory.listValidKeys(client, signedRequest.getRequest().getDeadlineMs());
    for (ByteString key : keys) {
      if (validSignatures.get(new SignatureInput(key, digest, signature)) != null) {
        return key;
      }
    }
    for (ByteString key : keys) {
      if (cluster.isValidSignature(key, Purpose.REQUEST, digest, signature)) {
        validSignatures.put(new SignatureInput(key, digest, signature), true);
        return key;
      }
    }
    throw new InvalidMessageException("signature of client %d is invalid", client.getId());
  }

  /**
   * Returns the active client that a well-formed request names. It authenticates nothing. Where
   * shards can split, any object is well-formed, because only execution knows the owner.
   */
  public Client checkRequest(Request request, int shard, ClientDirectory clients)
      throws InvalidMessageException {
    if (cluster.hasObjectDirectories()) {
      checkRange("object", request.getObject(), 0, cluster.getObjectCount() - 1);
    } else if (request.getObject() != shard) {
      throw new InvalidMessageException(
          "request is for object %d, expected %d", request.getObject(), shard);
    }
    checkRange("request_id size", request.getRequestId().size(), 1, Limits.MAX_REQUEST_ID_BYTES);
    checkRange("payload size", request.getPayload().size(), 0, Limits.MAX_REQUEST_PAYLOAD_BYTES);
    checkRange("retention_ms", request.getRetentionMs(), 0, Limits.MAX_RETENTION_MS);
    Client client = clients.findActiveClient(request.getClient());
    if (client == null) {
      throw new InvalidMessageException("client %d is unknown or revoked", request.getClient());
    }
    if (request.getReadsChangeHead() && !client.getRolesList().contains(Role.ROLE_CHANGEFEED)) {
      throw new InvalidMessageException(
          "client %s does not have the changefeed role", client.getName());
    }
    return client;
  }

  private static void checkRange(String name, int value, int minimum, int maximum)
      throws InvalidMessageException {
    if (value < minimum || value > maximum) {
      throw new InvalidMessageException(
          "%s is %d, expected %d to %d", name, value, minimum, maximum);
    }
  }
}
