package io.cordon.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.cordon.protocol.proto.Attestation;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.MerklePath;
import io.cordon.protocol.proto.OperatorChangeOutcome;
import io.cordon.protocol.proto.RequestTags;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedRequest;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class MessageBoundsTest {
  @Test
  void byteStringIsAcceptedUpToItsBound() throws Exception {
    assertAccepted(Attestation.newBuilder().setSignature(createBytes(64)).build());
    assertRejected(
        CommitCertificate.newBuilder()
            .addAttestations(Attestation.newBuilder().setSignature(createBytes(65)))
            .build(),
        "Attestation.signature has 65 bytes, limit 64");
  }

  @Test
  void listIsAcceptedUpToItsBound() throws Exception {
    assertAccepted(
        MerklePath.newBuilder().addAllSiblings(Collections.nCopies(32, createBytes(32))).build());
    assertRejected(
        MerklePath.newBuilder().addAllSiblings(Collections.nCopies(33, ByteString.EMPTY)).build(),
        "MerklePath.siblings has more than 32 elements");
  }

  @Test
  void packedAndUnpackedNumbersShareOneBound() throws Exception {
    ByteString packed =
        RequestTags.newBuilder()
            .addAllHosts(Collections.nCopies(511, 4_000))
            .build()
            .toByteString();
    ByteString unpacked = ByteString.copyFrom(new byte[] {RequestTags.HOSTS_FIELD_NUMBER << 3, 1});

    assertThat(Messages.parseMessage(RequestTags.parser(), packed.concat(unpacked)).getHostsCount())
        .isEqualTo(512);
    assertThatThrownBy(
            () ->
                Messages.parseMessage(
                    RequestTags.parser(), unpacked.concat(packed).concat(unpacked)))
        .hasMessageContaining("RequestTags.hosts has more than 512 elements");
  }

  @Test
  void repeatedOccurrenceOfASubmessageCannotAddUpItsLists() {
    ByteString occurrence =
        HeaderSignature.newBuilder()
            .setPath(
                MerklePath.newBuilder().addAllSiblings(Collections.nCopies(32, ByteString.EMPTY)))
            .build()
            .toByteString();

    assertThatThrownBy(
            () -> Messages.parseMessage(HeaderSignature.parser(), occurrence.concat(occurrence)))
        .hasMessageContaining("HeaderSignature.path has more than 1 elements");
  }

  @Test
  void messageWithinTheBoundsOfItsFieldsCanExceedItsOwn() {
    SignedRequest request = SignedRequest.newBuilder().setSignature(createBytes(40_000)).build();

    assertRejected(
        Batch.newBuilder().addRequests(request).addRequests(request).build(), "limit 65536");
  }

  @Test
  void fieldsOfASubmessageThatIsBoundedAsAWholeAreNotChecked() throws Exception {
    OperatorChangeOutcome.Builder outcome = OperatorChangeOutcome.newBuilder();
    Host.Builder host =
        outcome
            .getChangeBuilder()
            .getChangeBuilder()
            .addActionsBuilder()
            .getAddHostBuilder()
            .getHostBuilder();

    host.setPublicKey(createBytes(60_000));
    assertAccepted(outcome.build());
    host.setPublicKey(createBytes(70_000));
    assertRejected(outcome.build(), "OperatorChangeOutcome.change has");
  }

  @Test
  void unpackedNumbersCountAsObjects() throws Exception {
    // Each element allocates two lists, and has 8 bytes.
    ByteString element =
        ByteString.copyFrom(
            new byte[] {GlobalState.LEARNERS_FIELD_NUMBER << 3 | 2, 6, 8, -128, 1, 16, -128, 1});
    ByteString bytes = ByteString.copyFrom(Collections.nCopies(4_000, element));

    assertThatThrownBy(() -> Messages.parseMessage(GlobalState.parser(), bytes, 5_000))
        .hasMessageContaining("objects");
    assertThat(Messages.parseReleased(GlobalState.parser(), bytes, 5_000).getLearnersCount())
        .isEqualTo(4_000);
  }

  @Test
  void releasedRecordsHaveNoFieldBounds() throws Exception {
    ByteString header =
        ResultHeader.newBuilder().setStateRoot(createBytes(100)).build().toByteString();

    assertThat(Messages.parseReleased(ResultHeader.parser(), header.concat(header)).toByteString())
        .isEqualTo(header);
  }

  private static void assertAccepted(Message message) throws InvalidMessageException {
    assertThat(Messages.parseMessage(message.getParserForType(), message.toByteString()))
        .isEqualTo(message);
  }

  private static void assertRejected(Message message, String expectedError) {
    assertThatThrownBy(
            () -> Messages.parseMessage(message.getParserForType(), message.toByteString()))
        .isInstanceOf(InvalidMessageException.class)
        .hasMessageContaining(expectedError);
  }

  private static ByteString createBytes(int byteCount) {
    return ByteString.copyFrom(new byte[byteCount]);
  }
}
