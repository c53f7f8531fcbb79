package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.EpochTransition;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.VersionAnnouncement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** There are seven domains, so f is 2. */
@ParameterizedClass
@ValueSource(ints = {2, 3, 4})
class VersionActivationTest {
  private static final int NEW_VERSION = Limits.MAX_PROTOCOL_VERSION;

  private final int oldVersion;
  private final LogDriver driver;

  VersionActivationTest(int oldVersion) {
    this.oldVersion = oldVersion;
    driver = createDriver();
  }

  @Test
  void announcementsOfFDomainsInEachCommitChangeNoState() {
    LogDriver reference = createDriver();
    for (int domain = 0; domain < 6; domain++) {
      applyAnnouncements(NEW_VERSION, domain, domain + 1);
      reference.applyCommit();
      assertThat(driver.machine.createSnapshot()).isEqualTo(reference.machine.createSnapshot());
    }
  }

  @Test
  void moreThanFAnnouncementsActivateTheVersionAndRenumberTheViews() {
    applyAnnouncements(NEW_VERSION, 0, 1, 2);
    assertThat(driver.clusterState.getGlobalState().getProtocolVersion()).isEqualTo(NEW_VERSION);
    driver.runFor(300);
    assertThat(driver.machine.getRestartTimeMs()).isEqualTo(driver.logTimeMs);
  }

  @Test
  void aQuorumEndsEveryEpochAfterTheActivation() {
    applyAnnouncements(NEW_VERSION, 0, 1, 2);
    driver.runFor(1_000);

    Roster roster = driver.clusterState.getRoster();
    assertThat(EpochTransition.getAttesterCount(driver.cluster.getIdentity(), roster)).isEqualTo(4);
    assertThat(roster.getEpoch()).isEqualTo(oldVersion < 5 ? 1 : 0);
  }

  @Test
  void blocksFromBeforeTheActivationMayHaveBeenDiscarded() {
    long logTimeMs = driver.logTimeMs;
    applyAnnouncements(NEW_VERSION, 0, 1, 2);
    assertThat(driver.clusterState.getGlobalState().getDiscardTimeMs()).isEqualTo(logTimeMs);
  }

  @Test
  void hostileDomainsCannotActivateALaterVersion() {
    addAnnouncements(NEW_VERSION + 1, 0, 1);
    applyAnnouncements(NEW_VERSION, 2);
    assertThat(driver.machine.getProtocolVersion()).isEqualTo(NEW_VERSION);
  }

  @Test
  void aBuildStopsAtTheActivationOfALaterVersion() {
    assertThatThrownBy(() -> applyAnnouncements(NEW_VERSION + 1, 0, 1, 2))
        .hasMessageContaining("is outside this build's range");
  }

  @Test
  void votesThatAnOldBuildCanHaveCastDoNotCount() {
    List<Member> members = driver.getMembers(0);
    Batch batch = driver.createBatch(0, members.getFirst());
    driver.addVotes(batch, members.subList(0, 2));
    driver.applyCommit();
    addAnnouncements(NEW_VERSION, 0, 1, 2);
    for (int round = 0; round < 2; round++) {
      driver.addVotes(batch, members);
      driver.applyCommit();
    }
    driver.addVotes(batch, members.subList(2, 4));
    driver.runFor(1_000);
    assertThat(driver.entries)
        .noneMatch(entry -> driver.batches.containsKey(entry.getBatchDigest()));

    driver.addVotes(batch, members);
    driver.applyCommit();
    assertThat(driver.entries)
        .anyMatch(entry -> driver.batches.containsKey(entry.getBatchDigest()));
  }

  @Test
  void clockReportsCountInTheActivatingCommit() {
    for (int domain = 0; domain < 5; domain++) {
      driver.getPayload(domain).addClockAheadReports(true);
    }
    applyAnnouncements(NEW_VERSION, 0, 1, 2);
    assertThat(driver.clusterState.getGlobalState().getTimeUnconfirmed()).isTrue();
  }

  private LogDriver createDriver() {
    LogDriver created =
        new LogDriver(
            TestCluster.newBuilder()
                .setProtocolVersion(oldVersion)
                .setDomains(7, 1)
                .setObjects(1, 4));
    created.runFor(1_000);
    return created;
  }

  private void applyAnnouncements(int version, int... domains) {
    addAnnouncements(version, domains);
    driver.applyCommit();
  }

  private void addAnnouncements(int version, int... domains) {
    VersionAnnouncement announcement =
        VersionAnnouncement.newBuilder().setProtocolVersion(version).build();
    for (int domain : domains) {
      driver
          .getPayload(domain)
          .mergeFrom(Messages.parseTrusted(Payload.parser(), announcement.toByteString()));
    }
  }
}
