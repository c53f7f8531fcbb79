package io.cordon.evidence;

import static io.cordon.evidence.ObjectHistory.OTHER_DIGEST;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.evidence.proto.ClaimedEvidence;
import io.cordon.evidence.proto.RelayMessage;
import io.cordon.fixtures.Latency;
import io.cordon.fixtures.NetworkConditions;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ConflictingHeaders;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Corroborator;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.ResultHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class EvidenceRelayTest {
  private static final int HOSTS_PER_DOMAIN = 4;
  private static final int LIAR_DOMAIN = 3;
  private static final int LIAR = LIAR_DOMAIN * HOSTS_PER_DOMAIN;

  private final RelayCluster cluster = new RelayCluster(4, HOSTS_PER_DOMAIN, 1);
  private final ObjectHistory history = new ObjectHistory(cluster.keys, 0, 2);

  @Test
  void fiftyAccusersCostOneVerificationInEachOfFortyDomains() throws InvalidMessageException {
    RelayCluster large = new RelayCluster(40, 10, 1);
    List<Evidence> proofs = new ArrayList<>();
    for (int shard = 0; shard < 50; shard++) {
      proofs.add(new ObjectHistory(large.keys, shard, 1).proveWrongRoot(390 + shard % 10));
    }
    long verificationsBefore = large.keys.getIdentity().getVerificationCount();
    for (int shard = 0; shard < 50; shard++) {
      large.getRelay(shard * 7).submitAccusation(proofs.get(shard));
    }
    assertThat(large.waitUntilExcluded(39, 100)).isTrue();
    large.simulation.runForMs(10_000);
    assertThat(large.sumMetric("evidence_verified")).isEqualTo(39);
    // Two headers and two requests in each piece of evidence.
    assertThat(large.keys.getIdentity().getVerificationCount() - verificationsBefore)
        .isEqualTo(39 * 4);
    assertThat(large.keys.getIdentity().getSanctionVerificationCount()).isEqualTo(39 * 2);
    assertThat(large.sumMetric("evidence_open_accusations")).isZero();
  }

  @Test
  void oneOffenceInTwoEncodingsAndItsReplayExcludeOnceAndDoNotPenalizeTheSenders() {
    Evidence original = history.proveConflict(LIAR);
    ConflictingHeaders conflict = original.getConflictingHeaders();
    Evidence swapped =
        EvidenceBuilders.buildConflictingHeaders(conflict.getSecond(), conflict.getFirst());
    assertThat(MessageDigests.hashEvidence(swapped))
        .isNotEqualTo(MessageDigests.hashEvidence(original));
    for (int attempt = 0; attempt < 2; attempt++) {
      cluster.getRelay(0).submitAccusation(original);
      cluster.getRelay(HOSTS_PER_DOMAIN).submitAccusation(swapped);
      assertThat(cluster.waitUntilExcluded(LIAR_DOMAIN, 100)).isTrue();
      cluster.simulation.runForMs(10_000);
      assertThat(cluster.chain.getChanges()).hasSize(1);
      assertThat(cluster.sumMetric("evidence_verified")).isEqualTo(3);
      assertThat(cluster.sumMetric("evidence_rejected")).isZero();
      assertThat(cluster.sumMetric("evidence_open_accusations")).isZero();
    }
  }

  @Test
  void verificationThatNeverReturnsDoesNotBlockOtherDomainsEvidence()
      throws InvalidMessageException {
    RelayCluster small = new RelayCluster(4, 1, 1);
    ObjectHistory lies = new ObjectHistory(small.keys, 0, 2);
    small
        .simulation
        .getHosts()
        .forEach(host -> host.setComputeLatency(Latency.ofMs(900_000, 900_000)));
    small.getRelay(3).submitAccusation(lies.proveWrongRoot(2));
    small.simulation.runForMs(100);
    small.simulation.getHosts().forEach(host -> host.setComputeLatency(Latency.ofMs(1, 1)));
    small.getRelay(0).submitAccusation(lies.proveConflict(3));
    assertThat(small.waitUntilExcluded(3, 15_000)).isTrue();

    small.getRelay(0).submitAccusation(lies.proveWrongRoot(2));
    assertThat(small.waitUntilExcluded(2, 15_000)).isTrue();
    // A host whose service has not returned starts no further call of it that could hang for ever.
    assertThat(small.serviceTimeoutFlags).containsOnly(true);
  }

  @Test
  void theFirstVerificationHasATimeoutInTheSharedProcess() throws InvalidMessageException {
    cluster.getRelay(0).submitAccusation(history.proveWrongRoot(LIAR));
    assertThat(cluster.waitUntilExcluded(LIAR_DOMAIN, 100)).isTrue();

    assertThat(cluster.serviceTimeoutFlags).containsOnly(false);
    assertThat(cluster.sharedTimeoutCount).isPositive();
  }

  @Test
  void listedEvidenceSurvivesAPowerCutAndGivesAValidRecord() throws InvalidMessageException {
    cluster.getRelay(0).submitAccusation(history.proveWrongRoot(LIAR));
    assertThat(cluster.waitUntilExcluded(LIAR_DOMAIN, 100)).isTrue();
    cluster.simulation.getHosts().forEach(SimulatedHost::restart);
    Roster roster = cluster.chain.getRoster();
    Set<Integer> corroborators = new TreeSet<>();
    ByteString digest = MessageDigests.hashEvidence(history.proveWrongRoot(LIAR));
    for (Corroborator corroborator :
        roster.getDomain(LIAR_DOMAIN).getExclusion().getCorroboratorsList()) {
      corroborators.add(corroborator.getDomain());
      List<Evidence> copies =
          roster.getStandbys(corroborator.getDomain()).stream()
              .map(host -> cluster.getRelay(host).findEvidence(digest))
              .filter(Objects::nonNull)
              .toList();
      assertThat(copies).hasSizeGreaterThanOrEqualTo(2);
      ByteString file =
          ExclusionRecords.buildRecord(cluster.chain, LIAR_DOMAIN, copies.getFirst())
              .toByteString();
      assertThat(
              new RecordVerifier(cluster.keys.getIdentity(), CounterService.RESOLVER)
                  .verifyExclusion(file)
                  .domain())
          .isEqualTo(LIAR_DOMAIN);
    }
    assertThat(corroborators).hasSize(2);
  }

  @Test
  void aDomainCorroboratesOnlyOnceAMajorityOfStandbysHasStoredTheEvidence() {
    cluster.isLogStalled = true;
    cluster.simulation.getHost(4).setDiskFull(true);
    cluster.simulation.getHost(5).setDiskFull(true);
    cluster.getRelay(0).submitAccusation(history.proveConflict(LIAR));
    cluster.simulation.runForMs(20_000);
    assertThat(cluster.submissions.values()).containsExactly(Set.of(0, 2));
    cluster.simulation.getHost(5).setDiskFull(false);
    cluster.simulation.runForMs(4_000);
    assertThat(cluster.submissions.values()).containsExactly(Set.of(0, 1, 2));
  }

  @Property(tries = 25)
  void anAccusationSurvivesLossDownVerifiersAndARestartOfTheAccuser(@ForAll long seed) {
    RelayCluster faulty = new RelayCluster(4, HOSTS_PER_DOMAIN, seed);
    for (int domain = 0; domain < LIAR_DOMAIN; domain++) {
      faulty.simulation.getHost(domain * HOSTS_PER_DOMAIN + 3).crash();
      faulty.simulation.getHost(domain * HOSTS_PER_DOMAIN + 2).crash();
    }
    faulty.simulation.getNetwork().partition(List.of(0));
    faulty.getRelay(0).submitAccusation(history.proveConflict(LIAR));
    faulty.simulation.runForMs(100);
    faulty.simulation.getHost(0).restart();
    assertThat(faulty.getRelay(0).isAccusing(LIAR_DOMAIN)).isTrue();
    faulty.simulation.getNetwork().removePartitions();
    faulty.simulation.getNetwork().setConditions(NetworkConditions.HEALTHY.withLoss(0.1));
    assertThat(faulty.waitUntilExcluded(LIAR_DOMAIN, 120_000)).isTrue();
    assertThat(faulty.getRelay(0).isAccusing(LIAR_DOMAIN)).isFalse();
  }

  @Test
  void trafficIsBoundedWhileTheLogIsStalledAndStopsAfterTheExclusion() {
    cluster.isLogStalled = true;
    cluster.getRelay(0).submitAccusation(history.proveConflict(LIAR));
    cluster.simulation.runForMs(120_000);
    cluster.sentBytes = 0;
    cluster.simulation.runForMs(600_000);
    assertThat(cluster.sentBytes).isLessThan(100 * 600);
    assertThat(cluster.sumMetric("evidence_verified")).isLessThanOrEqualTo(LIAR);

    cluster.isLogStalled = false;
    assertThat(cluster.waitUntilExcluded(LIAR_DOMAIN, 3_500)).isTrue();
    cluster.sentBytes = 0;
    cluster.getRelay(1).submitAccusation(history.proveEquivocation(LIAR, LIAR));
    cluster.simulation.runForMs(60_000);
    assertThat(cluster.sentBytes).isZero();
  }

  @Test
  void standbysResumeStoredEvidenceWhenTheAccuserAndAllVerifiersAreGone() {
    cluster.isLogStalled = true;
    cluster.getRelay(3).submitAccusation(history.proveConflict(LIAR));
    cluster.simulation.runForMs(100);
    cluster.simulation.getHost(3).eraseDisk();
    cluster.simulation.getHosts().forEach(SimulatedHost::restart);
    cluster.isLogStalled = false;
    assertThat(cluster.waitUntilExcluded(LIAR_DOMAIN, 1_000)).isTrue();
  }

  @Test
  void aStandbyKeepsFewOpenClaimsAndDeletesThoseThatTheExclusionDoesNotList() {
    cluster.isLogStalled = true;
    List<ByteString> digests = new ArrayList<>();
    for (int replicaId = 0; replicaId <= EvidenceArchive.MAX_OPEN_CLAIMS_PER_DOMAIN; replicaId++) {
      Evidence evidence =
          EvidenceBuilders.buildConflictingHeaders(
              history.signHeader(LIAR, replicaId, history.getHeader(1)),
              history.signHeader(LIAR, replicaId, history.getHeader(1).setView(1)));
      digests.add(MessageDigests.hashEvidence(evidence));
      cluster.sendMessage(
          3,
          0,
          RelayMessage.newBuilder()
              .setStoreRequest(Flooder.claimEvidence(LIAR, evidence))
              .build()
              .toByteString());
    }
    cluster.simulation.runForMs(100);
    assertThat(digests)
        .filteredOn(digest -> cluster.getRelay(0).findEvidence(digest) != null)
        .isEqualTo(digests.subList(0, 4));
    cluster.isLogStalled = false;
    cluster.simulation.runForMs(1_000);
    cluster.getRelay(4).submitAccusation(history.proveConflict(LIAR));
    assertThat(cluster.waitUntilExcluded(LIAR_DOMAIN, 100)).isTrue();
    assertThat(digests)
        .filteredOn(digest -> cluster.getRelay(0).findEvidence(digest) != null)
        .containsExactly(digests.getFirst());
  }

  @Test
  void eachWrongCheckpointIsCorroboratedAlsoAfterTheExclusion() throws InvalidMessageException {
    cluster.getRelay(0).submitAccusation(history.proveConflict(LIAR));
    assertThat(cluster.waitUntilExcluded(LIAR_DOMAIN, 100)).isTrue();
    cluster.submissions.clear();
    for (int shard = 0; shard < 4; shard++) {
      ObjectHistory captured = new ObjectHistory(cluster.keys, shard, 1);
      // The checkpoint of shard 3 is correct, so its wrong root voids nothing.
      ResultHeader.Builder certified =
          shard == 3 ? captured.getHeader(4) : captured.getHeader(4).setStateRoot(OTHER_DIGEST);
      cluster.setCheckpoints(shard, 0, List.of(captured.getHeader(2), certified));
      cluster.getRelay(0).submitAccusation(captured.proveWrongRoot(LIAR));
    }
    cluster.simulation.runForMs(1_000);
    assertThat(cluster.submissions.keySet())
        .map(claim -> claim.getWrongRoot().getShard())
        .containsExactlyInAnyOrder(0, 1, 2);
    assertThat(cluster.submissions.values()).containsOnly(Set.of(0, 1, 2));

    cluster.setCheckpoints(0, 0, List.of(history.getHeader(2)));
    assertThat(cluster.getRelay(0).isDisputingCheckpoint(0)).isFalse();
    cluster.simulation.runForMs(CorroborationSender.WRONG_ROOT_LIFETIME_MS + 1);
    cluster.submissions.clear();
    cluster.simulation.runForMs(10_000);
    assertThat(cluster.submissions.keySet())
        .map(claim -> claim.getWrongRoot().getShard())
        .containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void aCheckpointWhoseStateRootIsRightIsNotCorroboratedAsWrong() throws InvalidMessageException {
    ResultHeader.Builder lie = history.getHeader(4).setResultsRoot(OTHER_DIGEST);
    cluster.setCheckpoints(0, 0, List.of(history.getHeader(2), lie));
    cluster.getRelay(0).submitAccusation(history.proveWrongExecution(LIAR, 2, lie));
    assertThat(cluster.waitUntilExcluded(LIAR_DOMAIN, 1_000)).isTrue();
    cluster.simulation.runForMs(1_000);
    assertThat(cluster.submissions.keySet()).noneMatch(Corroboration::hasWrongRoot);
    assertThat(cluster.getRelay(0).isDisputingCheckpoint(0)).isFalse();
  }

  @Test
  void anAccusationThatTheOwnDomainRejectsIsWithdrawn() {
    cluster.getRelay(0).submitAccusation(history.proveContradiction(LIAR, history.getHeader(3), 2));
    assertThat(cluster.getRelay(0).isAccusing(LIAR_DOMAIN)).isTrue();
    cluster.simulation.runForMs(100);
    assertThat(cluster.getRelay(0).isAccusing(LIAR_DOMAIN)).isFalse();
    assertThat(cluster.submissions).isEmpty();
  }

  @Test
  void anotherDomainCannotHaveUnverifiedEvidenceStored() {
    ClaimedEvidence content = Flooder.claimEvidence(4, history.proveConflict(4));
    cluster.sendMessage(
        LIAR, 0, RelayMessage.newBuilder().setStoreRequest(content).build().toByteString());
    cluster.sendMessage(
        LIAR, 0, RelayMessage.newBuilder().setDelivery(content).build().toByteString());
    cluster.sendMessage(LIAR, 0, ByteString.fromHex("ffff"));
    cluster.simulation.runForMs(1_000);
    assertThat(cluster.getRelay(0).findEvidence(content.getClaim().getEvidenceDigest())).isNull();
    assertThat(cluster.sumMetric("evidence_verified")).isZero();
  }
}
