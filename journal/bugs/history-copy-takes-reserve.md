# Copying the change history took the disk's reserve

**Found by** a model, by reading.

**How it showed.** A new copy on a disk of 22 MiB fetched a history of over 22 MiB until 1.5 MB were free. Its host then refused requests, and nothing frees that space before the history expires.

**Cause.** `DiskBudget` limited only the writers of pages. The history's own limit is a quarter of the file system, which states and other data can already occupy.

**Fix.** Copied blocks are imports: `ChangeBackfill` requests none below the floor of `Purpose.IMPORT`, and each write of copied blocks samples the free space. The blocks that a host computes can still use all space, because it can be one of only two correct hosts that have them.

**Test.** `ChangeHistoryStatusTest.copyingLeavesTheDiskReserveFreeAndContinuesWhenThereIsSpace`.

**Cost.** Such a host keeps reporting an incomplete history until it gets space.
