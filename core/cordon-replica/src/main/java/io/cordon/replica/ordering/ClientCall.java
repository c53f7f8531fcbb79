package io.cordon.replica.ordering;

import static io.cordon.protocol.crypto.SessionKeys.TAG_BYTES;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Admission;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Refusal;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.RequestTags;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.replica.host.ReplayFilter.RequestState;
import io.cordon.replica.host.ReplicaContext;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client request that this host has received and not yet answered. */
public final class ClientCall {
  /** Why a call is refused. {@code backlogMs} is the delay of a {@link ConnectionBacklog}, or 0. */
  public record Rejection(RefusalReason reason, String detail, int backlogMs) {
    public Rejection(RefusalReason reason, String detail) {
      this(reason, detail, /* backlogMs= */ 0);
    }
  }

  public final ClientConnection connection;
  public final SignedRequest request;
  public final Admission admission;

  /** On the client's clock, or 0. */
  public final long sendTimeMs;

  /** The owner of the object when the call arrived, or -1 if there is no such object. */
  private final int shard;

  private final long callId;
  private final long expiryMs;
  private final boolean acceptsFurtherReceipts;
  private final RequestTags tags;
  private final Consumer<ManagerMessage> replyRecorder;

  /** The digest of the configuration under which the request was found authentic. */
  public @Nullable ByteString authenticConfigDigest;

  /** What the request's batch may purge in addition, because the host is short of disk space. */
  public int extraPurgeUnits;

  /** The request had expired on arrival, or this host had already accepted a copy of it. */
  public boolean repeated;

  /** The proposer's latest estimate of whether the request will execute. */
  RequestState requestState = RequestState.NEW;

  /** The call has counted toward its client's rate limit, which happens once for a request. */
  public boolean charged;

  /** The request has left this host in a batch, so it may execute and cannot be refused. */
  boolean forwarded;

  boolean answered;
  long queuedAtMs;

  private @Nullable CreditWindow window;

  public ClientCall(
      ClientConnection connection,
      ClientMessage message,
      int shard,
      long nowMs,
      Consumer<ManagerMessage> replyRecorder) {
    this.replyRecorder = replyRecorder;
    this.connection = connection;
    this.shard = shard;
    sendTimeMs = message.getSendTimeMs();
    callId = message.getCallId();
    request = message.getRequest();
    admission = message.getAdmission();
    acceptsFurtherReceipts = message.getAcceptsFurtherReceipts();
    expiryMs = message.getTimeoutMs() > 0 ? nowMs + message.getTimeoutMs() : Long.MAX_VALUE;
    RequestTags tags = message.getTags();
    boolean wellFormed =
        tags.getHostsCount() <= Limits.MAX_DOMAINS
            && tags.getTags().size() == tags.getHostsCount() * TAG_BYTES;
    this.tags = wellFormed ? tags : RequestTags.getDefaultInstance();
  }

  /** Returns the tag of each of {@code calls} for {@code host}, or nothing if none has one. */
  static ByteString collectTags(List<ClientCall> calls, int host) {
    byte[] collected = new byte[calls.size() * TAG_BYTES];
    boolean found = false;
    for (int i = 0; i < calls.size(); i++) {
      found |= calls.get(i).copyTag(host, collected, i * TAG_BYTES);
    }
    return found ? UnsafeByteOperations.unsafeWrap(collected) : ByteString.EMPTY;
  }

  public int getClient() {
    return request.getRequest().getClient();
  }

  public int getShard() {
    return shard;
  }

  /** Returns whether the client has stopped waiting, or the request can no longer execute. */
  boolean isExpired(ReplicaContext context) {
    return context.getNowMs() >= expiryMs
        || request.getRequest().getDeadlineMs() <= context.clusterState.getLogTimeMs();
  }

  /** A credit stands for one request of up to 1 KiB. */
  int getCredits() {
    return 1 + (request.getSerializedSize() >> 10);
  }

  /** Holds credits of {@code newWindow} until the reply. */
  void acquireCredits(CreditWindow newWindow) {
    window = newWindow;
    newWindow.acquireCredits(this);
  }

  /** Returns the call's credits before its reply. */
  void releaseCredits() {
    if (window != null) {
      window.releaseCredits(this);
      window = null;
    }
  }

  void sendReceipt(Receipt.Builder receipt, ReceiptSender sender) {
    sendReply(
        ManagerMessage.newBuilder().setReceipt(receipt),
        acceptsFurtherReceipts
            ? message -> sender.addReply(connection, message)
            : this::sendMessage);
  }

  /** Refuses the call, unless it was forwarded: then it may still execute. */
  public void sendRefusal(Rejection rejection) {
    if (forwarded) {
      sendUnknownOutcome();
    } else {
      sendReply(
          ManagerMessage.newBuilder()
              .setRefusal(
                  Refusal.newBuilder()
                      .setReason(rejection.reason())
                      .setDetail(rejection.detail())
                      .setBacklogMs(rejection.backlogMs())));
    }
  }

  void sendUnknownOutcome() {
    sendReply(ManagerMessage.newBuilder().setOutcomeUnknown(true));
  }

  private boolean copyTag(int host, byte[] target, int offset) {
    for (int i = 0; i < tags.getHostsCount(); i++) {
      if (tags.getHosts(i) == host) {
        tags.getTags().substring(i * TAG_BYTES, (i + 1) * TAG_BYTES).copyTo(target, offset);
        return true;
      }
    }
    return false;
  }

  private void sendReply(ManagerMessage.Builder reply) {
    sendReply(reply, this::sendMessage);
  }

  private void sendReply(ManagerMessage.Builder reply, Consumer<ManagerMessage> sender) {
    if (answered) {
      return;
    }
    answered = true;
    if (window != null && reply.hasReceipt()) {
      window.recordReceipt(this);
    } else {
      releaseCredits();
    }
    ManagerMessage message = reply.setCallId(callId).build();
    replyRecorder.accept(message);
    sender.accept(message);
  }

  private void sendMessage(ManagerMessage message) {
    connection.send(message.toByteString());
  }
}
