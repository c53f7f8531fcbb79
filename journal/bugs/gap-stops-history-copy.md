# A gap in the change history kept earlier blocks from being copied

**Found by** a model, reading, and reproduced in a unit test. With block 100 missing on all hosts, a new holder copied only the later blocks, and reported that it had finished. Replacing the other holders would then lose the earlier ones, which a consumer reaches through the chain's longer links.

**Cause.** The walk followed only each block's link to its predecessor.

**Fix.** At a gap it reads the longer links of the blocks above it, and continues at the nearest earlier block that one names. It reports that it is copying until that pass ends, and then keeps searching for the newest gap.

**Test.** `ChangeHistoryStatusTest.aNewCopyFetchesTheBlocksBeforeAGap` failed without the fix.

**Only the newest gap was searched again.** A model showed on four real hosts that behind a permanent gap, blocks whose only holder was down during the first pass were not copied when it returned. The walk now remembers every skipped block, and searches the next older one when all hosts deny a gap. `anOlderGapIsFilledWhenItsOnlySourceAnswersAgain` failed without that. While another host stays silent, the older gaps still wait, and an audit still reads no block before a gap.

**Cost.** Up to four more searches for a long gap, each of a minute if a host is silent.

**What remains.** No link names the blocks between that earlier one and the gap, so nobody can verify or copy them until the gap is filled. A wait for the history also ignores a holder that does not answer; that was not reproduced or changed.
