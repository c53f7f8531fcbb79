# Overload and recovery at scale

On 120 one-core machines the cluster collapsed without a fault: a conviction started transfers, and those made more hosts
late. Run numbers refer to [machine-runs.md](machine-runs.md). Machine time allowed few runs, so several changes share a run.
Where a change's own gain is unknown, the table says so.

## Changes

| change | why | gain |
|---|---|---|
| A spare for each object | A 100 MB transfer takes about 3 s on a loaded core, which is the whole target | In one recovery (run 13), spares joined 0.4 s after the conviction and the last candidate after 3.9 s. It costs a seventh more memory and execution, and was off by default at first. |
| States limited to 65% of the heap; retired copies on disk | Hosts held 14 to 20 copies in a full heap | Not isolated. In run 14 candidates resigned at the limit, and the host that was read kept running. |
| Paced downloads and snapshots | Transfers made members late | Not isolated |
| Overload remembers late domains for 2T, and slows silence and grace too | A convicted domain stopped counting as late, so a rolling cascade never looked like overload | Unit tests only |
| Election timeout of 1.4 s at 40 domains; no full collection for class metadata; 60 ms rounds | Run 10 had up to 6 takeovers a second | Together: from collapse to 20,000 requests/s, with about one takeover in 30 s before the faults |
| No transfer or spare on a dedicated standby | When a domain left purgatory, its other hosts' transfer slots filled, the validator got four copies and fell silent again | Whole domains back in purgatory within 15 s of a release: at least 7 in run 11, none in runs 12 and 13 |
| Standbys connect ahead; one fetch at a time when behind | A successor opened 48 connections and received 3 to 4 times the normal bytes | Domains convicted after the same pauses: 2 in run 11, none in runs 12 and 13 |
| A spare neither waits for a better rank nor moves | Recoveries took exactly one attempt, 5 s | With 80 ms rounds and less load: silent domains from 6.5-8.9 s to 4.6-5.6 s |

## One request (run 13, 80 ms rounds)

Only the total is measured. The parts follow from the protocol.

| step | ms |
|---|---|
| Wait for the object's next batch; an object sends about one a round | 30 |
| Batch to the members, sync, verification | 10 |
| Votes wait for their domains' next blocks | 50 |
| Commit | 240 |
| Feed, execution, headers, receipt | 20 |
| Measured median | 353 |

## One recovery (run 13, the second silent domain, log time)

| s | event |
|---|---|
| 0 | Ten hosts stop. The p99 of all requests is 940 ms in the second before, and 490 to 750 ms in the next seconds sampled. |
| 3.96 | The domain enters purgatory, 59 views change, and their spares are activated |
| 4.04 | The first spare joins |
| 4.20 | Half have joined |
| 4.56 | The last joins. New spares are then built at 5 MB/s, in about 20 s. |

## Failures and wrong guesses

- **Twelve domains do not predict forty.** The smaller cluster held with 20 ms rounds. At 40 domains a validator has three
  times the messages and log bytes, and 30 ms collapsed.
- **Self-clocking is not stable.** The fastest 27 validators set the pace, so at saturation the slow ones never catch up. The
  interval has to suit the slowest, and operators must set it. Pacing by the validators' own load was not tried.
- **Overload can still look like a fault.** Fewer than f slow domains are convicted: five in run 12, two in run 13.
  Spares make that cheap, and it no longer cascaded.
- **Moving a spare to the best-ranked domain** discarded ready spares whenever a domain left purgatory.
- **A coalition signs with all its keys**, so liars that were meant as separate trials were excluded together (run 10).
- **The flood.** In run 14 correct hosts exported 12 to 24 MB/s of state to flooding members, and the log fell to one round a
  second. That build lacked the rule that a member gets no state after its origin. With it (run 16) they sent 3.7 MB/s, but the
  log was no faster, so that was not the only cause. Block requests rose from 2 to 3,000 a second in the whole cluster.

## Open

- **A flood from 12 domains of 10 hosts stops the service.** The next step is a profile of a correct validator under it.
- A late member is still convicted when that takes its group below the quorum.
- Grace periods now stretch under overload, but a restart of all hosts was not repeated on separate machines.
- The slow first epoch change of run 13 was deoptimization; see [jvm-options.md](jvm-options.md).
- After 12 domains were convicted at once (run 14), the others had no memory for all replicas, and candidates resigned
  repeatedly while the log made one round a second. [placement.md](placement.md) has the changes since.
