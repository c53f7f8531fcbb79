package io.cordon.replica;

import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Quota;
import io.cordon.protocol.proto.AuditResult;
import io.cordon.protocol.proto.HeaderReference;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.ReceiptAudit;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.replica.host.ReplicaContext;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Compares the headers of clients' receipts with this host's own. */
final class ReceiptAudits {
  private final ReplicaContext context;
  private final ReplicaSet replicas;

  /** Passes each copy that a header concerns to a handler. */
  private final BiConsumer<SignedHeader, Consumer<Replica>> headerRouter;

  private final long startTimeMs;
  private final long processId;
  private final Quota sampleLimiter = new Quota(/* tokensPerSecond= */ 1024);

  ReceiptAudits(
      ReplicaContext context,
      ReplicaSet replicas,
      BiConsumer<SignedHeader, Consumer<Replica>> headerRouter) {
    this.context = context;
    this.replicas = replicas;
    this.headerRouter = headerRouter;
    startTimeMs = context.getNowMs();
    processId = context.environment.getRandom().nextLong() | 1;
  }

  /** Compares the headers of an untrusted receipt with this host's own. */
  void compareSample(ClientConnection connection, Receipt receipt, long sampleProcessId) {
    List<HeaderSignature> signatures =
        Stream.concat(
                receipt.getSignaturesList().stream(),
                receipt.getEndorsementsList().stream().filter(item -> item.getReplicaId() != 0))
            .toList();
    int signatureCount = signatures.size();
    if (signatureCount > Limits.MAX_DOMAINS
        || !sampleLimiter.tryAcquire(connection.getId(), signatureCount, context.getNowMs())) {
      return;
    }
    for (HeaderSignature signature : signatures) {
      SignedHeader header =
          SignedHeader.newBuilder().setHeader(receipt.getHeader()).setSignature(signature).build();
      boolean mayPrecedeStart = sampleProcessId != processId;
      headerRouter.accept(
          header,
          copy ->
              copy.headerDisputes.reportReceiptHeader(connection.getId(), header, mayPrecedeStart));
    }
  }

  /** Tells a client which of its receipts' headers equal this host's own. */
  void answerAudit(ClientConnection connection, long callId, ReceiptAudit audit)
      throws InvalidMessageException {
    if (audit.getHeadersCount() > Limits.MAX_AUDITED_HEADERS) {
      throw new InvalidMessageException(
          "audit has %d headers, limit %d", audit.getHeadersCount(), Limits.MAX_AUDITED_HEADERS);
    }
    AuditResult.Builder result =
        AuditResult.newBuilder()
            .setProcessId(processId)
            .setEpoch(context.clusterState.getRoster().getEpoch())
            .setLogTimeMs(context.clusterState.getLogTimeMs())
            .setUptimeMs(context.getNowMs() - startTimeMs);
    for (HeaderReference reference : audit.getHeadersList()) {
      if (replicas.getCopies(reference.getShard()).stream()
          .anyMatch(
              copy ->
                  copy.order.findHeader(reference.getHeight()) instanceof ResultHeader own
                      && MessageDigests.hashResultHeader(own)
                          .equals(reference.getHeaderDigest()))) {
        result.addConfirmedDigests(reference.getHeaderDigest());
      } else {
        result.addUnconfirmedDigests(reference.getHeaderDigest());
      }
    }
    connection.send(
        ManagerMessage.newBuilder()
            .setCallId(callId)
            .setAuditResult(result)
            .setBusyPercent(context.load.getBusyPercent())
            .build()
            .toByteString());
  }
}
