package io.cordon.client;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.LruCache;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.ShardViews;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Verifies receipts against certified views. It is thread-safe. */
public final class ReceiptVerifier {
  private static final int MAX_CACHED_HEADERS = 4096;

  /** The certified context of one shard. */
  public record CertifiedViews(Roster roster, ShardViews views, long logTimeMs) {
    public CertifiedViews(VerifiedState state, int shard) {
      this(state.getRoster(), state.getShardViews(shard), state.getLogTimeMs());
    }
  }

  /** The receipts of one batch share these, so its signatures are checked once. */
  private record CheckedSignatures(
      long epoch, List<HeaderSignature> offered, List<HeaderSignature> quorum) {}

  private final long viewWindowMs;
  private final long maxRequestLifetimeMs;
  private final ResultHeaders resultHeaders;
  private final EndorsementVerifier endorsements;
  private final LruCache<ResultHeader, CheckedSignatures> checkedHeaders =
      new LruCache<>(MAX_CACHED_HEADERS);

  public ReceiptVerifier(ClusterIdentity cluster) {
    viewWindowMs = cluster.getParameters().getViewWindowMs();
    resultHeaders = new ResultHeaders(cluster);
    maxRequestLifetimeMs = cluster.getParameters().getMaxRequestLifetimeMs();
    endorsements = new EndorsementVerifier(resultHeaders);
  }

  /** An expired copy of {@code request} can get the result of a later copy with its request_id. */
  public long getMaxResultTimeMs(Request request) {
    return request.getDeadlineMs() + maxRequestLifetimeMs;
  }

  /**
   * Returns {@code receipt} with exactly q valid signatures and no endorsement. They are from
   * members of distinct domains, none of them excluded, in a view that has the request's object and
   * was current at most the view window before {@code sendTimeMs}.
   */
  public Receipt verifyReceipt(
      Request request, long sendTimeMs, Receipt receipt, CertifiedViews certified)
      throws InvalidMessageException {
    ResultHeader header = receipt.getHeader();
    if (!receipt.getResult().getRequestDigest().equals(MessageDigests.hashRequest(request))) {
      throw new InvalidMessageException("receipt is for another request");
    }
    MerkleTree.verifyPath(
        MessageDigests.hashResult(receipt.getResult()), receipt.getPath(), header.getResultsRoot());
    View view = findCurrentView(header, sendTimeMs, certified);
    if (!Views.getObjects(view).contains(request.getObject())) {
      throw new InvalidMessageException(
          "receipt is of view %d of shard %d, which does not have object %d",
          view.getNumber(), view.getShard(), request.getObject());
    }
    long epoch = certified.roster().getEpoch();
    CheckedSignatures checked = checkedHeaders.get(header);
    if (checked == null
        || checked.epoch() != epoch
        || !checked.offered().equals(receipt.getSignaturesList())) {
      List<HeaderSignature> quorum = selectQuorum(certified.roster(), view, receipt);
      checked = new CheckedSignatures(epoch, receipt.getSignaturesList(), quorum);
      // Surplus signatures are unverified and of any size, so they are not kept.
      if (quorum.size() == receipt.getSignaturesCount()) {
        checkedHeaders.put(header, checked);
      }
    }
    return checked.quorum().size() == receipt.getSignaturesCount()
            && receipt.getEndorsementsCount() == 0
        ? receipt
        : receipt.toBuilder()
            .clearEndorsements()
            .clearSignatures()
            .addAllSignatures(checked.quorum())
            .build();
  }

  /**
   * Returns {@code verified}, a result of {@link #verifyReceipt}, with those of {@code
   * offeredEndorsements} that complete exactly {@code domainCount} domains, or null if too few are
   * valid. A receipt with that many signatures gets none.
   */
  public @Nullable Receipt attachEndorsements(
      Receipt verified, List<HeaderSignature> offeredEndorsements, Roster roster, int domainCount) {
    if (verified.getSignaturesCount() >= domainCount) {
      return verified;
    }
    List<HeaderSignature> selected =
        endorsements.selectEndorsements(roster, verified, offeredEndorsements, domainCount);
    return selected == null ? null : verified.toBuilder().addAllEndorsements(selected).build();
  }

