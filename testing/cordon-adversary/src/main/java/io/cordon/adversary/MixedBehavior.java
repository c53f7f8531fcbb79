package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.consensus.LogApplication;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One part of the attack that runs all behaviors at once. Every domain accuses, frames, floods and
 * corrupts transfers throughout. The behaviors that withhold messages would mask each other, so
 * each domain rotates through them, out of phase with its colluders. At most six domains commit a
 * provable offence, one after another, so the others stay in the cluster.
 */
record MixedBehavior(Behavior delegate, BooleanSupplier enabled) implements Behavior {
  static final String NAME = "mixed";

  /** The actions that do not depend on which domain still has a replica when its turn comes. */
  static final List<String> REQUIRED_COUNTERS =
      List.of(
          "flood.complaints",
          "flood.probe_requests",
          "frame.evidence_offered",
          "flood.complaints",
          "corrupt-snapshot.drain_requests",
          "withhold-replies.votes_withheld",
          "withhold-data.blocks_withheld",
          "stall.anchors_delayed",
          "steer-placement.impersonations",
          "slow.messages_delayed",
          "silent.messages_dropped",
          "equivocate.twin_blocks");

  private static final List<String> CONSTANT = List.of("frame", "flood", "corrupt-snapshot");
  private static final List<String> ROTATING =
      List.of("withhold-replies", "stall", "withhold-data", "steer-placement", "slow", "silent");
  private static final List<String> PROVABLE = List.of("equivocate", "fork", "wrong-reply");
  private static final long ROTATION_INTERVAL_MS = 3_000;
  private static final long FIRST_OFFENCE_DELAY_MS = 7_000;
  private static final long OFFENCE_INTERVAL_MS = 2_000;
  private static final int MAX_OFFENDING_DOMAINS = 6;

  static List<Behavior> createParts(AttackContext attack) {
    List<Behavior> parts = new ArrayList<>();
    CONSTANT.forEach(name -> parts.add(createPart(attack, name, () -> true)));
    for (String name : PROVABLE) {
      parts.add(
          createPart(
              attack,
              name,
              () ->
                  isOffending(attack)
                      && PROVABLE.get(computeRank(attack) % PROVABLE.size()).equals(name)));
    }
    for (String name : ROTATING) {
      parts.add(
          createPart(
              attack, name, () -> !isOffending(attack) && selectRotating(attack).equals(name)));
    }
    return parts;
  }

  @Override
  public void start() {
    delegate.start();
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (enabled.getAsBoolean()) {
      delegate.sendToPeer(host, channel, message, next);
    } else {
      next.acceptMessage(host, channel, message);
    }
  }

  @Override
  public void receiveFromPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (enabled.getAsBoolean()) {
      delegate.receiveFromPeer(host, channel, message, next);
    } else {
      next.acceptMessage(host, channel, message);
    }
  }

  @Override
  public void sendToClient(ByteString message, Consumer<ByteString> next) {
    if (enabled.getAsBoolean()) {
      delegate.sendToClient(message, next);
    } else {
      next.accept(message);
    }
  }

  @Override
  public void receiveFromClient(
      ClientConnection connection, ByteString message, Consumer<ByteString> next) {
    if (enabled.getAsBoolean()) {
      delegate.receiveFromClient(connection, message, next);
    } else {
      next.accept(message);
    }
  }

  @Override
  public ServiceResolver wrapServices(ServiceResolver services) {
    return delegate.wrapServices(services);
  }

  /** Returns the behavior {@code name}, which passes messages on unchanged unless enabled. */
  static Behavior createPart(AttackContext attack, String name, BooleanSupplier enabled) {
    AttackContext part = attack.deriveContext(name, enabled);
    return new MixedBehavior(Behaviors.createBehavior(part), part.enabled());
  }

  private static String selectRotating(AttackContext attack) {
    long phase = attack.getElapsedMs() / ROTATION_INTERVAL_MS + computeRank(attack);
    return ROTATING.get(Math.floorMod(phase, ROTATING.size()));
  }

  private static boolean isOffending(AttackContext attack) {
    int rank = computeRank(attack);
    return rank < MAX_OFFENDING_DOMAINS
        && attack.getElapsedMs() >= FIRST_OFFENCE_DELAY_MS + rank * OFFENCE_INTERVAL_MS;
  }

  private static int computeRank(AttackContext attack) {
    return attack.coalition().countDomainsBelow(attack.host().domain());
  }

  @Override
  public LogApplication wrapApplication(LogApplication application) {
    return delegate.wrapApplication(application);
  }
}
