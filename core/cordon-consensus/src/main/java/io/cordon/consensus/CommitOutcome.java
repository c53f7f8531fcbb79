package io.cordon.consensus;

import io.cordon.protocol.proto.Membership;
import org.jspecify.annotations.Nullable;

/**
 * What the application decides at a commit, as a function of the commit sequence alone.
 *
 * @param checkpoint whether to take a snapshot and attest this commit
 * @param nextMembership if present, the epoch ends at this commit, which is then also a checkpoint
 */
public record CommitOutcome(boolean checkpoint, @Nullable Membership nextMembership) {}
