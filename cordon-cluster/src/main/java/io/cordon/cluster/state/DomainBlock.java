package io.cordon.cluster.state;

import com.google.protobuf.ByteString;

/**
 * A committed block.
 *
 * @param timestampMs the author's clock, which is untrusted
 * @param twin whether another block of this domain and round was committed earlier
 * @param payload untrusted bytes, possibly empty
 */
public record DomainBlock(
    int domain, long round, long timestampMs, boolean twin, ByteString payload) {}
