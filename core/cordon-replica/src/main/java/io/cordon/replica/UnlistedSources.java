package io.cordon.replica;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Group;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.proto.ChunkRequest;
import io.cordon.replica.proto.TransferMessage;
import io.cordon.replica.store.ReplicaRole;
import java.util.HashMap;
import java.util.Map;

/**
 * Makes the data that the log does not know of available to a rebuild: the copy of a former spare
 * or of a member that is no longer listed, and state files. Their host offers them to the
 * candidates of a group that lacks a quorum, and loads a file when it is asked for a chunk.
 */
final class UnlistedSources {
  static final long OFFER_INTERVAL_MS = 1_000;

  /** Operators can add a state file at any time. Each check reads one chunk. */
  private static final long FILE_CHECK_INTERVAL_MS = 20_000;

  private record FileCheck(ByteString stateRoot, boolean usable, long timeMs) {}

  private final ReplicaContext context;
  private final ReplicaSet replicas;
  private final Map<Integer, FileCheck> fileChecksByShard = new HashMap<>();

  UnlistedSources(ReplicaContext context, ReplicaSet replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  void sendOffers() {
    for (int shard = 0; shard < context.clusterState.getShardCount(); shard++) {
      Group group = context.clusterState.getGroup(shard);
      if (group.getCandidatesCount() > 0
          && !Views.hasQuorum(group.getView())
          && Views.findByHost(group.getView().getMembersList(), context.localHost) == null
          && !isFormerMember(group)
          && (hasLoadedState(shard) || hasStateFile(shard, group))) {
        for (int host : ReplicaRole.listOtherHosts(group.getCandidatesList(), context.localHost)) {
          context.outbox.sendTransfer(host, TransferMessage.newBuilder().addOfferedShards(shard));
        }
      }
    }
  }

  void acceptOffer(int host, int shard) {
    Roster roster = context.clusterState.getRoster();
    for (Replica copy : replicas.getCopies(shard)) {
      if (roster.isActiveHost(host) && RetirementPolicy.mayBeOnlySource(copy)) {
        copy.role.offeredSources.addOffer(host, roster.getDomainOf(host), context.getNowMs());
        copy.loader.addSources();
      }
    }
  }

  /** Creates a retired copy from the state file, if {@code host} needs it and no copy has it. */
  void openRequestedFile(int host, ChunkRequest request) {
    int shard = request.getShard();
    if (!context.clusterState.isKnownShard(shard)) {
      return;
    }
    Group group = context.clusterState.getGroup(shard);
    if (Views.isPlacedOn(group, host)
        && (!Views.hasQuorum(group.getView()) || isFormerMember(group))
        && replicas.getCopies(shard).stream().noneMatch(copy -> coversCheckpoint(copy, group))
        && hasStateFile(shard, group)
        // One at a time, the first file is a source sooner.
        && replicas.listCopies().stream().noneMatch(UnlistedSources::isLoadingFile)) {
      Checkpoint checkpoint = Views.getLastUndisputed(group);
      // A file with a damaged later chunk is not read again until the next check.
      recordFileCheck(shard, checkpoint.getStateRoot(), /* usable= */ false);
      replicas.createRetiredCopy(shard, checkpoint);
    }
  }

  private boolean isFormerMember(Group group) {
    return Views.findByHost(group.getFormerMembersList(), context.localHost) != null;
  }

  private boolean hasLoadedState(int shard) {
    return replicas.getCopies(shard).stream().anyMatch(RetirementPolicy::hasCheckpointState);
  }

  /** Returns the result of the last check of the file, and starts the next one if it is due. */
  private boolean hasStateFile(int shard, Group group) {
    Checkpoint checkpoint = Views.getLastUndisputed(group);
    ByteString root = checkpoint.getStateRoot();
    if ((checkpoint.getHeight() > 0 && !checkpoint.getRestored())
        || ObjectState.EMPTY.hasRoot(root)) {
      return false;
    }
    if (fileChecksByShard.get(shard) instanceof FileCheck check
        && check.stateRoot().equals(root)
        && context.getNowMs() - check.timeMs() < FILE_CHECK_INTERVAL_MS) {
      return check.usable();
    }
    recordFileCheck(shard, root, /* usable= */ false);
    context.environment.compute(
        () -> context.initialStates.hasState(shard, root),
        usable -> recordFileCheck(shard, root, usable));
    return false;
  }

  private void recordFileCheck(int shard, ByteString stateRoot, boolean usable) {
    fileChecksByShard.put(shard, new FileCheck(stateRoot, usable, context.getNowMs()));
  }

  private static boolean coversCheckpoint(Replica copy, Group group) {
    return !RetirementPolicy.lacksState(copy)
        && copy.execution.getExecutedHeight() >= Views.getLastUndisputed(group).getHeight();
  }

  private static boolean isLoadingFile(Replica copy) {
    return copy.role.isRetired()
        && copy.store.snapshots.getManifest() == null
        && !copy.execution.hasState()
        && !RetirementPolicy.lacksState(copy);
  }
}
