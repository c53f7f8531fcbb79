package io.cordon.cluster.ordering;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.CertifiedCheckpoint;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.cluster.state.OrderedBatch;
import io.cordon.cluster.state.VoteTallies;
import io.cordon.protocol.proto.MemberStatus;
import io.cordon.protocol.proto.OpenTally;
import io.cordon.protocol.proto.OrderQuery;
import io.cordon.protocol.proto.OrderStatus;
import io.cordon.protocol.proto.OrderedHeight;
import io.cordon.protocol.proto.ShardQuery;
import io.cordon.protocol.proto.ShardStatus;
import io.cordon.protocol.proto.Vote;
import org.jspecify.annotations.Nullable;

/** Tells a witness of the local domain what the log holds about the shards that it probes. */
public final class OrderQueries {
  private OrderQueries() {}

  public static OrderStatus answerQuery(ClusterState state, int domain, OrderQuery query) {
    OrderStatus.Builder status =
        OrderStatus.newBuilder()
            .setSequence(query.getSequence())
            .setEpoch(state.roster.getEpoch())
            .setCommitIndex(state.progress.getCommitIndex())
            .setActiveTimeMs(state.getActiveMs());
    for (ShardQuery shardQuery : query.getShardsList()) {
      if (state.findGroup(shardQuery.getShard()) instanceof GroupState group) {
        ShardStatus.Builder shardStatus = describeGroup(state, domain, group);
        shardQuery.getBatchesList().stream()
            .filter(vote -> vote.getExpiryMs() >= state.getLogTimeMs())
            .forEach(vote -> addTally(group, vote, shardStatus));
        shardQuery.getHeightsList().forEach(height -> addHeight(group, height, shardStatus));
        shardQuery
            .getRootShardsList()
            .forEach(shard -> shardStatus.addCertifiedStateRoots(findCertifiedRoot(state, shard)));
        if (shardQuery.hasKnownHeight()) {
          shardStatus
              .getUpdateBuilder()
              .setHead(group.chain.getHead())
              .setGroup(group.buildGroup(state.roster))
              .addAllEntries(group.chain.listEntriesAbove(shardQuery.getKnownHeight()));
        }
        status.addShards(shardStatus);
      }
    }
    return status.build();
  }

  private static ShardStatus.Builder describeGroup(
      ClusterState state, int domain, GroupState group) {
    ShardStatus.Builder status =
        ShardStatus.newBuilder()
            .setShard(group.shard)
            .setCertifiedHeight(group.checkpoints.getLatestHeight())
            .setQuorum(group.getQuorum())
            .setWidelyReportedHeight(findWidelyReportedHeight(state, group))
            .setHeadHeight(group.chain.getHeight())
            .setLastCheckpointHeight(group.chain.lastCheckpointHeight)
            .setSettledHeight(group.checkpoints.getSettled().getHeight())
            .setRenumberedHeight(findRenumberedHeight(state, group))
            .setOldestListedHeight(group.getOldestListedHeight());
    for (MemberState member : group.members) {
      long graceEndMs = Math.max(member.graceEndMs, state.hosts.get(member.host).getGraceEndMs());
      long lagMs = state.getActiveMs() - state.domains.get(member.domain).getLastHeardMs();
      status.addMembers(
          MemberStatus.newBuilder()
              .setMember(member.member)
              .setVoterMask(member.voterMask)
              .setReportedHeight(member.reportedHeight)
              .setInGracePeriod(state.getActiveMs() < graceEndMs)
              .setDomainLagging(lagMs > state.timeouts.maxLagMs)
              .setStoppedVoting(
                  state.getActiveMs() - member.lastVoteMs > state.timeouts.suspicionMs / 2)
              .setComplainedAsSlow(member.slowComplaints.get(domain))
              .setComplained(member.complaints.get(domain)));
    }

    return status;
  }

  private static long findWidelyReportedHeight(ClusterState state, GroupState group) {
    int maxFaulty = state.roster.getMaxFaulty();
    return group.findReportedHeight(
        Math.min(maxFaulty + 1, group.countHolders(/* height= */ 0) - maxFaulty));
  }

  private static long findRenumberedHeight(ClusterState state, GroupState group) {
    for (CertifiedCheckpoint.Builder certified : group.checkpoints.certified.values()) {
      if (certified.getCheckpoint().getView() >= state.progress.getRestartView()) {
        return certified.getCheckpoint().getHeight();
      }
    }
    return Long.MAX_VALUE;
  }

  private static void addTally(GroupState group, Vote vote, ShardStatus.Builder status) {
    VoteTallies.Key key = new VoteTallies.Key(vote);
    if (findTally(group, key) instanceof VoteTallies.Tally tally) {
      status.addTallies(
          OpenTally.newBuilder()
              .setBatch(vote)
              .setVoterMask(tally.voterMask())
              .setVoterCount(
                  Long.bitCount(tally.voterMask())
                      + group.tallies.collectStorageDomains(key).cardinality())
              .setFirstCommitIndex(tally.firstCommitIndex()));
    }
  }

  /**
   * The vote that orders a batch also removes its tally, and a witness must still see that vote as
   * a delivery. An ordered batch's tally is newer than every reservation, so it demands no vote.
   */
  private static VoteTallies.@Nullable Tally findTally(GroupState group, VoteTallies.Key key) {
    if (group.tallies.findTally(key) instanceof VoteTallies.Tally tally) {
      return tally;
    }
    OrderedBatch batch = group.chain.findByHeight(group.chain.findHeight(key.batchDigest()));
    return batch == null ? null : new VoteTallies.Tally(batch.voterMask, Long.MAX_VALUE);
  }

  private static void addHeight(GroupState group, long height, ShardStatus.Builder status) {
    if (group.chain.findByHeight(height) instanceof OrderedBatch batch) {
      status.addHeights(
          OrderedHeight.newBuilder()
              .setHeight(batch.height)
              .setBatchDigest(batch.getBatchDigest())
              .setVoterMask(batch.voterMask)
              .setBatchKib(batch.batchKib));
    }
  }

  private static ByteString findCertifiedRoot(ClusterState state, int shard) {
    return state.findGroup(shard) instanceof GroupState group
        ? group.checkpoints.certified.lastEntry().getValue().getCheckpoint().getStateRoot()
        : ByteString.EMPTY;
  }
}