  /**
   * Returns {@code verified}, a result of {@link #verifyReceipt}, with the valid {@code
   * offeredEndorsements} that have a replica id. Those are evidence if the header is wrong.
   */
  public Receipt attachReplicaEndorsements(
      Receipt verified, List<HeaderSignature> offeredEndorsements, Roster roster) {
    List<HeaderSignature> offered =
        offeredEndorsements.stream()
            .filter(
                signature ->
                    signature.getReplicaId() != 0
                        && signature.getSerializedSize() <= Limits.MAX_SIGNED_HEADER_BYTES)
            .toList();
    return verified.toBuilder()
        .addAllEndorsements(
            endorsements.listValidEndorsements(roster, verified, offered, offered.size()))
        .build();
  }

  private View findCurrentView(ResultHeader header, long sendTimeMs, CertifiedViews certified)
      throws InvalidMessageException {
    for (View view : certified.views().getViewsList()) {
      if (view.getShard() == header.getShard() && view.getNumber() == header.getView()) {
        long currentUntilMs =
            view.getEndTimeMs() == 0 ? certified.logTimeMs() : view.getEndTimeMs();
        if (sendTimeMs - currentUntilMs > viewWindowMs) {
          throw new InvalidMessageException(
              "view %d was last certified as current %d ms before the request, limit %d ms",
              view.getNumber(), sendTimeMs - currentUntilMs, viewWindowMs);
        }
        return view;
      }
    }
    throw new InvalidMessageException(
        "view %d is not a recent certified view of shard %d", header.getView(), header.getShard());
  }

  /** Verifies at most one signature per domain, which bounds the cost of a forged receipt. */
  private List<HeaderSignature> selectQuorum(Roster roster, View view, Receipt receipt)
      throws InvalidMessageException {
    if (view.getReplicaCount() < 0 || view.getReplicaCount() > Integer.MAX_VALUE / 2) {
      throw new InvalidMessageException("replica_count %d is out of range", view.getReplicaCount());
    }
    int quorumSize = Views.getQuorum(view);
    if (receipt.getSignaturesCount() > view.getMembersCount()) {
      throw new InvalidMessageException(
          "receipt has %d signatures, but view %d has %d members",
          receipt.getSignaturesCount(), view.getNumber(), view.getMembersCount());
    }
    List<HeaderSignature> quorum = new ArrayList<>(receipt.getSignaturesCount());
    BitSet triedDomains = new BitSet();
    String lastError = "";
    for (HeaderSignature signature : receipt.getSignaturesList()) {
      try {
        Member member = findSigner(roster, view, receipt.getHeader(), signature);
        if (triedDomains.get(member.getDomain())) {
          throw new InvalidMessageException("domain %d signed twice", member.getDomain());
        }
        triedDomains.set(member.getDomain());
        resultHeaders.verifyHeader(roster, receipt.getHeader(), signature);
        quorum.add(signature);
      } catch (InvalidMessageException e) {
        lastError = " (" + e.getMessage() + ")";
      }
      if (quorum.size() == quorumSize) {
        return quorum;
      }
    }
    throw new InvalidMessageException(
        "receipt has %d valid signatures, expected %d%s", quorum.size(), quorumSize, lastError);
  }

  private static Member findSigner(
      Roster roster, View view, ResultHeader header, HeaderSignature signature)
      throws InvalidMessageException {
    Member member = Views.findByReplicaId(view.getMembersList(), signature.getReplicaId());
    if (member == null
        || member.getHost() != signature.getHost()
        || !roster.isKnownDomain(member.getDomain())) {
      throw new InvalidMessageException(
          "replica %d on host %d is not a member of view %d",
          signature.getReplicaId(), signature.getHost(), view.getNumber());
    }
    if (member.getJoinHeight() < 0 || header.getHeight() <= member.getJoinHeight()) {
      throw new InvalidMessageException(
          "replica %d joined at height %d and cannot sign height %d",
          member.getReplicaId(), member.getJoinHeight(), header.getHeight());
    }
    if (roster.getDomain(member.getDomain()).hasExclusion()) {
      throw new InvalidMessageException(
          "domain %s is excluded", roster.getDomain(member.getDomain()).getName());
    }
    return member;
  }
}
