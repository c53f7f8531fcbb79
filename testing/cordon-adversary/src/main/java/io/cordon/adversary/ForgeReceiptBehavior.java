package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.View;
import java.util.function.Consumer;

/**
 * Gives one client one wrong receipt of a captured group, and is otherwise correct: no peer and no
 * block shows the lie.
 */
public final class ForgeReceiptBehavior implements Behavior {
  /** What is wrong in the header besides its results root. */
  public enum Forgery {
    RESULT_ONLY,
    PREVIOUS_ROOT,
    ORDER_HASH,
    UNORDERED_HEIGHT
  }

  /** Lets the compromised hosts catch up first. */
  private static final long DELAY_MS = 3_000;

  private final AttackContext attack;
  private boolean forged;

  ForgeReceiptBehavior(AttackContext attack) {
    this.attack = attack;
  }

  public static Forgery selectForgery(Genesis genesis, int shard) {
    return Forgery.values()[
        Math.floorMod(shard + genesis.getSeed().byteAt(0), Forgery.values().length)];
  }

  @Override
  public void sendToClient(ByteString message, Consumer<ByteString> next) {
    ManagerMessage reply = Messages.parseTrusted(ManagerMessage.parser(), message);
    attack.countAction("replies_inspected", 1);
    if (forged
        || !reply.hasReceipt()
        || attack.getView().getLogTimeMs() < attack.coalition().getStartTimeMs() + DELAY_MS
        || !isCaptured(reply.getReceipt().getHeader())) {
      next.accept(message);
      return;
    }
    forged = true;
    Receipt.Builder receipt = reply.getReceipt().toBuilder();
    ResultHeader.Builder header = receipt.getHeaderBuilder();
    switch (selectForgery(attack.host().cluster().getGenesis(), header.getShard())) {
      case PREVIOUS_ROOT -> header.setPreviousStateRoot(attack.drawBytes(Digests.DIGEST_BYTES));
      case ORDER_HASH -> header.setOrderHash(attack.drawBytes(Digests.DIGEST_BYTES));
      case UNORDERED_HEIGHT -> header.setHeight(Long.MAX_VALUE);
      case RESULT_ONLY -> {}
    }
    next.accept(
        reply.toBuilder()
            .setReceipt(new ReceiptForger(attack).forgeReceipt(receipt.build()))
            .build()
            .toByteString());
  }

  private boolean isCaptured(ResultHeader header) {
    View view = attack.getView().getGroup(header.getShard()).getView();
    return view.getNumber() == header.getView()
        && view.getMembersCount() - attack.listCorrectMembers(header.getShard()).size()
            >= Views.getQuorum(view);
  }
}
