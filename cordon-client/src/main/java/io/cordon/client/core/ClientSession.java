package io.cordon.client.core;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Limits;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.crypto.SessionKeys;
import io.cordon.protocol.proto.SessionKey;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * One secret key for each host, and the id that commits to them. A client key authorizes the
 * session by signing a request that names the id. It is immutable.
 */
public final class ClientSession {
  /** Hosts that operators add later get keys too, up to this multiple of the known count. */
  private static final int HOST_COUNT_FACTOR = 2;

  private final List<ByteString> keys = new ArrayList<>();
  private final MerkleTree tree;

  /** Outside a simulation, {@code random} must be a {@link java.security.SecureRandom}. */
  public ClientSession(ClusterIdentity cluster, RandomGenerator random) {
    byte[] secret = new byte[SessionKeys.KEY_BYTES];
    random.nextBytes(secret);
    int hostCount =
        Math.min(
            Limits.MAX_HOSTS,
            HOST_COUNT_FACTOR * cluster.getKnownChain().getRoster().getHostCount());
    List<ByteString> leaves = new ArrayList<>();
    for (int host = 0; host < hostCount; host++) {
      keys.add(SessionKeys.deriveKey(ByteString.copyFrom(secret), host));
      leaves.add(SessionKeys.hashKey(host, keys.getLast()));
    }
    tree = new MerkleTree(leaves);
  }

  /** Returns the value of {@code Request.session_id}. */
  public ByteString getId() {
    return tree.getRoot();
  }

  /** Returns the number of hosts, from index 0, that have a key. */
  int getHostCount() {
    return keys.size();
  }

  byte[] computeTag(int host, ByteString requestDigest) {
    return SessionKeys.computeTag(keys.get(host), requestDigest);
  }

  /** Returns a secret that only {@code host} may receive. */
  SessionKey createKeyMessage(int host) {
    return SessionKey.newBuilder().setKey(keys.get(host)).setPath(tree.createPath(host)).build();
  }
}
