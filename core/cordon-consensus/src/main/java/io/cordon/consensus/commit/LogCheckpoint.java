package io.cordon.consensus.commit;

import com.google.protobuf.ByteString;
import io.cordon.consensus.ApplicationSnapshot;
import io.cordon.consensus.proto.ConsensusState;
import io.cordon.consensus.proto.Snapshot;
import io.cordon.consensus.proto.SnapshotManifest;
import io.cordon.consensus.proto.StatementAttestation;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Attestation;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.CommitStatement;
import io.cordon.protocol.proto.Membership;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A snapshot of this host and the attestations that agree with it. */
public final class LogCheckpoint {
  public final ConsensusState state;
  final ByteString applicationState;
  public final CommitStatement statement;
  final ByteString statementDigest;

  /** Present if the checkpoint is the last commit of its epoch. */
  public final @Nullable Membership nextMembership;

  private final Map<Integer, Attestation> attestationsByDomain = new TreeMap<>();

  /**
   * The domains whose attestation came in a block or a message, unlike this host's announced one.
   */
  private final Set<Integer> receivedDomains = new HashSet<>();

  private @Nullable ByteString encodedManifest;

  public LogCheckpoint(
      ConsensusState.Builder consensus,
      ApplicationSnapshot application,
      @Nullable Membership nextMembership) {
    this.state =
        consensus
            .setEndsEpoch(nextMembership != null)
            .setApplicationStateBytes(application.state().size())
            .build();
    this.applicationState = application.state();
    this.statement =
        CommitStatement.newBuilder()
            .setEpoch(state.getEpoch())
            .setCommitIndex(state.getCommitIndex())
            .setLogTimeMs(state.getLogTimeMs())
            .setConsensusDigest(Digests.computeDigest(Purpose.CONSENSUS_STATE, state))
            .setSummary(application.summary())
            .build();
    this.statementDigest = MessageDigests.hashStatement(statement);
    this.nextMembership = nextMembership;
  }

  /** Records {@code entry} and returns true if it is the domain's first for this statement. */
  boolean addAttestation(int domain, StatementAttestation entry, boolean received) {
    if (!entry.getStatementDigest().equals(statementDigest)) {
      return false;
    }
    if (received) {
      receivedDomains.add(domain);
    }
    return attestationsByDomain.putIfAbsent(domain, entry.getAttestation()) == null;
  }

  public boolean isAttestedBy(int domain) {
    return receivedDomains.contains(domain);
  }

  public int getAttestationCount() {
    return attestationsByDomain.size();
  }

  /** Returns the statement with all attestations; their signatures are unverified. */
  public CommitCertificate buildCertificate() {
    return CommitCertificate.newBuilder()
        .setStatement(statement)
        .addAllAttestations(attestationsByDomain.values())
        .build();
  }

  /** Returns the encoded manifest, with the unverified attestations at the first call. */
  public ByteString encodeManifest() {
    if (encodedManifest == null) {
      encodedManifest = buildSnapshot(buildCertificate()).getManifest().toByteString();
    }
    return encodedManifest;
  }

  public Snapshot buildSnapshot(CommitCertificate certificate) {
    return Snapshot.newBuilder()
        .setManifest(SnapshotManifest.newBuilder().setCertificate(certificate).setState(state))
        .setApplicationState(applicationState)
        .build();
  }
}
