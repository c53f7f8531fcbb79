package io.cordon.cli.backup;

import io.cordon.cli.setup.CertifiedSpec;
import io.cordon.client.VerifiedState;
import io.cordon.cluster.SnapshotReader;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.CommitStatement;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.StateProof;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster state that f + 1 domains attested, verified from the genesis file alone. */
public record CertifiedSnapshot(StateProof proof, SnapshotReader reader) {
  /** Returns the snapshot with a proof that has no unused epoch or attestation. */
  static CertifiedSnapshot verifyProof(ClusterIdentity cluster, StateProof proof)
      throws InvalidMessageException {
    if (proof.getFormatVersion() != Limits.STATE_PROOF_FORMAT_VERSION) {
      throw new InvalidMessageException(
          "format_version is %d, expected %d",
          proof.getFormatVersion(), Limits.STATE_PROOF_FORMAT_VERSION);
    }
    EpochChain chain = new EpochChain(cluster).extendChain(proof.getEpochsList());
    CommitStatement statement = proof.getCertificate().getStatement();
    VerifiedState.checkLatestEpoch(chain, statement);
    CommitCertificate certificate = chain.minimizeCertificate(proof.getCertificate());
    if (!Digests.computeDigest(Purpose.CLUSTER_STATE, proof.getClusterState())
        .equals(statement.getSummary().getStateDigest())) {
      throw new InvalidMessageException("the cluster state does not match its certificate");
    }
    StateProof minimal =
        proof.toBuilder()
            .clearEpochs()
            .addAllEpochs(chain.getChanges())
            .setCertificate(certificate)
            .build();
    return new CertifiedSnapshot(minimal, new SnapshotReader(proof.getClusterState()));
  }

  public CommitStatement getStatement() {
    return proof.getCertificate().getStatement();
  }

  /** Returns every client by id, revoked ones included. */
  public NavigableMap<Integer, Client> listClients(Genesis genesis) {
    NavigableMap<Integer, Client> clients = new TreeMap<>();
    Stream.concat(
            genesis.getClientsList().stream(), reader.getConfig().getClientOverridesList().stream())
        .forEach(client -> clients.put(client.getId(), client));
    return clients;
  }

  public CertifiedSpec describeCluster(Genesis genesis) {
    return new CertifiedSpec(
        genesis,
        new Roster(reader.getMembership()),
        reader.getOperators(),
        reader.listFormerOperatorKeys(),
        reader.getConfig().getService(),
        IntStream.range(0, genesis.getObjectsCount()).mapToObj(reader::getTargetCount).toList(),
        reader.listPendingExclusions());
  }
}
