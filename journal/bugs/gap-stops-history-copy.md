# A gap in the change history kept earlier blocks from being copied

**Found by** a model, reading, and reproduced in a unit test. With block 100 missing on all hosts, a new holder copied only the later blocks, and reported that it had finished. Replacing the other holders would then lose the earlier ones, which a consumer reaches through the chain's longer links.

**Cause.** The walk followed only each block's link to its predecessor.

**Fix.** At a gap it reads the longer links of the blocks above it, and continues at the nearest earlier block that one names. It reports that it is copying until that pass ends, and then keeps searching for the newest gap.

**Test.** `ChangeHistoryStatusTest.aNewCopyFetchesTheBlocksBeforeAGap` failed without the fix.

**Only the newest gap was searched again.** A model showed on four real hosts that behind a permanent gap, blocks whose only holder was down during the first pass were not copied when it returned. The walk now remembers every skipped block, and searches the next older one when all hosts deny a gap. `anOlderGapIsFilledWhenItsOnlySourceAnswersAgain` failed without that.

**A silent host stopped the search of older gaps, and audits ended at a gap.** A model found both by reading, and unit tests reproduced them. A search now yields to the next gap after a minute. A chain with gaps has an audit of its own, which skips the known gaps; it replaces the alternation of audit and search. `anOlderGapIsSearchedWhileAHostDoesNotAnswerForANewerOne` and the cases of `anAuditRepairsADamagedBlockOnEitherSideOfAGap` before the gap failed without that. Such an audit reads at half the usual rate.

**Cost.** Up to four more searches for a long gap, each of a minute if a host is silent.

**What remains.** No link names the blocks between that earlier one and the gap, so nobody can verify or copy them until the gap is filled. `theBlocksThatNoLinkNamesAreCopied` is the expected failure. A consumer cannot verify them either, and copying them unverified would let a hostile host fill a disk.

