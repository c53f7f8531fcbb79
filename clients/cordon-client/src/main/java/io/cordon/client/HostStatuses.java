package io.cordon.client;

import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ReplicaStatus;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Queries on the result of {@link CordonClient#queryHosts}. */
public final class HostStatuses {
  private HostStatuses() {}

  /** Returns what the member's host reports about it, or null if it reports nothing. */
  public static @Nullable ReplicaStatus findReplica(
      Map<Integer, HostStatus> statuses, Member member) {
    return statuses
        .getOrDefault(member.getHost(), HostStatus.getDefaultInstance())
        .getReplicasList()
        .stream()
        .filter(replica -> replica.getReplicaId() == member.getReplicaId())
        .findFirst()
        .orElse(null);
  }
}
