package io.cordon.cluster.state;

/** How many active domains currently complain about a member, in ascending order. */
public enum ComplaintLevel {
  NONE,
  /** More than f, so at least one correct domain. */
  SUBSTITUTE,
  /** Also a majority of the domains that are not silent, or the member's domain is late. */
  DISPLACE,
  /** A majority of all domains, not counting those that find the member only slow. */
  PURGATORY;

  public boolean isAtLeast(ComplaintLevel other) {
    return compareTo(other) >= 0;
  }
}
