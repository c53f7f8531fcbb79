package io.cordon.cli.backup;

import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/** Keeps a restore from discarding writes that a running host still has. */
public final class NewerCopies {
  private NewerCopies() {}

  /** A member shows that the group can recover without a backup. */
  public static void checkNoMember(View view) throws IOException {
    if (view.getMembersCount() > 0) {
      throw new IOException(
          "object %d has %d members, from which it should recover by itself; see --discard-members"
              .formatted(view.getObject(), view.getMembersCount()));
    }
  }

  /** Throws if a host reports a copy of {@code object} above {@code backupHeight}, in any role. */
  public static void checkNoNewerCopy(
      Roster roster, Map<Integer, HostStatus> statuses, int object, long backupHeight)
      throws IOException {
    Map<String, Long> heightsByHost = new TreeMap<>();
    statuses.forEach(
        (host, status) -> {
          for (ReplicaStatus copy : status.getReplicasList()) {
            if (copy.getObject() == object
                && copy.getStateBytes() > 0
                && copy.getExecutedHeight() > backupHeight) {
              heightsByHost.merge(
                  roster.getHost(host).getName(), copy.getExecutedHeight(), Math::max);
            }
          }
        });
    if (!heightsByHost.isEmpty()) {
      throw new IOException(
          "the backup has object %d at height %d, but hosts have newer copies: %s; save one with 'cordon backup --allow-stale --object %d --source %s', naming those that you trust, or see --discard-members"
              .formatted(
                  object,
                  backupHeight,
                  heightsByHost,
                  object,
                  String.join(",", heightsByHost.keySet())));
    }
  }
}
