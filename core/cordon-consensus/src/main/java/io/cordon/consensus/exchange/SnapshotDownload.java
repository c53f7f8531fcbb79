package io.cordon.consensus.exchange;

import com.google.protobuf.ByteString;
import io.cordon.consensus.log.LocalLog;
import io.cordon.consensus.proto.Chunk;
import io.cordon.consensus.proto.ChunkRequest;
import io.cordon.consensus.proto.Snapshot;
import io.cordon.consensus.proto.SnapshotManifest;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.CommitStatement;
import org.jspecify.annotations.Nullable;

/** Assembles the application state of a certified snapshot from consecutive chunks. */
final class SnapshotDownload {
  private final SnapshotManifest manifest;
  private ByteString received = ByteString.EMPTY;

  private SnapshotDownload(SnapshotManifest manifest) {
    this.manifest = manifest;
  }

  /** Verifies {@code manifest}. It certifies the size, so a server cannot prolong the download. */
  static SnapshotDownload startDownload(LocalLog log, SnapshotManifest manifest)
      throws InvalidMessageException {
    if (!log.isCoveredByChain(manifest.getState())) {
      throw new InvalidMessageException("snapshot ends an epoch but lacks the epoch change");
    }
    return new SnapshotDownload(verifyManifest(log.getChain(), manifest));
  }

  /** Returns {@code manifest} with a minimal, verified certificate. */
  static SnapshotManifest verifyManifest(EpochChain chain, SnapshotManifest manifest)
      throws InvalidMessageException {
    CommitStatement statement = manifest.getCertificate().getStatement();
    long epoch = statement.getEpoch();
    // The keys of hosts that have left since could attest any other statement of an ended epoch.
    if (epoch >= 0
        && epoch < chain.getRoster().getEpoch()
        && !chain.getFinalStatement(epoch).equals(statement)) {
      throw new InvalidMessageException(
          "certificate is of the ended epoch %d, and not of its last commit", epoch);
    }
    CommitCertificate certificate = chain.minimizeCertificate(manifest.getCertificate());
    checkState(manifest);
    return manifest.toBuilder().setCertificate(certificate).build();
  }

  /** Checks that the certificate of {@code manifest}, verified or not, names its state. */
  static void checkState(SnapshotManifest manifest) throws InvalidMessageException {
    CommitCertificate certificate = manifest.getCertificate();
    if (!Digests.computeDigest(Purpose.CONSENSUS_STATE, manifest.getState())
        .equals(certificate.getStatement().getConsensusDigest())) {
      throw new InvalidMessageException("consensus state does not match its certificate");
    }
    // An earlier epoch's certificate can rest on the keys of domains that have left since.
    if (certificate.getStatement().getEpoch() != manifest.getState().getEpoch()) {
      throw new InvalidMessageException(
          "consensus state is of epoch %d, but its certificate is of epoch %d",
          manifest.getState().getEpoch(), certificate.getStatement().getEpoch());
    }
  }

  ChunkRequest createRequest() {
    return ChunkRequest.newBuilder()
        .setCommitIndex(manifest.getState().getCommitIndex())
        .setOffset(received.size())
        .build();
  }

  boolean isNextChunk(Chunk chunk) {
    return chunk.getCommitIndex() == manifest.getState().getCommitIndex()
        && chunk.getOffset() == received.size();
  }

  /** Appends the next chunk, and returns the verified snapshot if it was the last. */
  @Nullable Snapshot addChunk(Chunk chunk) throws InvalidMessageException {
    int totalBytes = manifest.getState().getApplicationStateBytes();
    int expectedBytes = Math.min(LogServer.PAGE_BYTES, totalBytes - received.size());
    if (chunk.getData().size() != expectedBytes) {
      throw new InvalidMessageException(
          "chunk has %d bytes, expected %d", chunk.getData().size(), expectedBytes);
    }
    received = received.concat(chunk.getData());
    if (received.size() < totalBytes) {
      return null;
    }
    if (!Digests.computeDigest(Purpose.CLUSTER_STATE, received)
        .equals(manifest.getCertificate().getStatement().getSummary().getStateDigest())) {
      throw new InvalidMessageException("application state does not match its certificate");
    }
    return Snapshot.newBuilder().setManifest(manifest).setApplicationState(received).build();
  }
}
