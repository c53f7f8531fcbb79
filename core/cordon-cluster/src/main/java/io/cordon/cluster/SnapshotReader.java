package io.cordon.cluster;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.GroupRecord;
import io.cordon.cluster.proto.StateRecord;
import io.cordon.cluster.state.CheckpointSet;
import io.cordon.protocol.Messages;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.ChangeLedger;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Delegate;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.OperatorPolicy;
import io.cordon.protocol.proto.ServiceChange;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Reads the parts of an encoded cluster state that a backup needs. */
public final class SnapshotReader {
  private final StateRecord record;

  /** The caller has compared the digest of {@code state} with a commit certificate. */
  public SnapshotReader(ByteString state) {
    record = Messages.parseTrusted(StateRecord.parser(), state);
  }

  /** Returns the shard that has {@code object}, which must exist. */
  public int findShard(int object) {
    return getView(0).getObjectRangesCount() == 0
        ? object
        : IntStream.range(0, record.getGroupsCount())
            .filter(shard -> Views.getObjects(getView(shard)).contains(object))
            .findFirst()
            .orElseThrow();
  }

  /** Returns the shard's newest checkpoint that no member can still dispute. */
  public Checkpoint getSettledCheckpoint(int shard) {
    return new CheckpointSet(record.getGroups(shard)).getFinal();
  }

  public View getView(int shard) {
    return record.getGroups(shard).getViews().getViewsList().getLast();
  }

  /** Returns the hosts of the shard's members, candidates and former members, in that order. */
  public List<Integer> listGroupHosts(int shard) {
    GroupRecord group = record.getGroups(shard);
    List<Member> replicas = new ArrayList<>(getView(shard).getMembersList());
    group.getCandidatesList().forEach(candidate -> replicas.add(candidate.getMember()));
    group.getFormerMembersList().forEach(former -> replicas.add(former.getMember()));
    group.getFormerLearnersList().forEach(former -> replicas.add(former.getMember()));
    return replicas.stream().map(Member::getHost).distinct().toList();
  }

  /** Returns the group size that operators have set, which a growing group has not reached. */
  public int getTargetCount(int shard) {
    return record.getGroups(shard).getPlacement().getTargetCount();
  }

  /** Returns the active domains whose corroborated exclusion waits for operators. */
  public List<Integer> listPendingExclusions() {
    Roster roster = new Roster(getMembership());
    return roster.getActiveDomains().stream()
        .filter(domain -> record.getDomains(domain).getAccusationsCount() > roster.getMaxFaulty())
        .toList();
  }

  public ExecutionConfig getConfig() {
    return record.getConfigsList().getLast();
  }

  /** Returns the log time since which {@link #getConfig} is in force. */
  public long getConfigChangeTimeMs() {
    return record.getProgress().getLastConfigChangeLogTimeMs();
  }

  /** Returns false if the change that was in force at {@code timeMs} may have been dropped. */
  public boolean listsServiceAt(long timeMs) {
    return record.getOperators().getLedger().getDroppedServiceChangeLogTimeMs() == 0
        || record.getOperators().getLedger().getServiceChangesList().stream()
            .anyMatch(change -> change.getLogTimeMs() <= timeMs);
  }

  /**
   * Returns the last change of the service or the horizon after {@code afterMs} and up to {@code
   * untilMs}. Of the changes before protocol version 5, only their result is listed, with the time
   * of the last change of the service or the clients.
   *
   * @throws IllegalArgumentException if that may be a change that the state has dropped
   */
  public Optional<ServiceChange> findLastServiceChange(long afterMs, long untilMs) {
    Optional<ServiceChange> last =
        record.getOperators().getLedger().getServiceChangesList().reversed().stream()
            .filter(change -> change.getLogTimeMs() > afterMs && change.getLogTimeMs() <= untilMs)
            .findFirst();
    if (last.isEmpty()
        && record.getOperators().getLedger().getDroppedServiceChangeLogTimeMs() > afterMs) {
      throw new IllegalArgumentException(
          "the service changed too often after --until for the archive to list its settings at that time");
    }
    return last;
  }

  /**
   * Returns the result of the changes since {@code earlier} that may precede protocol version 5, if
   * there can be several. Its time is that of the last one, so the service may have changed before.
   */
  public Optional<ServiceChange> findUntimedServiceChange(SnapshotReader earlier) {
    ChangeLedger ledger = record.getOperators().getLedger();
    if (earlier.hasServiceHistory() || ledger.getDroppedServiceChangeLogTimeMs() > 0) {
      return Optional.empty();
    }
    List<ServiceChange> changes =
        hasServiceHistory()
            ? ledger.getServiceChangesList()
            : List.of(
                ServiceChange.newBuilder()
                    .setLogTimeMs(getConfigChangeTimeMs())
                    .setService(getConfig().getService())
                    .setMinHorizonMs(getConfig().getMinHorizonMs())
                    .build());
    long changeCount = getConfig().getVersion() - earlier.getConfig().getVersion();
    return changeCount > changes.size() ? changes.stream().findFirst() : Optional.empty();
  }

  private boolean hasServiceHistory() {
    return ProtocolFeature.SERVICE_HISTORY.isEnabled(record.getOperators().getProtocolVersion());
  }

  public Membership getMembership() {
    return record.getMembership();
  }

  public List<ByteString> listFormerOperatorKeys() {
    return record.getOperators().getFormerKeysList();
  }

  public List<Delegate> listDelegates() {
    return record.getOperators().getDelegatesList();
  }

  public OperatorPolicy getOperators() {
    return record.getOperators().getPolicy();
  }
}
