# A failed or dropped write of the change history counted as durable

**Found** by three models, reading. The simulator reproduced it for members and for endorsers.

**Cause.** After a failed write the durable height was infinite, so that a full disk would hold back no snapshot. Snapshots and endorsers' checkpoint reports then passed blocks that were only in memory. Beyond 32 MiB, blocks were dropped, and an endorser ignored that.

**Fix.** The durable height is that before the first unwritten block, always. The fear of a deadlock was unfounded: a snapshot can still advance to the last second before the failure. No block is dropped; copies pause at 32 MiB, and an endorser executes nothing while a write has failed. A retired copy stays until its blocks up to the settled checkpoint are written.

Fetching dropped blocks from peers was rejected, because one cause can make all holders drop the same block.

**Tests.** `ChangeFeedTest.noSnapshotPassesABlockWhoseWriteHasFailed` and `blocksThatOnlyEndorsersComputedOutlastTheMembers`; `ChangeStoreTest.aFailedWriteIsRepeatedAndNotDurableBefore` and `noBlockIsDroppedWhileTheDiskIsFarBehind`.

**Cost.** A host whose change files stay unwritable keeps its batches, and finally stops executing and is replaced.
