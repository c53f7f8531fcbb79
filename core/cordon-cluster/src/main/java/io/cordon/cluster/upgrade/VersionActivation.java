package io.cordon.cluster.upgrade;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.ConfirmedHolders;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.cluster.state.ServiceHistory;
import io.cordon.cluster.suspicion.Epochs;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.VersionAnnouncement;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the commit from which a newly installed release's rules apply.
 *
 * <p>Standbys stop at different commits, so a new build must apply the old rules to every commit
 * that any old build can have applied. Its blocks announce its version, and the first commit with
 * announcements of more than f domains activates it. One of those blocks is a correct domain's.
 * Hosts of different versions never connect, and all old ones stop before a new one starts, so no
 * old build has applied that commit.
 *
 * <p>Announcements are not counted across commits: the count would be a change of the old state,
 * which a hostile domain could cause at any time.
 */
public final class VersionActivation {
  /** Appended to an encoded {@link Payload}, which skips it. */
  public static final ByteString ANNOUNCEMENT = encodeAnnouncement(Limits.MAX_PROTOCOL_VERSION);

  /** Q blocks of the next round follow a committed anchor, so all blocks of the second do. */
  private static final int DESCENT_ROUNDS = 2;

  private final ClusterState state;

  public VersionActivation(ClusterState state) {
    this.state = state;
  }

  /** Returns whether the log still follows the rules of an earlier release. */
  public boolean isPending() {
    return state.operators.getProtocolVersion() < Limits.MAX_PROTOCOL_VERSION;
  }

  /** Precedes all other rules of a commit. Returns whether it activates a version. */
  public boolean tryActivateVersion(List<DomainBlock> blocks) {
    if (!isPending()) {
      return false;
    }
    int[] versions = new int[state.roster.getDomainCount()];
    long highestRound = 0;
    for (DomainBlock block : blocks) {
      highestRound = Math.max(highestRound, block.round());
      if (state.roster.isActiveDomain(block.domain())) {
        versions[block.domain()] = Math.max(versions[block.domain()], readAnnouncement(block));
      }
    }
    Arrays.sort(versions);
    int version = versions[versions.length - 1 - state.roster.getMaxFaulty()];
    if (version <= state.operators.getProtocolVersion()) {
      return false;
    }
    ClusterState.checkProtocolVersion(version);
    if (!state.isEnabled(ProtocolFeature.LEARNERS)) {
      state.progress.setCapacityUpgradePending(true);
    }
    int previousVersion = state.operators.getProtocolVersion();
    state.operators.setProtocolVersion(version);
    ConfirmedHolders.recordActivation(state, previousVersion);
    ServiceHistory.recordActivation(state, previousVersion);
    upgradeContainment();
    // The earlier rules have not recorded their restores.
    state.recordDiscard();
    state.progress.setFirstUpgradedRound(highestRound + DESCENT_ROUNDS);
    state.groups.forEach(group -> group.tallies.removeExpired(Long.MAX_VALUE));
    state.changes.markGlobalStateChanged();
    state.changes.placementRequired = true;
    return true;
  }

  /**
   * Starts an epoch that a quorum must end, so that anchors have that rule before f next rises. It
   * waits until the commits have passed the blocks of old builds.
   */
  public void stateQuorumRule(Epochs epochs, List<DomainBlock> blocks) {
    if (epochs.lacksQuorumRule()
        && !state.changes.update.hasMembership()
        && blocks.stream()
            .anyMatch(block -> block.round() >= state.progress.getFirstUpgradedRound())) {
      epochs.startEpoch(state.roster.getMembership().toBuilder(), Cause.CAUSE_OPERATOR);
    }
  }

  /**
   * Gives an older jar a new configuration, so that the heights that name earlier ones replay as
   * they ran. Earlier containment versions let correct hosts differ.
   */
  private void upgradeContainment() {
    if (!state.isEnabled(ProtocolFeature.CURRENT_CONTAINMENT) || !state.configs.hasOlderJar()) {
      return;
    }
    ExecutionConfig previous = state.configs.getCurrent();
    ExecutionConfig.Builder config = previous.toBuilder().setVersion(previous.getVersion() + 1);
    config.getServiceBuilder().setContainmentVersion(Limits.CONTAINMENT_VERSION);
    state.addRecord(ManagementRecord.newBuilder().setContainmentUpgrade(config.getService()));
    ServiceHistory.activateConfig(state, config.build());
  }

  /**
   * Returns the records of {@code block} that count: none if it is malformed or over a quota.
   *
   * <p>An old build's records can mean less than the new rules assume, so after the activation its
   * blocks count as lost submissions. Only their clock reports remain, which must precede all votes
   * after a downtime.
   */
  public Payload parsePayload(DomainBlock block) {
    if (block.equivocation() || block.payload().isEmpty()) {
      return Payload.getDefaultInstance();
    }
    try {
      Payload payload =
          ReleasedSchemas.parseMessage(
              Payload.parser(), block.payload(), state.operators.getProtocolVersion());
      state.getPayloadLimits().checkPayload(payload, state.roster);
      if (block.round() < state.progress.getFirstUpgradedRound()) {
        return Payload.newBuilder()
            .addAllClockAheadReports(payload.getClockAheadReportsList())
            .build();
      }
      if (state.isEnabled(ProtocolFeature.CANONICAL_BLOCKS)) {
        Messages.checkCanonical(payload, removeAnnouncement(block.payload()));
      }
      return payload;
    } catch (InvalidMessageException _) {
      return Payload.getDefaultInstance();
    }
  }

  /** A validator announces its version until it has applied the activating commit. */
  private ByteString removeAnnouncement(ByteString payload) {
    ByteString announcement = encodeAnnouncement(state.operators.getProtocolVersion());
    return payload.endsWith(announcement)
        ? payload.substring(0, payload.size() - announcement.size())
        : payload;
  }

  private static ByteString encodeAnnouncement(int protocolVersion) {
    return VersionAnnouncement.newBuilder()
        .setProtocolVersion(protocolVersion)
        .build()
        .toByteString();
  }

  private static int readAnnouncement(DomainBlock block) {
    try {
      return Messages.parseReleased(VersionAnnouncement.parser(), block.payload())
          .getProtocolVersion();
    } catch (InvalidMessageException _) {
      return 0;
    }
  }
}
