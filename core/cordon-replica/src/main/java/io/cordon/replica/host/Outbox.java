package io.cordon.replica.host;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.cordon.protocol.Bundles;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageBounds;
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
import io.cordon.replica.proto.SignerQuery;
import io.cordon.replica.proto.TransferMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Coalesces the output of one event loop iteration into one frame per peer and channel, and one
 * submission. Concatenated protobuf encodings merge, so a batch is encoded once for all its peers.
 * A frame ends before the item that would exceed a bound of its schema.
 */
public final class Outbox {
  /** A frame is sent early once it reaches this size, which is far below each channel's limit. */
  private static final int FRAME_BYTES = 512 << 10;

  /** A bundle with fewer recipients saves the log no bytes. */
  private static final int MIN_BUNDLE_RECIPIENTS = 4;

  private static final int GRANTS_PER_ITEM = 4_096;

  private static final Map<Channel, MessageBounds> BOUNDS_BY_CHANNEL =
      Map.of(
          Channel.REPLICA, MessageBounds.getBounds(ReplicaMessage.getDescriptor()),
          Channel.TRANSFER, MessageBounds.getBounds(TransferMessage.getDescriptor()),
          Channel.PROBE, MessageBounds.getBounds(ProbeMessage.getDescriptor()),
          Channel.ENDORSEMENT, MessageBounds.getBounds(EndorsementMessage.getDescriptor()));

  private record Destination(int host, Channel channel) {}

  /** The items for one destination, and the number of elements of each field. */
  private static final class Frame {
    final int[] elementCounts;
    ByteString encoding = ByteString.EMPTY;

    Frame(int fieldCount) {
      elementCounts = new int[fieldCount];
    }
  }

  private final Environment environment;
  private final ReplicaOutputs outputs;
  private final IntPredicate quarantinedHosts;
  private final Map<Destination, Frame> frames = new LinkedHashMap<>();

  /** The batches in the frame for each host. */
  private final Map<Integer, List<BundledBatch>> batchesByHost = new LinkedHashMap<>();

  private final Map<ByteString, ObjIntConsumer<ByteString>> bundleListeners = new HashMap<>();
  private Payload.@Nullable Builder payload;
  private boolean flushScheduled;

  Outbox(Environment environment, ReplicaOutputs outputs, IntPredicate quarantinedHosts) {
    this.quarantinedHosts = quarantinedHosts;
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
    // Both lists have one bound, and an item adds one element to each.
    int[] elementCounts = getBounds(Channel.REPLICA).countElements(item);
    for (int host : hosts) {
      Destination destination = new Destination(host, Channel.REPLICA);
      Frame frame = reserveElements(destination, elementCounts);
      batchesByHost.computeIfAbsent(host, _ -> new ArrayList<>()).add(description);
      MessageLite tags = ReplicaMessage.newBuilder().addBatchTags(tagsByHost.apply(host)).build();
      appendEncoding(destination, frame, item.concat(tags.toByteString()));
    }
  }

  public void sendHeader(int host, SignedHeader header) {
    MessageLite item = ReplicaMessage.newBuilder().addHeaders(header).build();
    appendItem(new Destination(host, Channel.REPLICA), item.toByteString());
  }

  public void sendSignerQuery(List<Integer> hosts, SignerQuery.Builder query) {
    ByteString item = ReplicaMessage.newBuilder().addSignerQueries(query).build().toByteString();
    hosts.forEach(host -> appendItem(new Destination(host, Channel.REPLICA), item));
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
    int[] elementCounts = getBounds(destination.channel()).countElements(item);
    appendEncoding(destination, reserveElements(destination, elementCounts), item);
  }

  /** Returns the frame for the next item, after sending one that cannot take the item. */
  private Frame reserveElements(Destination destination, int[] elementCounts) {
    if (frames.get(destination) instanceof Frame open
        && !getBounds(destination.channel()).canMerge(open.elementCounts, elementCounts)) {
      sendEarly(destination, open);
    }
    Frame frame = frames.computeIfAbsent(destination, _ -> new Frame(elementCounts.length));
    for (int index = 0; index < elementCounts.length; index++) {
      frame.elementCounts[index] += elementCounts[index];
    }
    return frame;
  }

  private void appendEncoding(Destination destination, Frame frame, ByteString item) {
    frame.encoding = frame.encoding.concat(item);
    if (frame.encoding.size() >= FRAME_BYTES) {
      sendEarly(destination, frame);
    }
    scheduleFlush();
  }

  private void sendEarly(Destination destination, Frame frame) {
    frames.remove(destination);
    if (destination.channel() == Channel.REPLICA) {
      batchesByHost.remove(destination.host());
    }
    sendFrame(destination, frame);
  }

  private void sendFrame(Destination destination, Frame frame) {
    ByteString encoding =
        quarantinedHosts.test(destination.host())
            ? QuarantineFilter.filterFrame(destination.channel(), frame.encoding)
            : frame.encoding;
    if (!encoding.isEmpty()) {
      environment.getNetwork().send(destination.host(), destination.channel(), encoding);
    }
  }

  private static MessageBounds getBounds(Channel channel) {
    return Objects.requireNonNull(BOUNDS_BY_CHANNEL.get(channel));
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

  /** Sends the items now, before the end of the iteration. */
  public void flushItems() {
    declareBundles();
    bundleListeners.clear();
    flushScheduled = false;
    Map<Destination, Frame> readyFrames = new LinkedHashMap<>(frames);
    frames.clear();
    if (payload != null) {
      Payload readyPayload = payload.build();
      payload = null;
      outputs.submitPayload(readyPayload);
    }
    readyFrames.forEach(this::sendFrame);
  }
}
