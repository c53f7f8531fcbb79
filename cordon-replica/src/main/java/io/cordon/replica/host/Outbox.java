package io.cordon.replica.host;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.cordon.protocol.Bundles;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Bundle;
import io.cordon.protocol.proto.BundledBatch;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ReplicaMessage;
import io.cordon.replica.proto.SessionGrant;
import io.cordon.replica.proto.TransferMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Coalesces the output of one event loop iteration into one frame per peer and channel, and one
 * submission. Concatenated protobuf encodings merge, so a batch is encoded once for all its peers.
 */
public final class Outbox {
  /** A frame is sent early once it reaches this size, which is far below each channel's limit. */
  private static final int FRAME_BYTES = 512 << 10;

  /** A bundle with fewer recipients saves the log no bytes. */
  private static final int MIN_BUNDLE_RECIPIENTS = 4;

  private static final int GRANTS_PER_ITEM = 4_096;

  private record Destination(int host, Channel channel) {}

  private final Environment environment;
  private final ReplicaOutputs outputs;
  private final Map<Destination, ByteString> frames = new LinkedHashMap<>();

  /** The batches in the frame for each host. */
  private final Map<Integer, List<BundledBatch>> batchesByHost = new LinkedHashMap<>();

  private final Map<ByteString, ObjIntConsumer<ByteString>> bundleListeners = new HashMap<>();
  private Payload.@Nullable Builder payload;
  private boolean flushScheduled;

  Outbox(Environment environment, ReplicaOutputs outputs) {
    this.environment = environment;
    this.outputs = outputs;
  }

  /** {@code onBundled} gets the digest of a bundle that has the batch, and the index there. */
  public void sendBatch(
      List<Integer> hosts,
      Batch batch,
      ByteString digest,
      IntFunction<ByteString> tagsByHost,
      ObjIntConsumer<ByteString> onBundled) {
    bundleListeners.put(digest, onBundled);
    BundledBatch description = Bundles.describeBatch(batch, digest);
    ByteString item = ReplicaMessage.newBuilder().addBatches(batch).build().toByteString();
    for (int host : hosts) {
      batchesByHost.computeIfAbsent(host, _ -> new ArrayList<>()).add(description);
      MessageLite tags = ReplicaMessage.newBuilder().addBatchTags(tagsByHost.apply(host)).build();
      appendItem(new Destination(host, Channel.REPLICA), item.concat(tags.toByteString()));
    }
  }

  public void sendHeader(int host, SignedHeader header) {
    MessageLite item = ReplicaMessage.newBuilder().addHeaders(header).build();
    appendItem(new Destination(host, Channel.REPLICA), item.toByteString());
  }

  void sendGrants(List<Integer> hosts, List<SessionGrant> grants) {
    for (List<SessionGrant> part :
        grants.stream().gather(Gatherers.windowFixed(GRANTS_PER_ITEM)).toList()) {
      ByteString item = ReplicaMessage.newBuilder().addAllGrants(part).build().toByteString();
      hosts.forEach(host -> appendItem(new Destination(host, Channel.REPLICA), item));
    }
  }

  void requestGrants(int host) {
    MessageLite item = ReplicaMessage.newBuilder().setRequestsGrants(true).build();
    appendItem(new Destination(host, Channel.REPLICA), item.toByteString());
  }

  void sendProbe(int host, ProbeMessage.Builder items) {
    appendItem(new Destination(host, Channel.PROBE), items.build().toByteString());
  }

  public void sendEndorsement(int host, EndorsementMessage.Builder items) {
    sendEndorsement(host, items.build().toByteString());
  }

  /** {@code message} is an encoded {@link EndorsementMessage}, and is not copied. */
  public void sendEndorsement(int host, ByteString message) {
    appendItem(new Destination(host, Channel.ENDORSEMENT), message);
  }

  public void sendTransfer(int host, TransferMessage.Builder items) {
    appendItem(new Destination(host, Channel.TRANSFER), items.build().toByteString());
  }

  /** Returns this iteration's submission, for the caller to add items to at once. */
  public Payload.Builder getPayload() {
    if (payload == null) {
      payload = Payload.newBuilder();
      scheduleFlush();
    }
    return payload;
  }

  private void appendItem(Destination destination, ByteString item) {
    ByteString frame = frames.merge(destination, item, ByteString::concat);
    if (frame.size() >= FRAME_BYTES) {
      frames.remove(destination);
      if (destination.channel() == Channel.REPLICA) {
        batchesByHost.remove(destination.host());
      }
      environment.getNetwork().send(destination.host(), destination.channel(), frame);
    }
    scheduleFlush();
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      environment.defer(this::flushItems);
    }
  }

  /**
   * Submits a bundle for each list of batches with which several frames start, and marks those
   * frames.
   */
  private void declareBundles() {
    Map<List<BundledBatch>, List<Integer>> hostsByBatches = new LinkedHashMap<>();
    batchesByHost.forEach(
        (host, batches) ->
            hostsByBatches
                .computeIfAbsent(
                    batches.subList(0, Math.min(batches.size(), Limits.MAX_BUNDLE_BATCHES)),
                    _ -> new ArrayList<>())
                .add(host));
    batchesByHost.clear();
    hostsByBatches.forEach(
        (batches, hosts) -> {
          if (batches.size() > 1 && hosts.size() >= MIN_BUNDLE_RECIPIENTS) {
            submitBundle(Bundle.newBuilder().addAllBatches(batches).build());
            ByteString mark =
                ReplicaMessage.newBuilder().setBundleSize(batches.size()).build().toByteString();
            hosts.forEach(host -> appendItem(new Destination(host, Channel.REPLICA), mark));
          }
        });
  }

  private void submitBundle(Bundle bundle) {
    getPayload().addBundles(bundle);
    ByteString bundleDigest = Bundles.hashBundle(bundle);
    for (int index = 0; index < bundle.getBatchesCount(); index++) {
      ObjIntConsumer<ByteString> listener =
          bundleListeners.remove(bundle.getBatches(index).getBatchDigest());
      if (listener != null) {
        listener.accept(bundleDigest, index);
      }
    }
  }

  private void flushItems() {
    declareBundles();
    bundleListeners.clear();
    flushScheduled = false;
    Map<Destination, ByteString> readyFrames = new LinkedHashMap<>(frames);
    frames.clear();
    if (payload != null) {
      Payload readyPayload = payload.build();
      payload = null;
      outputs.submitPayload(readyPayload);
    }
    for (Map.Entry<Destination, ByteString> frame : readyFrames.entrySet()) {
      Destination destination = frame.getKey();
      environment.getNetwork().send(destination.host(), destination.channel(), frame.getValue());
    }
  }
}
