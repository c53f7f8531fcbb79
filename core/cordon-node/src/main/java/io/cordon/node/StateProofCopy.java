package io.cordon.node;

import com.google.protobuf.ByteString;
import io.cordon.node.proto.FeedMessage;
import io.cordon.protocol.ChangeLedgers;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.Limits;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.CommitStatement;
import io.cordon.protocol.proto.StateProof;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a certified cluster state on the host's disk. A backup takes the clients, the keys and the
 * service from it, so the host's copies can be saved if no standby of their history survives. It is
 * renewed after each start, epoch, operator change and split, and otherwise hourly.
 */
final class StateProofCopy {
  private static final StorageKey KEY = new StorageKey(Table.STATE_PROOF, 0, 0);
  private static final long MAX_AGE_MS = TimeUnit.HOURS.toMillis(1);

  private record Version(long epoch, long configChangeCount, int shardCount) {}

  private final Environment environment;
  private final LocalClusterState clusterState;
  private final Standby standby;
  private final FeedSubscriber feed;
  private @Nullable Version version;

  /** The copy is current if it is of this commit or a later one. */
  private long minCommitIndex;

  private long minCommitTimeMs;
  private boolean isCurrent;
  private long durableCommitIndex = -1;

  StateProofCopy(
      Environment environment,
      LocalClusterState clusterState,
      Standby standby,
      FeedSubscriber feed) {
    this.environment = environment;
    this.clusterState = clusterState;
    this.standby = standby;
    this.feed = feed;
  }

  void start() {
    environment.scheduleRepeating(Limits.STATE_PROOF_CHECK_INTERVAL_MS, this::requestIfOutdated);
  }

  void onUpdate() {
    Version latest =
        new Version(
            clusterState.getRoster().getEpoch(),
            ChangeLedgers.countConfigChanges(clusterState.getGlobalState()),
            clusterState.getShardCount());
    if (!latest.equals(version) || clusterState.getLogTimeMs() - minCommitTimeMs > MAX_AGE_MS) {
      version = latest;
      minCommitIndex = clusterState.getCommitIndex();
      minCommitTimeMs = clusterState.getLogTimeMs();
      isCurrent = false;
    }
  }

  /** Returns whether a power loss now could leave no copy of the latest version. */
  boolean isOutdated() {
    return !isCurrent || durableCommitIndex < minCommitIndex;
  }

  /** Returns the answer of this standby to another host's request, or null. */
  @Nullable StateProof answerRequest(long requestedCommitIndex) {
    return standby.findStateProof(/* knownEpoch= */ Long.MAX_VALUE) instanceof StateProof proof
            && getStatement(proof).getCommitIndex() >= requestedCommitIndex
        ? proof
        : null;
  }

  void onProof(StateProof proof) {
    if (isRenewalDue() && getStatement(proof).getCommitIndex() >= minCommitIndex) {
      environment.getSnapshotStorage().put(KEY, proof.toByteString());
      long commitIndex = getStatement(proof).getCommitIndex();
      environment.getSnapshotStorage().sync(() -> durableCommitIndex = commitIndex);
      isCurrent = true;
    }
  }

  /**
   * Returns the later one of a standby's own proof and the copy, with the epochs after {@code
   * knownEpoch}.
   */
  @Nullable StateProof findStateProof(long knownEpoch) {
    StateProof own = standby.findStateProof(knownEpoch);
    if (!(environment.getSnapshotStorage().get(KEY) instanceof ByteString stored)) {
      return own;
    }
    StateProof copy = Messages.parseTrusted(StateProof.parser(), stored);
    if (own != null && getStatement(own).getCommitIndex() >= getStatement(copy).getCommitIndex()) {
      return own;
    }
    EpochChain chain = standby.getChain();
    int knownCount = Math.clamp(knownEpoch, 0, chain.getChanges().size());
    int epochCount =
        Math.clamp(getStatement(copy).getEpoch(), knownCount, chain.getChanges().size());
    return copy.toBuilder()
        .addAllEpochs(chain.getChanges().subList(knownCount, epochCount))
        .build();
  }

  private void requestIfOutdated() {
    if (!isRenewalDue()) {
      return;
    }
    if (standby.isListed() && answerRequest(minCommitIndex) instanceof StateProof own) {
      onProof(own);
    } else {
      feed.sendToStandby(FeedMessage.newBuilder().setMinProofCommitIndex(minCommitIndex).build());
    }
  }

  /** Until the history is confirmed, the copy may be the only one of a lost history. */
  private boolean isRenewalDue() {
    return !isCurrent && feed.isHistoryConfirmed() && environment.getSnapshotStorage().isWritable();
  }

  private static CommitStatement getStatement(StateProof proof) {
    return proof.getCertificate().getStatement();
  }
}
