package io.cordon.cluster.state;

import com.google.protobuf.ByteString;

/**
 * A committed block.
 *
 * @param timestampMs the author's clock, which is untrusted
 * @param twin whether another block of this domain and round was committed earlier
 * @param payload untrusted bytes, possibly empty
 * @param bootId changes with each validator of the domain
 */
public record DomainBlock(
    int domain, long round, long timestampMs, boolean twin, ByteString payload, long bootId) {
  /** Creates a block of a domain that never restarts. */
  public DomainBlock(int domain, long round, long timestampMs, boolean twin, ByteString payload) {
    this(domain, round, timestampMs, twin, payload, /* bootId= */ 0);
  }
}
