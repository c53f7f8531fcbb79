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

  /** Call this after the configuration that follows {@code previous} has been added. */
  public static void recordChange(ClusterState state, ExecutionConfig previous) {
    ExecutionConfig current = state.configs.getCurrent();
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
