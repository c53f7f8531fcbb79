package io.cordon.evidence;

import com.google.protobuf.ByteString;
import io.cordon.evidence.proto.RelayMessage;
import io.cordon.protocol.Certificates;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.DisputedMember;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.HostContext;
import java.util.OptionalInt;
import java.util.function.Supplier;

/** What the parts of an {@link EvidenceRelay} share. */
record RelayContext(
    HostContext host,
    LocalClusterState clusterState,
    Supplier<EpochChain> chain,
    Supplier<OptionalInt> validatorHost) {
  /** The rate at which evidence is sent again at most, and at which a transfer may time out. */
  private static final int MIN_TRANSFER_BYTES_PER_MS = 1000;

  static long getTransferTimeMs(int byteCount) {
    return byteCount / MIN_TRANSFER_BYTES_PER_MS;
  }

  Environment getEnvironment() {
    return host.environment();
  }

  Roster getRoster() {
    return clusterState.getRoster();
  }

  /** Returns whether the log would ignore every further corroboration of {@code claim}. */
  boolean isObsolete(Corroboration claim) {
    return Subject.isSettled(claim, getRoster())
        || Certificates.lacksActiveAttesters(claim, getRoster())
        || (claim.hasOrderView()
            && Views.mayPrecedeRollback(clusterState.getGlobalState(), claim.getOrderView()))
        || (claim.hasDisputedMember() && !isCurrentMember(claim));
  }

  /** A liar can sign under the replica id of another host. */
  private boolean isCurrentMember(Corroboration claim) {
    DisputedMember disputed = claim.getDisputedMember();
    return host.cluster().isPossibleShard(disputed.getShard())
        && Views.hasMember(
            clusterState.getGroup(disputed.getShard()).getView(),
            claim.getAccusedHost(),
            disputed.getReplicaId());
  }

  long getNowMs() {
    return getEnvironment().getMonotonicTimeMs();
  }

  void sendMessage(int destination, RelayMessage.Builder message) {
    sendEncoded(destination, message.build().toByteString());
  }

  void sendEncoded(int destination, ByteString message) {
    getEnvironment().getNetwork().send(destination, Channel.EVIDENCE, message);
  }
}
