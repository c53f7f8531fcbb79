package io.cordon.cluster.state;

import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.proto.ChangeLedger;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.ServiceChange;

/**
 * Lists the changes of the service in the cluster state. An archive has that state but not the
 * management history, and none of its blocks records a change that no write follows.
 */
public final class ServiceHistory {
  private static final int MAX_BYTES = 64 << 10;

  private ServiceHistory() {}

  /** Puts {@code current} in force, and lists it if it changes the service. */
  public static void activateConfig(ClusterState state, ExecutionConfig current) {
    ExecutionConfig previous = state.configs.getCurrent();
    state.configs.addConfig(current);
    state.changes.update.addConfigs(current);
    state.progress.setLastConfigChangeLogTimeMs(state.getLogTimeMs());
    if (!state.isEnabled(ProtocolFeature.SERVICE_HISTORY)
        || (current.getService().equals(previous.getService())
            && current.getMinHorizonMs() == previous.getMinHorizonMs())) {
      return;
    }
    listCurrentService(state, state.getLogTimeMs());
  }

  /** Earlier versions keep only the time of the last change, which the next one would replace. */
  public static void recordActivation(ClusterState state, int previousVersion) {
    long changeTimeMs = state.progress.getLastConfigChangeLogTimeMs();
    if (changeTimeMs > 0
        && state.isEnabled(ProtocolFeature.SERVICE_HISTORY)
        && !ProtocolFeature.SERVICE_HISTORY.isEnabled(previousVersion)) {
      listCurrentService(state, changeTimeMs);
    }
  }

  private static void listCurrentService(ClusterState state, long logTimeMs) {
    ExecutionConfig current = state.configs.getCurrent();
    ChangeLedger.Builder record = state.operators.getLedgerBuilder();
    record.addServiceChanges(
        ServiceChange.newBuilder()
            .setLogTimeMs(logTimeMs)
            .setService(current.getService())
            .setMinHorizonMs(current.getMinHorizonMs()));
    while (record.getServiceChangesList().stream().mapToLong(ServiceChange::getSerializedSize).sum()
        > MAX_BYTES) {
      record
          .setDroppedServiceChangeLogTimeMs(record.getServiceChanges(0).getLogTimeMs())
          .removeServiceChanges(0);
    }
  }
}
