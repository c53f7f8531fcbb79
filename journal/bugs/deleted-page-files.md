# Deleted page files went unnoticed

**Found by** a model, on real processes: after every `*.pages` file of four managers was deleted, they confirmed writes, passed a scrub and were healthy. After a restart
the object was gone.

**Cause.** Reads, writes and syncs of an open file succeed without its name. The write-ahead log [checks its paths](detached-data-directory.md); the page store did not.

**Fix.** One check lists a store's directory, and requires the manifest and each live segment with at least its synced size. It runs in each commit before the manifest's
rename, in each scrub step, and for 32 stores a second. A loss is damage at the root, so the replica resigns and is rebuilt. A listing also closes a file whose name
now has another inode, so that the scrub reads what a restart would. An append no longer creates a missing file, which would have had the right size and a hole.

**Rejected.** Exiting, as the write-ahead log does, closes the descriptors, which can be the last way to the data. With damage, a group whose hosts all lost their files
copies its state from them. Repairing only the lost segment would need links to files that do not exist.

**Tests.** `StoredCopyTest.anIdleMemberResignsSoonAfterAnOpenFileIsDeleted`, `DiskFaultTest.anObjectIsCopiedFromOpenFilesAfterAllHostsLostTheirSegments`,
`FilePageStoreTest.noVersionIsConfirmedThatNeedsADeletedSegment`, and `DirectoryFilesTest`.

**Cost.** About 20 calls of `stat` for each commit, and for each copy every second, up to 32 copies. Writes are still confirmed for about 2 s after a loss; their batches are
in the write-ahead log. A file that the [descriptor cache](page-file-descriptors.md) has closed cannot be read after its deletion.
