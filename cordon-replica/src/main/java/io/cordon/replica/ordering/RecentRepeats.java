package io.cordon.replica.ordering;

import com.google.protobuf.ByteString;
import io.cordon.execution.ExecutedBatch;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.SignatureScheme;
import io.cordon.protocol.proto.Request;
import java.util.LinkedHashMap;

/** Distinguishes a client's newly signed repeats of a request id from a proposer's replays. */
public final class RecentRepeats {
  /** Further repeats count as replays, because an evicted one could be replayed for free. */
  private static final int MAX_REPEATS = 1 << 12;

  private final LinkedHashMap<ByteString, Long> deadlinesByDigest = new LinkedHashMap<>();

  /** Records the batch's repeats, and returns the size of its requests that are not replays. */
  public int countUsefulBytes(ExecutedBatch executed, long logTimeMs) {
    while (!deadlinesByDigest.isEmpty() && deadlinesByDigest.firstEntry().getValue() < logTimeMs) {
      deadlinesByDigest.pollFirstEntry();
    }
    int usefulBytes = executed.newRequestBytes();
    for (Request repeat : executed.repeats()) {
      if (deadlinesByDigest.size() < MAX_REPEATS
          && deadlinesByDigest.putIfAbsent(
                  MessageDigests.hashRequest(repeat), repeat.getDeadlineMs())
              == null) {
        usefulBytes += repeat.getSerializedSize() + SignatureScheme.SIGNATURE_BYTES;
      }
    }
    return usefulBytes;
  }
}
