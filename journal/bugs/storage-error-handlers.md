# Every handler of an I/O error on the storage paths

A model read each `catch`, and each call that reports an error as a value, in the write-ahead log, the page store, snapshots, imports and the data directory. The rule: an error
means "unknown". It must not lead to "absent", "durable" or "complete", nor to the deletion of data that others lack, and each resulting state needs a way back.

| handler | what an error leads to | result |
|---|---|---|
| `DataDirectory.openStores`, `LogRecovery`, `Segment.openSegment` | An exit. Only a wrong checksum or a missing name moves the stores aside. | Correct |
| `DataDirectory.deleteLossFile` | A crash; the marker stays | Correct |
| `Segment.checkAttached`, `WriteAheadLog.get`, a read of the compactor | An exit with the reason | Correct |
| `LogWriter.commitWithRetries` | The whole group is written again, and no callback runs before | Correct |
| `Segment.writeSeal` | Nothing; no data depends on a seal | Correct |
| `Compactor`, `SegmentFiles` | A retry. Only files without current values are deleted. | [The segment grew beyond the reserve](starved-log-compactor.md) |
| `SpaceReserve` | The file counts as absent, and is written again | Correct |
| `DirectoryFiles.listFiles` | `Files.exists` turned a second error into a partial listing, and so possibly into a store without a manifest | Fixed with `notExists`; no test, because it needs two errors in a row |
| `DirectoryFiles`, a failed open | EMFILE counted as damage | [Fixed](page-file-descriptors.md) |
| `StateDirectories.countFileBytes` | An unreadable directory counted as empty, and each hard link as a file, which both falsified the state capacity | Fixed: the last sample stays |
| `SegmentLog.commitChanges`, `FilePageStore.runTransaction` | A rollback. After a late failure nothing is deleted until a later commit succeeds, and no file of a failed sync is appended to. | Correct, but [the rollback discarded a compaction pass](page-garbage-fills-disk.md) |
| `SegmentLog.deleteDeadSegments` | The next transaction repeats it | Correct |
| `FilePageStore.readWithRetry` | One version's error hid the others | [Fixed](transient-read-errors-count-as-damage.md) |
| `RecordTrees.releaseTrees`, `findReadableGroup` | The hidden records count as live until their segment is compacted | Safe. It can hold the garbage of one version in segments that are over 85% live. |
| `BlockReader` | The record is read by itself | Correct |
| `PageDirectory.runCompactionStep` | The store is tried again after the others | Correct |
| `HostPages.deletePages` | Only the next start repeated it | Fixed: every 10 s |
| `HostPages.openPages` | With a snapshot: the copy fails, and is opened again every 5 s while its group lacks a quorum. Without one: the store is replaced. | Kept. Such a store holds only a partial import, or versions that a replay recomputes. |
| `StateVersions` | A retry every 500 ms; the snapshot and the history stay | [A version that never fits had no way back](page-garbage-fills-disk.md) |
| `StateImport` | The import's own versions are deleted, and it starts again. If that deletion fails, the next attempt repeats it. | Correct |
| `BaseStateLoader.readChunk`, `InitialStateSource.hasState` | A download from peers. Without a quorum, the file is examined again every 20 s. | Correct |
| `CopyScrub` | "Damaged", for good | [Fixed](transient-read-errors-count-as-damage.md) |
| `RetirementPolicy.findDeletionReason` | A damaged or unreadable copy is deleted, but only once a later checkpoint has settled on other hosts | Kept: `isDeletable` does not depend on any read |
| `ExecutionPipeline`, `ProofSource`, `ExecutionProver`, `TransferServer`, `StoredResultLimit` | No result, proof, chunk or exemption | Correct |
