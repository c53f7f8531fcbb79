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

## Default settings (runs 17 to 27)

Adaptive [pacing](round-pacing.md), a [cheaper round](validator-cost.md), [flood limits](flood.md), [early spares](placement.md) and
[session tags](request-authentication.md) all precede these runs, so their gains at this size are not separated.

| | runs 12 and 13 | runs 17 to 21 |
|---|---|---|
| Median latency | 353 to 366 ms | 229 to 241 ms; 327 in one run |
| Silent domain | 4.6 to 8.9 s | 4.3 to 5.4 s |
| Lie | 2.9 to 7.4 s | 2.8 to 9.5 s |
| Six domains | 23.2 s | 13.1 and 14.0 s |
| Verifications for an exclusion | 1,098 to 49,313 | 1,199 to 1,492 |

The third lie of run 17, in log time:

| s | event |
|---|---|
| 0 | The domain lies and is excluded. Log time trails the wall clock, so both fall in the same tenth of a second. |
| 0.48 | 52 of its 57 replicas are replaced |
| 0.67 | Three more |
| 2.74, 2.84 | The last two |

The first two lies had the same shape, with tails of 9.5 and 6.5 s for two and three replicas. So the tail is the whole miss.

**Pauses.** A random 5% of hosts includes two standbys of some domain in about one trial of four. In run 17 that domain's other hosts missed their
owed headers during the pause and the failover that followed. A gap in a domain's blocks now defers its deadlines (f74c10e). Run 21 repeated the same
pauses. The first domain then kept its standing. In the second, whose machines were slow, the standbys deposed each other six times in 9 s, and it was convicted as silent 2 s
after the pause had ended. One host of a third such domain missed an item.

**The flood** still defeats one-core validators. The development cluster had suggested otherwise (256 failed requests of 450,000), but there the flood's start moved most
validators to four-core machines, and the load was a quarter of this one.

## Open

- **Flood.** The log stays at 3 rounds a second and 700 KB a round. The payload limit grows up to four times when rounds are slow, and the
  flooders fill it, so slow rounds may sustain themselves. That is a guess. It could be tested by granting the larger limit only to domains whose recent payload had an effect.
  Its start also causes about 90 takeovers in 12 s, for a reason that is not located.
- **Catching up after a pause.** A validator creates no block while it is more than 8 rounds behind, and at 55% load a backlog of 2 s takes more than 2 s.
  Creating blocks before the backlog's commits are applied might close that. A standby should also not depose a validator that is catching up.
- **The tail of a recovery.** A second spare, or a spare that is placed before a move back, would remove most transfers from it.
- Six domains at once caused 63 takeovers in run 19 and 5 in run 21. The cause is not located.
- **920 hosts** never reached a normal pace (run 23): 1 round a second and 40 takeovers in every 6 s, from before the load. Machines started their hosts between 72 and 1 s
  before it, so the start had too little time. Whether the handshakes of 23 hosts a domain or the 1,000 spares caused it is not known.
- **Hosts that are standbys and hold many copies** (runs 24 and 25) need a longer warm-up and a flatter ramp before their throughput means anything.
- Groups of 5 and 20, and four sites at an MTU of 1,500, have no result.
