package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ChangeReply;
import io.cordon.replica.proto.TransferMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Alters every reply with change blocks, to a consumer or a peer, and is otherwise correct. */
final class ForgeChangesBehavior implements Behavior {
  private enum Forgery {
    CHANGE_RESULT,
    DROP_CHANGE,
    DROP_BLOCK,
    SWAP_BLOCKS,
    REPEAT_BLOCK,
    SEND_ONE_BLOCK,
    SEND_EARLIER_REPLY,
    SEND_RANDOM_BYTES,
    CLAIM_TO_LACK,
    STAY_SILENT
  }

  private final AttackContext attack;
  private List<ByteString> earlierBlocks = List.of();

  ForgeChangesBehavior(AttackContext attack) {
    this.attack = attack;
  }

  @Override
  public void sendToClient(ByteString message, Consumer<ByteString> next) {
    ManagerMessage reply = Messages.parseTrusted(ManagerMessage.parser(), message);
    if (reply.getChangeBlocks().getBlocksCount() == 0) {
      next.accept(message);
    } else {
      forgeReply(reply.getChangeBlocks())
          .ifPresent(
              blocks ->
                  next.accept(reply.toBuilder().setChangeBlocks(blocks).build().toByteString()));
    }
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel != Channel.TRANSFER) {
      next.acceptMessage(host, channel, message);
      return;
    }
    TransferMessage original = Messages.parseTrusted(TransferMessage.parser(), message);
    TransferMessage.Builder altered = original.toBuilder().clearChangeReplies();
    for (ChangeReply reply : original.getChangeRepliesList()) {
      if (reply.getBlocks().getBlocksCount() > 0) {
        forgeReply(reply.getBlocks())
            .ifPresent(blocks -> altered.addChangeReplies(reply.toBuilder().setBlocks(blocks)));
      }
    }
    next.acceptMessage(host, channel, altered.build().toByteString());
  }

  private Optional<ChangeBlocks> forgeReply(ChangeBlocks reply) {
    attack.countAction("replies_altered", 1);
    List<ByteString> blocks = new ArrayList<>(reply.getBlocksList());
    int index = attack.getRandom().nextInt(blocks.size());
    ChangeBlock.Builder block =
        Messages.parseTrusted(ChangeBlock.parser(), blocks.get(index)).toBuilder();
    if (block.getChangesCount() == 0) {
      block.addChangesBuilder();
    }
    switch (Forgery.values()[attack.getRandom().nextInt(Forgery.values().length)]) {
      case CHANGE_RESULT -> {
        block.getChangesBuilder(0).setResult(attack.drawBytes(2));
        replaceAndRelink(blocks, index, block.build());
      }
      case DROP_CHANGE -> replaceAndRelink(blocks, index, block.removeChanges(0).build());
      case DROP_BLOCK -> blocks.remove(index);
      case SWAP_BLOCKS -> Collections.swap(blocks, index, blocks.size() - 1);
      case REPEAT_BLOCK -> blocks.add(index, blocks.get(index));
      case SEND_ONE_BLOCK -> blocks = blocks.subList(0, 1);
      case SEND_EARLIER_REPLY -> blocks = earlierBlocks;
      case SEND_RANDOM_BYTES -> blocks.set(index, attack.drawBytes(100));
      case CLAIM_TO_LACK -> blocks.clear();
      case STAY_SILENT -> {
        return Optional.empty();
      }
    }
    earlierBlocks = reply.getBlocksList();
    return Optional.of(ChangeBlocks.newBuilder().addAllBlocks(blocks).build());
  }

  /** The later blocks name the forged one, so only the reader's trusted digest reveals it. */
  private static void replaceAndRelink(List<ByteString> blocks, int index, ChangeBlock forged) {
    blocks.set(index, forged.toByteString());
    if (index > 0) {
      replaceAndRelink(
          blocks,
          index - 1,
          Messages.parseTrusted(ChangeBlock.parser(), blocks.get(index - 1)).toBuilder()
              .setPreviousDigests(0, ChangeChains.hashBlock(forged))
              .build());
    }
  }
}
