# An entry of 16 KiB crashed every import

**Found by** a model, on real processes: after an upgrade from 0.3.0 or a `restore cluster`, all managers exited at each start with `MissingStateException`. So did a host
with an empty disk. The state had values or stored results of 16,384 bytes; 16,000 bytes passed.

**Cause.** `StateImporter` staged every record of at least 16 KiB and dropped its content. Every 24 parts it saves a version of the complete subtrees, and that version
omits a subtree with a single entry, because a branch above one entry is not canonical. The code assumed that such a subtree is too small to be staged. A page of one large
entry is not, so the save released its only copy.

**Fix.** Only groups are staged for their size. A page stays in memory until its group is staged. A damaged page is still staged, and a repair saves no progress.

**Test.** `StateImportTest.entriesOfTheMaximumSizeSurviveASaveAfterEveryPart`, with chunks and subtrees, with and without a base. It failed with that exception.

**Cost.** Each incomplete group can keep 16 large pages in the heap. No format changes, and an import that 0.4.0 left unfinished continues.
