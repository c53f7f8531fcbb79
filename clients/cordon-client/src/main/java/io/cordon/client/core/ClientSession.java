package io.cordon.client.core;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.crypto.SessionKeys;
import io.cordon.protocol.proto.SessionKey;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One secret key for each host, and the id that commits to them. A client key authorizes the
 * session by signing a request that names the id. It is thread-safe.
 */
public final class ClientSession {
  /** Keys for this multiple of the known hosts let most added hosts leave the id unchanged. */
  private static final int HOST_COUNT_FACTOR = 2;

  /** The keys of the hosts from index 0, under one id. */
  record KeySet(List<ByteString> keys, MerkleTree tree) {
    ByteString getId() {
      return tree.getRoot();
    }

    byte[] computeTag(int host, ByteString requestDigest) {
      return SessionKeys.computeTag(keys.get(host), requestDigest);
    }

    /** Returns a secret that only {@code host} may receive. */
    SessionKey createKeyMessage(int host) {
      return SessionKey.newBuilder().setKey(keys.get(host)).setPath(tree.createPath(host)).build();
    }
  }

  private final ByteString secret;
  private final int initialHostCount;

  /** Null before its first use, because deriving the keys of 400 hosts takes a new JVM 15 ms. */
  private volatile @Nullable KeySet keySet;

  /** Outside a simulation, {@code random} must be a {@link java.security.SecureRandom}. */
  public ClientSession(ClusterIdentity cluster, RandomGenerator random) {
    byte[] bytes = new byte[SessionKeys.KEY_BYTES];
    random.nextBytes(bytes);
    secret = ByteString.copyFrom(bytes);
    initialHostCount = cluster.getKnownChain().getRoster().getHostCount();
  }

  /** Returns the value of {@code Request.session_id} for a new request. */
  public ByteString getId() {
    return getKeySet(/* hostCount= */ 0).getId();
  }

  /** Returns the current keys, after extending them to {@code hostCount} hosts under a new id. */
  KeySet getKeySet(int hostCount) {
    KeySet current = keySet;
    return current != null && current.keys().size() >= hostCount ? current : extendKeys(hostCount);
  }

  private synchronized KeySet extendKeys(int hostCount) {
    KeySet current = keySet instanceof KeySet known ? known : deriveKeys(initialHostCount);
    current = current.keys().size() >= hostCount ? current : deriveKeys(hostCount);
    keySet = current;
    return current;
  }

  private KeySet deriveKeys(int knownHostCount) {
    List<ByteString> keys = new ArrayList<>();
    List<ByteString> leaves = new ArrayList<>();
    for (int host = 0; host < HOST_COUNT_FACTOR * knownHostCount; host++) {
      keys.add(SessionKeys.deriveKey(secret, host));
      leaves.add(SessionKeys.hashKey(host, keys.getLast()));
    }
    return new KeySet(keys, new MerkleTree(leaves));
  }
}
