package io.cordon.consensus;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.StateSummary;

/**
 * The application's state after a commit. {@code summary.state_digest} is the digest of {@code
 * state} with purpose {@code CLUSTER_STATE}.
 */
public record ApplicationSnapshot(ByteString state, StateSummary summary) {}
