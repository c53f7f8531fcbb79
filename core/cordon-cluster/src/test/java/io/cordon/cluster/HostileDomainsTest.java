package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four of thirteen domains send random items and random bytes while the others work normally. */
class HostileDomainsTest {
  private static final int SHARD_COUNT = 6;
  private static final int HOSTILE_DOMAIN_COUNT = 4;

  private final LogDriver driver =
      new LogDriver(
          TestCluster.newBuilder().setDomains(13, 2).setObjects(SHARD_COUNT, 7).setCapacity(4));
  private Random random;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void noCorrectHostIsSanctionedAndEveryGroupRecovers(long seed) {
    random = new Random(seed);
    for (int step = 0; step < 1_000; step++) {
      for (int domain = 0; domain < HOSTILE_DOMAIN_COUNT; domain++) {
        submitHostileItems(domain);
      }
      int shard = random.nextInt(SHARD_COUNT);
      driver.orderBatch(shard);
      assertThat(driver.getPurgatoryHosts()).allMatch(host -> host < 2 * HOSTILE_DOMAIN_COUNT);
    }
    assertThat(driver.getRemovalCauses()).contains(Cause.CAUSE_RESIGNED, Cause.CAUSE_DISPLACED);
    assertThat(driver.clusterState.getRoster().getEpoch()).isZero();
    IntStream.range(0, HOSTILE_DOMAIN_COUNT).forEach(driver.silentDomains::add);
    driver.runUntil(
        () ->
            IntStream.range(0, SHARD_COUNT)
                .allMatch(
                    shard ->
                        driver.getMemberDomains(shard).stream()
                                .filter(domain -> domain >= HOSTILE_DOMAIN_COUNT)
                                .count()
                            == 7),
        30_000);
  }

  private void submitHostileItems(int domain) {
    int shard = random.nextInt(SHARD_COUNT);
    Member own =
        driver.getMembers(shard).stream()
            .filter(member -> member.getDomain() == domain)
            .findFirst()
            .orElseGet(() -> pickReplica(shard));
    long height =
        random.nextInt(8) == 0
            ? random.nextLong()
            : driver.clusterState.getHead(shard).getHeight() + 1 - random.nextInt(6);
    Payload.Builder payload = driver.getPayload(domain);
    payload
        .addComplaintReplicaIds(pickReplica(shard).getReplicaId())
        .addMissingBatchesBuilder()
        .setReplicaId(own.getReplicaId())
        .setHeight(height);
    switch (random.nextInt(150)) {
      case 0, 1, 2, 3 -> payload.addResignedReplicaIds(pickReplica(shard).getReplicaId());
      case 4 ->
          payload
              .addHostReportsBuilder()
              .setHost(random.nextInt(-2, 30))
              .setDown(random.nextBoolean());
      case 5, 6 ->
          payload
              .addDrainRequestsBuilder()
              .setHost(random.nextInt(-2, 10))
              .setDraining(random.nextBoolean());
      case 7, 8, 9 -> driver.addCorroborations(List.of(domain), random.nextInt(-2, 30));
      case 10 ->
          payload
              .addCorroborationsBuilder()
              .getWrongRootBuilder()
              .setShard(random.nextInt(-1, 8))
              .setHeight(height);
      case 11 -> toggleDomain(driver.stallingDomains, domain);
      case 12 -> toggleDomain(driver.lyingDomains, domain);
      case 13, 14 ->
          payload.addJoins(driver.createJoin(shard, pickReplica(shard)).setHeight(height));
      case 15, 16, 17, 18, 19 ->
          payload.addVotes(LogDriver.createVote(driver.createBatch(shard, own), own));
      default -> addCorruptedBlock(domain, payload.build());
    }
  }

  private void addCorruptedBlock(int domain, Payload payload) {
    byte[] bytes = payload.toByteArray();
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    driver.extraBlocks.add(
        new DomainBlock(domain, 1, random.nextLong(), false, ByteString.copyFrom(bytes)));
  }

  private static void toggleDomain(Set<Integer> domains, int domain) {
    if (!domains.remove(domain)) {
      domains.add(domain);
    }
  }

  private Member pickReplica(int shard) {
    List<Member> replicas = new ArrayList<>(driver.getMembers(shard));
    replicas.addAll(driver.clusterState.getGroup(shard).getCandidatesList());
    return replicas.get(random.nextInt(replicas.size()));
  }
}
