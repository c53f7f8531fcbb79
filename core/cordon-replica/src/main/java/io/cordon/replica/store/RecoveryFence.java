package io.cordon.replica.store;

import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.SigningFence;
import io.cordon.replica.store.BatchStore.StoredBatch;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member from signing results that {@code cordon service recover} has not seen, for as long
 * as the log can accept the change that the command prepares.
 */
public final class RecoveryFence {
  private final ReplicaRole role;
  private final ReplicaStore store;
  private @Nullable SigningFence durableFence;

  private long firstOriginalHeight;

  public RecoveryFence(ReplicaRole role, ReplicaStore store) {
    this.role = role;
    this.store = store;
  }

  /** Sets the fence unless it is set, and makes it durable. */
  public void setFence(long orderedHeight) {
    if (findDurableFence().isEmpty()) {
      SigningFence fence =
          isSet()
              ? store.getRecord().getFence()
              : SigningFence.newBuilder()
                  .setCertifiedHeight(role.getLatestCheckpoint().getHeight())
                  .setOrderedHeight(orderedHeight)
                  .build();
      durableFence = null;
      store.setFence(fence, () -> durableFence = fence);
    }
  }

  /** An abandonment removes all members and learners, so any other id stays fenced. */
  public void clearObsoleteFence() {
    if (isSet()
        && role.isHolder()
        && role.getLatestCheckpoint().getHeight() > getCertifiedHeight()) {
      store.clearFence();
    }
  }

  /** Only a batch that first reached this process, as a proposal, is marked as authenticated. */
  public void recordOrdered(List<OrderEntry> entries) {
    if (!role.isMember()) {
      firstOriginalHeight = 0;
      return;
    }
    for (OrderEntry entry : entries) {
      if (firstOriginalHeight == 0
          && role.canSign(entry)
          && store.batches.findBatch(entry.getBatchDigest()) instanceof StoredBatch stored
          && stored.authenticated) {
        firstOriginalHeight = entry.getHeight();
      }
    }
  }

  /**
   * Returns the height from which no earlier process and no predecessor can have signed another
   * result in this member's stead, or 0 if there is none.
   */
  public long getFirstOriginalHeight() {
    return firstOriginalHeight;
  }

  public boolean isSet() {
    return store.getRecord().hasFence();
  }

  /** Returns whether the copy may sign a result at {@code height} that it has not signed before. */
  public boolean allowsSigning(long height) {
    return !isSet() || height <= getCertifiedHeight();
  }

  public Optional<SigningFence> findDurableFence() {
    return Optional.ofNullable(durableFence)
        .filter(fence -> isSet() && fence.equals(store.getRecord().getFence()));
  }

  private long getCertifiedHeight() {
    return store.getRecord().getFence().getCertifiedHeight();
  }
}
