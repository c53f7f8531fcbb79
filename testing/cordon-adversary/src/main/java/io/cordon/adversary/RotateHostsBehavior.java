package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.runtime.Channel;

/**
 * Sends no headers, and replaces each member before complaints can displace it: a host that is
 * probed drains, and a candidate on the domain's next host claims to be ready at once.
 */
final class RotateHostsBehavior implements Behavior {
  private static final long INTERVAL_MS = 50;
  private static final long NOT_PROBED = Long.MAX_VALUE;

  private final AttackContext attack;
  private long drainTimeMs = NOT_PROBED;

  RotateHostsBehavior(AttackContext attack) {
    this.attack = attack;
  }

  @Override
  public void start() {
    attack.repeatAction(INTERVAL_MS, this::rotateMembers);
  }

  @Override
  public void receiveFromPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel != Channel.PROBE) {
      next.acceptMessage(host, channel, message);
    } else if (drainTimeMs == NOT_PROBED
        && Frames.parseProbeMessage(message).getDemandsCount() > 0) {
      // The witnesses' buckets are already full when a successor joins.
      long timeoutMs = attack.host().cluster().getParameters().getSuspicionTimeoutMs();
      drainTimeMs =
          attack.getNowMs()
              + (attack.getElapsedMs() < timeoutMs / 2 ? timeoutMs / 2 : timeoutMs / 10);
    }
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.REPLICA) {
      attack.countAction("messages_dropped", 1);
    } else {
      next.acceptMessage(host, channel, message);
    }
  }

  private void rotateMembers() {
    SteerPlacementBehavior.submitFalseJoins(attack);
    if (attack.listOwnMembers().isEmpty()) {
      drainTimeMs = NOT_PROBED;
    }
    boolean draining =
        attack.getView().getGlobalState().getDrainingHostsList().contains(attack.host().host());
    if (draining != (attack.getNowMs() >= drainTimeMs)) {
      SteerPlacementBehavior.toggleDraining(attack);
    }
  }
}
