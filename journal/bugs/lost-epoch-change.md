# The log stalled after the only copy of an epoch change was lost

**Found by** the model that fixed [the end of an epoch](epoch-end-holders.md), on real processes. One host ended the epoch and lost its disk, and the removed standby was stopped.

**Cause.** The remaining domains had the last commit, but attestations travelled only in blocks. The old epoch no longer had Q domains with intact state, so it got no further block.

**Fix.** A validator's announcements carry its attestation of the epoch's last commit, unless a block of its domain does. An attestation in a block implies that a majority of the domain's standbys stores the commit.
So each standby now syncs that commit and says so in its acknowledgements, and the validator waits for a majority.

**Cost.** One sync on each standby for each epoch, and two message fields that 0.2.0 ignores.

**Tests.** `EpochEndTest.logResumesWithoutTheRemovedStandbyAfterTheEpochChangeIsLost` was an expected failure, and is unchanged. `aDomainWithoutBlocksAttestsTheLastCommitOnlyOnceItIsDurable` fails without the wait for a majority.
The finder's script, which had stalled in two of two runs, passes two of two at 0917474c.
