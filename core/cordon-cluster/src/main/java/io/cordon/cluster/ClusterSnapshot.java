package io.cordon.cluster;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.ShardViews;
import io.cordon.protocol.proto.StateSummary;
import java.util.List;

/** The encoded state after a commit, its digests, and the parts that clients verify with them. */
public record ClusterSnapshot(
    ByteString state,
    StateSummary summary,
    List<ShardViews> views,
    List<OrderHead> heads,
    GlobalState globalState) {}
