package io.cordon.simulator.checks;

import com.google.protobuf.ByteString;
import io.cordon.cluster.CommitEffects;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.SuspicionChange;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.proto.TransferMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Checks that quarantined hosts have no replica and get no request data, and who is suspected. */
final class SecurityChecker implements ReferenceLog.Listener {
  private final LocalClusterState state;
  private final IntPredicate correctDomain;

  /** By host, the commit since which it has been quarantined without a break. */
  private final Map<Integer, Long> startIndexesByHost = new HashMap<>();

  private final Map<Integer, LocalClusterState> statesByHost = new HashMap<>();

  SecurityChecker(LocalClusterState state, IntPredicate correctDomain) {
    this.state = state;
    this.correctDomain = correctDomain;
  }

  void observeHost(int host, LocalClusterState hostState) {
    statesByHost.put(host, hostState);
  }

  @Override
  public void onCommit(List<DomainBlock> blocks, CommitEffects effects) {
    for (int host = 0; host < state.getRoster().getHostCount(); host++) {
      if (isCovered(host)) {
        startIndexesByHost.putIfAbsent(host, state.getCommitIndex());
        Invariant.QUARANTINE_ISOLATES.checkCondition(
            ManagementChecker.countReplicas(state, host) == 0,
            "the quarantined host %d has a replica",
            host);
      } else {
        startIndexesByHost.remove(host);
      }
    }
    // Faults can make a correct domain withhold, or complain alone.
    for (ManagementRecord record : effects.records()) {
      SuspicionChange change = record.getSuspicionChange();
      Invariant.NO_CORRECT_DOMAIN_SUSPECTED.checkCondition(
          change.getReporterDomainsCount() == 0
              || !correctDomain.test(change.getSuspicion().getDomain()),
          "domain %d is suspected of %s",
          change.getSuspicion().getDomain(),
          change.getSuspicion().getAbuse());
    }
  }

  /** Takes a correct host's message. It is bound once its feed has shown the quarantine. */
  void checkMessage(int sender, int receiver, Channel channel, ByteString message) {
    if (startIndexesByHost.get(receiver) instanceof Long startIndex
        && statesByHost.get(sender) instanceof LocalClusterState senderState
        && senderState.getCommitIndex() >= startIndex
        && senderState.getCommitIndex() <= state.getCommitIndex()) {
      Invariant.QUARANTINE_ISOLATES.checkCondition(
          !hasRequestData(channel, message),
          "host %d sends request data on %s to the quarantined host %d",
          sender,
          channel,
          receiver);
    }
  }

  private boolean isCovered(int host) {
    Roster roster = state.getRoster();
    return roster.isActiveHost(host)
        && state.getGlobalState().getQuarantinesList().stream()
            .filter(quarantine -> quarantine.getDomain() == roster.getDomainOf(host))
            .anyMatch(
                quarantine ->
                    !quarantine.hasHost()
                        || quarantine.getHost() == host
                        || roster.isStandby(quarantine.getHost()));
  }

  private static boolean hasRequestData(Channel channel, ByteString message) {
    return switch (channel) {
      case REPLICA, PROBE -> true;
      case TRANSFER -> {
        TransferMessage transfer = Messages.parseTrusted(TransferMessage.parser(), message);
        yield transfer.getBatchesCount()
                + transfer.getChunkRepliesCount()
                + transfer.getChangeRepliesCount()
            > 0;
      }
      case ENDORSEMENT -> {
        EndorsementMessage items = Messages.parseTrusted(EndorsementMessage.parser(), message);
        yield items.getProofsCount() + items.getProposalsCount() + items.getBatchesCount() > 0;
      }
      default -> false;
    };
  }
}
