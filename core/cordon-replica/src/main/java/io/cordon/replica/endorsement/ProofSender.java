package io.cordon.replica.endorsement;

import com.google.protobuf.ByteString;
import io.cordon.replica.host.ProofShare;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.proto.ShardHeight;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends one copy's requests and proofs to its endorsers. A request brings its proof if that is
 * recorded and the endorser's window is open. Otherwise the endorser fetches it, so one that stalls
 * gets no further proof.
 */
final class ProofSender {
  /** One transfer ends with the proof that reaches this size. The endorser then asks for more. */
  static final int MAX_TRANSFER_BYTES = 1 << 20;

  /** An endorser can fetch the proof of a height again only after this interval. */
  private static final long RESEND_INTERVAL_MS = 1_000;

  private static final int MAX_UNACKNOWLEDGED_HEIGHTS = 256;

  private static final class Peer {
    /** The endorser is assumed to have executed every height from this one on. */
    long baseHeight;

    long requestedHeight;
    long fetchedHeight;
    long fetchedAtMs;

    /** A repeat reuses these bytes, which the transport may still hold. */
    @Nullable SentProof firstUnanswered;

    /** Where each unacknowledged proof ends in the endorser's window. */
    final TreeMap<Long, Long> endOffsetsByHeight = new TreeMap<>();

    /** The last fetch got only {@link #firstUnanswered}. */
    boolean awaitsRepeat;

    Peer(long baseHeight) {
      this.baseHeight = baseHeight;
    }

    /** Earlier heights go first, because nobody can endorse them once later ones have settled. */
    boolean mayFetch(long height, long nowMs) {
      return (awaitsRepeat ? height == fetchedHeight + 1 : height > fetchedHeight)
          || nowMs - fetchedAtMs >= RESEND_INTERVAL_MS;
    }
  }

  private record SentProof(long height, long baseHeight, ByteString message) {}

  private record Transfer(int host, Peer peer, long firstHeight, long lastHeight) {}

  private final ReplicaContext context;
  private final int shard;
  private final ProofSource source;
  private final EndorserSelector selector;
  private final Map<Integer, Peer> peersByHost = new TreeMap<>();
  private final Map<Integer, Transfer> waitingTransfersByHost = new TreeMap<>();
  private boolean replaying;
  private boolean stopped;

  ProofSender(ReplicaContext context, int shard, ProofSource source, EndorserSelector selector) {
    this.selector = selector;
    this.context = context;
    this.shard = shard;
    this.source = source;
  }

  /** Asks {@code host} for the first time to endorse {@code height}. */
  void sendProofAndRequest(int host, long height) {
    source.extendRecording();
    if (context.proofWindows.isOpen(host)) {
      sendProof(host, getPeer(host, height), height);
    }
    sendRequest(host, height);
  }

  void sendRequest(int host, long height) {
    Peer peer = getPeer(host, height);
    peer.requestedHeight = Math.max(peer.requestedHeight, height);
    ShardHeight.Builder request = ShardHeight.newBuilder().setShard(shard).setHeight(height);
    sendMessage(host, EndorsementMessage.newBuilder().addRequests(request).build().toByteString());
  }

  /** Records that {@code host} has received the proofs up to {@code height}, or has lost them. */
  void recordAnswer(int host, long height) {
    if (peersByHost.get(host) instanceof Peer peer) {
      Map<Long, Long> answered = peer.endOffsetsByHeight.headMap(height, /* inclusive= */ true);
      answered.values().forEach(offset -> context.proofWindows.recordAcknowledged(host, offset));
      answered.clear();
      if (peer.firstUnanswered != null && peer.firstUnanswered.height() <= height) {
        peer.firstUnanswered = null;
      }
    }
  }

