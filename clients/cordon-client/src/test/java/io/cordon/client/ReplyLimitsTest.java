package io.cordon.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.StateProof;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class ReplyLimitsTest {
  private final ReplyLimits limits = new ReplyLimits(/* objectCount= */ 300);

  @Test
  void hostileDomainsCannotRaiseTheLimit() {
    for (int attempt = 0; attempt < 100; attempt++) {
      limits.recordExcess(attempt % 13, 30 << 20, /* maxFaulty= */ 13);
    }

    assertThat(limits.isWithinCommonLimit(2 << 20)).isFalse();
  }

  @Test
  void theLargestReplyMayBeAClusterStateButNotSmallObjects() throws InvalidMessageException {
    ByteString state = ByteString.copyFrom(new byte[30 << 20]);
    StateProof.Builder proof = StateProof.newBuilder().setClusterState(state);
    assertThat(parseReply(proof).getStateProof().getClusterState()).isEqualTo(state);

    EpochChange.Builder epoch = EpochChange.newBuilder();
    for (int index = 0; index < 1_000; index++) {
      epoch.getMembershipBuilder().addHostsBuilder();
    }
    proof
        .setClusterState(state.substring(8 << 20))
        .addAllEpochs(Collections.nCopies(3_000, epoch.build()));
    assertThatThrownBy(() -> parseReply(proof)).hasMessageContaining("objects");
  }

  private ManagerMessage parseReply(StateProof.Builder proof) throws InvalidMessageException {
    ByteString bytes = ManagerMessage.newBuilder().setStateProof(proof).build().toByteString();
    return Messages.parseMessage(
        ManagerMessage.parser(), bytes, limits.getObjectLimit(bytes.size()));
  }

  @Test
  void limitFollowsTheSizeThatOneCorrectDomainAnnounces() {
    for (int domain = 0; domain < 13; domain++) {
      limits.recordExcess(domain, 30 << 20, /* maxFaulty= */ 13);
    }
    limits.recordExcess(13, 2 << 20, /* maxFaulty= */ 13);

    assertThat(limits.isWithinCommonLimit(4 << 20)).isTrue();
    assertThat(limits.isWithinCommonLimit(5 << 20)).isFalse();
  }
}
