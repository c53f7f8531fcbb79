# A backup failed at 2 Mbit/s

**Found** by a model, testing an object of 5 MB. The rows after the first were found by reading.

| cause | fix | test that fails without it |
|---|---|---|
| Four parallel chunks had 5 s | Arriving bytes extend a call by up to 30 s, also for state proofs and `evidence export` | `ClusterQueriesTest.aDownloadOutlastsItsTimeoutOnlyWhileBytesArrive` |
| A further host was asked every 500 ms, over the same link | No hedge while replies arrive | `BackupDownloaderTest.noFurtherHostIsAskedWhileAReplyArrives` |
| A host kept a checkpoint for 120 s, or 5 s between chunks, and did not keep its newest state at all | It keeps one state for each backup key, until 30 s after the last chunk | `LocalStatesTest.aBusyCopyKeepsAStateForAsLongAsABackupReadsIt` |
| The history had to arrive at 1 MiB/s, also for `loadKeys` and revocations | A standby that made progress gets another turn, and the total timeout assumes 64 KB/s | `HistoryDownloadTest.aHistoryArrivesAtTwoMegabitsPerSecondFromEveryStandby` |

The finder's reproduction script exits 0, with a backup of 27 s. With 1 Mbit/s shared by all connections, one run took 45 s.

**Cost.** A hostile source can take 35 s in place of 5 s for four chunks. A backup that keeps reading can hold one old version of an object in a host's memory. A refresh of revocations times out after 10 s, not 5 s.

**Limit.** The transport gives a frame 30 s, so evidence of the largest size, 16 MiB, needs 4.5 Mbit/s.
