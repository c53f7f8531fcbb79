package io.cordon.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.proto.WrongExecution;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class MessagesTest {
  private static Batch createBatch(int requestCount, int signatureBytes) {
    SignedRequest request =
        SignedRequest.newBuilder()
            .setSignature(ByteString.copyFrom(new byte[signatureBytes]))
            .build();
    return Batch.newBuilder().addAllRequests(Collections.nCopies(requestCount, request)).build();
  }

  @Test
  void nestedObjectsAreAcceptedAtTheLimitAndRejectedAboveIt() throws InvalidMessageException {
    WrongExecution payload = WrongExecution.newBuilder().addBatches(createBatch(50, 1)).build();
    assertThat(Messages.parseMessage(WrongExecution.parser(), payload.toByteString(), 101))
        .isEqualTo(payload);
    assertThatThrownBy(
            () -> Messages.parseMessage(WrongExecution.parser(), payload.toByteString(), 100))
        .hasMessageContaining("more than 100 objects");
  }

  @Test
  void aLargeFrameOfEmptySubmessagesIsRejected() {
    ByteString frame = createBatch(1 << 17, 0).toByteString();
    assertThatThrownBy(() -> Messages.parseMessage(Batch.parser(), frame))
        .hasMessageContaining("limit 65536");
    assertThatThrownBy(() -> Messages.parseReleased(Batch.parser(), frame))
        .hasMessageContaining("objects");
    assertThatThrownBy(() -> Messages.parseAliased(Batch.parser(), frame))
        .hasMessageContaining("objects");
  }

  @Test
  void aLargePackedListIsRejected() {
    Payload payload =
        Payload.newBuilder().addAllResignedReplicaIds(Collections.nCopies(1 << 20, 1L)).build();
    assertThatThrownBy(() -> Messages.parseMessage(Payload.parser(), payload.toByteString()))
        .hasMessageContaining("objects");
  }

  @Test
  void anyNumberOfTheDensestOrderableBatchesDecodes() throws InvalidMessageException {
    assertThat(Batches.isWithinLimits(createBatch(1, 61))).isFalse();
    Batch batch = createBatch(Limits.MAX_BATCH_REQUESTS, 62);
    assertThat(Batches.isWithinLimits(batch)).isTrue();
    WrongExecution evidence =
        WrongExecution.newBuilder().addAllBatches(Collections.nCopies(256, batch)).build();
    assertThat(Messages.parseMessage(WrongExecution.parser(), evidence.toByteString()))
        .isEqualTo(evidence);
  }

  @Test
  void deeplyNestedUnknownGroupsAreRejectedWithoutAStackOverflow() {
    // The larger size is counted before it is parsed. Each byte starts a group with number 15.
    for (int size : new int[] {100_000, 1_000_000}) {
      ByteString bytes = ByteString.copyFromUtf8("{".repeat(size));
      assertThatThrownBy(() -> Messages.parseMessage(Payload.parser(), bytes))
          .isInstanceOf(InvalidMessageException.class);
    }
  }

  @Test
  void equivalentEncodingsAreEncodedAgainAsTheSameBytes() throws InvalidMessageException {
    // Fields out of order, a repeated scalar, a padded varint, an explicit zero, and a submessage
    // in two parts of which one has an unknown field.
    ByteString variant = ByteString.fromHex("1201aa" + "0a0408092002" + "0a0708810018007801");
    ByteString expected = ByteString.fromHex("0a04080120021201aa");
    assertThat(Messages.parseReleased(SignedRequest.parser(), variant).toByteString())
        .isEqualTo(expected);
    assertThat(Messages.parseAliased(SignedRequest.parser(), variant).toByteString())
        .isEqualTo(expected);
  }
}
