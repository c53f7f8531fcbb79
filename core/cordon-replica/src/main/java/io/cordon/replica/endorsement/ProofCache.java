package io.cordon.replica.endorsement;

import com.google.protobuf.ByteString;
import io.cordon.execution.RecordedProof;
import io.cordon.protocol.proto.Batch;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.proto.HeightProof;
import java.util.LinkedHashMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The recorded proofs of one shard's recent heights. */
final class ProofCache {
  /** Endorsers that started together have one base height. */
  private static final int MAX_ENCODINGS_PER_HEIGHT = 4;

  record Item(Batch batch, RecordedProof proof) {
    long getByteCount() {
      return batch.getSerializedSize() + proof.getByteCount();
    }
  }

  private record Entry(Item item, LinkedHashMap<Long, ByteString> messagesByBaseHeight) {
    long countBytes() {
      return item.getByteCount()
          + messagesByBaseHeight.values().stream().mapToLong(ByteString::size).sum();
    }
  }

  private final TreeMap<Long, Entry> entriesByHeight = new TreeMap<>();
  private long byteCount;

  long getByteCount() {
    return byteCount;
  }

  boolean hasHeight(long height) {
    return entriesByHeight.containsKey(height);
  }

  void addItem(Item item) {
    Entry entry = new Entry(item, new LinkedHashMap<>());
    if (entriesByHeight.putIfAbsent(item.proof().getHeight(), entry) == null) {
      byteCount += item.getByteCount();
    }
  }

  /**
   * Returns an encoded message with the proof for an endorser that has executed the heights from
   * {@code firstExecutedHeight} on. The frames of all such endorsers share it.
   */
  @Nullable ByteString findMessage(long height, long firstExecutedHeight) {
    if (!(entriesByHeight.get(height) instanceof Entry(Item item, var messages))) {
      return null;
    }
    long baseHeight = item.proof().selectBaseHeight(firstExecutedHeight);
    ByteString message = messages.get(baseHeight);
    if (message == null) {
      HeightProof.Builder proof =
          HeightProof.newBuilder()
              .setShard(item.batch().getShard())
              .setHeight(height)
              .setReusedHeightCount(height - baseHeight)
              .setBatch(item.batch().toByteString())
              .setStateProof(item.proof().encodeProof(baseHeight));
      message = EndorsementMessage.newBuilder().addProofs(proof).build().toByteString();
      messages.put(baseHeight, message);
      byteCount += message.size();
      if (messages.size() > MAX_ENCODINGS_PER_HEIGHT) {
        byteCount -= messages.pollFirstEntry().getValue().size();
      }
    }
    return message;
  }

  void dropBelow(long height) {
    while (entriesByHeight.lowerKey(height) != null) {
      byteCount -= entriesByHeight.pollFirstEntry().getValue().countBytes();
    }
  }

  /** Drops the heights below {@code neededHeight} and then the highest, but never the last one. */
  void limitBytes(long maxBytes, long neededHeight) {
    while (byteCount > maxBytes && entriesByHeight.size() > 1) {
      byteCount -=
          (entriesByHeight.firstKey() < neededHeight
                  ? entriesByHeight.pollFirstEntry()
                  : entriesByHeight.pollLastEntry())
              .getValue()
              .countBytes();
    }
  }
}
