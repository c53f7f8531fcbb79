package io.cordon.cluster;

import io.cordon.cluster.state.AcceptedRecord;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Membership;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The effects of one commit.
 *
 * @param checkpoint whether to take a snapshot and attest this commit
 * @param nextMembership if present, the epoch ends at this commit, which is then also a checkpoint
 */
public record CommitEffects(
    ClusterUpdate update,
    List<ManagementRecord> records,
    List<AcceptedRecord> acceptedRecords,
    boolean checkpoint,
    @Nullable Membership nextMembership) {}
