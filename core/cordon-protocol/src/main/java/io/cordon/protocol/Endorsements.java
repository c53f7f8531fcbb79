package io.cordon.protocol;

import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.MissingBatch;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.View;
import java.util.BitSet;
import java.util.List;

/**
 * The rule that f + 2 domains must vouch for a result or a checkpoint. Domains without a member
 * supply the difference as endorsements.
 */
public final class Endorsements {
  private Endorsements() {}

  /** Returns whether {@code quorum} members are too few domains under {@code protocolVersion}. */
  public static boolean isRequired(int protocolVersion, Roster roster, int quorum) {
    return ProtocolFeature.LEARNERS.isEnabled(protocolVersion)
        ? isRequired(roster, quorum)
        : ProtocolFeature.ENDORSEMENTS.isEnabled(protocolVersion)
            && quorum <= roster.getMaxFaulty();
  }

  public static boolean isRequired(Roster roster, int quorum) {
    return quorum < getRequiredDomainCount(roster);
  }

  /** Returns whether the view's quorum is too few domains for a receipt. */
  public static boolean isRequired(LocalClusterState clusterState, View view) {
    int protocolVersion = clusterState.getGlobalState().getProtocolVersion();
    Roster roster = clusterState.getRoster();
    return ProtocolFeature.LEARNERS.isEnabled(protocolVersion)
        ? Views.getQuorum(view) < getReceiptDomainCount(roster)
        : isRequired(protocolVersion, roster, Views.getQuorum(view));
  }

  /**
   * Returns how many domains must vouch. Two of them are correct, so one can lose its disk. The
   * count never exceeds D - f.
   */
  public static int getRequiredDomainCount(Roster roster) {
    return Math.min(roster.getMaxFaulty() + 2, roster.getActiveDomains().size());
  }

  /**
   * Returns how many domains must sign or endorse a receipt. They also exceed the f that
   * readmitting every excluded domain would give, so that the record verifies afterwards. That is
   * more than f + 2 only after four or more exclusions.
   */
  public static int getReceiptDomainCount(Roster roster) {
    return Math.max(
        getRequiredDomainCount(roster),
        Math.min(
            Quorums.getMaxFaulty(roster.getConfiguredDomainCount()) + 1,
            roster.getActiveDomains().size() - roster.getMaxFaulty()));
  }

  /** Returns the replica id in an endorser's statements: {@code shard}, which no replica has. */
  public static long getEndorserId(int shard) {
    return shard;
  }

  /**
   * Returns an endorser's report of a checkpoint. It covers one height, and so is true whatever the
   * earlier heights were.
   */
  public static CheckpointReport createReport(ResultHeader header) {
    return CheckpointReport.newBuilder()
        .setReplicaId(getEndorserId(header.getShard()))
        .setHeight(header.getHeight())
        .setOrderHash(header.getOrderHash())
        .setStateRoot(header.getStateRoot())
        .setStartHeight(header.getHeight() - 1)
        .setStartStateRoot(header.getPreviousStateRoot())
        .build();
  }

  public static boolean isEndorsement(CheckpointReport report) {
    return isEndorserId(report.getReplicaId());
  }

  /** Returns whether a report or vote with {@code replicaId} is an endorser's, not a member's. */
  public static boolean isEndorserId(long replicaId) {
    return replicaId >= 0 && replicaId < Limits.MAX_OBJECTS;
  }

  /** Returns whether the log awaits answers to the {@code lost_batch_query} of {@code shard}. */
  public static boolean hasOpenQuery(LocalClusterState clusterState, int shard) {
    return clusterState.getActiveTimeMs()
        < clusterState.getGroup(shard).getLostBatchQuery().getExpiryMs();
  }

  /** Returns the statement that {@code host} does not store the batch of the group's query. */
  public static MissingBatch createQueryAnswer(Group group, int host) {
    return MissingBatch.newBuilder()
        .setReplicaId(getEndorserId(group.getView().getShard()))
        .setHeight(group.getLostBatchQuery().getHeight())
        .setExpiryMs(group.getLostBatchQuery().getExpiryMs())
        .setEndorserHost(host)
        .build();
  }

  /** Returns the domains of the active hosts that {@code signatures} name. */
  public static BitSet collectDomains(Roster roster, List<HeaderSignature> signatures) {
    BitSet domains = new BitSet();
    for (HeaderSignature signature : signatures) {
      if (roster.isActiveHost(signature.getHost())) {
        domains.set(roster.getDomainOf(signature.getHost()));
      }
    }
    return domains;
  }
}
