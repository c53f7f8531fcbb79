package io.cordon.client;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Roster;
import io.cordon.protocol.ShardMap;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.CommitStatement;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.EpochDelta;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.ReceiptRecord;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.ShardViews;
import io.cordon.protocol.proto.StateQuery;
import io.cordon.protocol.proto.StateSummary;
import io.cordon.protocol.proto.View;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable cluster state that f + 1 domains attested. It can be of any age. */
public final class VerifiedState {
  /** Allowance for the commit and attestation of a state, and for clock differences. */
  private static final long CERTIFICATION_DELAY_MS = 1_000;

  /**
   * A checkpoint waits up to one round for its commit, whose log time is three rounds old, and one
   * for its attestations. The allowance above covers these with the default idle round.
   */
  private static final long CERTIFICATION_ROUNDS = 5;

  private final EpochChain chain;
  private final CommitCertificate certificate;
  private final ViewsTree views;
  private final @Nullable CertifiedState details;

  private VerifiedState(
      EpochChain chain,
      CommitCertificate certificate,
      ViewsTree views,
      @Nullable CertifiedState details) {
    this.chain = chain;
    this.certificate = certificate;
    this.views = views;

    this.details = details;
  }

  /** Returns the query whose reply omits what {@code known} already has. */
  public static StateQuery createQuery(
      ClusterIdentity cluster, @Nullable VerifiedState known, boolean detailed) {
    StateQuery.Builder query =
        StateQuery.newBuilder()
            .setDetailed(detailed)
            .setKnownEpoch(getKnownChain(cluster, known).getRoster().getEpoch());
    if (known != null) {
      query.setKnownViewsRoot(known.views.getRoot());
    }
    return query.build();
  }

  private static EpochChain getKnownChain(ClusterIdentity cluster, @Nullable VerifiedState known) {
    return known == null ? cluster.getKnownChain() : known.chain;
  }

  /** Verifies the reply to {@code createQuery(cluster, known, detailed)}. */
  public static VerifiedState verifyState(
      ClusterIdentity cluster,
      @Nullable VerifiedState known,
      boolean detailed,
      CertifiedState reply)
      throws InvalidMessageException {
    return verifyState(cluster, known, detailed, reply, /* previous= */ null);
  }

  /**
   * Takes the reply's epochs, certificate and views from {@code previous}, a state that was
   * verified after the query was sent. Concurrent replies repeat the same epochs, whose
   * verification can take seconds.
   */
  public static VerifiedState verifyState(
      ClusterIdentity cluster,
      @Nullable VerifiedState known,
      boolean detailed,
      CertifiedState reply,
      @Nullable VerifiedState previous)
      throws InvalidMessageException {
    EpochChain prefix = getKnownChain(cluster, known);
    if (previous != null
        && previous.getRoster().getEpoch() > prefix.getRoster().getEpoch()
        && hasEpoch(reply, previous.getRoster().getEpoch())) {
      prefix = previous.chain;
    }
    EpochChain chain =
        prefix.extendChain(reply.getEpochsList()).applyDeltas(reply.getEpochDeltasList());
    CommitStatement statement = reply.getCertificate().getStatement();
    checkLatestEpoch(chain, statement);
    VerifiedState reusable =
        previous != null && previous.getStatement().equals(statement) ? previous : known;
    CommitCertificate certificate =
        reusable != null && reusable.getStatement().equals(statement)
            ? reusable.certificate
            : chain.minimizeCertificate(reply.getCertificate());
    StateSummary summary = statement.getSummary();
    if (detailed) {
      ByteString headsRoot = MessageDigests.buildHeadsTree(reply.getHeadsList()).getRoot();
      checkDigest("heads", headsRoot, summary.getHeadsRoot());
      ByteString globalStateDigest = MessageDigests.hashGlobalState(reply.getGlobalState());
      checkDigest("global state", globalStateDigest, summary.getStandingDigest());
    }
    CertifiedState details = detailed ? reply : null;
    if (reusable != null && reusable.views.getRoot().equals(summary.getViewsRoot())) {
      return new VerifiedState(chain, certificate, reusable.views, details);
    }
    ViewsTree views = new ViewsTree(reply.getViewsList(), summary.getViewsRoot());
    return new VerifiedState(chain, certificate, views, details);
  }