**Why no fix exists for stored chains.** Only the lost block has the digest of its predecessor. Any sequence of blocks that continues from the earlier, named one is consistent with the head and with every remaining block, so no computation tells the true one from a forgery. That leaves testimony of f + 1 domains, as in an [archive's tail](archive-lacks-writes-of-stopped-object.md), and it fails twice. A gap means that every running host has lost a block, so nothing ensures that f + 1 domains kept its neighbours. And a correct host also stores blocks of heights that a restore or a recovery has discarded, under the same sequences, so without the links it does not know which ones are on the chain. More links in new blocks would only raise the number of consecutive blocks that must be lost. This is an argument; nothing was built.

## f + 1 domains name the block

A reviewer, a model, rejected that argument for blocks that f + 1 domains have, and its fix is built. A host that denies a block also names its nearest earlier one.
A holder or consumer continues there if f + 1 domains agree (`PrecedingBlocks`). That takes no further round trip.

| way to exclude discarded blocks | verdict |
|---|---|
| Search the management history, as the reviewer proposed | Not built. Only standbys have it. |
| A time for each shard | Not built. Splits must inherit it, and hosts without a copy must follow it. |
| **One log time of the last restore or abandonment, in the global state** | Built. A host names only later blocks. The activation of protocol 6 sets it too, because earlier rules recorded none. |

A correct host that lags could still name a discarded block, together with f hostile ones. So each statement has the host's log time, which must have reached a verified block at or after the gap.

**Tests.** `theBlocksThatNoLinkNamesAreCopied` was an expected failure. Its filter forged the sources' denials, and only three domains of ten had the blocks, which is f.
Now four do, and they deny the block themselves. `noHostNamesABlockThatARestoreMayHaveDiscarded` and `FeedGapTest` cover the refusals and the consumer. It was not run on real processes.

**What remains.** Blocks that at most f domains have, and those from before the last restore, abandonment or upgrade of any shard.

## Removals ignored hosts that do not answer

**Found by** a model, reading, and reproduced in unit tests. A removal passed although a remaining member did not answer, or the remaining holders had a gap that the removed host or a silent one could fill.

**Fix.** Unless f + 1 remaining domains report the history complete, a removal waits in those cases, and is then refused without `--allow-loss`. Every silent host counts for a gap, because its blocks can name blocks that only the removed host has.

**Test.** `ChangeHistoryCheckTest.aRemovalAwaitsASilentMemberUnlessACorrectHolderIsComplete`, `aRemovalAwaitsHoldersThatLackBlocksOfTheRemovedHost` and `aRemovalAwaitsASilentHostWhileTheHistoryHasAGap` fail without the fix.

**Cost.** After a restore from an archive, the removal of a dead host needs `--allow-loss` for the restored objects until their gaps have expired.

## A removal passed as soon as the only source of a gap answered

**Found by** two models, each with eight real managers. A former holder that was down had the only copy of some blocks. Operators started it, and its removal applied 2 s later. `changefeed` then printed 0 of 40 changes, and 13 of 40 in the other case.

**Cause.** The check counted a removed host only if it was silent or reported a complete copy. A former holder reports no copy, and the holders ask it again only after 12 s, or minutes with several gaps. Also, a gap had the same status as `change_history_hours: 0`, so the rule applied only if some copy of any object was complete.

| option | result of the argument |
|---|---|
| Search again when a host returns | It only shortens the window |
| Report a gap that a host has not denied as copying | One dead or hostile host would block `wait`, `drain` and readiness |
| Report which hosts have denied each gap | It needs a new status field, and the removed host can still have the blocks that no link names |
| The command asks the removed host for the blocks | Only a reader's key may read changes |
| **Await the end of the gap** | Built |

**Fix.** Unless f + 1 remaining domains are complete, a gap blocks every removal, whoever answers. A host that keeps no history reports none to commands, so a gap is unambiguous. The same condition awaits silent learners ([at first, too many hosts](dead-hosts-block-removal.md)), and silent members of an object that only the removed host reports.

**Test.** In `ChangeHistoryCheckTest`, these failed without the fix: `aRemovalOfAFormerHolderThatAnswersAwaitsTheEndOfAGap`, `aRemovalAwaitsASilentHostWhileEveryHistoryHasAGap`, `aRemovalAwaitsAPossibleLearnerUnlessACorrectHolderIsComplete`, `aRemovalAwaitsSilentMembersIfOnlyTheRemovedHostReportsTheObject` and `membersWithoutAHistoryDelayARemovalOnlyIfAnotherHostKeepsOne`. So did `ChangeHistoryStatusTest.aHostThatKeepsNoHistoryReportsNoGap`.

**Cost.** While an object has a gap that no host can fill, the removal or key rotation of a running host needs `--allow-loss` for it too.

## `wait`, `drain` and readiness passed as soon as the only source of a gap answers

**Found by** a model, reading, and reproduced on simulated hosts, not on real ones. A second after the source returns, a holder still reports the gap, which `ChangeHistoryWait` counts as finished. It is complete within 25 s. Operators who erase the source's disk meanwhile lose those changes. `ChangeHistoryStatusTest.aGapIsAwaitedWhenItsOnlySourceHasReturned` was the expected failure.

These were rejected by argument:

| option | result of the argument |
|---|---|
| Await the end of the gap, as removals do | After a restore from an archive, no rolling restart would work for `change_history_hours` |
| Report copying until every host that is not down has denied the gap | A hostile host could withhold its denial. Without f + 1 complete domains, commands ignore no holder. |
| Limit that to a minute after a host's return | Several gaps take longer, and a host that restarts repeatedly renews it |
| Delay the command while a gap exists | It only shortens the window |

**Fix, in 0.6.0.** `ReplicaStatus.gap_source_hosts` lists the hosts that had not denied a gap when it was skipped, and have not since. A command counts the holder as copying while such a host answers it, and names both, so `--ignore-host` skips a hostile one. A dead host or a new one delays nothing, and a denial outlasts a rolling restart. Readiness has no override, so a host awaits only the gaps that list itself.

**A wrong first version** let a host wait for that without a limit. `ChangeFeedTest.hostsBecomeReadyIfNoHostHasTheBlocks` then never saw the host ready whose denials were lost; an unreadable change file would do the same. The limit is 75 s. Several gaps beside a dead host can take longer, so only `cordon wait` is exact.
