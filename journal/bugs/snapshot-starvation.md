# Objects with a high index never got a snapshot

**Found by** a model, testing real processes with 32 objects at 3,000 requests/s. The log store grew without bound, and a restart after client changes lost 8 objects.

**Cause.** Copies competed for the host's one snapshot every 250 ms, always in order of index.

**Fix.** `SnapshotQueue` starts due snapshots in order of request, each as soon as the previous one ends. The loss had a [second cause](discarded-configuration.md).

**Cost.** More snapshots under that load: 5.9 a second on each host, where the finder measured 3.9.

**Test.** `CompactionTest.everyObjectGetsASnapshotWhileMoreAreDueThanTheDiskCanWrite` failed without the fix. The finder's script passes, with and without the restart; the log store levels off at 26 MB.