  private static boolean hasEpoch(CertifiedState reply, long epoch) {
    return Stream.concat(
            reply.getEpochsList().stream().map(EpochChange::getMembership),
            reply.getEpochDeltasList().stream().map(EpochDelta::getMembership))
        .anyMatch(membership -> membership.getEpoch() == epoch);
  }

  /**
   * Accepts a statement of the chain's last epoch, or the one that started it. Any other statement
   * of an earlier epoch could rest on the keys of domains that have been excluded since.
   */
  public static void checkLatestEpoch(EpochChain chain, CommitStatement statement)
      throws InvalidMessageException {
    Roster roster = chain.getRoster();
    boolean startsEpoch =
        !chain.getChanges().isEmpty()
            && chain.getChanges().getLast().getCertificate().getStatement().equals(statement);
    if (!startsEpoch && statement.getEpoch() != roster.getEpoch()) {
      throw new InvalidMessageException(
          "certificate is of epoch %d, expected %d", statement.getEpoch(), roster.getEpoch());
    }
    checkDigest("membership", roster.getDigest(), statement.getSummary().getMembershipDigest());
  }

  static void checkDigest(String part, ByteString actual, ByteString certified)
      throws InvalidMessageException {
    if (!actual.equals(certified)) {
      throw new InvalidMessageException("digest of the %s does not match the certificate", part);
    }
  }

  public boolean isOlderThan(CommitStatement other) {
    CommitStatement statement = getStatement();
    return statement.getEpoch() != other.getEpoch()
        ? statement.getEpoch() < other.getEpoch()
        : statement.getCommitIndex() < other.getCommitIndex();
  }

  /** Returns false if a running log would have certified a later state by {@code wallTimeMs}. */
  public boolean isRecent(Parameters parameters, long wallTimeMs) {
    long extraRoundMs =
        Math.max(
            0,
            parameters.getIdleRoundIntervalMs()
                - Limits.DEFAULT_PARAMETERS.getIdleRoundIntervalMs());
    return wallTimeMs - getLogTimeMs()
        <= parameters.getCheckpointIntervalMs()
            + CERTIFICATION_DELAY_MS
            + CERTIFICATION_ROUNDS * extraRoundMs;
  }

  public EpochChain getChain() {
    return chain;
  }

  public Roster getRoster() {
    return chain.getRoster();
  }

  /** Returns the certificate, with exactly f + 1 valid attestations. */
  public CommitCertificate getCertificate() {
    return certificate;
  }

  public CommitStatement getStatement() {
    return certificate.getStatement();
  }

  public long getLogTimeMs() {
    return getStatement().getLogTimeMs();
  }

  public int getObjectCount() {
    return views.getObjectCount();
  }

  /** Returns the number of shards, which grows with each split. */
  public int getShardCount() {
    return listViews().size();
  }

  public ShardMap getShardMap() {
    return views.getShardMap();
  }

  /** Returns the current view of each shard. */
  public List<View> listViews() {
    return views.listCurrentViews();
  }

  /** Returns the shard's current view. */
  public View getView(int shard) {
    return listViews().get(shard);
  }

  /** Returns the current view of the shard that has {@code object}. */
  public View getViewOfObject(int object) {
    return getView(getShardMap().getShardOf(object));
  }

  public ShardViews getShardViews(int shard) {
    return views.getShardViews(shard);
  }

  /** Returns whether {@code header} names a shard or a view that is later than this state. */
  public boolean precedesHeader(ResultHeader header) {
    return Integer.compareUnsigned(header.getShard(), getShardCount()) >= 0
        || header.getView() > getView(header.getShard()).getNumber();
  }

  /** Returns a record with the fields that certify one of this state's views. */
  ReceiptRecord.Builder createViewProof(int shard, long viewNumber) {
    return views.createProof(shard, viewNumber).setCertificate(certificate);
  }

  boolean hasDetails() {
    return details != null;
  }

  /** Only a state from a detailed query has a global state. */
  public GlobalState getGlobalState() {
    return getDetails().getGlobalState();
  }

  /** Only a state from a detailed query has order heads. */
  public OrderHead getHead(int shard) {
    return getDetails().getHeads(shard);
  }

  private CertifiedState getDetails() {
    return Objects.requireNonNull(details, "the state is not from a detailed query");
  }
}
