package io.cordon.client;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EnrolledClients;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.CertifiedNames;
import io.cordon.protocol.proto.CommitStatement;
import java.io.IOException;

/** Keeps the content of the epoch file current. It is thread-safe, and its method blocks. */
final class EpochChainCache {
  private final ClusterIdentity cluster;
  private final ClusterQueries queries;
  private EpochChain chain;

  EpochChainCache(ClusterIdentity cluster, ClusterQueries queries) {
    this.cluster = cluster;
    this.queries = queries;
    chain = cluster.getKnownChain();
  }

  /** Returns the same instance until there is a new epoch or client. */
  synchronized EpochChain fetchChain(VerifiedState state, Deadline deadline) throws IOException {
    try {
      addEpochs(state);
      if (lacksNames(state)) {
        History history = queries.fetchOperatorChanges(deadline);
        if (lacksNames(history.state())) {
          addEpochs(history.state());
          addNames(history);
        }
      }
    } catch (InvalidMessageException e) {
      throw new IOException("the certified states conflict: " + e.getMessage(), e);
    }
    if (lacksNames(state)) {
      throw new IOException("no standby returned the history of the latest client enrolment");
    }
    return chain;
  }

  private boolean lacksNames(VerifiedState state) {
    CommitStatement known = chain.getClientNames().getCertificate().getStatement();
    ByteString digest = state.getStatement().getSummary().getClientNamesDigest();
    return !digest.equals(known.getSummary().getClientNamesDigest()) && !state.isOlderThan(known);
  }

  private void addEpochs(VerifiedState state) throws InvalidMessageException {
    chain = chain.extendChain(state.getChain().getChanges(), /* verifier= */ null);
  }

  private void addNames(History history) throws InvalidMessageException {
    chain =
        chain.withClientNames(
            CertifiedNames.newBuilder()
                .setCertificate(history.state().getCertificate())
                .setNames(
                    EnrolledClients.listNames(
                        cluster.getGenesis(), history.listClients(cluster.getGenesis()).values()))
                .build());
  }
}
