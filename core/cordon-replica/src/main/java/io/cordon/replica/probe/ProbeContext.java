package io.cordon.replica.probe;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.replica.proto.Gap;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.Reservation;
import io.cordon.replica.proto.SignedGap;
import io.cordon.replica.proto.SignedReservation;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the probe classes of one host share.
 *
 * @param sender sends a message to a host on the PROBE channel, in one frame for each iteration
 * @param saturation the wait for the processor, which is 1 where the host starts to refuse requests
 */
public record ProbeContext(
    HostContext host,
    LocalClusterState clusterState,
    BiConsumer<Integer, ProbeMessage.Builder> sender,
    DoubleSupplier saturation,
    RequesterBudget requesterBudget,
    SignatureSchedule signatureSchedule) {
  public ProbeContext(
      HostContext host,
      LocalClusterState clusterState,
      BiConsumer<Integer, ProbeMessage.Builder> sender,
      DoubleSupplier saturation) {
    this(host, clusterState, sender, saturation, new RequesterBudget(), new SignatureSchedule());
  }

  /** Returns whether this host is short of processor time. */
  boolean isSaturated() {
    return saturation.getAsDouble() >= 1;
  }

  /**
   * Returns whether this host is so slow that it cannot tell a silent member from its own backlog.
   */
  boolean isStarved() {
    return saturation.getAsDouble() >= 2;
  }

  /** Returns by how much probe work shrinks: 1 on an idle host, and 8 where it refuses requests. */
  double getLoadFactor() {
    return Math.max(1, 8 * saturation.getAsDouble());
  }

  Roster getRoster() {
    return clusterState.getRoster();
  }

  long getNowMs() {
    return host.environment().getMonotonicTimeMs();
  }

  void sendMessage(int peer, ProbeMessage.Builder message) {
    sender.accept(peer, message);
  }

  @Nullable Member findMember(int shard, long replicaId) {
    return Views.findByReplicaId(
        clusterState.getGroup(shard).getView().getMembersList(), replicaId);
  }

  /** Returns the member or candidate of {@code shard} with {@code replicaId}, or null. */
  @Nullable Member findReplica(int shard, long replicaId) {
    return findMember(shard, replicaId) instanceof Member member
        ? member
        : Views.findByReplicaId(clusterState.getGroup(shard).getCandidatesList(), replicaId);
  }

  SignedGap signGap(long replicaId, List<Long> heights) {
    Gap gap = Gap.newBuilder().setReplicaId(replicaId).addAllHeights(heights).build();
    return SignedGap.newBuilder()
        .setGap(gap)
        .setSignature(signStatement(Purpose.PROBE_GAP, gap))
        .build();
  }

  SignedReservation signReservation(Reservation reservation) {
    return SignedReservation.newBuilder()
        .setReservation(reservation)
        .setSignature(signStatement(Purpose.PROBE_RESERVATION, reservation))
        .build();
  }

  /** A repeated height would count once at the witness, and each time in a voter's answer. */
  boolean isValidGap(int shard, SignedGap signed) {
    List<Long> heights = signed.getGap().getHeightsList();
    return Set.copyOf(heights).size() == heights.size()
        && isSignedBy(
            findReplica(shard, signed.getGap().getReplicaId()),
            Purpose.PROBE_GAP,
            signed.getGap(),
            signed.getSignature());
  }

  /** Returns whether the host of {@code replicaId} has signed it, for any of its shards. */
  boolean isValidReservation(int shard, long replicaId, SignedReservation signed) {
    return isSignedBy(
        findReplica(shard, replicaId),
        Purpose.PROBE_RESERVATION,
        signed.getReservation(),
        signed.getSignature());
  }

  private ByteString signStatement(Purpose purpose, MessageLite statement) {
    return host.signer().signDigest(purpose, Digests.computeDigest(purpose, statement));
  }

  private boolean isSignedBy(
      @Nullable Member signer, Purpose purpose, MessageLite statement, ByteString signature) {
    return signer != null
        && host.cluster()
            .isValidSignature(
                getRoster().getHost(signer.getHost()).getPublicKey(),
                purpose,
                Digests.computeDigest(purpose, statement),
                signature);
  }
}
