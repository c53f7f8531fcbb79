package io.cordon.consensus.host;

import com.google.protobuf.ByteString;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.proto.BlockContent;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.BlockHeader;
import io.cordon.protocol.runtime.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The last f of a cluster of one-host domains show chains of large blocks to the first {@code
 * targetCount} domains only, over links with the transport's rates. The last of them signs empty
 * blocks that reference all the chains. They serve no request and never confirm a correct block, so
 * the log depends on every correct domain.
 *
 * <p>In each cycle they hold back a burst, release it, and continue at the link rate. They confirm
 * their own blocks only late in the cycle, so that the backlog becomes available at once, and only
 * to domain 0, so that it alone references it, and to the domains that look for holders.
 */
final class BacklogAttack {
  private static final int CYCLE_ROUNDS = 100;
  private static final int RELEASE_ROUND = 16;
  private static final int CONFIRMATION_ROUND = 56;

  private final LogCluster cluster;
  private final LinkRates links;
  private final Roster roster;
  private final int targetCount;
  private final int maxPayloadBytes;
  private final TreeMap<Long, Map<Integer, Block>> correctBlocks = new TreeMap<>();
  private final Map<Integer, Block> chainTips = new TreeMap<>();
  private final List<Block> withheldBlocks = new ArrayList<>();
  private long lastRound;
  private int roundCount;

  /**
   * The last domain signs only one block a cycle, so one confirmation releases the whole backlog.
   */
  boolean singleCarrierBlock;

  long sentBytes;
  long longestStallMs;

  BacklogAttack(LogCluster cluster, int targetCount, int payloadBytes) {
    this.cluster = cluster;
    this.links = new LinkRates(cluster);
    this.roster = cluster.keys.getRoster();
    this.targetCount = targetCount;
    this.maxPayloadBytes = payloadBytes;
    cluster.links = links;
    listHostileDomains().forEach(domain -> cluster.setBehavior(domain, (_, _, _, _) -> {}));
    cluster.network.addFilter(this::interceptMessage);
  }

  /** Runs until the log has grown by {@code count} rounds, or has not committed for 30 s. */
  void runRounds(int count) {
    long commitCount = cluster.oracle.getCommitCount();
    long commitTimeMs = cluster.getTimeMs();
    for (int endCount = roundCount + count; roundCount < endCount && longestStallMs < 30_000; ) {
      cluster.runForMs(2);
      longestStallMs = Math.max(longestStallMs, cluster.getTimeMs() - commitTimeMs);
      if (cluster.oracle.getCommitCount() > commitCount) {
        commitCount = cluster.oracle.getCommitCount();
        commitTimeMs = cluster.getTimeMs();
      }
      Long round = correctBlocks.higherKey(lastRound);
      if (round != null
          && (round < correctBlocks.lastKey()
              || correctBlocks.get(round).size() == roster.getQuorum())) {
        lastRound = round;
        extendChains(round + 1, correctBlocks.remove(round));
      }
    }
  }

  private void extendChains(long round, Map<Integer, Block> parents) {
    parents.putAll(chainTips);
    if (parents.values().stream().filter(parent -> parent.getRound() == round - 1).count()
        >= roster.getQuorum()) {
      for (int domain : listHostileDomains()) {
        boolean skipped =
            singleCarrierBlock
                && domain == roster.getDomainCount() - 1
                && roundCount % CYCLE_ROUNDS != CONFIRMATION_ROUND;
        if (!skipped && links.hasCredit(domain, 0)) {
          chainTips.put(domain, createBlock(round, domain, parents));
          withheldBlocks.add(chainTips.get(domain));
        }
      }
    }
    if (++roundCount % CYCLE_ROUNDS >= RELEASE_ROUND) {
      for (Block block : withheldBlocks) {
        ByteString message = Behaviors.encodeBlocks(List.of(block.getEncoding()));
        sentBytes += message.size();
        for (int target = 0; target < targetCount; target++) {
          links.sendMessage(block.getDomain(), target, Channel.CONSENSUS, message);
        }
      }
      withheldBlocks.clear();
    }
  }

  private Block createBlock(long round, int domain, Map<Integer, Block> parents) {
    boolean carrier = roster.getMaxFaulty() > 1 && domain == roster.getDomainCount() - 1;
    BlockContent.Builder content =
        BlockContent.newBuilder()
            .setPayload(carrier ? ByteString.EMPTY : createFullPayload())
            .setTimestampMs(cluster.oracle.logTimeMs);
    ByteString ids = ByteString.EMPTY;
    for (int other = 0; other < roster.getDomainCount(); other++) {
      Block parent = parents.get(other);
      content.addParentAges(parent == null ? 0 : (int) (round - parent.getRound()));
      ids = parent == null ? ids : ids.concat(parent.getKey().id());
    }
    Block unsigned =
        Block.createUnsigned(
            BlockHeader.newBuilder().setRound(round).setDomain(domain), content, ids);
    return Block.decodeTrusted(
        unsigned.encodeSigned(domain, cluster.keys.createHostSigner(domain)));
  }

  private boolean interceptMessage(int sender, int receiver, Channel channel, ByteString bytes) {
    if (receiver < roster.getQuorum()) {
      return true;
    }
    ConsensusMessage message = Messages.parseTrusted(ConsensusMessage.parser(), bytes);
    if (receiver == roster.getQuorum()) {
      for (ByteString encoding : message.getBlocks().getBlocksList()) {
        Block block = Block.decodeTrusted(encoding);
        correctBlocks.computeIfAbsent(block.getRound(), _ -> new TreeMap<>()).put(sender, block);
      }
    }
    if (message.hasHoldingQuery()
        && (sender == 0 || sender >= targetCount)
        && roundCount % CYCLE_ROUNDS >= CONFIRMATION_ROUND) {
      ByteString encoded =
          Behaviors.encodeHoldingAnswer(
              message.getHoldingQuery().getReferencesList().stream()
                  .filter(reference -> reference.getDomain() >= roster.getQuorum())
                  .toList());
      links.sendMessage(receiver, sender, Channel.CONSENSUS, encoded);
    }
    return false;
  }

  private List<Integer> listHostileDomains() {
    return LogCluster.listRange(roster.getQuorum(), roster.getDomainCount());
  }

  private ByteString createFullPayload() {
    int limitBytes = cluster.keys.getIdentity().getPayloadLimits().getMaxPayloadBytes(roster);
    return ByteString.copyFrom(new byte[Math.min(maxPayloadBytes, limitBytes)]);
  }
}
