package io.cordon.cluster;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Payload;
import java.io.IOException;

/** The sections of a {@link Payload} and their byte quotas, which sum to less than 512 KiB. */
public enum PayloadSection {
  VOTES(Payload.VOTES_FIELD_NUMBER, 48),
  HEADERS(Payload.HEADERS_FIELD_NUMBER, 96),
  OWED_BATCHES(Payload.OWED_BATCHES_FIELD_NUMBER, 132),
  JOINS(Payload.JOINS_FIELD_NUMBER, 16),
  RESIGNATIONS(Payload.RESIGNED_REPLICA_IDS_FIELD_NUMBER, 8),
  HOST_REPORTS(Payload.HOST_REPORTS_FIELD_NUMBER, 4),
  CHALLENGES(Payload.CHALLENGES_FIELD_NUMBER, 4),
  INLINE_BATCHES(Payload.INLINE_BATCHES_FIELD_NUMBER, 96),
  CORROBORATIONS(Payload.CORROBORATIONS_FIELD_NUMBER, 8),
  OPERATOR_CHANGES(Payload.OPERATOR_CHANGES_FIELD_NUMBER, 64),
  DRAIN_REQUESTS(Payload.DRAIN_REQUESTS_FIELD_NUMBER, 4),
  MEMORY_REPORTS(Payload.MEMORY_REPORTS_FIELD_NUMBER, 4);

  /** The smallest charge for an item, so that a quota bounds the item count too. */
  private static final int MIN_ITEM_BYTES = 32;

  private static final PayloadSection[] SECTIONS = values();

  private final int fieldNumber;
  private final int quotaBytes;

  PayloadSection(int fieldNumber, int quotaKib) {
    this.fieldNumber = fieldNumber;
    this.quotaBytes = quotaKib << 10;
  }

  public int getQuotaBytes() {
    return quotaBytes;
  }

  int getFieldNumber() {
    return fieldNumber;
  }

  /** Returns the charge for an item whose encoding, with its tag, has {@code encodedBytes}. */
  static int computeCharge(int encodedBytes) {
    return Math.max(MIN_ITEM_BYTES, encodedBytes);
  }

  /** Decodes an untrusted payload. The quotas are checked before any item is allocated. */
  static Payload parsePayload(ByteString bytes) throws InvalidMessageException {
    int[] usedBytes = new int[SECTIONS.length];
    CodedInputStream input = bytes.newCodedInput();
    try {
      int start = 0;
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        PayloadSection section = findSection(WireFormat.getTagFieldNumber(tag));
        input.skipField(tag);
        usedBytes[section.ordinal()] += computeCharge(input.getTotalBytesRead() - start);
        start = input.getTotalBytesRead();
        if (usedBytes[section.ordinal()] > section.quotaBytes) {
          throw new InvalidMessageException(
              "section %s exceeds its quota of %d bytes", section, section.quotaBytes);
        }
      }
    } catch (IOException e) {
      throw new InvalidMessageException("malformed payload: %s", e);
    }
    return Messages.parseMessage(Payload.parser(), bytes);
  }

  private static PayloadSection findSection(int fieldNumber) throws InvalidMessageException {
    if (fieldNumber == Payload.VOTE_COLUMNS_FIELD_NUMBER) {
      return VOTES;
    }
    for (PayloadSection section : SECTIONS) {
      if (section.fieldNumber == fieldNumber) {
        return section;
      }
    }
    throw new InvalidMessageException("payload has unknown field %d", fieldNumber);
  }
}
