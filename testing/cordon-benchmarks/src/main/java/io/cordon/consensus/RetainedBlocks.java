package io.cordon.consensus;

import io.cordon.cluster.state.DomainBlock;
import io.cordon.consensus.commit.Committer;
import io.cordon.consensus.dag.BlockLimits;
import io.cordon.consensus.log.LocalLog;
import io.cordon.consensus.proto.BlockContent;
import io.cordon.consensus.proto.ConsensusState;
import io.cordon.consensus.validator.BlockBuilder;
import io.cordon.consensus.validator.ParentSelection;
import io.cordon.protocol.PayloadLimits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.runtime.HostContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A DAG that grows and is pruned like a standby's. */
public final class RetainedBlocks {
  private final Committer committer;
  private final List<HostContext> validators;

  public RetainedBlocks(Roster roster, List<HostContext> validators) {
    this.committer = new Committer(roster, ConsensusState.getDefaultInstance());
    this.validators = validators;
  }

  /** Returns the commit that the round decides, or null. */
  public @Nullable Commit addRound(List<DomainBlock> blocks) {
    for (DomainBlock block : blocks) {
      BlockContent content = BlockContent.newBuilder().setPayload(block.payload()).build();
      new BlockBuilder(validators.get(block.domain()), /* bootId= */ 1)
          .buildBlocks(
              committer.getDag().getRoster(),
              List.of(
                  new ParentSelection(
                      committer,
                      new BlockLimits(PayloadLimits.MAX_CONFIGURED_BYTES, 0),
                      block.round(),
                      block.domain(),
                      false)),
              content)
          .forEach(committer.getDag()::tryAddBlock);
    }
    Commit commit = committer.tryCommit();
    committer.getDag().archiveRounds(committer.getCommittedRound() - 1);
    committer.getDag().pruneRounds(committer.getCommittedRound() - LocalLog.RETAINED_ROUNDS);
    return commit;
  }
}
