# A copy with every write was unusable after one empty checkpoint

**Found by** a model, testing real processes. One member stopped, and the others lost their disks 3 s later with no request in between. The object was never rebuilt.

**Cause.** The log had ordered an empty batch to carry a checkpoint, and discarded its entry when that settled. Only the lost disks held the entry.

**Fix.** From protocol version 3, the cluster state keeps each object's last 16 entries and their configurations, and a full update carries them. They cover one empty batch for each view change, and the
entries that a signer had not synced. The log's other rules do not see them, or a settled batch could be abandoned or demanded.
Keeping everything since the checkpoint before the last request was rejected: by calculation it takes up to 21 MB for 4,096 idle objects.

A copy that has missed a request, or more than 16 entries, still cannot rebuild its group. The log cannot tell a read from a write, so it skips no height.
Operators can [save that copy](../../docs/backup.md) and restore from it.

**Cost.** A rule of the log, and by calculation about 800 bytes of cluster state for each object.

**Test.** `RebuildTest.aCopyThatMissedOnlyAnEmptyCheckpointRebuildsItsGroup` failed without the fix. Its first versions passed without it, until the test also blocked transfers to a replacement. The
test of the full update in `OrderingTest` now expects the settled entries too. The finder's script passes at d57ed741.
