package io.cordon.protocol;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.BlockHeader;
import io.cordon.protocol.proto.CommitStatement;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.EvidenceRequest;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.ShardViews;
import java.util.List;

/** The digest of each message type that has one. */
public final class MessageDigests {
  private MessageDigests() {}

  public static ByteString hashMembership(Membership membership) {
    return Digests.computeDigest(Purpose.MEMBERSHIP, membership);
  }

  public static ByteString hashRequest(Request request) {
    return Digests.computeDigest(Purpose.REQUEST, request);
  }

  public static ByteString hashBatch(Batch batch) {
    return Digests.computeDigest(Purpose.BATCH, batch);
  }

  /** Returns the order hash at the entry's height. */
  public static ByteString hashOrderEntry(OrderEntry entry) {
    return Digests.computeDigest(Purpose.ORDER_ENTRY, entry);
  }

  public static ByteString hashResult(Result result) {
    return Digests.computeDigest(Purpose.RESULT, result);
  }

  public static ByteString hashResultHeader(ResultHeader header) {
    return Digests.computeDigest(Purpose.UNSIGNED_HEADER, header);
  }

  public static ByteString hashConfig(ExecutionConfig config) {
    return Digests.computeDigest(Purpose.EXECUTION_CONFIG, config);
  }

  /** Returns the block id. */
  public static ByteString hashBlockHeader(BlockHeader header) {
    return Digests.computeDigest(Purpose.BLOCK, header);
  }

  public static ByteString hashStatement(CommitStatement statement) {
    return Digests.computeDigest(Purpose.COMMIT_STATEMENT, statement);
  }

  public static ByteString hashViews(ShardViews views) {
    return Digests.computeDigest(Purpose.OBJECT_VIEWS, views);
  }

  public static ByteString hashHead(OrderHead head) {
    return Digests.computeDigest(Purpose.ORDER_HEAD, head);
  }

  public static ByteString hashGlobalState(GlobalState globalState) {
    return Digests.computeDigest(Purpose.STANDING, globalState);
  }

  public static ByteString hashEvidence(Evidence evidence) {
    return Digests.computeDigest(Purpose.EVIDENCE, evidence);
  }

  public static ByteString hashEvidenceRequest(EvidenceRequest request) {
    return Digests.computeDigest(Purpose.EVIDENCE_REQUEST, request);
  }

  public static ByteString hashOperatorChange(OperatorChange change) {
    return Digests.computeDigest(Purpose.OPERATOR_CHANGE, change);
  }

  /** Returns the history digest after {@code record}. The empty history's is the cluster id. */
  public static ByteString extendHistory(ByteString historyDigest, ManagementRecord record) {
    return Digests.computeDigest(Purpose.HISTORY, historyDigest, record.toByteString());
  }

  public static MerkleTree buildResultsTree(List<Result> results) {
    return new MerkleTree(results.stream().map(MessageDigests::hashResult).toList());
  }

  /** Each view is a leaf, so a receipt does not grow with the number of recent view changes. */
  public static MerkleTree buildViewsTree(List<ShardViews> views) {
    return new MerkleTree(
        views.stream()
            .flatMap(shard -> shard.getViewsList().stream())
            .map(view -> hashViews(ShardViews.newBuilder().addViews(view).build()))
            .toList());
  }

  public static MerkleTree buildHeadsTree(List<OrderHead> heads) {
    return new MerkleTree(heads.stream().map(MessageDigests::hashHead).toList());
  }
}
