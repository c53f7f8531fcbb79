package io.cordon.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.client.changefeed.ObjectCursor;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.EncodedBlock;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeHead;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.HeadAttestation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Four domains of two hosts, so that f is 1. */
class ArchiveTailTest {
  private final TestCluster cluster = TestCluster.newBuilder().setDomains(4, 2).build();
  private final ChangeHead origin =
      ChangeChains.createOrigin(ByteString.EMPTY, 0, ByteString.EMPTY);
  private final List<ChangeBlock> blocks = new ArrayList<>();
  private final List<Integer> firstDomainHosts = cluster.getRoster().getActiveHosts(0);
  private final int firstHost = firstDomainHosts.getFirst();
  private final int otherHost = cluster.getRoster().getActiveHosts(1).getFirst();

  @BeforeEach
  void createBlocks() {
    ChangeHead head = origin;
    for (int height = 1; height <= 3; height++) {
      blocks.add(ChangeChains.startBlock(head, height).setHeight(height).build());
      head = ChangeChains.appendBlock(head, new EncodedBlock(blocks.getLast()));
    }
  }

  @Test
  void twoDomainsProveATail() throws InvalidMessageException {
    assertThat(verifyTail(blocks, signHead(firstHost, 2), signHead(otherHost, 2)))
        .isEqualTo(blocks);
  }

  @Test
  void oneDomainProvesNoTailWithAllItsHostsOrAnotherHostsName() {
    assertThatThrownBy(
            () ->
                verifyTail(
                    blocks,
                    signHead(firstHost, 2),
                    signHead(firstDomainHosts.getLast(), 2),
                    signHead(firstHost, 2).toBuilder().setHost(otherHost).build(),
                    signHead(firstHost, 2).toBuilder().setHost(-1).build(),
                    signHead(otherHost, 1)))
        .hasMessageContaining("fewer than 2 current domains");
  }

  @Test
  void anAlteredOrInsertedBlockIsRefused() {
    HeadAttestation[] attestations = {signHead(firstHost, 2), signHead(otherHost, 2)};
    ChangeBlock altered = blocks.get(1).toBuilder().setHorizonMs(1).build();

    assertThatThrownBy(
            () -> verifyTail(List.of(blocks.get(0), altered, blocks.get(2)), attestations))
        .hasMessageContaining("block 3 does not continue");
    assertThatThrownBy(
            () ->
                verifyTail(
                    List.of(blocks.get(0), altered, blocks.get(1), blocks.get(2)), attestations))
        .hasMessageContaining("block 2 does not continue");
  }

  private List<ChangeBlock> verifyTail(List<ChangeBlock> tail, HeadAttestation... attestations)
      throws InvalidMessageException {
    return new ArchiveTail(List.of(attestations), tail)
        .verifyBlocks(cluster.getIdentity(), cluster.getRoster(), 0, ObjectCursor.fromHead(origin));
  }

  private HeadAttestation signHead(int host, int blockIndex) {
    ChangeBlock block = blocks.get(blockIndex);
    ChangePath head =
        ChangePath.newBuilder()
            .setSequence(block.getSequence())
            .setDigest(ChangeChains.hashBlock(block))
            .build();
    return HeadAttestation.newBuilder()
        .setHost(host)
        .setHead(head)
        .setSignature(
            cluster
                .createHostSigner(host)
                .signDigest(Purpose.CHANGE_HEAD, Digests.computeDigest(Purpose.CHANGE_HEAD, head)))
        .build();
  }
}
