package io.cordon.simulator.checks;

import com.google.protobuf.ByteString;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;

/** Checks what clients are told against the sequential replay. */
public final class OutcomeChecker {
  private final ShardHistories histories;
  private final SignatureChecker signatures;
  private final CopyChecker copies;
  private final IntPredicate correctDomain;
  private final Map<ByteString, Integer> objectsByRequestDigest = new HashMap<>();
  private final Map<Request, Long> commitIndexesAtFirstSubmission = new HashMap<>();
  private final List<Request> refusedRequests = new ArrayList<>();

  OutcomeChecker(
      ShardHistories histories,
      SignatureChecker signatures,
      CopyChecker copies,
      IntPredicate correctDomain) {
    this.correctDomain = correctDomain;
    this.copies = copies;
    this.histories = histories;
    this.signatures = signatures;
  }

  /** Returns the checker of one consumer, which starts at the first change. */
  public FeedChecker createFeedChecker() {
    return new FeedChecker(histories);
  }

  public void onSubmitted(Request request) {
    objectsByRequestDigest.put(MessageDigests.hashRequest(request), request.getObject());
    commitIndexesAtFirstSubmission.putIfAbsent(request, histories.getCommitIndex());
  }

  /** Records the refusal of a request that was submitted once. */
  public void onRefused(Request request) {
    refusedRequests.add(request);
  }

  /**
   * A request is ordered by a commit after its submission, and so above all earlier receipts.
   * Heights alone would not do: a child reuses those of the empty entries that its paused parent
   * ordered.
   */
  public void checkReceipt(Request request, Receipt receipt) {
    Result result = receipt.getResult();
    checkSigners(receipt);
    signatures.checkSameHeader(receipt.getHeader(), "a receipt");
    int shard = receipt.getHeader().getShard();
    checkOwner(receipt.getHeader(), request.getObject());
    Result expected = histories.findResult(request);
    Invariant.RECEIPT_MATCHES_REPLAY.checkCondition(
        result.equals(expected),
        "object %d certified %s, but the replay has %s",
        request.getObject(),
        result,
        expected);
    long submissionIndex = Objects.requireNonNull(commitIndexesAtFirstSubmission.get(request));
    long orderIndex =
        Objects.requireNonNull(histories.findPosition(shard, result.getHeight())).commitIndex();
    Invariant.RECEIPT_RESPECTS_REAL_TIME.checkCondition(
        orderIndex > submissionIndex,
        "a request that was submitted at commit %d executed at height %d of object %d, from commit %d",
        submissionIndex,
        result.getHeight(),
        request.getObject(),
        orderIndex);
    copies.checkReceipt(shard, result.getHeight());
  }

  /** The client discards a receipt of another shard, which would hide that a host has sent one. */
  public void checkReply(int domain, ByteString reply) {
    if (correctDomain.test(domain)) {
      Receipt receipt = Messages.parseTrusted(ManagerMessage.parser(), reply).getReceipt();
      if (receipt.getResult().getStatus() == ResultStatus.RESULT_STATUS_EXECUTED
          && objectsByRequestDigest.get(receipt.getResult().getRequestDigest())
              instanceof Integer object) {
        checkOwner(receipt.getHeader(), object);
      }
    }
  }

  private void checkOwner(ResultHeader header, int object) {
    Invariant.ONE_SHARD_PER_OBJECT.checkCondition(
        histories.getLineage().getObjectsAt(header.getShard(), header.getHeight()).get(object),
        "shard %d gave a receipt for object %d at height %d, where it does not own it",
        header.getShard(),
        object,
        header.getHeight());
  }

  void checkRefusals() {
    for (Request request : refusedRequests) {
      Result result = histories.findResult(request);
      Invariant.REFUSED_NEVER_EXECUTES.checkCondition(
          result == null, "object %d executed a refused request: %s", request.getObject(), result);
    }
  }

  private void checkSigners(Receipt receipt) {
    ResultHeader header = receipt.getHeader();
    ShardHistories.Position position =
        histories.findPosition(header.getShard(), header.getHeight());
    if (position == null
        || position.entry().getShard() != header.getShard()
        || !position.orderHash().equals(header.getOrderHash())) {
      throw new InvariantViolation(
          Invariant.ONE_BATCH_PER_HEIGHT,
          "a receipt has another order at height %d of shard %d",
          header.getHeight(),
          header.getShard());
    }
    checkQuorum(receipt, position.entry());
  }

  private void checkQuorum(Receipt receipt, OrderEntry entry) {
    ResultHeader header = receipt.getHeader();
    View view = histories.getView(entry);
    long signerCount =
        view.getMembersList().stream()
            .filter(
                member ->
                    receipt.getSignaturesList().stream()
                        .anyMatch(
                            signature ->
                                signature.getHost() == member.getHost()
                                    && signature.getReplicaId() == member.getReplicaId()))
            .count();
    Invariant.RECEIPT_QUORUM.checkCondition(
        signerCount >= ShardHistories.computeQuorum(view),
        "a receipt for height %d of shard %d has %d signers of its view, expected %d",
        header.getHeight(),
        header.getShard(),
        signerCount,
        ShardHistories.computeQuorum(view));
  }
}
