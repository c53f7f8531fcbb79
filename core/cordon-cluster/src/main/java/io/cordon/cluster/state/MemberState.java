package io.cordon.cluster.state;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.ReplicaRecord;
import io.cordon.protocol.proto.Member;
import java.util.BitSet;

/** A member of a current view. */
public final class MemberState {
  public final Member member;
  public final long id;
  public final int host;
  public final int domain;

  /** The replica's bit in its group's voter masks. */
  public final long voterMask;

  public final long copyId;
  private final long joinHeight;

  /** The domains that have complained in the current period of {@code Complaints}. */
  public final BitSet complaints;

  public final BitSet previousComplaints;

  /** The domains whose latest complaint says that the member is only slow. */
  public final BitSet slowComplaints;

  /** The domains that have verified its signature of a wrong order. */
  public final BitSet contradictions;

  public ComplaintLevel complaintLevel;

  /** The domains that have found the member to block its group. They count until blockingEndMs. */
  public final BitSet blockingComplaints;

  public long blockingEndMs;

  /** Whether {@link #blockingComplaints} are enough for a substitution. */
  public boolean blocking;

  /** In a shard whose complaints only cause substitutions, the level before that cap. */
  public ComplaintLevel uncappedLevel;

  /** The last checkpoint height that the replica has reported, or that its join named. */
  public long reportedHeight;

  public long graceEndMs;
  public long nextMarkerMs;
  public long earliestDrainMs;
  public long proofComplaintEndMs;

  /** The active time of its last vote. Snapshots omit it, so only queries may read it. */
  public long lastVoteMs;

  public MemberState(ReplicaRecord record) {
    member = record.getMember();
    id = member.getReplicaId();
    host = member.getHost();
    joinHeight = member.getJoinHeight();
    domain = member.getDomain();
    voterMask = 1L << record.getVoterBit();

    copyId = record.getCopyId();
    graceEndMs = record.getGraceEndMs();
    nextMarkerMs = record.getNextMarkerMs();
    earliestDrainMs = record.getEarliestDrainMs();
    proofComplaintEndMs = record.getProofComplaintEndMs();
    reportedHeight = record.getReportedHeight();
    complaints = BitSet.valueOf(record.getComplaints().asReadOnlyByteBuffer());
    previousComplaints = BitSet.valueOf(record.getPreviousComplaints().asReadOnlyByteBuffer());
    slowComplaints = BitSet.valueOf(record.getSlowComplaints().asReadOnlyByteBuffer());
    blockingComplaints = BitSet.valueOf(record.getBlockingComplaints().asReadOnlyByteBuffer());
    contradictions = BitSet.valueOf(record.getContradictions().asReadOnlyByteBuffer());
    blockingEndMs = record.getBlockingEndMs();
    blocking = record.getBlocking();
    uncappedLevel = ComplaintLevel.values()[record.getUncappedLevel()];
    complaintLevel = ComplaintLevel.values()[record.getComplaintLevel()];
  }

  public ReplicaRecord toRecord() {
    return ReplicaRecord.newBuilder()
        .setMember(member)
        .setCopyId(copyId)
        .setVoterBit(Long.numberOfTrailingZeros(voterMask))
        .setNextMarkerMs(nextMarkerMs)
        .setEarliestDrainMs(earliestDrainMs)
        .setProofComplaintEndMs(proofComplaintEndMs)
        .setGraceEndMs(graceEndMs)
        .setReportedHeight(reportedHeight)
        .setComplaints(ByteString.copyFrom(complaints.toByteArray()))
        .setPreviousComplaints(ByteString.copyFrom(previousComplaints.toByteArray()))
        .setSlowComplaints(ByteString.copyFrom(slowComplaints.toByteArray()))
        .setBlockingComplaints(ByteString.copyFrom(blockingComplaints.toByteArray()))
        .setContradictions(ByteString.copyFrom(contradictions.toByteArray()))
        .setBlockingEndMs(blockingEndMs)
        .setBlocking(blocking)
        .setUncappedLevel(uncappedLevel.ordinal())
        .setComplaintLevel(complaintLevel.ordinal())
        .build();
  }

  /** Returns a new set of the domains whose complaint has not lapsed. */
  public BitSet getComplainants() {
    BitSet complainants = (BitSet) complaints.clone();
    complainants.or(previousComplaints);
    return complainants;
  }

  /** Returns whether it stays only until another replica can take its place. */
  public boolean isFoundLate() {
    return complaintLevel.isAtLeast(ComplaintLevel.DISPLACE)
        || uncappedLevel.isAtLeast(ComplaintLevel.DISPLACE);
  }

  /** Returns whether the replica was a member when {@code height} was ordered. */
  public boolean isAccountable(long height) {
    return height > joinHeight;
  }
}
