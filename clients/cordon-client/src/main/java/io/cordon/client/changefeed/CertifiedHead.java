package io.cordon.client.changefeed;

import io.cordon.client.ReceiptRecords;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ChangeHead;
import io.cordon.protocol.proto.ReceiptRecord;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.VerifiableRecord;

/** The end of an object's chain according to a receipt. It commits to every earlier change. */
public record CertifiedHead(int object, ObjectCursor cursor, long lastChangeTimeMs) {
  /**
   * Verifies a record of {@link ChangeRange#headReceipt} offline, as {@code cordon verify} does.
   */
  public static CertifiedHead verifyRecord(ClusterIdentity cluster, VerifiableRecord record)
      throws InvalidMessageException {
    ReceiptRecords.verifyRecord(cluster, record);
    ReceiptRecord content = record.getReceipt();
    Request request = content.getRequest().getRequest();
    if (!request.getReadsChangeHead()) {
      throw new InvalidMessageException("the receipt's request does not set reads_change_head");
    }
    return decodeResult(request.getObject(), content.getReceipt().getResult());
  }

  /** {@code result} is that of a verified receipt for a read of the head. */
  static CertifiedHead decodeResult(int object, Result result) {
    ChangeHead head = Messages.parseTrusted(ChangeHead.parser(), result.getPayload());
    // The head precedes the changes of the request's own batch.
    return new CertifiedHead(
        object,
        new ObjectCursor(head.getSequence(), head.getDigests(0), result.getLogTimeMs() - 1),
        head.getLogTimesMs(0));
  }
}
