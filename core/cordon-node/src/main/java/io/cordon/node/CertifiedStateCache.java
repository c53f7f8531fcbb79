package io.cordon.node;

import com.google.protobuf.ByteString;
import io.cordon.cluster.ClusterSnapshot;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.Limits;
import io.cordon.protocol.LruCache;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.StateProof;
import io.cordon.protocol.proto.StateQuery;
import io.cordon.protocol.proto.StateSummary;
import org.jspecify.annotations.Nullable;

/**
 * Pairs a standby's snapshots with their certificates, and answers queries from the latest pair.
 */
final class CertifiedStateCache {
  private static final int MAX_UNCERTIFIED_SNAPSHOTS = 32;

  private record Entry(CertifiedState state, ByteString encoding) {}

  private final LruCache<ByteString, Entry> statesByDigest =
      new LruCache<>(MAX_UNCERTIFIED_SNAPSHOTS);
  private @Nullable CertifiedState latest;
  private ByteString latestEncoding = ByteString.EMPTY;

  void addSnapshot(ClusterSnapshot snapshot) {
    statesByDigest.put(
        snapshot.summary().getStateDigest(),
        new Entry(
            CertifiedState.newBuilder()
                .addAllViews(snapshot.views())
                .addAllHeads(snapshot.heads())
                .setGlobalState(snapshot.globalState())
                .build(),
            snapshot.state()));
  }

  void addCertificate(CommitCertificate certificate) {
    Entry entry = statesByDigest.get(certificate.getStatement().getSummary().getStateDigest());
    if (entry != null
        && (latest == null
            || certificate.getStatement().getCommitIndex()
                >= latest.getCertificate().getStatement().getCommitIndex())) {
      latestEncoding = entry.encoding();
      latest = entry.state().toBuilder().setCertificate(certificate).build();
    }
  }

  /** Returns null if no snapshot is certified yet. */
  @Nullable CertifiedState answerQuery(StateQuery query, EpochChain chain, long currentLogTimeMs) {
    if (latest == null) {
      return null;
    }
    return selectRequestedParts(latest, query, chain)
        .setAgeMs(currentLogTimeMs - latest.getCertificate().getStatement().getLogTimeMs())
        .build();
  }

  /** Takes the epochs from {@code chain}; {@code state} has none. */
  static CertifiedState.Builder selectRequestedParts(
      CertifiedState state, StateQuery query, EpochChain chain) {
    CertifiedState.Builder answer = state.toBuilder();
    StateSummary summary = state.getCertificate().getStatement().getSummary();
    if (query.getKnownViewsRoot().equals(summary.getViewsRoot())) {
      answer.clearViews();
    }
    if (!query.getDetailed()) {
      answer.clearHeads().clearGlobalState();
    }
    return answer.addAllEpochDeltas(chain.getDeltasAfter(query.getKnownEpoch()));
  }

  /** Returns null if no snapshot is certified yet. */
  @Nullable StateProof findStateProof(EpochChain chain, long knownEpoch) {
    return latest == null
        ? null
        : StateProof.newBuilder()
            .setFormatVersion(Limits.STATE_PROOF_FORMAT_VERSION)
            .addAllEpochs(chain.getChangesAfter(knownEpoch))
            .setCertificate(latest.getCertificate())
            .setClusterState(latestEncoding)
            .build();
  }
}
