# The change feed

[docs/change-feed.md](../docs/change-feed.md) describes the result.

## Problem

Finding one patient's prescriptions among a million took 26 s and a plaintext export. Billing could not follow claims, and a restore lost every
write since its backup. All three need each object's executed writes, in order, with their results. Three facts constrained the design:

- Order hashes form a chain, but results did not. A certified state root said nothing about earlier results.
- No signed message said whether a request wrote. A repeated claim is `APPROVED` too, and a read changes the root through its deduplication entry.
- Thirteen hostile domains hold about 6 of an object's 20 copies, and at worst 13. A new learner has executed no earlier height.

In the test kit's trace at 20,000 requests/s, 63% of the requests write, and 5,200 pairs of an object and a round have a change each second.

## Options

Only G was built. The other costs are computed from that load.

| option | cost | drawback |
|---|---|---|
| A. A receipt's signatures for each height | 14 times the data | It cannot tell changes from reads |
| B. The consumer executes the batches | 1 core and 30 GB for each consumer | A cursor is a copy of the database |
| C. f + 1 holders confirm each range | 900 calls a second | With 7 hostile or replaced holders, a range is never confirmed |
| D. A digest in the result header | One hash a height | It changes every receipt and both verifiers |
| E. A digest in checkpoint reports | 68 KB/s in the log | It lags by up to 6 s |
| F. E for the history, and C for the last seconds | Both | See below |
| **G. The chain's head in the state, read by a request** | 300 requests/s for each consumer | A consumer keeps idle objects busy |

F was the first plan. Reading the code showed that it touched reports, endorsers, snapshots, the standing, restores and the upgrade. It also gave hostile holders a new
way to stall checkpoints: the right root with a wrong digest, which is no evidence. That plan had rejected a digest in the trie for lagging by a checkpoint, and
overlooked that a receipt certifies any entry at once. With G, transfers, proofs, backups, restores and evidence carry the head without any change.

## Details that changed the design

- A plain chain verifies only backwards from the head, so a backlog would be read twice before its first line. Skip links make that one call.
- A skip link can point beyond the retention, so a search by time failed on blocks that it did not need. Each link now has its target's log time.
- A backup from before the first change has no head. The chain's origin is therefore the digest of the root that it starts from, and a backup from before an upgrade fits only if nothing executed in between.
- A client could store a service's answer under a request id, and then read the head with that id. Such a read has its own payload hash, so it gets `REQUEST_ID_REUSED`.

## Measurements

All ran on three cores of a machine whose load average was 45 to 65, so only the alternating comparisons mean much. The consumer and the load shared those cores.

