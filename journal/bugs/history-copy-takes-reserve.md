# Copying the change history took the disk's reserve

**Found by** a model, by reading.

**How it showed.** A new copy on a disk of 22 MiB fetched a history of over 22 MiB until 1.5 MB were free. Its host then refused requests, and nothing frees that space before the history expires.

**Cause.** `DiskBudget` limited only the writers of pages. The history's own limit is a quarter of the file system, which states and other data can already occupy.

**Fix.** Copied blocks are imports: `ChangeBackfill` requests none below the floor of `Purpose.IMPORT`, and each write of copied blocks samples the free space. The blocks that a host computes can still use all space, because it can be one of only two correct hosts that have them.

**Test.** `ChangeHistoryStatusTest.copyingLeavesTheDiskReserveFreeAndContinuesWhenThereIsSpace`.

**Cost.** Such a host keeps reporting an incomplete history until it gets space.

**On real processes.** Another model found the same bug there, at 30376117. Two hosts of four domains crashed, and their copies went to standbys whose disks were 82% full. Those copied the history until no byte was free, and the log stalled. At 4918e59a the same script, run once, left 14 MiB of 42 MiB free on both, and the cluster served.
