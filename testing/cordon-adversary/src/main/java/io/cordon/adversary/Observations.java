package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.consensus.Commit;
import io.cordon.consensus.CommitOutcome;
import io.cordon.consensus.LogApplication;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.EncodedBlock;
import io.cordon.consensus.proto.Progress;
import io.cordon.node.Node;
import io.cordon.node.proto.FeedMessage;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.LruCache;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.BlockRecord;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.PayloadExcerpt;
import io.cordon.protocol.proto.SignedBlockHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The recent material that a compromised host has seen, from which behaviors build attacks. */
final class Observations implements Behavior {
  private static final int MAX_ITEMS = 64;

  /** A value that is computed once for each commit, because every burst of a flood needs it. */
  static final class CommitCache<T> {
    private long cachedIndex;
    private @Nullable T value;

    T getValue(long commitIndex, Supplier<T> supplier) {
      if (value == null || cachedIndex != commitIndex) {
        cachedIndex = commitIndex;
        value = supplier.get();
      }
      return value;
    }
  }

  final CommitCache<List<Integer>> correctHosts = new CommitCache<>();
  final CommitCache<List<Member>> ownMembers = new CommitCache<>();
  final CommitCache<List<Member>> ownHolders = new CommitCache<>();
  private final Coalition coalition;
  private final ArrayDeque<SignedHeader> correctHeaders = new ArrayDeque<>();
  private final ArrayDeque<BlockRecord> correctReports = new ArrayDeque<>();
  private final ArrayDeque<SignedBlockHeader> correctBlocks = new ArrayDeque<>();
  private final LruCache<ByteString, Batch> batchesByDigest = new LruCache<>(16 * MAX_ITEMS);
  private final LruCache<ByteString, OrderEntry> entriesByOrderHash =
      new LruCache<>(16 * MAX_ITEMS);
  private final TreeMap<Integer, SignedRequest> requestsByObject = new TreeMap<>();

  private @Nullable Node node;
  private CommitCertificate certificate = CommitCertificate.getDefaultInstance();
  private Progress progress = Progress.getDefaultInstance();

  Observations(Coalition coalition) {
    this.coalition = coalition;
  }

  @Override
  public void attachNode(Node innerNode) {
    node = innerNode;
  }

  /** A colluder reports no real offence, and so corroborates none: no standby stores its proof. */
  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.SUBMISSION) {
      next.acceptMessage(host, channel, removeComplaints(message));
    } else if (channel != Channel.EVIDENCE) {
      next.acceptMessage(host, channel, message);
    }
  }

  @Override
  public void receiveFromPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.FEED) {
      for (ClusterUpdate update :
          Messages.parseTrusted(FeedMessage.parser(), message).getPage().getUpdatesList()) {
        update.getGroupsList().forEach(this::recordUpdate);
      }
    } else if (channel == Channel.REPLICA) {
      ReplicaMessage decoded = Frames.parseOrDefault(ReplicaMessage.getDefaultInstance(), message);
      decoded.getBatchesList().forEach(batch -> recordBatch(host, batch));
      if (!coalition.containsHost(host)) {
        decoded.getHeadersList().forEach(header -> appendItem(correctHeaders, header));
      }
    } else if (channel == Channel.CONSENSUS && !coalition.containsHost(host)) {
      ConsensusMessage decoded = Frames.parseConsensusMessage(message);
      progress = decoded.getProgress();
      if (decoded.getBlocks().getBlocksCount() > 0) {
        SignedBlockHeader block =
            Messages.parseTrusted(EncodedBlock.parser(), decoded.getBlocks().getBlocks(0))
                .getSignedHeader();
        if (!coalition.containsHost(block.getHost())) {
          appendItem(correctBlocks, block);
        }
      }
    }
    next.acceptMessage(host, channel, message);
  }

  @Override
  public LogApplication wrapApplication(LogApplication application) {
    return new ForwardingLogApplication(application) {
      @Override
      public CommitOutcome applyCommit(Commit commit) {
        commit.blocks().forEach(Observations.this::recordReports);
        return super.applyCommit(commit);
      }

      @Override
      public void onCertified(CommitCertificate latest) {
        certificate = latest;
        super.onCertified(latest);
      }
    };
  }

  Node getNode() {
    return Objects.requireNonNull(node, "the node is not constructed yet");
  }

  LocalClusterState getView() {
    return getNode().getClusterState();
  }

  List<SignedHeader> listCorrectHeaders() {
    return List.copyOf(correctHeaders);
  }

  List<SignedBlockHeader> listCorrectBlocks() {
    return List.copyOf(correctBlocks);
  }

  /** Returns the latest proposed request of each object. */
  List<SignedRequest> listRequests() {
    return List.copyOf(requestsByObject.values());
  }

  @Nullable OrderEntry findEntry(ByteString orderHash) {
    return entriesByOrderHash.get(orderHash);
  }

  /** Returns the proposed request with the latest deadline among the objects of {@code shard}. */
  @Nullable SignedRequest findRequest(int shard) {
    return getView()
        .getShardMap()
        .getObjects(shard)
        .streamObjects()
        .mapToObj(requestsByObject::get)
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(signed -> signed.getRequest().getDeadlineMs()))
        .orElse(null);
  }

  @Nullable Batch findBatch(ByteString digest) {
    return batchesByDigest.get(digest);
  }

  CommitCertificate getCertificate() {
    return certificate;
  }

  Progress getProgress() {
    return progress;
  }

  /** The node's own witness would complain about colluders. */
  private static ByteString removeComplaints(ByteString message) {
    Payload payload = Frames.parsePayload(message);
    return payload.getComplaintReplicaIdsCount() == 0
        ? message
        : payload.toBuilder().clearComplaintReplicaIds().build().toByteString();
  }

  private void recordUpdate(GroupUpdate update) {

    update
        .getEntriesList()
        .forEach(entry -> entriesByOrderHash.put(MessageDigests.hashOrderEntry(entry), entry));
  }

  List<BlockRecord> listCorrectReports() {
    return List.copyOf(correctReports);
  }

  private void recordReports(Commit.Block block) {
    if (!coalition.containsHost(block.signedHeader().getHost())) {
      for (CheckpointReport report :
          Messages.parseTrusted(PayloadExcerpt.parser(), block.payload())
              .getCheckpointReportsList()) {
        appendItem(
            correctReports,
            BlockRecord.newBuilder()
                .setBlock(block.signedHeader())
                .setContent(block.content())
                .setReport(report)
                .build());
      }
    }
  }

  private void recordBatch(int host, Batch batch) {
    if (!coalition.containsHost(host)) {
      batchesByDigest.put(MessageDigests.hashBatch(batch), batch);
    }
    batch
        .getRequestsList()
        .forEach(signed -> requestsByObject.put(signed.getRequest().getObject(), signed));
  }

  private static <T> void appendItem(ArrayDeque<T> items, T item) {
    items.addLast(item);
    if (items.size() > MAX_ITEMS) {
      items.removeFirst();
    }
  }
}
