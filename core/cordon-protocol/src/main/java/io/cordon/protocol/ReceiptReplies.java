package io.cordon.protocol;

import io.cordon.protocol.proto.FurtherReceipt;
import io.cordon.protocol.proto.ManagerMessage;
import java.util.function.Consumer;

/** Lets the receipts of one batch share its signatures, which are most of their bytes. */
public final class ReceiptReplies {
  private ReceiptReplies() {}

  /** Adds the receipt of {@code reply} to {@code first}, whose receipt is of the same batch. */
  public static void mergeReply(ManagerMessage.Builder first, ManagerMessage reply) {
    first.addFurtherReceipts(
        FurtherReceipt.newBuilder()
            .setCallId(reply.getCallId())
            .setResult(reply.getReceipt().getResult())
            .setPath(reply.getReceipt().getPath()));
  }

  /**
   * Passes on one whole reply for each call that the untrusted {@code message} answers, up to a
   * full batch.
   */
  public static void splitReplies(ManagerMessage message, Consumer<ManagerMessage> consumer) {
    if (message.getFurtherReceiptsCount() == 0) {
      consumer.accept(message);
      return;
    }
    consumer.accept(message.toBuilder().clearFurtherReceipts().build());
    for (FurtherReceipt further :
        message
            .getFurtherReceiptsList()
            .subList(
                0, Math.min(message.getFurtherReceiptsCount(), Limits.MAX_BATCH_REQUESTS - 1))) {
      consumer.accept(
          ManagerMessage.newBuilder()
              .setCallId(further.getCallId())
              .setReceipt(
                  message.getReceipt().toBuilder()
                      .setResult(further.getResult())
                      .setPath(further.getPath()))
              .build());
    }
  }
}
