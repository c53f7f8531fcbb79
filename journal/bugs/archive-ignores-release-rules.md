# A restore replayed 0.4.0's archive under today's rules

**Found by** a model, on real processes. A jar stored a NaN under 0.4.0. `verify` accepted the archive, but `restore cluster --archive` refused its first block, and so every later write.

**Cause.** `ArchiveReplay`, which `restore objects` uses too, always loaded the jar under the current rules. A manager selects the rules by the order entry, which a block does not have.

**Fix.** `ChangeReplayer` executes each block on an overlay of the state. If the block differs and its jar's containment version is below 3, it repeats the block under 0.4.0's rules, with the search of `LegacyReplay`. An attempt counts only if it gives the certified results and writes.

**Test.** `LegacyBlockReplayTest`, which also asserts that the current rules alone refuse its blocks.

**Cost.** Such a block is executed three times or more, and the first starts a second service process. A result that [no replay reproduces](replay-after-upgrade.md#what-remains) is still refused.
