package io.cordon.cluster.upgrade;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.HostRecord;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.ServiceHistory;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.JdkReport;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.ServiceVersionOrBuilder;
import java.util.List;

/**
 * Names the JDK of a jar whose version, as one of an earlier release, names none. Builds differ in
 * results, so correct hosts could be excluded. A host without the named build signs nothing, so it
 * must be the build of every running host in Q domains.
 */
public final class JdkElection {
  private JdkElection() {}

  public static boolean lacksJdk(ServiceVersionOrBuilder service) {
    return !service.getJarDigest().isEmpty() && service.getJdkDigestsCount() == 0;
  }

  public static void applyReport(ClusterState state, int domain, JdkReport report) {
    ExecutionConfig previous = state.configs.getCurrent();
    ByteString digest = report.getDigest();
    if (!lacksJdk(previous.getService())
        || !state.isHostOfDomain(report.getHost(), domain)
        || digest.size() != Digests.DIGEST_BYTES) {
      return;
    }
    state.hosts.get(report.getHost()).setJdkDigest(digest);
    long domainCount =
        state.roster.getActiveDomains().stream()
            .filter(other -> hasOnlyJdk(state, other, digest))
            .count();
    if (domainCount >= state.roster.getQuorum()) {
      state.hosts.forEach(HostRecord.Builder::clearJdkDigest);
      ExecutionConfig.Builder config = previous.toBuilder().setVersion(previous.getVersion() + 1);
      config.getServiceBuilder().addJdkDigests(digest);
      state.addRecord(ManagementRecord.newBuilder().setContainmentUpgrade(config.getService()));
      ServiceHistory.activateConfig(state, config.build());
      state.changes.markGlobalStateChanged();
    }
  }

  private static boolean hasOnlyJdk(ClusterState state, int domain, ByteString digest) {
    List<ByteString> digests =
        state.roster.getActiveHosts(domain).stream()
            .map(state.hosts::get)
            .filter(host -> !host.getDown())
            .map(HostRecord.Builder::getJdkDigest)
            .distinct()
            .toList();
    return digests.equals(List.of(digest));
  }
}
