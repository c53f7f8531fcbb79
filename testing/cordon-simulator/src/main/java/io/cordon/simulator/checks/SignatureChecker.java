package io.cordon.simulator.checks;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.consensus.proto.EncodedBlock;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.BlockHeader;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Checks that correct hosts never sign two blocks for one round, a wrong result header or a wrong
 * report.
 */
final class SignatureChecker {
  private record Slot(long epoch, long round, int domain) {}

  private record Height(int shard, long height) {}

  private final ShardHistories histories;
  private final IntPredicate correctDomain;
  private final IntPredicate domainLostState;
  private final Map<Slot, List<BlockHeader>> blocks = new HashMap<>();
  private final Map<Height, ResultHeader> headers = new HashMap<>();

  private final Map<CheckpointReport, ByteString> rootsByInput = new HashMap<>();
  private final BitSet divergentObjects = new BitSet();

  SignatureChecker(
      ShardHistories histories, IntPredicate correctDomain, IntPredicate domainLostState) {
    this.histories = histories;
    this.correctDomain = correctDomain;
    this.domainLostState = domainLostState;
  }

  private boolean isDivergent(Height height) {
    return !divergentObjects.isEmpty()
        && histories
            .getLineage()
            .getObjectsAt(height.shard, height.height)
            .intersects(divergentObjects);
  }

  void setDivergent(int object, boolean divergent) {
    divergentObjects.set(object, divergent);
  }

  /** A domain that lost a disk may repeat a round, but only under a new boot id. */
  void checkBlock(ByteString encodedBlock) {
    BlockHeader header =
        Messages.parseTrusted(EncodedBlock.parser(), encodedBlock).getSignedHeader().getHeader();
    if (!correctDomain.test(header.getDomain())) {
      return;
    }
    Slot slot = new Slot(header.getEpoch(), header.getRound(), header.getDomain());
    List<BlockHeader> known = blocks.computeIfAbsent(slot, _ -> new ArrayList<>(1));
    if (known.contains(header)) {
      return;
    }
    for (BlockHeader conflicting : known) {
      boolean sameBootId = conflicting.getBootId() == header.getBootId();
      Invariant.NO_CONFLICTING_BLOCKS.checkCondition(
          !sameBootId && domainLostState.test(header.getDomain()),
          "two blocks for %s, same boot id: %b",
          slot,
          sameBootId);
    }
    known.add(header);
  }

  void checkHeader(int host, SignedHeader signed) {
    ResultHeader header = signed.getHeader();
    Height height = new Height(header.getShard(), header.getHeight());
    ShardHistories.Position position = histories.findPosition(height.shard, height.height);
    if (position == null
        || position.entry().getShard() != height.shard
        || !position.orderHash().equals(header.getOrderHash())
        || position.entry().getView() != header.getView()) {
      throw new InvariantViolation(
          Invariant.ONE_BATCH_PER_HEIGHT, "host %d signed another order at %s", host, height);
    }
    Member member =
        Views.findByReplicaId(
            histories.getView(position.entry()).getMembersList(),
            signed.getSignature().getReplicaId());
    Invariant.ONE_HEADER_PER_HEIGHT.checkCondition(
        (member != null && member.getHost() == host)
            || histories.wasLearner(signed.getSignature().getReplicaId(), host),
        "host %d signed %s as replica %d, which is neither its learner nor its member of view %d",
        host,
        height,
        signed.getSignature().getReplicaId(),
        header.getView());
    if (!isDivergent(height)) {
      checkSameHeader(header, "host " + host);
    }
  }

  /** Checks that {@code header} equals every header that a correct host signed at its height. */
  void checkSameHeader(ResultHeader header, String source) {
    Height height = new Height(header.getShard(), header.getHeight());
    Invariant.ONE_HEADER_PER_HEIGHT.checkCondition(
        headers.computeIfAbsent(height, _ -> header).equals(header),
        "%s has another header at %s than a correct host signed earlier",
        source,
        height);
  }

  /**
   * Checks that correct hosts report the real order, and one root for each start and order hash.
   */
  void checkReport(int host, CheckpointReport report) {
    Height height = new Height(ReplicaIds.getShard(report.getReplicaId()), report.getHeight());
    Invariant.ONE_BATCH_PER_HEIGHT.checkCondition(
        report.getOrderHash().equals(histories.findOrderHash(height.shard, height.height)),
        "host %d reported another order at %s",
        host,
        height);
    if (isDivergent(height)) {
      return;
    }
    CheckpointReport input = report.toBuilder().clearReplicaId().clearStateRoot().build();
    Invariant.ONE_HEADER_PER_HEIGHT.checkCondition(
        rootsByInput
                .computeIfAbsent(input, _ -> report.getStateRoot())
                .equals(report.getStateRoot())
            && !(headers.get(height) instanceof ResultHeader header
                && !header.getStateRoot().equals(report.getStateRoot())),
        "host %d reported another root at %s than a correct host stated earlier",
        host,
        height);
  }
}
