package io.cordon.consensus.dag;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.consensus.LogApplication;
import io.cordon.consensus.host.Behaviors;
import io.cordon.consensus.proto.BlockContent;
import io.cordon.consensus.proto.EncodedBlock;
import io.cordon.consensus.proto.StatementAttestation;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.BlockHeader;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

final class BlockTest {
  private final TestBlocks blocks = new TestBlocks(4);
  private final List<Block> firstRound = blocks.createRound(1, _ -> List.of());
  private final Block valid = blocks.createBlock(2, 0, firstRound.subList(0, 3));

  private void checkBlock(ByteString encoding) throws InvalidMessageException {
    Block block = Block.decodeBlock(encoding);
    block.validateStructure(blocks.roster);
    block.verifyAuthenticity(blocks.keys.getIdentity(), blocks.roster);
  }

  private void assertRejected(ByteString encoding, String reason) {
    assertThatThrownBy(() -> checkBlock(encoding))
        .isInstanceOf(InvalidMessageException.class)
        .hasMessageContaining(reason);
  }

  private ByteString editBlock(BiConsumer<BlockHeader.Builder, BlockContent.Builder> edit) {
    return Behaviors.forgeBlock(blocks.keys, valid, edit);
  }

  @Test
  void blockNeedsAQuorumOfParentsInThePreviousRound() throws InvalidMessageException {
    checkBlock(valid.getEncoding());
    assertRejected(blocks.createBlock(2, 0, firstRound.subList(0, 2)).getEncoding(), "expected 3");
    assertRejected(blocks.createBlock(3, 0, firstRound).getEncoding(), "expected 3");
  }

  @Test
  void malformedParentsAreRejected() {
    assertRejected(editBlock((_, content) -> content.addParentAges(0)), "5 parent ages");
    assertRejected(editBlock((_, content) -> content.setParentAges(3, 2)), "invalid age 2");
    assertRejected(editBlock((_, content) -> content.setParentAges(3, -1)), "invalid age -1");
    assertRejected(editBlock((_, content) -> content.setParentAges(3, 1)), "for 4 parents");
  }

  @Test
  void unknownDomainsAndRoundsOutOfRangeAreRejected() {
    assertRejected(editBlock((header, _) -> header.setDomain(4)), "invalid domain 4");
    assertRejected(editBlock((header, _) -> header.setDomain(-1)), "invalid domain -1");
    assertRejected(editBlock((header, _) -> header.setRound(0)), "round 0");
    assertRejected(editBlock((header, _) -> header.setRound(Block.MAX_ROUND + 1)), "round");
  }

  @Test
  void payloadIsAcceptedUpToItsLimit() throws InvalidMessageException {
    ByteString largest = ByteString.copyFrom(new byte[LogApplication.MAX_PAYLOAD_BYTES]);
    checkBlock(editBlock((_, content) -> content.setPayload(largest)));
    ByteString tooLarge = largest.concat(ByteString.copyFrom(new byte[1]));
    assertRejected(editBlock((_, content) -> content.setPayload(tooLarge)), "limits are");
  }

  @Test
  void blockCannotAttestForAnotherDomain() throws InvalidMessageException {
    StatementAttestation.Builder entry =
        StatementAttestation.newBuilder().setStatementDigest(valid.getKey().id());
    entry.getAttestationBuilder().setSignature(valid.getSignedHeader().getSignature());
    checkBlock(editBlock((_, content) -> content.addAttestations(entry)));
    entry.getAttestationBuilder().setHost(1);
    assertRejected(editBlock((_, content) -> content.addAttestations(entry)), "host 1");
  }

  @Test
  void foreignSignersWrongKeysAndReplacedContentAreRejected() {
    assertRejected(valid.encodeSigned(1, blocks.keys.createHostSigner(1)), "not a standby");
    assertRejected(valid.encodeSigned(0, blocks.keys.createHostSigner(1)), "signature");
    EncodedBlock other =
        Messages.parseTrusted(EncodedBlock.parser(), editBlock((_, c) -> c.setTimestampMs(-1)));
    assertRejected(
        other.toBuilder().setSignedHeader(valid.getSignedHeader()).build().toByteString(),
        "does not match");
  }

  @Test
  void relayCannotPadABlockWithUnknownFields() {
    ByteString padding = ByteString.fromHex("7a03000000");
    assertRejected(valid.getEncoding().concat(padding), "canonical");
  }
}
