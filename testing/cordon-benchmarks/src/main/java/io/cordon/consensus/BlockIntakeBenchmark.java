package io.cordon.consensus;

import com.google.protobuf.ByteString;
import io.cordon.benchmarks.BenchmarkDefaults;
import io.cordon.benchmarks.ReferenceLog;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.consensus.commit.Committer;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.dag.BlockLimits;
import io.cordon.consensus.intake.BlockIntake;
import io.cordon.consensus.intake.BlockSource;
import io.cordon.consensus.proto.BlockContent;
import io.cordon.consensus.proto.ConsensusState;
import io.cordon.consensus.validator.BlockBuilder;
import io.cordon.consensus.validator.ParentSelection;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.PayloadLimits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.runtime.HostContext;
import java.util.ArrayList;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.infra.Blackhole;

/** Decoding, verifying, linking and committing blocks. It needs this package's classes. */
public class BlockIntakeBenchmark extends BenchmarkDefaults implements BlockIntake.Listener {
  private static final int ROUND_COUNT = 100;

  /** A follower trusts its validator, and verifies no block. */
  @Param({"validator", "follower"})
  public String role;

  private final List<ByteString> encodings = new ArrayList<>();
  private final List<HostContext> validators = new ArrayList<>();
  private Roster roster;

  @Setup
  public void createBlocks() {
    ReferenceLog log = new ReferenceLog();
    roster = log.getCluster().getRoster();
    SimulatedCluster cluster = new SimulatedCluster(log.getCluster(), /* seed= */ 1);
    for (int domain : roster.getActiveDomains()) {
      validators.add(cluster.getHost(roster.getStandbys(domain).getFirst()).startProcess());
    }
    Committer committer = new Committer(roster, ConsensusState.getDefaultInstance());
    for (int round = 1; round <= ROUND_COUNT; round++) {
      for (DomainBlock committed : log.createCommit()) {
        HostContext author = validators.get(committed.domain());
        BlockContent content = BlockContent.newBuilder().setPayload(committed.payload()).build();
        Block block =
            new BlockBuilder(author, /* bootId= */ 1)
                .buildBlocks(
                    roster,
                    List.of(
                        new ParentSelection(
                            committer,
                            new BlockLimits(PayloadLimits.MAX_CONFIGURED_BYTES, 0),
                            round,
                            committed.domain(),
                            false)),
                    content)
                .getFirst();
        committer.getDag().tryAddBlock(block);
        encodings.add(block.encodeSigned(author.host(), author.signer()));
      }
    }
  }

  /** One operation is a round of 40 blocks. */
  @Benchmark
  @OperationsPerInvocation(ROUND_COUNT)
  public void acceptRound(Blackhole blackhole) throws InvalidMessageException {
    Committer committer = new Committer(roster, ConsensusState.getDefaultInstance());
    BlockIntake intake = new BlockIntake(validators.getFirst(), committer.getDag(), this);
    BlockSource.Kind kind =
        role.equals("validator") ? BlockSource.Kind.PUSHED : BlockSource.Kind.OWN_DOMAIN;
    for (ByteString encoding : encodings) {
      Block block = Block.decodeBlock(encoding);
      intake.offerBlock(block, new BlockSource(kind, /* host= */ 0, block.getDomain()));
      blackhole.consume(committer.tryCommit());
    }
    if (committer.getCommittedRound() != ROUND_COUNT - 2) {
      throw new IllegalStateException(
          "the last commit is of round " + committer.getCommittedRound());
    }
  }

  @Override
  public void onBlockAccepted(Block block, BlockSource source) {}

  @Override
  public void onEquivocation(Block first, Block second) {
    throw new IllegalStateException("block " + first.getKey() + " has a conflicting block");
  }
}
