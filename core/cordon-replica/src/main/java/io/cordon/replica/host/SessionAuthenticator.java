package io.cordon.replica.host;

import static io.cordon.protocol.crypto.SessionKeys.TAG_BYTES;

import com.google.protobuf.ByteString;
import io.cordon.execution.RequestAuthenticator;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.LruCache;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.crypto.SessionKeys;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.SessionKey;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.replica.proto.SessionGrant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Authenticates other proposers' batches, by session tags where it can and otherwise by signatures.
 * It is thread-safe.
 *
 * <p>A tag counts only with a <em>grant</em>: a host of this domain has verified a signature of the
 * same client key on a request that names the session. The session id commits to this host's key,
 * which only the session's holder and this host know. Both tables are caches: a miss costs one
 * signature verification.
 */
public final class SessionAuthenticator {
  /** A signature authorizes its session for deadlines up to this much later than its own. */
  static final long GRANT_LIFETIME_MS = 600_000;

  private static final int MAX_SESSIONS = 1 << 14;
  private static final int MAX_GRANTS = 1 << 17;

  /** How a batch was authenticated. */
  public enum Verdict {
    SIGNATURES,
    /** At least one signature is not verified. That permits a vote, but not an execution. */
    TAGS,
    NOT_AUTHENTIC
  }

  private final int localHost;
  private final RequestAuthenticator signatures;
  private final LruCache<ByteString, ByteString> keysBySession = new LruCache<>(MAX_SESSIONS);
  private final LruCache<ByteString, Long> signedDeadlinesMs = new LruCache<>(MAX_GRANTS);
  private final BlockingQueue<SessionGrant> newGrants = new LinkedBlockingQueue<>(MAX_GRANTS);

  SessionAuthenticator(int localHost, RequestAuthenticator signatures) {
    this.localHost = localHost;
    this.signatures = signatures;
  }

  /** Anyone may send a key. Replacing another session's would take a hash collision. */
  public void acceptKey(SessionKey message) throws InvalidMessageException {
    ByteString key = message.getKey();
    if (key.size() != SessionKeys.KEY_BYTES) {
      throw new InvalidMessageException(
          "session key has %d bytes, expected %d", key.size(), SessionKeys.KEY_BYTES);
    }
    keysBySession.put(
        MerkleTree.computeRoot(SessionKeys.hashKey(localHost, key), message.getPath()), key);
  }

  /** The grant must come from this host's domain. */
  void addGrant(SessionGrant grant) {
    signedDeadlinesMs.put(grant.getId(), grant.getSignedDeadlineMs());
  }

  List<SessionGrant> listGrants() {
    return signedDeadlinesMs.copyEntries().entrySet().stream()
        .map(entry -> createGrant(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns the grants whose signatures this host has verified since the last call. */
  List<SessionGrant> takeNewGrants() {
    List<SessionGrant> grants = new ArrayList<>();
    newGrants.drainTo(grants);
    return grants;
  }

  /**
   * {@code tags} is untrusted. It is ignored unless it has one tag for each request. {@code
   * onSignature} runs for each request that is authenticated by its signature.
   */
  public Verdict authenticateBatch(
      Batch batch, ByteString tags, ClientDirectory clients, Runnable onSignature) {
    boolean tagged = tags.size() == batch.getRequestsCount() * TAG_BYTES;
    Verdict verdict = Verdict.SIGNATURES;
    try {
      for (int i = 0; i < batch.getRequestsCount(); i++) {
        ByteString tag =
            tagged ? tags.substring(i * TAG_BYTES, (i + 1) * TAG_BYTES) : ByteString.EMPTY;
        if (authenticateRequest(batch.getRequests(i), tag, batch.getShard(), clients)) {
          verdict = Verdict.TAGS;
        } else {
          onSignature.run();
        }
      }
      return verdict;
    } catch (InvalidMessageException e) {
      return Verdict.NOT_AUTHENTIC;
    }
  }

  /**
   * Returns the index of the first request of {@code batch} whose signature is not valid, or -1.
   */
  public int findInvalidRequest(Batch batch, ClientDirectory clients) {
    for (int i = 0; i < batch.getRequestsCount(); i++) {
      try {
        signatures.verifyRequest(batch.getRequests(i), batch.getShard(), clients);
      } catch (InvalidMessageException e) {
        return i;
      }
    }
    return -1;
  }

  /**
   * Returns whether the session of the batch's first request made its tag. That authenticates no
   * client.
   */
  public boolean hasValidFirstTag(Batch batch, ByteString tags) {
    Request request = batch.getRequests(0).getRequest();
    return tags.size() >= TAG_BYTES
        && keysBySession.get(SessionKeys.getSessionRoot(request)) instanceof ByteString key
        && SessionKeys.isValidTag(
            key, MessageDigests.hashRequest(request), tags.substring(0, TAG_BYTES));
  }

  /** Returns whether the tag sufficed. */
  private boolean authenticateRequest(
      SignedRequest signedRequest, ByteString tag, int shard, ClientDirectory clients)
      throws InvalidMessageException {
    Request request = signedRequest.getRequest();
    Client client = signatures.checkRequest(request, shard, clients);
    ByteString digest = MessageDigests.hashRequest(request);
    ByteString sessionRoot = SessionKeys.getSessionRoot(request);
    ByteString key = keysBySession.get(sessionRoot);
    for (ByteString publicKey : ClientDirectory.listValidKeys(client, request.getDeadlineMs())) {
      if (key != null
          && signedDeadlinesMs.get(SessionKeys.hashGrant(sessionRoot, client.getId(), publicKey))
              instanceof Long signedDeadlineMs
          && request.getDeadlineMs() <= signedDeadlineMs + GRANT_LIFETIME_MS
          && SessionKeys.isValidTag(key, digest, tag)) {
        return true;
      }
    }
    ByteString signingKey = signatures.findSigningKey(signedRequest, digest, client);
    if (key != null) {
      SessionGrant grant =
          createGrant(
              SessionKeys.hashGrant(sessionRoot, client.getId(), signingKey),
              request.getDeadlineMs());
      addGrant(grant);
      newGrants.offer(grant);
    }
    return false;
  }

  private static SessionGrant createGrant(ByteString id, long signedDeadlineMs) {
    return SessionGrant.newBuilder().setId(id).setSignedDeadlineMs(signedDeadlineMs).build();
  }
}
