package io.cordon.replica;

import com.google.protobuf.ByteString;
import io.cordon.execution.NodePosition;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateReadException;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.BackupChunk;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.host.TransferPacer.Priority;
import io.cordon.replica.proto.ChunkReply;
import io.cordon.replica.proto.ChunkRequest;
import io.cordon.replica.proto.HistoryRequest;
import io.cordon.replica.proto.TransferMessage;
import io.cordon.replica.store.BatchStore;
import io.cordon.replica.store.BatchStore.StoredBatch;
import io.cordon.replica.store.OrderLog;
import io.cordon.replica.store.StateImport;
import io.cordon.replica.transfer.HistoryFetcher;
import io.cordon.replica.transfer.TransferQuotas;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves chunks, entries and batches from any local copy to the hosts of the shard's group. */
final class TransferServer {
  static final int MAX_ENTRIES_PER_REPLY = 2048;

  private static final int MAX_BATCH_BYTES_PER_REPLY = 2 << 20;
  static final int ITEM_COST_BYTES = 256;

  private final ReplicaContext context;
  private final ReplicaSet replicas;

  private final CandidateReports candidateReports;
  private final TransferQuotas quotas;

  TransferServer(ReplicaContext context, ReplicaSet replicas, CandidateReports candidateReports) {
    this.context = context;
    this.replicas = replicas;
    this.candidateReports = candidateReports;
    this.quotas = new TransferQuotas(context);
  }

  void serveHistory(int host, HistoryRequest request) {
    if (request.getBatchDigestsCount() > HistoryFetcher.MAX_DIGESTS_PER_REQUEST
        || !context.getNewestRoster().isKnownHost(host)) {
      return;
    }
    boolean reported = candidateReports.findCandidate(request.getShard(), host) != null;
    Set<ByteString> servedDigests = new HashSet<>();
    for (Replica replica : replicas.getCopies(request.getShard())) {
      if (reported || replica.role.isRecentPeer(host)) {
        TransferMessage.Builder reply = TransferMessage.newBuilder();
        addEntries(host, replica.order, request, reply);
        addBatches(host, reported, replica, request.getBatchDigestsList(), servedDigests, reply);
        if (reply.getEntriesCount() + reply.getBatchesCount() > 0) {
          context.outbox.sendTransfer(host, reply);
        }
      }
    }
  }

  void serveChunk(int host, ChunkRequest request) {
    if (request.getIndex() < 0 || request.getPositionsCount() > StateImport.MAX_PART_POSITIONS) {
      return;
    }
    ChunkReply.Builder reply = ChunkReply.newBuilder().setRequest(request);
    // Only a group without a quorum has reported candidates.
    Member reported = candidateReports.findCandidate(request.getShard(), host);
    boolean mayHaveState = false;
    for (Replica replica : replicas.listCopiesWithState(request.getShard(), request.getHeight())) {
      Group group =
          replica.role.getShard() == request.getShard()
              ? replica.role.getGroup()
              : context.clusterState.getGroup(request.getShard());
      Member requester =
          reported != null ? reported : findRequester(group, host, request.getHeight());
      ObjectState state =
          requester == null
              ? null
              : replica.checkpoints.pinState(
                  host, request.getHeight(), request.getStateRoot(), context.getNowMs());
      // A copy that does not list the requester may do so after its next update.
      mayHaveState |= requester == null || state != null;
      if (requester != null
          && state != null
          && !request.getPinOnly()
          && quotas.tryAdmitChunk(
              requester,
              reported == null && isPaced(group, requester),
              reported != null || RetirementPolicy.mayBeOnlySource(replica),
              state)) {

        replica.checkpoints.extendPin(host);
        boolean isChunk = request.getPositionsCount() == 0;
        int index = isChunk ? request.getIndex() % state.getChunkCount() : request.getIndex();
        context.exportQueue.addJob(
            host,
            () -> isChunk ? tryExportChunk(state, index) : tryExportSubtrees(state, request),
            chunk -> sendReply(host, reply.setIndex(index).setChunk(chunk)));
        return;
      }
    }
    if (!request.getPinOnly() || request.getIndex() > 0) {
      sendReply(host, reply.setStateMissing(!mayHaveState));
    }
  }

