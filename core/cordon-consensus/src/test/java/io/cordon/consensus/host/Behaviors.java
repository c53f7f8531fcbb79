package io.cordon.consensus.host;

import com.google.protobuf.ByteString;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.dag.Dag;
import io.cordon.consensus.dag.Vertex;
import io.cordon.consensus.proto.BlockContent;
import io.cordon.consensus.proto.BlockList;
import io.cordon.consensus.proto.BlockReference;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.EncodedBlock;
import io.cordon.consensus.proto.HoldingAnswer;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.crypto.Signer;
import io.cordon.protocol.proto.BlockHeader;
import io.cordon.protocol.runtime.HostContext;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/** Misbehaviour that is applied to the messages of an otherwise correct domain. */
public final class Behaviors {
  private Behaviors() {}

  static LogCluster.Behavior createSlow(LogCluster cluster, long minDelayMs, long maxDelayMs) {
    SplittableRandom random = cluster.simulation.createRandom();
    return (sender, receiver, channel, message) ->
        cluster
            .simulation
            .getScheduler()
            .scheduleMs(
                random.nextLong(minDelayMs, maxDelayMs + 1),
                () -> cluster.injectMessage(sender, receiver, channel, message));
  }

  /** Sends blocks only to the domains that {@code selected} accepts, and no catch-up data. */
  static LogCluster.Behavior createWithholding(LogCluster cluster, IntPredicate selected) {
    return (sender, receiver, channel, message) -> {
      ConsensusMessage parsed = Messages.parseTrusted(ConsensusMessage.parser(), message);
      if (parsed.hasBlocks()
          ? selected.test(cluster.getMachine(receiver).getDomain())
          : !parsed.hasRangePage()) {
        cluster.injectMessage(sender, receiver, channel, message);
      }
    };
  }

  /** Sends one of {@code versionCount} conflicting blocks, chosen by the receiver's domain. */
  static LogCluster.Behavior createEquivocating(LogCluster cluster, int versionCount) {
    return (sender, receiver, channel, message) -> {
      ConsensusMessage.Builder edited =
          Messages.parseTrusted(ConsensusMessage.parser(), message).toBuilder();
      int version = cluster.getMachine(receiver).getDomain() % versionCount;
      for (int i = 0; i < edited.getBlocks().getBlocksCount(); i++) {
        Block block = Block.decodeTrusted(edited.getBlocks().getBlocks(i));
        if (block.getSignedHeader().getHost() == sender && version > 0) {
          edited
              .getBlocksBuilder()
              .setBlocks(
                  i,
                  forgeBlock(
                      cluster.keys,
                      block,
                      (_, content) -> content.setTimestampMs(content.getTimestampMs() + version)));
        }
      }
      cluster.injectMessage(sender, receiver, channel, edited.build().toByteString());
    };
  }

  /** Returns a context whose signatures of commit statements are invalid. */
  static HostContext invalidateAttestations(HostContext context) {
    ByteString clusterId = context.cluster().getClusterId();
    UnaryOperator<byte[]> signingFunction =
        bytes -> {
          ByteString digest =
              ByteString.copyFrom(bytes).substring(bytes.length - Digests.DIGEST_BYTES);
          // The log signs nothing but blocks and statements.
          return context.signer().signDigest(Purpose.BLOCK, digest).toByteArray();
        };
    return new HostContext(
        context.cluster(),
        context.host(),
        context.domain(),
        new Signer(clusterId, signingFunction),
        context.environment());
  }

  /** Returns an edited copy of {@code block} with a valid signature of the same host. */
  public static ByteString forgeBlock(
      TestCluster keys, Block block, BiConsumer<BlockHeader.Builder, BlockContent.Builder> edit) {
    EncodedBlock message = Messages.parseTrusted(EncodedBlock.parser(), block.getEncoding());
    BlockHeader.Builder header = message.getSignedHeader().getHeader().toBuilder();
    BlockContent.Builder content =
        Messages.parseTrusted(BlockContent.parser(), message.getContent()).toBuilder();
    edit.accept(header, content);
    ByteString contentBytes = content.build().toByteString();
    header.setContentDigest(Digests.computeDigest(Purpose.BLOCK_CONTENT, contentBytes));
    EncodedBlock.Builder forged = message.toBuilder().setContent(contentBytes);
    forged.getSignedHeaderBuilder().setHeader(header);
    int host = message.getSignedHeader().getHost();
    return Block.decodeTrusted(forged.build().toByteString())
        .encodeSigned(host, keys.createHostSigner(host));
  }

  /** Like {@link #forgeBlock}, and replaces the parent ids. */
  static ByteString forgeParents(
      TestCluster keys,
      Block block,
      ByteString ids,
      BiConsumer<BlockHeader.Builder, BlockContent.Builder> edit) {
    Block.ParentIds parents = Block.ParentIds.fromIds(ids);
    return forgeBlock(
        keys,
        Block.decodeTrusted(block.encodeCompact()).addParentIds(parents),
        (header, content) -> edit.accept(header, content.setParentsDigest(parents.digest())));
  }

  static ByteString getParentIds(Block block) {
    return Messages.parseTrusted(EncodedBlock.parser(), block.getEncoding()).getParentIds();
  }

  /** Returns {@code block} with the parent ids that its sender has left out. */
  static Block restoreParentIds(LogCluster cluster, int sender, Block block) {
    if (!block.isCompact()) {
      return block;
    }
    Dag dag = cluster.getHost(sender).log.getDag();
    ByteString ids = ByteString.EMPTY;
    for (int domain = 0; domain < dag.getRoster().getDomainCount(); domain++) {
      for (Vertex parent : dag.getRound(block.getParentRound(domain)).getSlot(domain)) {
        ids = ids.concat(parent.block.getKey().id());
      }
    }
    return block.addParentIds(Block.ParentIds.fromIds(ids));
  }

  static ByteString encodeBlocks(List<ByteString> blocks) {
    return ConsensusMessage.newBuilder()
        .setBlocks(BlockList.newBuilder().addAllBlocks(blocks))
        .build()
        .toByteString();
  }

  static ByteString encodeHoldingAnswer(List<BlockReference> references) {
    return ConsensusMessage.newBuilder()
        .setHoldingAnswer(HoldingAnswer.newBuilder().addAllReferences(references))
        .build()
        .toByteString();
  }

  /** Sends no block, and passes each own block for {@code receiverHost} to {@code onBlock}. */
  static LogCluster.Behavior createIntercepting(
      LogCluster cluster, int receiverHost, Consumer<Block> onBlock) {
    return (sender, receiver, channel, message) -> {
      ConsensusMessage parsed = Messages.parseTrusted(ConsensusMessage.parser(), message);
      if (!parsed.hasBlocks() && !parsed.hasAnnouncement() && !parsed.hasRangePage()) {
        cluster.injectMessage(sender, receiver, channel, message);
      }
      parsed.getBlocks().getBlocksList().stream()
          .map(Block::decodeTrusted)
          .filter(block -> receiver == receiverHost && block.getSignedHeader().getHost() == sender)
          .map(block -> restoreParentIds(cluster, sender, block))
          .forEach(onBlock);
    };
  }
}
