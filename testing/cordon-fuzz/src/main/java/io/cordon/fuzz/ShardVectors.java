package io.cordon.fuzz;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.ReceiptRecord;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.ShardViews;
import io.cordon.protocol.proto.VerifiableRecord;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.List;

/** Receipts for object 6, which a split moves from shard 1, with objects 4 to 7, to shard 2. */
final class ShardVectors {
  static final String DIRECTORY_NAME = "shards";
  static final int OBJECT = 6;
  private static final String ERROR = "does not have object 6";

  final List<RecordVectors.Vector> vectors = new ArrayList<>();
  final TestCluster keys =
      SampleRecords.createKeys(/* genesisVersion= */ 6).setObjects(8, 5).setShardCount(2).build();

  private final ScriptedAuthority authority = new ScriptedAuthority(keys);
  private final ReceiptRecord sample =
      new SampleRecords().createReceipt(List.of(), 0, _ -> {}).getReceipt();

  ShardVectors() {
    View initial = authority.getView(1);
    authority.splitShard(1, ObjectSet.ofObject(OBJECT), SampleRecords.TIME_MS);
    List<Integer> hosts = initial.getMembersList().stream().map(Member::getHost).toList();
    authority.changeView(2, hosts, SampleRecords.TIME_MS);
    View child = authority.getView(2);
    addExecution("receipt of a shard with four objects", "", "", initial);
    addExecution("receipt of a child shard", "", "", child);
    addExecution("receipt of a shard with two ranges", "", "", replaceRanges(child, 0, 1, 6, 8));
    addExecution("receipt of the parent after the split", "R4", ERROR, authority.getView(1));
    addExecution("receipt of another shard", "R4", ERROR, authority.getView(0));
    addExecution("receipt of a view without object_ranges", "R4", ERROR, replaceRanges(child));
    addExecution("object_ranges of odd length", "R4", ERROR, replaceRanges(child, 6, 7, 8));
    addExecution("object_ranges that do not ascend", "R4", ERROR, replaceRanges(child, 6, 7, 7, 8));
    addExecution("object_ranges above the limit", "R4", ERROR, replaceRanges(child, 6, 4_097));
    addExecution("object_ranges with a top bit", "R4", ERROR, replaceRanges(child, 6, -1));
    addVector(
        "receipt with WRONG_SHARD",
        "R9",
        "WRONG_SHARD",
        child,
        ResultStatus.RESULT_STATUS_WRONG_SHARD);
  }

  private static View replaceRanges(View view, Integer... bounds) {
    return view.toBuilder().clearObjectRanges().addAllObjectRanges(List.of(bounds)).build();
  }

  private void addExecution(String name, String rule, String error, View view) {
    addVector(name, rule, error, view, ResultStatus.RESULT_STATUS_EXECUTED);
  }

  private void addVector(String name, String rule, String error, View view, ResultStatus status) {
    Request request = sample.getRequest().getRequest().toBuilder().setObject(OBJECT).build();
    ByteString payload = sample.getReceipt().getResult().getPayload();
    Receipt receipt =
        authority.createReceipt(
            request,
            status,
            payload,
            view,
            view.getMembersList().subList(0, Views.getQuorum(view)));
    ShardViews views = ShardViews.newBuilder().addViews(view).build();
    var viewsTree = MessageDigests.buildViewsTree(List.of(views));
    var statement =
        authority.certifyState(SampleRecords.TIME_MS).getCertificate().getStatement().toBuilder();
    statement.getSummaryBuilder().setViewsRoot(viewsTree.getRoot());
    VerifiableRecord.Builder record = VerifiableRecord.newBuilder().setFormatVersion(2);
    record
        .getReceiptBuilder()
        .setReceipt(receipt)
        .setViews(views)
        .setViewsPath(viewsTree.createPath(0))
        .setCertificate(authority.signStatement(statement.build()))
        .getRequestBuilder()
        .setRequest(request);
    vectors.add(new RecordVectors.Vector(name, rule, error, record.build().toByteString()));
  }
}
