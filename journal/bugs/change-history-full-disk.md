# A nearly full disk deleted the change history

**Found** by a model, on real processes. Another file left 4 MiB free, and one write made all four hosts delete 5 MB of history that was minutes old.

**Cause.** With little free space the capacity became the present size. Nothing stopped appends, so the next block exceeded it, and the oldest file was the only one.

**Fix.** The capacity is a quarter of the file system, whatever is free, and a deletion for it is logged. Stopping the appends instead would have held back every snapshot while the disk still had room.

A second model found that a host above 3/4 of its capacity never copied history again. It now copies the blocks that are newer than its oldest file.

**Tests.** `ChangeDirectoryTest`, and `ChangeStoreTest.deletesTheOldestFilesBeyondTheCapacity`.

**Cost.** The history no longer yields space. A disk without room for it fills, and its host stops.