| question | setup | result |
|---|---|---|
| Execution | `ExecutionBenchmark`'s approvals, 41 alternating pairs, thread CPU time | 18.8 to 19.9 µs with 2 a batch; 17.4 to 18.0 µs with 64 |
| A consumer at the reference load | One simulated copyset, as in `RequestCostTest`, with one read a second of each object | Bytes between replicas +0.8%, their frames -1.2%, votes -1.2%, the log's bytes -0.2% |
| A consumer on 4 hosts | 8 objects, 3,000 requests/s, six alternations | 713 µs of the managers' CPU a request with it, and 720 without. Median latency 176 ms in both. Lag 0.5 s, at most 1.0 s. |
| A consumer at saturation | 1 host, 4 objects, 12,000 requests/s, 24 alternations of 2 s, in which it does twice its work | Throughput -4% ± 4% without a cursor file |
| Many objects on few hosts | 4 saturated hosts, 300 objects, 1,500 requests/s | The reads were a sixth of all requests, and the median latency rose from 0.6 to 1.1 s. The polling then slowed with the latency, which [was a mistake](#the-lag-with-300-objects). |
| Catching up | 750,000 changes as JSON, start included | 5.8 s, or 130,000 a second, which is ten times the reference load's changes. The host spent 2 µs on each. |
| Disk | | 79 to 160 bytes a change |

Two costs were outside the protocol:

- Replacing the cursor file after each page, with two syncs, raised the median latency of managers on the same disk by 30%. Once a second, it still cost about 9% of the
  saturated throughput. The interval now grows to 5 s.
- The launcher gave the command C1 only, which has no SHA instructions. C2 doubled the rate.

## At 20,000 requests/s

[The manual](../docs/change-feed.md#cost) has the figures. With 16 objects the cost was within the noise. With 300, at `468d2924`, the median latency changed by +13%, -2% and +22%,
the largest lags were 4.7, 1.5 and 2.1 s, and one run failed 11 requests. All objects had the same polling phase, so the reads came as a burst each second. Each now has its own phase.
Whether that helps is not established. At `eeb79488`, the machine's host withheld 198 to 569 s of CPU time from all three runs with a consumer. They failed 9,556 to 102,974 requests, with lags of up to 12 s.
Without a consumer, the one run that was disturbed as much failed 146,289, and the other two none.

On hosts, with stored states and four approvals a batch, recording was 4.7% of a profile of execution, a third of it encoding and hashing the block. Three alternations on busy cores gave
38.6, 31.4 and 35.7 µs a request with it, and 34.3, 32.7 and 31.4 µs without. A reference host executes about 1,000 requests a second, so that is under 0.5% of its core, and was left. The write to the file is not included.

## The lag with 300 objects

The polling interval was four times the last read's latency. It was meant to spare a slow cluster, but one read of 1 s became a lag of 4 s, and a cluster with a median of 500 ms could never meet 2 s.
Four one-core hosts with 3,000 requests/s reproduced it: the requests' p99 was 0.5 s, and the largest lag in each second 2.1 to 4.6 s.

| change | reason |
|---|---|
| A fixed interval | One pending read for each object already limits the load on a slow cluster. `FeedReaderTest` has a lag under 2 s with reads of 0.9 s. |
| The next head is read during a download | The period was the sum of both latencies, if that exceeded the interval |
| A slow source loses only that object, and failures are forgotten after 10 s | All objects moved to the host with the oldest failure, which admits 258 queries a second from one address |
| 64 downloads at a time, not 32 | With 300 a second, 32 allowed a mean latency of 107 ms |

The last three come from reading the code, and none was measured alone. The local run with all four is no comparison: other work overloaded that cluster before the consumer started.
On 400 hosts, at `8f1c79c9`, 352,146 changes had a lag of 0.81 s at the median, 1.38 s at p99 and 1.72 s at most. In the first 5 s, which include the JVM's start, it was up to 4.1 s.
The managers used 102 to 103 cores with the consumer, and 98 to 115 afterwards, while balancing moved copies. The median replica host was 38% busy, and 35% in the last 50 s, by when it compiled less; one trial cannot separate the two causes. Serving it was 0.15% of their profiles.

Rejected: a proof of the head under another request's receipt, in place of an ordered read. It would save 1.5% of the requests, and add a second rule for freshness.

Recording was 1.1% and 1.6% of the profiles of two earlier trials. Hosts encoded each block twice, and copied the writes through a growing buffer. Without both, it allocates 2.5 KB a request, not 3.1 KB.
The gain in time is within the noise: the next trial had 1.3%. Building, encoding and hashing the block is half of the rest.

## Blocks that only endorsers computed

An independent check lost history with f hostile domains. While the learners were down, endorsers completed the receipts and dropped their blocks. The learners returned from a later checkpoint, and the members erased their disks.
The design had assumed that a correct signer is a holder. Endorsers now store blocks too, and sync them before they report a checkpoint, because no host executes a certified height again.
Syncing before each endorsement would add a second sync to every such request. A holder asks the endorsers only after 14 s without an answer from the other holders, which are usually just busy.

The same check found that an index dropped the rows that had expired by a backup's newest snapshot, although an object's cursor is at its earlier checkpoint. A change in between stopped the index. It now loads all rows, and deletes them at the next horizon.

## Fault tests

`bin/feed-trial` with `scenarios/change-feed.jsonl`, 7 domains and 300 requests/s: a forging source, a lost disk, two partitions, a restart of six domains, an excluded liar,
and 15 kills of both consumers. All 29,640 changes matched the receipts, and the index's 27,166 rows equalled an export.

Its first run reported two approvals twice. The check was wrong: a `rebill` to a claim that is already approved repeats that approval, and writes its own reversal.
It now identifies a write by the reversed claim too. That run's consumers were mostly killed before they had started, so most lifetimes now count from the first output.

A run with `--undo-percent 5`, at `468d2924`, had 702 findings, all from two errors of the check. For 32, it did not know `reinstate`. It now requires that cancellations and reinstatements alternate,
and that each receipt agrees with the last of them. For 670, it compared the trace's `claim_pharmacy` with the request's `pharmacy` by name. The same recorded run passes the corrected check, and fails if a cancellation or reinstatement is removed.

The same trial at `d5155139`, on a machine with a load average of 90, had no finding in 27,973 changes and 25,058 rows, but failed: with 275 unknown outcomes on one prescription, the check of P1 ran out of its search budget.
In the feed's order, all 1,417 fill numbers of that prescription agree with a replay. With the two fixes above, on `6121b29f`, the trial passed with 28,061 changes, 25,132 rows and 15 kills.

`ChainDownloadTest` found that the last 63 blocks of a backlog each took a call. A reviewer found that a block over 7 MiB could not be copied to a new holder.

Seeds 1 to 40 of `cordon-simulator run --changefeed` passed. `ChangeFeedTest` fails if snapshots do not wait for blocks, if new holders copy nothing, or if digests go unchecked.
A cluster of the real 0.3.0 build, upgraded by hand, gave exactly the later writes, and refused a backup that earlier writes had followed.
