package io.cordon.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Bundles;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageBounds;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Bundle;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ReplicaMessage;
import io.cordon.replica.proto.SessionGrant;
import io.cordon.replica.proto.TransferMessage;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One iteration of host 0 has more items for host 1 than a frame may hold. */
class OutboxTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(TestCluster.newBuilder().setDomains(7, 1).build(), 1);
  private final List<ByteString> frames = new ArrayList<>();
  private final List<Bundle> bundles = new ArrayList<>();
  private Outbox outbox;

  @BeforeEach
  void createOutbox() {
    ReplicaOutputs outputs =
        (ReplicaOutputs)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReplicaOutputs.class},
                (_, _, arguments) -> bundles.addAll(((Payload) arguments[0]).getBundlesList()));
    outbox = new Outbox(cluster.getHost(0).startProcess().environment(), outputs, _ -> false);
    cluster.getNetwork().addFilter((_, receiver, _, frame) -> receiver == 1 && frames.add(frame));
  }

  @Test
  void everyListOfTheTransferChannelIsSplitAtItsBound() throws Exception {
    checkEveryList(
        TransferMessage.getDefaultInstance(),
        item -> outbox.sendTransfer(1, (TransferMessage.Builder) item));
  }

  @Test
  void everyListOfTheProbeChannelIsSplitAtItsBound() throws Exception {
    checkEveryList(
        ProbeMessage.getDefaultInstance(),
        item -> outbox.sendProbe(1, (ProbeMessage.Builder) item));
  }

  @Test
  void everyListOfTheEndorsementChannelIsSplitAtItsBound() throws Exception {
    checkEveryList(
        EndorsementMessage.getDefaultInstance(),
        item -> outbox.sendEndorsement(1, (EndorsementMessage.Builder) item));
  }

  @Test
  void headersAndGrantsAreSplitAtTheirBounds() throws Exception {
    for (int index = 0; index < 3_000; index++) {
      outbox.sendHeader(1, SignedHeader.getDefaultInstance());
    }
    outbox.sendGrants(List.of(1), Collections.nCopies(10_000, SessionGrant.getDefaultInstance()));

    ReplicaMessage received = (ReplicaMessage) receiveFrames(ReplicaMessage.getDefaultInstance());

    assertThat(received.getHeadersCount()).isEqualTo(3_000);
    assertThat(received.getGrantsCount()).isEqualTo(10_000);
  }

  @Test
  void bundleNamesTheFirstBatchesOfTheFrameAfterASplit() throws Exception {
    int maxCount =
        MessageBounds.getMaxCount(
            ReplicaMessage.getDescriptor(), ReplicaMessage.BATCHES_FIELD_NUMBER);
    for (int shard = 0; shard < maxCount + 3; shard++) {
      Batch batch = Batch.newBuilder().setShard(shard).build();
      outbox.sendBatch(
          List.of(1, 2, 3, 4),
          batch,
          MessageDigests.hashBatch(batch),
          _ -> ByteString.EMPTY,
          (_, _) -> {});
    }
    cluster.runForMs(1);

    assertThat(frames).hasSize(2);
    assertThat(
            Messages.parseMessage(ReplicaMessage.parser(), frames.getFirst()).getBatchTagsCount())
        .isEqualTo(maxCount);
    ReplicaMessage last = Messages.parseMessage(ReplicaMessage.parser(), frames.getLast());
    assertThat(last.getBundleSize()).isEqualTo(3);
    assertThat(bundles.getFirst().getBatchesList())
        .isEqualTo(
            last.getBatchesList().stream()
                .map(batch -> Bundles.describeBatch(batch, MessageDigests.hashBatch(batch)))
                .toList());
  }

  private void checkEveryList(Message prototype, Consumer<Message.Builder> sender)
      throws InvalidMessageException {
    for (FieldDescriptor field : prototype.getDescriptorForType().getFields()) {
      if (field.isRepeated()) {
        int elementCount = 2 * MessageBounds.getMaxCount(field) + 1;
        for (int index = 0; index < elementCount; index++) {
          Message.Builder item = prototype.newBuilderForType();
          sender.accept(item.addRepeatedField(field, createElement(item, field)));
        }

        assertThat(receiveFrames(prototype).getRepeatedFieldCount(field)).isEqualTo(elementCount);
        assertThat(frames).as(field.getName()).hasSize(3);
        frames.clear();
      }
    }
  }

  private static Object createElement(Message.Builder parent, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case MESSAGE -> parent.newBuilderForField(field).build();
      case INT -> 1;
      case LONG -> (Object) 1L;
      default -> ByteString.EMPTY;
    };
  }

  private Message receiveFrames(Message prototype) throws InvalidMessageException {
    cluster.runForMs(1);
    Message.Builder received = prototype.newBuilderForType();
    for (ByteString frame : frames) {
      received.mergeFrom(Messages.parseMessage(prototype.getParserForType(), frame));
    }
    return received.build();
  }
}