  /**
   * Answers an endorser that has executed the heights from {@code baseHeight} up to, and excluding,
   * {@code firstHeight}.
   */
  void sendMissingProofs(int host, long baseHeight, long firstHeight, long lastHeight) {
    long nowMs = context.getNowMs();
    if (peersByHost.get(host) instanceof Peer peer
        && firstHeight <= peer.requestedHeight
        && peer.mayFetch(firstHeight, nowMs)) {
      peer.baseHeight = baseHeight;
      peer.fetchedAtMs = nowMs;
      peer.fetchedHeight = firstHeight;
      peer.awaitsRepeat = false;
      if (peer.firstUnanswered instanceof SentProof sent
          && sent.height() == firstHeight
          && sent.baseHeight() >= baseHeight) {
        context.metrics.proofBytes.accept(sent.message().size());
        sendMessage(host, sent.message());
        peer.awaitsRepeat = true;
        return;
      }
      recordAnswer(host, firstHeight);
      waitingTransfersByHost.put(
          host,
          new Transfer(
              host, peer, firstHeight, Math.clamp(lastHeight, firstHeight, peer.requestedHeight)));
      advanceTransfers();
    }
  }

  /** A late callback must not start a replay: the batches may be deleted. */
  void stopProofs() {
    stopped = true;
  }

  private void advanceTransfers() {
    List<Transfer> transfers =
        waitingTransfersByHost.values().stream()
            .sorted(Comparator.comparingLong(transfer -> transfer.peer().fetchedAtMs))
            .toList();
    for (Transfer transfer : transfers) {
      if (source.hasProof(transfer.firstHeight())) {
        waitingTransfersByHost.remove(transfer.host());
        sendTransfer(transfer);
      } else if (!replaying && !stopped) {
        replaying =
            source.tryStartReplay(
                transfer.firstHeight(),
                transfer.lastHeight(),
                batchKib ->
                    selector.runWithinShare(
                        ProofShare.getReplayCostUs(batchKib), () -> finishReplay(transfer)));
        if (!replaying) {
          waitingTransfersByHost.remove(transfer.host());
        }
      }
    }
  }

  private void finishReplay(Transfer transfer) {
    replaying = false;
    if (!source.hasProof(transfer.firstHeight())) {
      waitingTransfersByHost
          .values()
          .removeIf(other -> other.firstHeight() == transfer.firstHeight());
    }
    advanceTransfers();
  }

  /** The first proof needs no window, so that no shard waits for another's answers. */
  private void sendTransfer(Transfer transfer) {
    long height = transfer.firstHeight();
    long byteCount = 0;
    do {
      byteCount += sendProof(transfer.host(), transfer.peer(), height);
      transfer.peer().fetchedHeight = height++;
    } while (height <= transfer.lastHeight()
        && byteCount < MAX_TRANSFER_BYTES
        && source.hasProof(height)
        && context.proofWindows.isOpen(transfer.host()));
  }

  /** Returns the size of the proof, or 0 if it is not available. */
  private long sendProof(int host, Peer peer, long height) {
    if (!(source.findMessage(height, peer.baseHeight) instanceof ByteString message)) {
      return 0;
    }
    context.metrics.proofBytes.accept(message.size());
    peer.endOffsetsByHeight.put(height, context.proofWindows.recordSent(host, message.size()));
    if (peer.endOffsetsByHeight.size() > MAX_UNACKNOWLEDGED_HEIGHTS) {
      peer.endOffsetsByHeight.pollFirstEntry();
    }
    if (peer.firstUnanswered == null || height < peer.firstUnanswered.height()) {
      peer.firstUnanswered = new SentProof(height, Math.min(height, peer.baseHeight), message);
    }
    sendMessage(host, message);
    return message.size();
  }

  private void sendMessage(int host, ByteString message) {
    selector.runWithinShare(
        ProofShare.getSendCostUs(message.size()),
        () ->
            context.endorsementTasks.addTask(() -> context.outbox.sendEndorsement(host, message)));
  }

  private Peer getPeer(int host, long height) {
    return peersByHost.computeIfAbsent(host, _ -> new Peer(height));
  }
}
