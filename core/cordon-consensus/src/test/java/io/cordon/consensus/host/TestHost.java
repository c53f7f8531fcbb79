package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.consensus.ApplicationSnapshot;
import io.cordon.consensus.Commit;
import io.cordon.consensus.CommitOutcome;
import io.cordon.consensus.LogApplication;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.SignedBlockHeader;
import io.cordon.protocol.proto.StateSummary;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.protocol.runtime.EventHandler;
import io.cordon.protocol.runtime.HostContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@link ConsensusLog} whose application hashes the commits and reports to a {@link LogOracle}.
 */
final class TestHost implements EventHandler, LogApplication {
  private static final int HEADER_BYTES = 3 * Long.BYTES;
  private static final int CHECKPOINT_INTERVAL_MS = 500;

  final ConsensusLog log;
  final List<SignedBlockHeader> equivocations = new ArrayList<>();
  CommitCertificate certificate = CommitCertificate.getDefaultInstance();
  long commitIndex;
  int restoreCount;

  private final HostContext context;
  private final LogCluster cluster;
  private ByteString historyDigest = ByteString.copyFrom(new byte[Digests.DIGEST_BYTES]);
  private long checkpointTimeMs;
  private long epoch;

  TestHost(HostContext context, LogCluster cluster) {
    this.context = context;
    this.cluster = cluster;
    this.log = new ConsensusLog(context, this);
  }

  @Override
  public void start() {
    if (cluster.resumingHosts.remove(context.host())) {
      log.permitResumeAfterStateLoss();
    }
    log.start();
  }

  @Override
  public void onPeerMessage(int host, Channel channel, ByteString message) {
    log.onMessage(host, channel, message);
  }

  @Override
  public void onPeerDisconnected(int host) {
    log.onPeerDisconnected(host);
  }

  @Override
  public void onClientMessage(ClientConnection connection, ByteString message) {
    throw new UnsupportedOperationException();
  }

  @Override
  public HostStatus getStatus() {
    throw new UnsupportedOperationException();
  }

  @Override
  public int getProtocolVersion() {
    return Limits.MAX_PROTOCOL_VERSION;
  }

  @Override
  public boolean hasPayload() {
    return cluster.payloadBytes > 0;
  }

  /** A payload starts with its creation time. */
  @Override
  public ByteString takePayload(int maxBytes) {
    cluster.oracle.recordPayload(context.domain());
    return ByteString.copyFrom(
        ByteBuffer.allocate(Math.min(cluster.payloadBytes, maxBytes))
            .putLong(cluster.getTimeMs())
            .array());
  }

  @Override
  public CommitOutcome applyCommit(Commit commit) {
    assertThat(commit.index()).isEqualTo(commitIndex + 1);
    commitIndex = commit.index();
    ByteBuffer summary = ByteBuffer.allocate(Long.BYTES * (1 + 3 * commit.blocks().size()));
    summary.putLong(commit.logTimeMs());
    for (Commit.Block block : commit.blocks()) {
      summary.putLong(block.round() << 8 | block.domain()).putLong(block.timestampMs());
      summary.putLong(block.equivocation() ? -1 : block.payload().size());
    }
    historyDigest =
        Digests.computeDigest(Purpose.HISTORY, historyDigest, ByteString.copyFrom(summary.array()));
    cluster.oracle.recordCommit(context.domain(), epoch, commit, historyDigest);
    Membership next = cluster.findNextMembership(commitIndex);
    epoch += next == null ? 0 : 1;
    boolean checkpoint =
        cluster.checkpointsEnabled
            && commit.logTimeMs() >= checkpointTimeMs + CHECKPOINT_INTERVAL_MS;
    checkpointTimeMs = checkpoint ? commit.logTimeMs() : checkpointTimeMs;
    return new CommitOutcome(
        checkpoint && !cluster.withholdingAttesters.contains(context.host()), next);
  }

  @Override
  public ApplicationSnapshot createSnapshot() {
    ByteBuffer buffer =
        ByteBuffer.allocate(HEADER_BYTES + Digests.DIGEST_BYTES + cluster.statePaddingBytes);
    buffer.putLong(commitIndex).putLong(checkpointTimeMs).putLong(epoch);
    ByteString state =
        UnsafeByteOperations.unsafeWrap(buffer.put(historyDigest.toByteArray()).array());
    return new ApplicationSnapshot(
        state,
        StateSummary.newBuilder()
            .setHistoryLength(cluster.divergentHosts.contains(context.host()) ? 1 : 0)
            .setStateDigest(Digests.computeDigest(Purpose.CLUSTER_STATE, state))
            .setMembershipDigest(MessageDigests.hashMembership(cluster.getMembership(epoch)))
            .build());
  }

  @Override
  public void restoreSnapshot(ByteString state) {
    ByteBuffer buffer = state.asReadOnlyByteBuffer();
    long restoredIndex = buffer.getLong();
    assertThat(restoredIndex).isGreaterThan(commitIndex);
    commitIndex = restoredIndex;
    checkpointTimeMs = buffer.getLong();
    epoch = buffer.getLong();
    historyDigest = ByteString.copyFrom(buffer, Digests.DIGEST_BYTES);
    cluster.oracle.checkHistory(commitIndex, historyDigest);
    restoreCount++;
  }

  @Override
  public void onCertified(CommitCertificate newCertificate) {
    assertThat(newCertificate.getStatement().getCommitIndex())
        .isBetween(certificate.getStatement().getCommitIndex(), commitIndex);
    certificate = newCertificate;
  }

  @Override
  public void onEpochChain(EpochChain chain) {
    context.environment().getNetwork().setMembership(chain.getRoster().getMembership());
  }

  @Override
  public void onRoleChanged(boolean validator) {
    assertThat(log.isValidator()).isEqualTo(validator);
  }

  @Override
  public void onEquivocation(SignedBlockHeader first, SignedBlockHeader second) {
    assertThat(cluster.oracle.hostileDomains).contains(first.getHeader().getDomain());
    assertThat(first.getHeader().toBuilder().clearContentDigest().build())
        .isEqualTo(second.getHeader().toBuilder().clearContentDigest().build());
    assertThat(first.getHeader()).isNotEqualTo(second.getHeader());
    equivocations.add(second);
  }
}
