package io.cordon.client.audit;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A violation, or a replacement that only faulty spare domains or a restore could have made.
 *
 * @param promise {@code P2}, {@code P3}, {@code P4}, {@code capacity} or {@code shards}
 * @param object the first object of the finding's shard, or null if it is not about one shard
 * @param unreadyDomains empty for a violation; otherwise the domains whose spare never became ready
 */
public record Finding(
    String promise, @Nullable Integer object, String detail, List<String> unreadyDomains) {
  /** Creates a violation. */
  public Finding(String promise, @Nullable Integer object, String detail) {
    this(promise, object, detail, List.of());
  }
}
