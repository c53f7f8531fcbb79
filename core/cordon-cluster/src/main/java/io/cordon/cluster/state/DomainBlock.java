package io.cordon.cluster.state;

import com.google.protobuf.ByteString;

/**
 * A committed block.
 *
 * @param timestampMs the author's clock, which is untrusted
 * @param equivocation whether another block of this domain and round was committed earlier
 * @param payload untrusted bytes, possibly empty
 * @param bootId changes with each validator of the domain
 */
public record DomainBlock(
    int domain,
    long round,
    long timestampMs,
    boolean equivocation,
    ByteString payload,
    long bootId) {
  /** Creates a block of a domain that never restarts. */
  public DomainBlock(
      int domain, long round, long timestampMs, boolean equivocation, ByteString payload) {
    this(domain, round, timestampMs, equivocation, payload, /* bootId= */ 0);
  }
}
