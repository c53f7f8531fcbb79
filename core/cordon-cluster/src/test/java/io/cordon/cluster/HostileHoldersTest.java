package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Complaint;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One shard with 7 members and 21 learners in 40 domains, of which 13 are hostile. */
class HostileHoldersTest {
  private final LogDriver driver = LogDriver.startGroupWithLearners(40, 2, 7, 21);
  private final List<Member> holders = Views.listHolders(driver.clusterState.getGroup(0));

  /** The hostile domains complain in blocks that are so late that the log finds them silent. */
  @ParameterizedTest
  @CsvSource({"true, 13, true", "true, 14, false", "false, 13, true", "false, 14, false"})
  void complaintsOfSilentDomainsAreNoPartOfTheMajorityOfTheOthers(
      boolean aboutBlocking, int correctCount, boolean staysMember) {
    Member victim = holders.getFirst();
    List<Integer> others =
        IntStream.range(0, 40).filter(domain -> domain != victim.getDomain()).boxed().toList();
    others.subList(0, 13).forEach(domain -> driver.roundLags.put(domain, 100L));
    driver.runFor(10_000);
    Complaint complaint =
        aboutBlocking
            ? Complaint.createAboutBlocking(victim.getReplicaId())
            : new Complaint(victim.getReplicaId(), /* slow= */ true);

    for (int domain : others.subList(0, 13 + correctCount)) {
      driver.getPayload(domain).addComplaintReplicaIds(complaint.encodeComplaint());
    }
    driver.runFor(500);

    assertThat(driver.getMembers(0).contains(victim)).isEqualTo(staysMember);
  }

  @ParameterizedTest
  @CsvSource({"1, 200, 200", "3, 200, 200", "13, 200, 200", "14, 8, 16"})
  void holdersThatReportNoCheckpointThrottleTheShardOnlyIfTheyAreMoreThanF(
      int stallingCount, int minCount, int maxCount) {
    holders
        .subList(0, stallingCount)
        .forEach(holder -> driver.stallingDomains.add(holder.getDomain()));
    IntStream.range(0, 10).forEach(_ -> orderLargeBatches());
    int entryCount = driver.entries.size();

    IntStream.range(0, 20).forEach(_ -> orderLargeBatches());

    assertThat(driver.entries.size() - entryCount).isBetween(minCount, maxCount);
  }

  private void orderLargeBatches() {
    for (int i = 0; i < 10; i++) {
      Batch.Builder large = driver.createBatch(0, holders.getFirst()).toBuilder();
      large.addRequestsBuilder().setSignature(ByteString.copyFrom(new byte[63 << 10]));
      driver.addVotes(large.build(), holders);
    }
    driver.applyCommit();
  }
}
