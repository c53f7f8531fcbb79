package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Messages;
import io.cordon.protocol.PayloadLimits;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Obligation;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedHeader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What 13 of 40 domains can demand within their budgets costs a correct member no seat. */
class FloodedMemberTest {
  private static final int TARGET_DOMAIN = 0;
  private static final int TARGET_HOST = 0;
  private static final int INLINE_BURST_COUNT = 24;

  /** Each is in one group with the target domain. */
  private static final List<List<Integer>> HOSTILE_DOMAINS_BY_OBJECT =
      List.of(List.of(1, 2, 3), List.of(4, 5, 6, 7), List.of(8, 9, 10), List.of(11, 12, 13));

  private final LogDriver driver = startCluster();
  private final PayloadQueue targetQueue = new PayloadQueue();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberWhoseBlocksAreFullOfOwedHeadersIsNotDisplaced(boolean skipsRounds) {
    Member target = findMember(0, TARGET_DOMAIN);
    driver.stallingDomains.addAll(HOSTILE_DOMAINS_BY_OBJECT.getFirst());
    addInlineBatches(0, 1, 1);
    driver.runFor(1_000);
    driver.stallingDomains.add(TARGET_DOMAIN);
    for (int object = 1; object < HOSTILE_DOMAINS_BY_OBJECT.size(); object++) {
      for (int domain : HOSTILE_DOMAINS_BY_OBJECT.get(object)) {
        addInlineBatches(object, domain, INLINE_BURST_COUNT);
      }
    }
    driver.applyCommit();
    HOSTILE_DOMAINS_BY_OBJECT
        .getFirst()
        .forEach(domain -> addInlineBatches(0, domain, INLINE_BURST_COUNT));

    for (int round = 0; round < 45; round++) {
      queueOwedHeaders();
      // A validator that has fallen behind fills the skipped rounds with empty blocks.
      if (!skipsRounds || round % 4 != 3) {
        addHeaderShare();
      }
      driver.applyCommit();
    }

    assertThat(driver.getMembers(0)).contains(target);
    assertThat(driver.getMemberDomains(0))
        .doesNotContainAnyElementsOf(HOSTILE_DOMAINS_BY_OBJECT.getFirst());
    assertThat(driver.getPurgatoryHosts()).doesNotContain(target.getHost());
  }

  @ParameterizedTest
  @CsvSource({"9, true", "11, false"})
  void theBlockingOfOthersDisplacesAMemberOnlyAfterTenRounds(int answerRounds, boolean stays) {
    driver.commitIntervalMs = 125;
    driver.runFor(2_000);
    Member target = findMember(0, TARGET_DOMAIN);
    // The hostile members block receipts for slightly less than would cost them their seats.
    driver.stallingDomains.addAll(HOSTILE_DOMAINS_BY_OBJECT.getFirst());
    addInlineBatches(0, 1, 1);
    driver.runFor(1_875);
    driver.stallingDomains.clear();
    driver.applyCommit();
    assertThat(driver.getRemovalCauses()).isEmpty();

    driver.stallingDomains.addAll(List.of(TARGET_DOMAIN, 1, 2));
    addInlineBatches(0, 1, 1);
    driver.applyCommit();
    driver.runFor(answerRounds * driver.commitIntervalMs);
    driver.stallingDomains.clear();
    driver.runFor(1_000);

    assertThat(driver.getMembers(0).contains(target)).isEqualTo(stays);
  }

  @Test
  void fullBlocksDeferADisplacementByAtMostOneTimeout() {
    driver.commitIntervalMs = 125;
    driver.runFor(2_000);
    List<Integer> hostileDomains = HOSTILE_DOMAINS_BY_OBJECT.getFirst();
    List<Member> hostileMembers =
        hostileDomains.stream().map(domain -> findMember(0, domain)).toList();
    driver.stallingDomains.addAll(hostileDomains);
    addInlineBatches(0, TARGET_DOMAIN, 1);
    driver.applyCommit();
    long startMs = driver.logTimeMs;
    long answeredHeight = driver.clusterState.getHead(0).getHeight();

    for (int round = 0; driver.getRemovalCauses().isEmpty(); round++) {
      assertThat(driver.logTimeMs - startMs).isLessThan(5_500);
      // Every third block of the hostile members is full, and the others are empty.
      for (int domain : driver.getMemberDomains(0)) {
        addInlineBatches(0, domain, round % 3 == 0 ? 3 : 0);
      }
      while (round % 3 == 0 && answeredHeight < driver.clusterState.getHead(0).getHeight()) {
        answeredHeight++;
        for (Member member : hostileMembers) {
          driver
              .getPayload(member.getDomain())
              .addHeaders(driver.signHeader(member, answeredHeight, LogDriver.CORRECT_ROOT));
        }
      }
      driver.applyCommit();
    }

    assertThat(driver.logTimeMs - startMs).isGreaterThan(4_000);
    assertThat(driver.getMembers(0)).doesNotContainAnyElementsOf(hostileMembers);
  }

