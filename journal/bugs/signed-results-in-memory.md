# After a restart, a failed service could be recovered only by risking receipts

**Found by** a model, reading the journal, where [it was a known limit](../service-failures.md). A restarted member counted as a possible signer of every height,
so operators needed `--trust-members`, which can discard a write with a receipt.

**Cause.** A replica knew only the results of its running process, and a replay can give others.

**Fix.** `SignedResults` stores each header's digest with its order entry, and `HeaderSigner` syncs before it signs. A copy also stores its earlier replica ids, so that it still answers
for a member that was convicted during the restart. A fenced copy signs only results that it has signed before.

A marker that is written only at a fault would avoid the sync. It was not built, because a manager that crashes first would never write it.

Release 0.2.0 records nothing and may run again until protocol version 3 is active, so the record counts only from then on. `--trust-members` remains for lost disks and for results that
several members signed. It now names the heights that may have receipts; it used to print that none had.

**Cost.** One more sync of the log storage for each commit on a host with replicas, and each signed entry is written twice. A disk that was rolled back now counts among a group's n - q faulty members.
The stored fields are additions to existing records.

| 4 managers on 4 cores, one shared ext4 disk, 300 requests/s for 20 s, alternating runs | median, ms | p99, ms |
|---|---|---|
| With the sync | 83, 83, 89 | 450, 401, 526 |
| Without it | 89, 91, 80 | 326, 559, 453 |

The difference is below the noise of that machine. Slow disks and the reference load were not measured.

**Test.** `ServiceFaultTest.restartedMembersStillRuleOutAReceipt` failed without the record, and `SignedResultsTest` without the sync. On real processes, all five managers of a failed object
were killed and restarted; the command needed no option and kept the receipt.

Two older cases of `ServiceFaultTest` failed under the new schedule: the random load paused throughout their fault's interval. They now also send one request into it, and keep their assertions.
