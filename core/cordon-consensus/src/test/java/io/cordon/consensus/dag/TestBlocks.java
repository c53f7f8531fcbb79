package io.cordon.consensus.dag;

import com.google.protobuf.ByteString;
import io.cordon.consensus.commit.Committer;
import io.cordon.consensus.proto.BlockContent;
import io.cordon.consensus.proto.ConsensusState;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.BlockHeader;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;

/** Builds blocks by hand for a cluster of one-host domains. */
public final class TestBlocks {
  public final TestCluster keys;
  public final Roster roster;
  private long nextTimestampMs;

  public TestBlocks(int domainCount) {
    keys = TestCluster.newBuilder().setDomains(domainCount, 1).build();
    roster = keys.getRoster();
  }

  /** Returns a signed block. Every call gives another timestamp, and so another id. */
  public Block createBlock(long round, int domain, List<Block> parents) {
    Integer[] ages = new Integer[roster.getDomainCount()];
    Arrays.fill(ages, 0);
    ByteString ids = ByteString.EMPTY;
    for (Block parent : parents.stream().sorted(Comparator.comparing(Block::getDomain)).toList()) {
      ages[parent.getDomain()] = (int) (round - parent.getRound());
      ids = ids.concat(parent.getKey().id());
    }
    BlockContent.Builder content =
        BlockContent.newBuilder()
            .addAllParentAges(List.of(ages))
            .setTimestampMs(++nextTimestampMs)
            .setPayload(Digests.encodeLong(nextTimestampMs));
    Block unsigned =
        Block.createUnsigned(
            BlockHeader.newBuilder().setRound(round).setDomain(domain), content, ids);
    return Block.decodeTrusted(unsigned.encodeSigned(domain, keys.createHostSigner(domain)));
  }

  /** Returns one block of each domain; {@code parents} gives the parents for a domain. */
  public List<Block> createRound(long round, IntFunction<List<Block>> parents) {
    return roster.getActiveDomains().stream()
        .map(domain -> createBlock(round, domain, parents.apply(domain)))
        .toList();
  }

  public Committer createCommitter() {
    return new Committer(roster, ConsensusState.getDefaultInstance());
  }
}