  /** Passes the chunk to {@code callback}, or returns false if no local copy has that state. */
  boolean exportBackupChunk(int client, BackupChunk chunk, Consumer<ByteString> callback) {
    // Pins and export jobs are keyed by host index, which is never negative.
    int requester = -1 - client;
    for (Replica replica : replicas.listCopiesWithState(chunk.getShard(), chunk.getHeight())) {
      if (replica.checkpoints.pinState(
                  requester, chunk.getHeight(), chunk.getStateRoot(), context.getNowMs())
              instanceof ObjectState state
          && chunk.getIndex() >= 0
          && chunk.getIndex() < state.getChunkCount()) {
        context.exportQueue.addJob(
            requester, () -> LocalStates.tryExportChunk(state, chunk), callback);
        return true;
      }
    }
    return false;
  }

  /** Returns the chunk, or no bytes, which are a refusal, if this host cannot read it. */
  static ByteString tryExportChunk(ObjectState state, int index) {
    try {
      return state.exportChunk(index);
    } catch (StateReadException _) {
      return ByteString.EMPTY;
    }
  }

  private static ByteString tryExportSubtrees(ObjectState state, ChunkRequest request) {
    try {
      List<NodePosition> positions = new ArrayList<>();
      for (ByteString encoding : request.getPositionsList()) {
        positions.add(NodePosition.decodePosition(encoding));
      }
      return state.exportSubtrees(positions);
    } catch (InvalidMessageException | StateReadException _) {
      return ByteString.EMPTY;
    }
  }

  /** A member that needs any state after its origin resigns, and returns as a candidate. */
  private static @Nullable Member findRequester(Group group, int host, long height) {
    if (Views.findByHost(group.getCandidatesList(), host) instanceof Member candidate) {
      return candidate;
    }
    Member member = Views.findByHost(group.getView().getMembersList(), host);
    return member != null && height <= member.getJoinHeight() ? member : null;
  }

  /** After a split, a host copies a few pages of the parent's state from itself. */
  private boolean isPaced(Group group, Member requester) {
    return requester.getHost() != context.localHost
        && !(group.getCandidatesList().contains(requester)
            && Priority.getCandidatePriority(group, requester.getReplicaId()).fillsVacancy());
  }

  private void addEntries(
      int host, OrderLog order, HistoryRequest request, TransferMessage.Builder reply) {
    if (order.findPosition(request.getLastHeight()) == null) {
      return;
    }
    long servedHeight =
        quotas.advanceServedHeight(host, request.getShard(), request.getLastHeight());
    for (long height = request.getLastHeight();
        height >= request.getFirstHeight()
            && reply.getEntriesCount() < MAX_ENTRIES_PER_REPLY
            && order.findPosition(height) instanceof OrderLog.Position position
            && (height > servedHeight || quotas.tryChargeRepeat(host, ITEM_COST_BYTES));
        height--) {
      reply.addEntries(position.entry);
    }
  }

  private void addBatches(
      int host,
      boolean reported,
      Replica replica,
      List<ByteString> digests,
      Set<ByteString> servedDigests,
      TransferMessage.Builder reply) {
    BatchStore batches = replica.batches;
    int byteCount = 0;
    for (ByteString digest : digests) {
      if (batches.findBatch(digest) instanceof StoredBatch stored
          && (reported || replica.role.mayRead(host, stored))
          && servedDigests.add(digest)) {
        byteCount += stored.sizeBytes;
        if (byteCount > MAX_BATCH_BYTES_PER_REPLY) {
          break;
        }
        boolean first = quotas.markServed(host, stored);
        if (first || quotas.tryChargeRepeat(host, ITEM_COST_BYTES + stored.sizeBytes)) {
          reply.addBatches(batches.loadBatch(stored));
        }
      }
    }
  }

  private void sendReply(int host, ChunkReply.Builder reply) {
    context.outbox.sendTransfer(host, TransferMessage.newBuilder().addChunkReplies(reply));
  }
}
