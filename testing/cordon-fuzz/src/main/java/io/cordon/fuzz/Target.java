package io.cordon.fuzz;

import io.cordon.backup.ArchiveTarget;
import io.cordon.execution.StateTarget;
import io.cordon.protocol.runtime.Channel;
import io.cordon.storage.WriteAheadLogTarget;
import io.cordon.transport.FramingTarget;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** Every fuzz target. */
enum Target {
  PEERS(
      true,
      () ->
          new ClusterTarget(
              Stream.of(Channel.values())
                  .filter(channel -> !channel.isDomainLocal() && channel != Channel.CLIENT)
                  .toList())),
  DOMAIN(
      true,
      () -> new ClusterTarget(Stream.of(Channel.values()).filter(Channel::isDomainLocal).toList())),
  CLIENTS(true, () -> new ClusterTarget(List.of(Channel.CLIENT))),
  PAYLOADS(true, StateMachineTarget::new),
  RECORDS(false, () -> new RecordTargets()::verifyRecord),
  VERIFIERS(false, VerifiersTarget::new),
  EVIDENCE(false, () -> new RecordTargets()::verifyEvidence),
  STATE(false, StateTarget::new),
  STORAGE(false, WriteAheadLogTarget::new),
  ARCHIVE(false, ArchiveTarget::new),
  FRAMING(false, FramingTarget::new),
  SERVICE(false, () -> new ServiceTargets()::executePayloads),
  JSON(false, () -> new ServiceTargets()::encodeBody);

  /** Whether a case is a long run of many messages, and not one input of at most 1 MiB. */
  final boolean longRunning;

  private final Callable<FuzzTarget> factory;

  Target(boolean longRunning, Callable<FuzzTarget> factory) {
    this.longRunning = longRunning;
    this.factory = factory;
  }

  FuzzTarget createTarget() throws Exception {
    return factory.call();
  }
}
