package io.cordon.protocol;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.MessageLite;
import io.cordon.protocol.proto.BundleVote;
import io.cordon.protocol.proto.Payload;

/** The kinds of record in a block's {@link Payload}, each with its quota and its largest size. */
public enum PayloadSection {
  VOTES(Payload.VOTES_FIELD_NUMBER, 192, 60),
  BUNDLES(Payload.BUNDLES_FIELD_NUMBER, 16, 50 * Limits.MAX_BUNDLE_BATCHES),
  BUNDLE_VOTES(Payload.BUNDLE_VOTES_FIELD_NUMBER, 32, 52),
  CHECKPOINT_REPORTS(Payload.CHECKPOINT_REPORTS_FIELD_NUMBER, 16, 135),
  HEADER_MARKERS(Payload.HEADER_MARKERS_FIELD_NUMBER, 1, 45),
  JOINS(Payload.JOINS_FIELD_NUMBER, 16, 111),
  RESIGNATIONS(Payload.RESIGNED_REPLICA_IDS_FIELD_NUMBER, 32, 10),
  COMPLAINTS(Payload.COMPLAINT_REPLICA_IDS_FIELD_NUMBER, 128, 10),
  MISSING_BATCHES(Payload.MISSING_BATCHES_FIELD_NUMBER, 8, 22),
  CORROBORATIONS(Payload.CORROBORATIONS_FIELD_NUMBER, 8, 192),
  HOST_REPORTS(Payload.HOST_REPORTS_FIELD_NUMBER, 16, 8),
  DRAIN_REQUESTS(Payload.DRAIN_REQUESTS_FIELD_NUMBER, 8, 10),
  MEMORY_REPORTS(Payload.MEMORY_REPORTS_FIELD_NUMBER, 8, 12),
  JDK_REPORTS(Payload.JDK_REPORTS_FIELD_NUMBER, 4, 40),
  CLOCK_REPORTS(Payload.CLOCK_AHEAD_REPORTS_FIELD_NUMBER, 1, 1),
  ABUSE_REPORTS(Payload.ABUSE_REPORTS_FIELD_NUMBER, 4, 6),
  CHANGE_FRAGMENTS(Payload.CHANGE_FRAGMENTS_FIELD_NUMBER, 1, Limits.CHANGE_FRAGMENT_BYTES + 16);

  private static final int BATCHES_PER_BUNDLE_VOTE = 4;

  @SuppressWarnings("ImmutableEnumChecker") // A descriptor is immutable.
  private final FieldDescriptor field;

  private final int minQuota;
  private final int maxRecordBytes;

  PayloadSection(int fieldNumber, int minQuota, int maxRecordBytes) {
    field = Payload.getDescriptor().findFieldByNumber(fieldNumber);
    this.minQuota = minQuota;
    this.maxRecordBytes = maxRecordBytes;
  }

  public FieldDescriptor getField() {
    return field;
  }

  /** Returns whether {@code record}, a message or a number, is small enough for this section. */
  public boolean isWithinSizeLimit(Object record) {
    return !(record instanceof MessageLite message)
        || message.getSerializedSize() <= maxRecordBytes;
  }

  /** Returns how much of its section's quota {@code record} takes. */
  public static int getCost(Object record) {
    return record instanceof BundleVote vote
        ? Math.max(1, Math.ceilDiv(Integer.bitCount(vote.getBatchMask()), BATCHES_PER_BUNDLE_VOTE))
        : 1;
  }

  int getMinQuota() {
    return minQuota;
  }

  int getMaxRecordBytes() {
    return maxRecordBytes;
  }
}
