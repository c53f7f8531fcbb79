package io.cordon.backup;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Describes one object's saved state: at its shard's settled checkpoint in {@code snapshot}, unless
 * it is {@code uncertified}.
 *
 * @param root the object's own root
 * @param directory null if {@code root} is also the shard's root
 */
public record ObjectBackup(
    int object,
    CertifiedSnapshot snapshot,
    ByteString root,
    long byteCount,
    @Nullable UncertifiedState uncertified,
    @Nullable DirectoryProof directory) {
  public long getHeight() {
    return uncertified != null ? uncertified.height() : getSettledHeight();
  }

  /** Says who vouches for an uncertified state, and which writes it lacks. */
  public Optional<String> describeUncertifiedState() {
    if (uncertified == null) {
      return Optional.empty();
    }
    return Optional.of(
        "object %d is UNCERTIFIED: its state is the claim of %s, and lacks every write whose receipt has a height above %d. At %s the log had settled height %d and ordered at least height %d."
            .formatted(
                object,
                String.join(", ", uncertified.hosts()),
                uncertified.height(),
                Instant.ofEpochMilli(snapshot.getStatement().getLogTimeMs()),
                getSettledHeight(),
                uncertified.orderedHeight()));
  }

  private long getSettledHeight() {
    return snapshot.getSettledCheckpoint(object).getHeight();
  }
}
