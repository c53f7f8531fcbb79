package io.cordon.replica;

import io.cordon.protocol.proto.SignedHeader;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Headers from the log that evidence may start from. Their signatures are not verified. */
final class HeaderArchive {
  private static final int MAX_HEADERS_PER_REPLICA = 32;

  private final TreeMap<Long, TreeMap<Long, SignedHeader>> headersByReplica = new TreeMap<>();

  /** When a replica has too many, headers go oldest first, but those up to a dispute stay. */
  void addHeader(SignedHeader header, long disputedHeight) {
    TreeMap<Long, SignedHeader> headers =
        headersByReplica.computeIfAbsent(
            header.getSignature().getReplicaId(), _ -> new TreeMap<>());
    headers.put(header.getHeader().getHeight(), header);
    if (headers.size() > MAX_HEADERS_PER_REPLICA) {
      Long afterDispute = headers.higherKey(disputedHeight);
      headers.remove(afterDispute == null ? headers.firstKey() : afterDispute);
    }
  }

  @Nullable SignedHeader findHeader(long replicaId, long height) {
    return getHeaders(replicaId).get(height);
  }

  /** Returns one replica's headers by height. */
  NavigableMap<Long, SignedHeader> getHeaders(long replicaId) {
    return headersByReplica.getOrDefault(replicaId, new TreeMap<>());
  }

  void removeHeader(SignedHeader header) {
    getHeaders(header.getSignature().getReplicaId()).remove(header.getHeader().getHeight(), header);
  }

  /** Returns the replicas that have headers; removing an element removes its headers. */
  Collection<Long> getReplicaIds() {
    return headersByReplica.keySet();
  }
}
