package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cluster.proto.GroupRecord;
import io.cordon.cluster.state.VoteTallies;
import io.cordon.protocol.proto.Vote;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class VoteTalliesGrowthTest {
  @Test
  void highDomainIndexesKeepEarlierVotesAndSurviveASnapshot() {
    VoteTallies tallies = new VoteTallies(GroupRecord.getDefaultInstance());
    VoteTallies.Key key =
        new VoteTallies.Key(Vote.newBuilder().setBatchDigest(LogDriver.createDigest(1)).build());
    tallies.addLearnerProposer(key, 70, /* commitIndex= */ 5);
    for (int domain : new int[] {3, 127, 128, 400}) {
      BitSet voter = new BitSet();
      voter.set(domain);
      tallies.addStorageVotes(key, voter);
    }
    tallies.addLearnerProposer(key, 500, /* commitIndex= */ 6);
    GroupRecord.Builder record = GroupRecord.newBuilder();
    tallies.addToRecord(record);

    VoteTallies restored = new VoteTallies(record.build());
    assertThat(restored.collectStorageDomains(key).stream()).containsExactly(3, 127, 128, 400);
    restored.removeStorageVotes(500);
    assertThat(restored.findTally(key)).isNotNull();
    restored.removeStorageVotes(70);
    assertThat(restored.getTallyCount()).isZero();
  }
}
