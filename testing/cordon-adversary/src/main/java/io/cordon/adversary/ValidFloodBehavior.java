package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.consensus.LogApplication;
import io.cordon.consensus.proto.BlockReference;
import io.cordon.consensus.proto.ColdStartQuery;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.FetchRequest;
import io.cordon.consensus.proto.Progress;
import io.cordon.consensus.proto.RangeRequest;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Quota;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.BlockHeader;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.HistoryRequest;
import io.cordon.replica.proto.TransferMessage;
import java.util.Collections;
import java.util.List;

/**
 * Traffic that a correct host could also send: full blocks, a proposal in every round, requests for
 * blocks and ranges to each domain's first standby, and a request for every batch to every member.
 */
final class ValidFloodBehavior implements Behavior {
  private static final int CONTROL_MESSAGES_PER_SECOND = 36;
  private static final int CONTROL_MESSAGES_PER_RANGE_REQUEST = 4;
  private static final int REQUESTED_ROUNDS = 32;
  private static final int MS_PER_SECOND = 1000;

  private final AttackContext attack;

  private final FloodLinks links;
  private BlockHeader latestBlock = BlockHeader.getDefaultInstance();
  private long requestCount;

  ValidFloodBehavior(AttackContext attack) {
    this.attack = attack;

    links = new FloodLinks(attack);
  }

  @Override
  public void start() {
    new HostileProposer(attack).startProposing();
    Roster roster = attack.host().cluster().getGenesisRoster();
    int senderCount = Math.max(1, roster.getStandbys(attack.host().domain()).size() - 1);
    long rate = Quota.scaleLimit(CONTROL_MESSAGES_PER_SECOND, roster.getDomainCount());
    attack.repeatAction(
        Math.max(attack.floodIntervalMs(), MS_PER_SECOND * senderCount / rate),
        this::sendLogRequests);
  }

  @Override
  public LogApplication wrapApplication(LogApplication application) {
    return new BlockFiller(attack, application);
  }

  @Override
  public void receiveFromPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.FAILOVER || channel == Channel.CONSENSUS) {
      ConsensusMessage decoded = Frames.parseConsensusMessage(message);
      List<ByteString> blocks =
          channel == Channel.FAILOVER
              ? decoded.getReplicate().getBlocksList()
              : decoded.getBlocks().getBlocksList();
      if (!blocks.isEmpty()) {
        latestBlock = Frames.parseBlockHeader(blocks.getFirst());
      }
    } else if (channel == Channel.REPLICA && attack.isCorrectHost(host)) {
      Frames.parseReplicaMessage(message).getBatchesList().forEach(this::requestBatch);
    }
    next.acceptMessage(host, channel, message);
  }

  private void requestBatch(Batch batch) {
    ByteString request =
        TransferMessage.newBuilder()
            .addHistoryRequests(
                HistoryRequest.newBuilder()
                    .setShard(batch.getShard())
                    .addBatchDigests(MessageDigests.hashBatch(batch)))
            .build()
            .toByteString();
    for (Member member : attack.listCorrectHolders(batch.getShard())) {
      attack.countAction("transfer_requests", 1);
      attack.sendMessage(member.getHost(), Channel.TRANSFER, request);
    }
  }

  private void sendLogRequests() {
    if (latestBlock.getRound() == 0 || !links.isSender()) {
      return;
    }
    Roster roster = attack.getView().getRoster();
    long firstRound = Math.max(1, latestBlock.getRound() - REQUESTED_ROUNDS);
    ConsensusMessage.Builder message =
        ConsensusMessage.newBuilder()
            .setProgress(
                Progress.newBuilder()
                    .setEpoch(roster.getEpoch())
                    .setQuorumRound(firstRound)
                    .setCommitIndex(attack.getView().getCommitIndex()));
    boolean rangeDue = ++requestCount % CONTROL_MESSAGES_PER_RANGE_REQUEST == 0;
    // One fetch takes all of the server's budget, and a query is answered without one.
    ByteString request =
        (rangeDue
                ? message.setFetchRequest(createFetchRequest(roster, firstRound))
                : message.setColdStartQuery(ColdStartQuery.getDefaultInstance()))
            .build()
            .toByteString();
    ByteString rangeRequest =
        message
            .setRangeRequest(
                RangeRequest.newBuilder()
                    .setKnownEpoch(roster.getEpoch())
                    .setFirstRound(firstRound)
                    .setGarbageRound(firstRound))
            .build()
            .toByteString();
    for (int domain : roster.getActiveDomains()) {
      int host = roster.getStandbys(domain).getFirst();
      if (attack.isCorrectHost(host)) {
        attack.countAction("log_requests", rangeDue ? 2 : 1);
        attack.sendMessage(host, Channel.CONSENSUS, request);
        if (rangeDue) {
          attack.sendMessage(host, Channel.CATCH_UP, rangeRequest);
        }
      }
    }
  }

  private FetchRequest.Builder createFetchRequest(Roster roster, long firstRound) {
    return FetchRequest.newBuilder()
        .setEpoch(roster.getEpoch())
        .addReferences(
            BlockReference.newBuilder()
                .setRound(latestBlock.getRound())
                .setDomain(latestBlock.getDomain())
                .setId(MessageDigests.hashBlockHeader(latestBlock)))
        .addAllLatestRounds(Collections.nCopies(roster.getDomainCount(), firstRound));
  }
}