  @Test
  void aVoterWhoseExtensionHeldASmallerBatchMayUseTheNextOne() {
    driver.commitIntervalMs = 125;
    Member target = findMember(1, TARGET_DOMAIN);
    List<Member> voters =
        List.of(0, 4, 5, 6, 7).stream().map(domain -> findMember(1, domain)).toList();
    List<Member> claimants =
        driver.getMembers(1).stream().filter(member -> !voters.contains(member)).toList();
    List<Batch> batches =
        List.of(createBatch(voters.getLast(), 4 << 10), createBatch(voters.getLast(), 63 << 10));
    long firstHeight = driver.clusterState.getHead(1).getHeight() + 1;
    // Their missing headers keep the batches open to claims.
    claimants.forEach(claimant -> driver.stallingDomains.add(claimant.getDomain()));
    batches.forEach(batch -> driver.addVotes(batch, voters));
    driver.applyCommit();
    for (int i = 0; i < batches.size(); i++) {
      driver
          .getPayload(claimants.get(i).getDomain())
          .addChallengesBuilder()
          .setChallengerReplicaId(claimants.get(i).getReplicaId())
          .setHeight(firstHeight + i);
    }
    driver.applyCommit();

    // The claims reach the validator just after an extension, and a block commits in four rounds.
    driver.runFor(4 * driver.commitIntervalMs);
    for (int i = 0; i < batches.size(); i++) {
      driver.runFor(PayloadLimits.EXTENSION_PERIOD_ROUNDS * driver.commitIntervalMs);
      driver
          .getPayload(TARGET_DOMAIN)
          .addOwedBatchesBuilder()
          .setHeight(firstHeight + i)
          .setBatch(batches.get(i));
    }
    driver.runFor(1_000);

    assertThat(driver.getPurgatoryHosts())
        .contains(voters.getLast().getHost())
        .doesNotContain(target.getHost());
  }

  private static LogDriver startCluster() {
    LogDriver log =
        new LogDriver(
            TestCluster.newBuilder()
                .setDomains(40, 1)
                .setObjects(HOSTILE_DOMAINS_BY_OBJECT.size(), 7)
                .customizeGenesis(
                    genesis -> {
                      int correctDomain = 14;
                      for (int object = 0; object < genesis.getObjectsCount(); object++) {
                        var spec = genesis.getObjectsBuilder(object);
                        spec.addPinnedDomains(TARGET_DOMAIN)
                            .addAllPinnedDomains(HOSTILE_DOMAINS_BY_OBJECT.get(object));
                        while (spec.getPinnedDomainsCount() < 7) {
                          spec.addPinnedDomains(correctDomain++);
                        }
                      }
                    }));
    for (int object = 0; object < HOSTILE_DOMAINS_BY_OBJECT.size(); object++) {
      log.orderBatch(object);
    }
    log.runFor(5_000);
    return log;
  }

  private Member findMember(int object, int domain) {
    return driver.getMembers(object).get(driver.getMemberDomains(object).indexOf(domain));
  }

  private Batch createBatch(Member proposer, int byteCount) {
    Batch.Builder batch = driver.createBatch(1, proposer).toBuilder();
    batch.getRequestsBuilder(0).setSignature(ByteString.copyFrom(new byte[byteCount]));
    return batch.build();
  }

  private void addInlineBatches(int object, int domain, int batchCount) {
    for (int i = 0; i < batchCount; i++) {
      driver
          .getPayload(domain)
          .addInlineBatches(driver.createBatch(object, findMember(object, domain)));
    }
  }

  /** As on a real host, one signature covers the headers, and each has a Merkle path. */
  private void queueOwedHeaders() {
    List<ResultHeaders.Unsigned> headers = new ArrayList<>();
    for (int object = 0; object < HOSTILE_DOMAINS_BY_OBJECT.size(); object++) {
      if (!driver.getMemberDomains(object).contains(TARGET_DOMAIN)) {
        continue;
      }
      Member member = findMember(object, TARGET_DOMAIN);
      for (Obligation obligation : driver.clusterState.getGroup(object).getObligationsList()) {
        if (obligation.getReplicaIdsList().contains(member.getReplicaId())) {
          SignedHeader header =
              driver.signHeader(member, obligation.getHeight(), LogDriver.CORRECT_ROOT);
          headers.add(new ResultHeaders.Unsigned(member.getReplicaId(), header.getHeader()));
        }
      }
    }
    List<SignedHeader> signed =
        ResultHeaders.signHeaders(
            driver.cluster.createHostSigner(TARGET_HOST), TARGET_HOST, headers);
    targetQueue.addPayload(TARGET_HOST, Payload.newBuilder().addAllHeaders(signed).build());
  }

  /** Votes take the rest of a busy domain's block. */
  private void addHeaderShare() {
    int regularBytes =
        driver
            .cluster
            .getIdentity()
            .getPayloadLimits()
            .getRegularBytes(driver.clusterState.getRoster());
    targetQueue.removeStaleItems(driver.machine);
    ByteString payload =
        targetQueue.takePayload(PayloadQueue.computeHeaderShareBytes(regularBytes), 0, 0);
    driver.getPayload(TARGET_DOMAIN).mergeFrom(Messages.parseTrusted(Payload.parser(), payload));
  }
}
