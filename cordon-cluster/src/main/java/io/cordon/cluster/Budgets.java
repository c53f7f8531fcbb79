package io.cordon.cluster;

import io.cordon.cluster.proto.DomainRecord;
import io.cordon.cluster.proto.OwedItem;
import io.cordon.protocol.Limits;
import io.cordon.protocol.PayloadLimits;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.ObligationKind;
import java.util.HashSet;
import java.util.Set;

/**
 * Each domain's budgets for the headers and the batches that it demands of others. The answers
 * travel in blocks of limited size, so the budgets are refilled by the round, with what f domains
 * can demand of one domain without filling its blocks.
 */
final class Budgets {
  /** The charge for a header, which is about its size. */
  static final int HEADER_BYTES = 384;

  /** Short rounds leave the answers' CPU time as the limit. */
  static final int MAX_HEADERS_PER_SECOND = 64;

  private static final int HEADER_BURST_ROUNDS = 24;
  private static final int MIN_HEADER_BURST = 32;
  private static final int MAX_HEADER_BURST = 128;

  /** Includes the signature verification that the answer costs every standby. */
  private static final int HEADER_CHALLENGE_BYTES = 2 * HEADER_BYTES;

  /**
   * Inline batches leave this much unspent, so stalling a domain's batches cannot block its
   * challenges.
   */
  private static final int CHALLENGE_RESERVE_BYTES = 4 * HEADER_CHALLENGE_BYTES;

  /** The blocks of a domain that share what the committed state shows as unspent. */
  private static final int UNCOMMITTED_BLOCKS = 3;

  private static final int MIN_CLAIM_BYTES = 1 << 10;

  /** The largest batches that all hostile domains together can make one domain owe. */
  private static final int MAX_HOSTILE_CLAIMS = 16;

  private static final int MAX_OPEN_CLAIMS = 4;

  /** Small claims within this total do not delay the next one. */
  private static final int CLAIM_SLACK_BYTES = 16 << 10;

  /**
   * A domain with more open votes than this for each member, and in all, gets the reduced limit.
   */
  private static final int MEAN_OPEN_VOTES = 8;

  private static final int MIN_DOMAIN_OPEN_VOTES = 384;

  /** Two rounds of batches from every proposer of a busy object. */
  static final int REDUCED_OPEN_VOTES = 16;

  private static final int MS_PER_SECOND = 1000;

  private final ClusterState state;

  Budgets(ClusterState state) {
    this.state = state;
  }

  /** One header is demanded of each member's domain. */
  boolean tryChargeInlineBatch(int domain) {
    return tryChargeHeaders(domain, HEADER_BYTES, CHALLENGE_RESERVE_BYTES);
  }

  /** Returns how many inline batches the next block of {@code domain} should carry at most. */
  int computeInlineAllowance(int domain) {
    long leftBytes =
        getHeaderBurstBytes() - CHALLENGE_RESERVE_BYTES - state.domains.get(domain).getSpentBytes();
    return (int) Math.max(0, leftBytes / HEADER_BYTES / UNCOMMITTED_BLOCKS);
  }

  boolean tryChargeHeaderChallenge(int domain) {
    return tryChargeHeaders(domain, HEADER_CHALLENGE_BYTES, 0);
  }

  /** Charges for the largest batch, since the log does not know this one's size yet. */
  boolean tryChargeBatchChallenge(int domain) {
    DomainRecord.Builder record = state.domains.get(domain);
    long spentBytes = record.getClaimedBytes() + Limits.MAX_BATCH_BYTES;
    if (spentBytes > (long) getMaxOpenClaims() * Limits.MAX_BATCH_BYTES + CLAIM_SLACK_BYTES) {
      return false;
    }
    record.setClaimedBytes(spentBytes);
    return true;
  }

  /** Charges for a batch that voters must publish. */
  boolean tryOpenBatchClaim(int domain) {
    DomainRecord.Builder record = state.domains.get(domain);
    if (record.getOpenClaimCount() >= getMaxOpenClaims() || !tryChargeBatchChallenge(domain)) {
      return false;
    }
    record.setOpenClaimCount(record.getOpenClaimCount() + 1);
    return true;
  }

  int getOpenVoteLimit(MemberState member) {
    return state.domains.get(member.domain).getExcessOpenVotes()
        ? REDUCED_OPEN_VOTES
        : VoteTallies.MAX_OPEN_VOTES;
  }

