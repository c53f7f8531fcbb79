package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.consensus.LogApplication;
import io.cordon.consensus.proto.BlockContent;
import io.cordon.consensus.proto.BlockList;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.Progress;
import io.cordon.consensus.proto.RangeRequest;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.crypto.SignatureScheme;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.BlockHeader;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.MerklePath;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ChunkRequest;
import io.cordon.replica.proto.HistoryRequest;
import io.cordon.replica.proto.ReplicaMessage;
import io.cordon.replica.proto.TransferMessage;

/**
 * Sends the invalid messages that cost a correct host most: large evidence, forged proposals,
 * far-future blocks with invented parents, fetches, and headers with invalid signatures. It also
 * fills its blocks and proposes in every round, and stays a timely member meanwhile.
 */
final class FloodBehavior implements Behavior {
  private static final int RECEIVERS_PER_BURST = 4;
  private static final int PROOF_BYTES = 24 << 10;
  private static final int MAX_ROUNDS_AHEAD = 32;

  private final AttackContext attack;

  private final EvidenceForger forger;
  private final FloodLinks links;
  private final ByteString noise;

  FloodBehavior(AttackContext attack) {
    this.attack = attack;

    links = new FloodLinks(attack);
    forger = new EvidenceForger(attack, links::tryAcquireMessage);
    noise = attack.drawBytes(PROOF_BYTES);
  }

  @Override
  public void start() {
    new HostileProposer(attack).startProposing();
    attack.repeatAction(attack.floodIntervalMs(), this::sendBurst);
  }

  @Override
  public void receiveFromPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    forger.observeMessage(host, channel, message);
    next.acceptMessage(host, channel, message);
  }

  @Override
  public LogApplication wrapApplication(LogApplication application) {
    return new BlockFiller(attack, application);
  }

  private void sendBurst() {
    if (!links.isSender()) {
      return;
    }
    forger.offerForgery(RECEIVERS_PER_BURST, PROOF_BYTES);
    ByteString block = createFutureBlock();
    ByteString rangeRequest =
        ConsensusMessage.newBuilder()
            .setProgress(attack.observations().getProgress())
            .setRangeRequest(
                RangeRequest.newBuilder()
                    .setFirstRound(
                        Math.max(
                            1,
                            attack.observations().getProgress().getQuorumRound()
                                - MAX_ROUNDS_AHEAD))
                    .setGarbageRound(
                        Math.max(
                            0,
                            attack.observations().getProgress().getQuorumRound()
                                - MAX_ROUNDS_AHEAD
                                - 1)))
            .build()
            .toByteString();

    for (int host : attack.drawElements(attack.listCorrectHosts(), RECEIVERS_PER_BURST)) {
      sendCounted(host, Channel.CONSENSUS, block, "future_blocks");
      sendCounted(host, Channel.CATCH_UP, rangeRequest, "range_requests");
      if (links.isIdle(host)) {
        sendCounted(host, Channel.EVIDENCE, noise, "unsolicited_frames");
      }
    }
    attack.drawElements(attack.listOwnHolders(), 1).forEach(this::floodGroup);
  }

  private ByteString createFutureBlock() {
    Roster roster = attack.getView().getRoster();
    ByteString parentIds =
        attack.drawBytes(roster.getActiveDomains().size() * Digests.DIGEST_BYTES);
    BlockContent.Builder content =
        BlockContent.newBuilder()
            .setParentsDigest(Digests.computeDigest(Purpose.BLOCK_PARENTS, parentIds));
    for (int domain = 0; domain < roster.getDomainCount(); domain++) {
      content.addParentAges(roster.isActiveDomain(domain) ? 1 : 0);
    }
    Progress progress = attack.observations().getProgress();
    BlockHeader.Builder header =
        BlockHeader.newBuilder()
            .setEpoch(roster.getEpoch())
            .setRound(progress.getQuorumRound() + attack.getRandom().nextInt(2, MAX_ROUNDS_AHEAD))
            .setDomain(attack.host().domain())
            .setBootId(attack.getRandom().nextLong());
    return ConsensusMessage.newBuilder()
        .setProgress(progress)
        .setBlocks(BlockList.newBuilder().addBlocks(attack.signBlock(header, content, parentIds)))
        .build()
        .toByteString();
  }

  private void floodGroup(Member self) {
    int shard = ReplicaIds.getShard(self.getReplicaId());
    long headHeight = attack.getView().getHead(shard).getHeight();

    SignedHeader.Builder header =
        SignedHeader.newBuilder()
            .setHeader(
                ResultHeader.newBuilder()
                    .setShard(shard)
                    .setHeight(headHeight + attack.getRandom().nextInt(-2, 8)))
            .setSignature(
                HeaderSignature.newBuilder()
                    .setHost(self.getHost())
                    .setReplicaId(self.getReplicaId())
                    .setPath(MerklePath.newBuilder().setLeafCount(1))
                    .setSignature(attack.drawBytes(SignatureScheme.SIGNATURE_BYTES)));
    ByteString proposal =
        ReplicaMessage.newBuilder()
            .addBatches(createForgedBatch(self, shard))
            .addHeaders(header)
            .build()
            .toByteString();
    Checkpoint checkpoint = attack.getView().getGroup(shard).getCheckpoints(0);
    ByteString fetches =
        TransferMessage.newBuilder()
            .addHistoryRequests(
                HistoryRequest.newBuilder()
                    .setShard(shard)
                    .setFirstHeight(1)
                    .setLastHeight(headHeight))
            .addChunkRequests(
                ChunkRequest.newBuilder()
                    .setShard(shard)
                    .setHeight(checkpoint.getHeight())
                    .setStateRoot(checkpoint.getStateRoot()))
            .build()
            .toByteString();
    for (Member member :
        attack.drawElements(attack.listCorrectHolders(shard), RECEIVERS_PER_BURST)) {
      sendCounted(member.getHost(), Channel.REPLICA, proposal, "forged_proposals");
      sendCounted(member.getHost(), Channel.TRANSFER, fetches, "transfer_requests");
    }
  }

  private Batch createForgedBatch(Member self, int shard) {
    long expiryMs =
        attack.getView().getLogTimeMs()
            + attack.host().cluster().getParameters().getBatchLifetimeMs() / 2;
    return Batch.newBuilder()
        .setShard(shard)
        .setProposerReplicaId(self.getReplicaId())
        .setExpiryMs(expiryMs)
        .addRequests(
            SignedRequest.newBuilder()
                .setRequest(
                    Request.newBuilder()
                        .setObject(
                            attack.getView().getShardMap().getObjects(shard).getFirstObject())
                        .setRequestId(attack.drawBytes(Limits.MAX_REQUEST_ID_BYTES))
                        .setDeadlineMs(expiryMs))
                .setSignature(attack.drawBytes(SignatureScheme.SIGNATURE_BYTES)))
        .build();
  }

  private void sendCounted(int host, Channel channel, ByteString message, String action) {
    if (links.tryAcquireMessage(host)) {
      attack.countAction(action, 1);
      attack.sendMessage(host, channel, message);
    }
  }
}
