package io.cordon.consensus.validator;

import com.google.protobuf.ByteString;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.proto.BlockContent;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.BlockHeader;
import io.cordon.protocol.runtime.HostContext;
import java.util.ArrayList;
import java.util.List;

/** Creates the unsigned blocks of one validator under one boot id. */
public final class BlockBuilder {
  private final HostContext context;
  private final long bootId;

  public BlockBuilder(HostContext context, long bootId) {
    this.context = context;
    this.bootId = bootId;
  }

  /**
   * Creates a chain of blocks, one for each of {@code selections}, which are complete and of
   * consecutive rounds. The last block carries {@code content}, and all have its timestamp.
   */
  public List<Block> buildBlocks(
      Roster roster, List<ParentSelection> selections, BlockContent content) {
    List<Block> blocks = new ArrayList<>();
    for (ParentSelection selection : selections) {
      BlockContent.Builder next =
          blocks.size() == selections.size() - 1 ? content.toBuilder() : BlockContent.newBuilder();
      next.setTimestampMs(content.getTimestampMs());
      ByteString.Output ids = ByteString.newOutput(roster.getDomainCount() * Digests.DIGEST_BYTES);
      for (int domain = 0; domain < roster.getDomainCount(); domain++) {
        boolean chained = domain == context.domain() && !blocks.isEmpty();
        Block parent = chained ? blocks.getLast() : selection.getParent(domain);
        next.addParentAges(parent == null ? 0 : (int) (selection.getRound() - parent.getRound()));
        if (parent != null) {
          ids.write(parent.getKey().id().toByteArray(), 0, Digests.DIGEST_BYTES);
        }
      }
      BlockHeader.Builder header =
          BlockHeader.newBuilder()
              .setEpoch(roster.getEpoch())
              .setRound(selection.getRound())
              .setDomain(context.domain())
              .setBootId(bootId);
      blocks.add(Block.createUnsigned(header, next, ids.toByteString()));
    }
    return blocks;
  }
}