  /** Votes for invented batches would otherwise be most of the state, and of each snapshot. */
  void countOpenVotes() {
    int[] voteCounts = new int[state.domains.size()];
    int[] memberCounts = new int[state.domains.size()];
    for (GroupState group : state.groups) {
      for (MemberState member : group.members) {
        voteCounts[member.domain] += member.openVoteCount;
        memberCounts[member.domain]++;
      }
    }
    for (int domain = 0; domain < voteCounts.length; domain++) {
      int limit = Math.max(MIN_DOMAIN_OPEN_VOTES, MEAN_OPEN_VOTES * memberCounts[domain]);
      state.domains.get(domain).setExcessOpenVotes(voteCounts[domain] > limit);
    }
  }

  void countOpenClaims() {
    record Claim(int object, long height, int domain) {}
    Set<Claim> claims = new HashSet<>();
    state.domains.forEach(DomainRecord.Builder::clearOpenClaimCount);
    for (GroupState group : state.groups) {
      for (MemberState member : group.members) {
        for (OwedItem.Builder item : member.getOwedItems()) {
          if (item.getKind() == ObligationKind.OBLIGATION_KIND_BATCH
              && claims.add(new Claim(group.object, item.getHeight(), item.getPayerDomain()))) {
            DomainRecord.Builder payer = state.domains.get(item.getPayerDomain());
            payer.setOpenClaimCount(payer.getOpenClaimCount() + 1);
          }
        }
      }
    }
  }

  void refundBatchChallenge(int domain, Batch batch) {
    DomainRecord.Builder record = state.domains.get(domain);
    int refundBytes = Limits.MAX_BATCH_BYTES - Math.max(MIN_CLAIM_BYTES, batch.getSerializedSize());
    record.setClaimedBytes(Math.max(0, record.getClaimedBytes() - Math.max(0, refundBytes)));
  }

  /** Runs at each sweep, before {@link Overload} records it. */
  void refillBudgets(long elapsedMs) {
    long roundCount = state.progress.getCommitIndex() - state.progress.getLastSweepCommitIndex();
    long headerBytes =
        Math.min(
            roundCount * getHeaderBytesPerRound(),
            elapsedMs * MAX_HEADERS_PER_SECOND * HEADER_BYTES / MS_PER_SECOND);
    // Claims may take half of the extensions, or of the regular blocks if those hold any batch.
    long capacityBytes =
        getRegularBytes() >= 2 * Limits.MAX_BATCH_BYTES
            ? Limits.MAX_BATCH_BYTES
            : PayloadLimits.EXTENSION_BYTES / PayloadLimits.EXTENSION_PERIOD_ROUNDS;
    long batchBytes = roundCount * capacityBytes / 2 / getMaxFaulty();
    for (DomainRecord.Builder domain : state.domains) {
      domain.setSpentBytes(Math.max(0, domain.getSpentBytes() - headerBytes));
      domain.setClaimedBytes(Math.max(0, domain.getClaimedBytes() - batchBytes));
    }
  }

  /** Returns the bytes of each block that a correct validator gives to its queued headers. */
  int getHeaderShareBytes() {
    return PayloadQueue.computeHeaderShareBytes(getRegularBytes());
  }

  private int getHeaderBurstBytes() {
    return Math.clamp(
        (long) HEADER_BURST_ROUNDS * getHeaderBytesPerRound(),
        MIN_HEADER_BURST * HEADER_BYTES,
        MAX_HEADER_BURST * HEADER_BYTES);
  }

  private int getHeaderBytesPerRound() {
    return getHeaderShareBytes() / getMaxFaulty();
  }

  private int getRegularBytes() {
    return state.cluster.getPayloadLimits().getRegularBytes(state.roster);
  }

  private int getMaxOpenClaims() {
    return Math.clamp(MAX_HOSTILE_CLAIMS / getMaxFaulty(), 1, MAX_OPEN_CLAIMS);
  }

  private int getMaxFaulty() {
    return Math.max(1, state.roster.getMaxFaulty());
  }

  private boolean tryChargeHeaders(int domain, int costBytes, int reserveBytes) {
    DomainRecord.Builder record = state.domains.get(domain);
    if (record.getSpentBytes() + costBytes + reserveBytes > getHeaderBurstBytes()) {
      return false;
    }
    record.setSpentBytes(record.getSpentBytes() + costBytes);
    return true;
  }
}
