# Without a quorum, an old copy still exhausted the heap

**Found by** a model, testing [the earlier fix](stale-copy-heap.md) on real processes. A host whose state took about half of its heap returned to a group that needed it for a quorum.
With a stale copy it crashed repeatedly and never joined. With a copy that had missed five writes, it crashed when its peers returned.

**Cause.** A retired copy yielded to its replacement only while it was stuck. An eviction reopens the copy and resets its stall time, so the next tick loaded it again.
A copy that caught up during the download was not stuck either.

**Fix.** The copy yields unless it has reached the checkpoint, which an evicted one never has. Its rank among retired copies also uses its stored history, which an eviction does not change.

That rule alone could leave the only complete copy on disk, behind a download whose sources have died. So in a group without a quorum, a candidate ends its download and reuses the
retired copy if that has reached the checkpoint, or has the history up to it while no chunk arrives. Reusing it whenever it has the history was rejected by reading: an evicted copy that faults would end every download.

**Cost.** The chunks of the ended download. A copy that has the checkpoint but cannot be reused, because it stores an abandoned batch, still stays loaded beside its replacement.

**Tests.** Both cases of `CopyReplacementTest.anOldCopyStaysOnDiskBesideItsReplacementWithoutAQuorum` failed without the fix.
`aCandidateReturnsToItsEvictedCopyIfTheSourcesFailAfterSupplyingTheHistory` failed with only the first rule. Both of the finder's scripts pass, with no crash.
