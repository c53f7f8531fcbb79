package io.cordon.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.consensus.Commit;
import io.cordon.consensus.LogApplication;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.ContentExcerpt;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedBlockHeader;
import io.cordon.replica.host.InitialStateSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockEncodingTest {
  /** The payload is canonical, and the suffix is an empty group after it in the block's content. */
  @ParameterizedTest
  @CsvSource({"4, '', true", "4, fb07fc07, false", "3, fb07fc07, true"})
  void onlyThePayloadOfCanonicalContentCountsFromProtocolVersion4(
      int protocolVersion, String suffixHex, boolean counts) {
    Payload.Builder payload = Payload.newBuilder();
    payload.addDrainRequestsBuilder().setHost(1).setDraining(true);

    ByteString digest =
        computeStateDigest(protocolVersion, payload.build().toByteString(), suffixHex);

    assertThat(digest.equals(computeStateDigest(protocolVersion, ByteString.EMPTY, "")))
        .isEqualTo(!counts);
  }

  /** Returns the digest of a standby's state after one block of domain 1. */
  private static ByteString computeStateDigest(
      int protocolVersion, ByteString payload, String suffixHex) {
    TestCluster keys =
        TestCluster.newBuilder().setDomains(4, 1).setProtocolVersion(protocolVersion).build();
    SimulatedCluster cluster = new SimulatedCluster(keys, 1);
    cluster.getNetwork().addFilter((_, _, _, _) -> false);
    List<LogApplication> standbys = new ArrayList<>();
    cluster.startAll(
        context ->
            new Node(
                context,
                _ -> Optional.empty(),
                InitialStateSource.NONE,
                application -> {
                  standbys.add(application);
                  return application;
                }));
    cluster.runForMs(10);
    ByteString content =
        ContentExcerpt.newBuilder()
            .setPayload(payload)
            .build()
            .toByteString()
            .concat(ByteString.fromHex(suffixHex));
    long timeMs = cluster.getScheduler().getWallTimeMs();
    Commit.Block block =
        new Commit.Block(
            1, 1, timeMs, false, payload, SignedBlockHeader.getDefaultInstance(), content);
    standbys.getFirst().applyCommit(new Commit(1, timeMs, false, List.of(block)));
    return standbys.getFirst().createSnapshot().summary().getStateDigest();
  }
}
