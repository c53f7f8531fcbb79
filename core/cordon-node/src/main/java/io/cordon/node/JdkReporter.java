package io.cordon.node;

import com.google.protobuf.ByteString;
import io.cordon.cluster.upgrade.JdkElection;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.proto.JdkReport;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.HostContext;
import java.util.List;
import java.util.function.Consumer;

/** Reports the installed JDK for the {@link JdkElection}, until the service version names one. */
record JdkReporter(
    HostContext context,
    LocalClusterState clusterState,
    ServiceResolver services,
    Consumer<Payload> submitter) {
  private static final long REPORT_INTERVAL_MS = 2_000;

  void start() {
    context.environment().scheduleRepeating(REPORT_INTERVAL_MS, this::reportIfUnnamed);
  }

  private void reportIfUnnamed() {
    if (JdkElection.lacksJdk(clusterState.getGlobalState().getService())) {
      // The first digest of a JDK reads its whole image.
      context.environment().compute(services::listJdkDigests, this::submitReport);
    }
  }

  private void submitReport(List<ByteString> digests) {
    if (!digests.isEmpty()) {
      submitter.accept(
          Payload.newBuilder()
              .addJdkReports(
                  JdkReport.newBuilder().setHost(context.host()).setDigest(digests.getFirst()))
              .build());
    }
  }
}
