package io.cordon.cluster;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.ReplicaRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.SignedHeader;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A member of a current view. */
final class MemberState {
  final Member member;
  final long id;
  final int host;
  final int domain;

  /** The replica's bit in its group's voter masks. */
  final long voterMask;

  final long startCheckpointHeight;
  final long copyId;

  /** The domains that have complained in the current period of {@link Complaints}. */
  final BitSet complaints;

  final BitSet previousComplaints;
  ComplaintLevel complaintLevel;

  /** The last checkpoint height that the replica has reported, or its join height. */
  long reportedHeight;

  long graceEndMs;
  @Nullable SignedHeader startHeader;

  MemberState(ReplicaRecord record) {
    member = record.getMember();
    id = member.getReplicaId();
    host = member.getHost();
    domain = member.getDomain();
    voterMask = 1L << record.getVoterBit();
    startCheckpointHeight = record.getStartCheckpointHeight();
    copyId = record.getCopyId();
    graceEndMs = record.getGraceEndMs();
    startHeader = record.hasStartHeader() ? record.getStartHeader() : null;
    reportedHeight = Math.max(record.getReportedHeight(), member.getJoinHeight());
    complaints = BitSet.valueOf(record.getComplaints().asReadOnlyByteBuffer());
    previousComplaints = BitSet.valueOf(record.getPreviousComplaints().asReadOnlyByteBuffer());
    complaintLevel = ComplaintLevel.values()[record.getComplaintLevel()];
  }

  ReplicaRecord toRecord() {
    ReplicaRecord.Builder record =
        ReplicaRecord.newBuilder()
            .setMember(member)
            .setCopyId(copyId)
            .setVoterBit(Long.numberOfTrailingZeros(voterMask))
            .setStartCheckpointHeight(startCheckpointHeight)
            .setGraceEndMs(graceEndMs)
            .setReportedHeight(reportedHeight)
            .setComplaints(ByteString.copyFrom(complaints.toByteArray()))
            .setPreviousComplaints(ByteString.copyFrom(previousComplaints.toByteArray()))
            .setComplaintLevel(complaintLevel.ordinal());
    if (startHeader != null) {
      record.setStartHeader(startHeader);
    }
    return record.build();
  }

  /** Returns whether the replica was a member when {@code height} was ordered. */
  boolean isAccountable(long height) {
    return height > member.getJoinHeight();
  }
}
