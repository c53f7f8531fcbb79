package io.cordon.node;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.DrainCommand;
import io.cordon.protocol.proto.DrainInstruction;
import io.cordon.protocol.proto.DrainRequest;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.HostContext;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Keeps the log's record of whether this host is draining equal to the last authentic command.
 *
 * <p>The command is held in memory only, so a drain ends by itself after a restart. It does so only
 * once the host is ready and no longer reported down, because until then it is the drain that keeps
 * the host out of purgatory.
 */
final class DrainController {
  private static final long SUBMISSION_INTERVAL_MS = 200;

  private final HostContext context;
  private final LocalClusterState clusterState;
  private final Standby standby;
  private final BooleanSupplier readiness;
  private final Consumer<Payload> submitter;
  private boolean commandReceived;
  private boolean requested;
  private boolean byOperator;
  private long nonce;

  DrainController(
      HostContext context,
      LocalClusterState clusterState,
      Standby standby,
      BooleanSupplier readiness,
      Consumer<Payload> submitter) {
    this.context = context;
    this.clusterState = clusterState;
    this.standby = standby;
    this.readiness = readiness;
    this.submitter = submitter;
    nonce = context.environment().getRandom().nextLong();
  }

  void start() {
    context.environment().scheduleRepeating(SUBMISSION_INTERVAL_MS, this::reconcileDrain);
  }

  long getNonce() {
    return nonce;
  }

  void applyCommand(DrainCommand command) throws InvalidMessageException {
    DrainInstruction instruction = command.getInstruction();
    if (instruction.getHost() != context.host() || instruction.getNonce() != nonce) {
      throw new InvalidMessageException("the command is for another host, or its nonce is used");
    }
    ByteString digest = Digests.computeDigest(Purpose.DRAIN_INSTRUCTION, instruction);
    Predicate<ByteString> isSigner =
        key ->
            context
                .cluster()
                .isValidSignature(key, Purpose.DRAIN_INSTRUCTION, digest, command.getSignature());
    boolean byHost =
        clusterState.getRoster().isKnownHost(context.host())
            && isSigner.test(clusterState.getRoster().getHost(context.host()).getPublicKey());
    if (!byHost
        && clusterState.getGlobalState().getOperators().getPublicKeysList().stream()
            .noneMatch(isSigner)) {
      throw new InvalidMessageException(
          "the command is signed by neither this host's key nor an operator key");
    }
    nonce = context.environment().getRandom().nextLong();
    commandReceived = true;
    requested = instruction.getDraining();
    byOperator = !byHost;
    reconcileDrain();
  }

  private void reconcileDrain() {
    GlobalState globalState = clusterState.getGlobalState();
    standby.setDraining(
        requested
            && clusterState.getRoster().getStandbys(context.domain()).stream()
                .anyMatch(
                    host ->
                        host != context.host()
                            && !globalState.getDrainingHostsList().contains(host)
                            && !globalState.getDownHostsList().contains(host)));
    if (requested != globalState.getDrainingHostsList().contains(context.host())
        && (commandReceived
            || (!globalState.getDownHostsList().contains(context.host())
                && readiness.getAsBoolean()))) {
      submitter.accept(
          Payload.newBuilder()
              .addDrainRequests(
                  DrainRequest.newBuilder()
                      .setHost(context.host())
                      .setDraining(requested)
                      .setByOperator(byOperator))
              .build());
    }
  }
}
