# A new copy reported a complete history that was only in memory

**Found by** a model, with seed 72 at df4a6f9e, as `CHANGE_HISTORY_IS_DURABLE`. The code was never released.

**Cause.** A host had a retired copy at height 3, and a new candidate that downloaded height 42. The retired copy then caught up, and its blocks waited up to a second for their write. The candidate's walk found them in memory. The status waited only for unwritten *copied* blocks, because a replay restores executed ones. But the candidate replays nothing below its base. After a crash the blocks depended on the retired copy's fetched batches, which need not be durable, while a removal could already have counted this host. An endorser's blocks could take the same path. The seed lost no data.

**Fix.** A copy is complete only if the store's durable height has reached the copy's base height. The checker was right, and is unchanged. With this change alone, the seed passes at df4a6f9e, and the copy reports that it is copying until the write. No later commit had touched the cause.

**Test.** `ChangeHistoryStatusTest` delays the download until the retired copy has caught up. Its first version failed for the wrong reason, because the scripted log recorded no changes. Its second passed without the fix, because the walk ran before the retired copy executed.

**Cost.** A new copy is complete up to a second later. While a retired copy on its host executes heights below its base, it reports that it is copying.
