# Seeds with bounded disks, slow links, read errors and crashes in cold starts

The seeds had missed every hang of 0.4.0 that needs no attacker. Their disks were unlimited or wholly full, their links had
delays but no bandwidth, no read failed, and only chance put a crash into a cold start. At the end they required members
and the change history, but no learners beyond those that let a checkpoint settle. A model added
[those faults](../docs/simulator.md#extended-seeds) and `COPIES_RESTORED`.

## Choices

| question | choice | reason |
|---|---|---|
| Which seeds draw the new faults? | Those from 10,001 on | More kinds in the old list would give every seed that a test or this journal names another schedule. A flag would have to be repeated in each `replay`. |
| How is a link slow? | A queue for each connection, drained every 2 ms | Arrival times that are computed at the send would outlast the fault. |
| How do states become large? | An initial state of 7 MB | See the first two failures below. |

`PlantedBugTest.detectsALearnerThatIsNeverRebuilt` shows that the new condition can fail, in a cluster where the earlier
ones hold.

## Failures of the first version

Of seeds 10,001 to 11,700 at ba6d4aae. None was a bug of the product. These seeds have other states now.

| seeds | report | cause | change |
|---|---|---|---|
| 10121, 10152, 10158, 10186, 10236, 10314, 10363 | `RECEIPT_MATCHES_REPLAY` | Requests of 128 KB used up a batch's budget after 35 to 63 requests. Replicas rejected the rest as `BATCH_FULL`, but `SequentialReplay` has no budget and executed them. All seven passed in a scratch build whose replay skipped exactly those positions. 10416 and 10704 had the same report, and were not examined. | The replay [bounds the budget](#full-batches). |
| 10275 | `BOUNDED_TABLES` | A host with three states of 8 MB had 58 MB of pages while it replaced its copies. The limit of 50 MiB was chosen for states of 1.2 MB. | One large state. The limit stays. |
| 10743, 11156, 11229 | `CHANGE_HISTORY_IS_DURABLE` | After read errors a host had two copies of one object. The checker demanded the blocks up to the later snapshot, which was the retired copy's. In 10743 that was at height 124. The reporting copy had its own at 114, and every block up to it. | The checker uses the reporting copy's snapshot. All three then pass. |

## Full batches

A request's exact cost depends on the trie's pages, which a hash map does not have. `BatchBudget` therefore keeps a lower
and an upper bound from the documented costs. While the upper one fits, the replay executes every request, as before. Above
it, `ReferenceExecution` runs the production executor on the history, and names the first `BATCH_FULL` request. That must lie
between the bounds, and the replicas must agree with it. Results still come from the hash map alone.

Seeds that leave 1 when divided by 3, with at most 10 domains, send large requests to object 0. With several such objects a
host would exceed the limit of pages, as in 10275, so no seed has that. Seeds 10,001 to 10,080 passed, and had one full batch.
`FullBatchTest` causes some in each run, and `BatchBudgetTest` shows that both bounds can fail.
