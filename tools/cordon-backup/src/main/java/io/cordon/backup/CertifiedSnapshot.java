package io.cordon.backup;

import io.cordon.client.VerifiedState;
import io.cordon.cluster.SnapshotReader;
import io.cordon.manager.ServiceCatalog;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.CommitStatement;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.protocol.proto.StateProof;
import io.cordon.protocol.proto.View;
import io.cordon.setup.CertifiedSpec;
import io.cordon.setup.ServiceSpec;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster state that f + 1 domains attested, verified from the genesis file alone. */
public record CertifiedSnapshot(StateProof proof, SnapshotReader reader) {
  private static final int DELTA_FORMAT_VERSION = 2;

  /**
   * Verifies a standby's reply, which may omit the epochs of {@code known}. The snapshot's proof
   * has all epochs, and no unused attestation.
   */
  static CertifiedSnapshot verifyProof(EpochChain known, StateProof proof)
      throws InvalidMessageException {
    EpochChain chain = known.extendChain(proof.getEpochsList());
    return verifyState(chain, proof.toBuilder().setFormatVersion(DELTA_FORMAT_VERSION).build());
  }

  /** Returns the snapshot with the canonical proof: its epochs are those of {@code chain}. */
  static CertifiedSnapshot verifyState(EpochChain chain, StateProof proof)
      throws InvalidMessageException {
    StateProof.Builder minimal = proof.toBuilder().clearEpochs().clearEpochDeltas();
    switch (proof.getFormatVersion()) {
      case Limits.STATE_PROOF_FORMAT_VERSION -> minimal.addAllEpochs(chain.getChanges());
      case DELTA_FORMAT_VERSION -> minimal.addAllEpochDeltas(chain.getDeltasAfter(0));
      default ->
          throw new InvalidMessageException(
              "format_version is %d, expected %d or %d",
              proof.getFormatVersion(), Limits.STATE_PROOF_FORMAT_VERSION, DELTA_FORMAT_VERSION);
    }
    CommitStatement statement = proof.getCertificate().getStatement();
    VerifiedState.checkLatestEpoch(chain, statement);
    CommitCertificate certificate = chain.minimizeCertificate(proof.getCertificate());
    if (!Digests.computeDigest(Purpose.CLUSTER_STATE, proof.getClusterState())
        .equals(statement.getSummary().getStateDigest())) {
      throw new InvalidMessageException("the cluster state does not match its certificate");
    }
    return new CertifiedSnapshot(
        minimal.setCertificate(certificate).build(), new SnapshotReader(proof.getClusterState()));
  }

  public CommitStatement getStatement() {
    return proof.getCertificate().getStatement();
  }

  /** Returns the view of the shard that has {@code object} in this state. */
  public View getView(int object) {
    return reader.getView(reader.findShard(object));
  }

  /** Returns the settled checkpoint of the shard that has {@code object} in this state. */
  public Checkpoint getSettledCheckpoint(int object) {
    return reader.getSettledCheckpoint(reader.findShard(object));
  }

  /** Returns every client by id, revoked ones included, each with only its current key. */
  public NavigableMap<Integer, Client> listClients(Genesis genesis) {
    NavigableMap<Integer, Client> clients = new TreeMap<>();
    Stream.concat(
            genesis.getClientsList().stream(), reader.getConfig().getClientOverridesList().stream())
        .forEach(
            client ->
                clients.put(
                    client.getId(),
                    client.toBuilder()
                        .clearPreviousPublicKey()
                        .clearPreviousKeyExpiryMs()
                        .build()));
    return clients;
  }

  public CertifiedSpec describeCluster(Genesis genesis) {
    return new CertifiedSpec(
        genesis,
        new Roster(reader.getMembership()),
        reader.getOperators(),
        reader.listDelegates(),
        reader.listFormerOperatorKeys(),
        reader.getConfig().getService(),
        IntStream.range(0, genesis.getObjectsCount())
            .map(reader::findShard)
            .mapToObj(reader::getTargetCount)
            .toList(),
        reader.listPendingExclusions());
  }

  /** Returns the service version that was active, with its jar from {@code catalog}. */
  public ServiceSpec loadService(ServiceCatalog catalog) {
    return loadService(reader.getConfig().getService(), catalog);
  }

  static ServiceSpec loadService(ServiceVersion version, ServiceCatalog catalog) {
    if (version.getJarDigest().isEmpty()) {
      return new ServiceSpec(version, null);
    }
    return new ServiceSpec(
        version,
        catalog
            .findJar(version)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "the backup needs --service-jar with SHA-256 "
                            + Digests.formatHex(version.getJarDigest()))));
  }
}
