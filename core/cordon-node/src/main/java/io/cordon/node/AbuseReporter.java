package io.cordon.node;

import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.proto.Abuse;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.HostContext;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Tells the log which domains this host finds abusive. Without one, it submits nothing. */
final class AbuseReporter {
  /** A listed suspicion is confirmed twice in each of the log's windows for reports. */
  private static final int TICKS_PER_CONFIRMATION = 15;

  private final LocalClusterState clusterState;
  private final Map<Abuse, Supplier<List<Integer>>> detectors = new EnumMap<>(Abuse.class);
  private final Consumer<Payload> submitter;
  private long tickCount;

  AbuseReporter(LocalClusterState clusterState, Consumer<Payload> submitter) {
    this.clusterState = clusterState;
    this.submitter = submitter;
  }

  /** {@code detector} must return no correct domain: with f hostile reports, one lists it. */
  AbuseReporter addDetector(Abuse abuse, Supplier<List<Integer>> detector) {
    detectors.put(abuse, detector);
    return this;
  }

  void start(HostContext context) {
    context
        .environment()
        .scheduleRepeating(
            context.cluster().getParameters().getSuspicionTimeoutMs(), this::submitReports);
  }

  private void submitReports() {
    boolean confirms = ++tickCount % TICKS_PER_CONFIRMATION == 0;
    Payload.Builder payload = Payload.newBuilder();
    detectors.forEach(
        (abuse, detector) ->
            detector.get().stream()
                .filter(domain -> confirms || !isListed(domain, abuse))
                .forEach(
                    domain -> payload.addAbuseReportsBuilder().setDomain(domain).setAbuse(abuse)));
    if (payload.getAbuseReportsCount() > 0) {
      submitter.accept(payload.build());
    }
  }

  private boolean isListed(int domain, Abuse abuse) {
    return clusterState.getGlobalState().getSuspectedDomainsList().stream()
        .anyMatch(suspicion -> suspicion.getDomain() == domain && suspicion.getAbuse() == abuse);
  }
}
