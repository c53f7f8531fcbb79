package io.cordon.replica.host;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Messages;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.proto.TransferMessage;

/**
 * Reduces a frame for a quarantined host to the fields without request data. The host still gets
 * requests for what it stores, because it can be a write's last correct holder.
 */
final class QuarantineFilter {
  private QuarantineFilter() {}

  static ByteString filterFrame(Channel channel, ByteString frame) {
    return switch (channel) {
      case TRANSFER -> filterTransfer(Messages.parseTrusted(TransferMessage.parser(), frame));
      case ENDORSEMENT ->
          EndorsementMessage.newBuilder()
              .addAllBatchRequests(
                  Messages.parseTrusted(EndorsementMessage.parser(), frame).getBatchRequestsList())
              .build()
              .toByteString();
      default -> ByteString.EMPTY;
    };
  }

  private static ByteString filterTransfer(TransferMessage message) {
    return TransferMessage.newBuilder()
        .addAllHistoryRequests(message.getHistoryRequestsList())
        .addAllEntries(message.getEntriesList())
        .addAllChunkRequests(message.getChunkRequestsList())
        .addAllCandidateReports(message.getCandidateReportsList())
        .addAllChangeRequests(message.getChangeRequestsList())
        .setRequestsChangeStatus(message.getRequestsChangeStatus())
        .addAllChangeStatuses(message.getChangeStatusesList())
        .build()
        .toByteString();
  }
}
