# A stale backup succeeded although its sources could not replay their logs

**Found by** a model, on real processes, from an earlier lead. Two survivors of four restarted with 128 MiB heaps, too small for a logged request.
`backup --allow-stale --source` exited 0 with height 0 of 21. It said that it lacked heights, but not that both hosts stored those 20 confirmed writes.

**Cause.** After 2.5 s, a copy that is faulted or lacks a configuration no longer counts as loading.

**Fix.** A host reports the last stored height of such a copy. If the saved state is older, the backup names the host, and fails if it is in `--source`.
It still saves the state: a fault can be permanent on all hosts, and that state can be the only one with the writes after the checkpoint.

**Tests.** `LocalStatesTest.aFaultedCopyReportsTheHeightThatItStores` and `BackupDownloaderTest.aBlockedSourceMakesTheObjectIncompleteUnlessAnotherHasItsHeight` failed without the fix.
With it, the same run on real processes failed with the new error. A missing configuration was not tested.

**Cost.** The command also fails if the later heights have no receipt, which it cannot know.
