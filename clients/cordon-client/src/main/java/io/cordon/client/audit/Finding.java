package io.cordon.client.audit;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A violation, or a replacement that only faulty spare domains or a restore could have made.
 *
 * @param promise {@code P2}, {@code P3}, {@code P4} or {@code capacity}
 * @param object null if the finding is not about one object
 * @param unreadyDomains empty for a violation; otherwise the domains whose spare never became ready
 */
public record Finding(
    String promise, @Nullable Integer object, String detail, List<String> unreadyDomains) {
  /** Creates a violation. */
  public Finding(String promise, @Nullable Integer object, String detail) {
    this(promise, object, detail, List.of());
  }
}
