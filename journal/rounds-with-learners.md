# Rounds, bundles and anchors with learners

All runs: 400 one-core machines in 40 domains, 300 objects, 20,000 requests/s and 10 million prescriptions, unless noted. Each figure is one trial. An attack lasts 27 s, in a trial of 740,000 requests.
**The four runs had different machines, and cannot be compared with each other.** Other tenants took 4.7, 4.2, 10.3 and 8.3% of their CPU time on average, and 35 to 53% on the worst machine.
Only the main job and the fourth run read the data back.

## First run

**Question.** [Every broad fault slows the log](log-under-flood.md) to five rounds a second. Which records fill the blocks then? And without a fault, do fewer bundles,
fewer anchors or a shorter interval shorten a request? Pauses and packet costs exist only on separate machines, and the validators' load only with all 14 copysets.

The build was 9db95b8d with a diagnostic patch, which changed the mode every 8 s. Each mode ran twice.

| mode | rounds/s | proposal to order, ms | median proposer's idle time |
|---|---|---|---|
| As it was | 17; 21 | 281; 254 | 38; 35% |
| **A bundle every third round** | 19; 23 | 234; 204 | 52; 48% |
| Three anchors | 22; 26 | 231; 216 | 37; 27% |
| Both | 18; 27 | 283; 194 | 49; 41% |
| An interval of 0.9 times the median request | 19; 25 | 299; 259 | 35; 31% |

Slow validators lagged in the phases with the shorter interval, and one correct domain lost its members. With "both", the steady median was 246 and 278 ms in two further trials.
`flood` then failed 14,964 requests and `silent` 138,589, with no sanction of a correct host. Correct hosts repeated up to 32,000 and 75,000 votes a second, and single votes were most of their blocks' bytes.

## Second run

**Question.** Without repeats of counted votes, with half the payload limit and with the clients' new routing, do `flood` and `silent` still fail requests? Do three anchors matter under a flood? What saturates first in a ramp?

| trial | failed requests | other figures |
|---|---|---|
| `flood`, all anchors | 72,676 | Steady median 250 ms. Three copysets had 82% of the failures. |
| `flood`, three anchors | 20,775 | Steady median 264 ms, and no more rounds under the flood |
| `silent` | 150,980 | A validator received at most 1.9 MB/s, against 4.1 in the first run. Rounds fell as far. |
| Ramp to 64,000 requests/s | 316,213 of 2.3 million | First failures at about 43,000 |

**Fewer bytes did not reduce the failures.** The hosts that refused most had lost about 18% of their time to other tenants, and were never idle.
Three anchors were not adopted, and the patch is not committed. They cost a round where few domains are demoted, and the worse trial was also the machines' first. The comparison needs repeating.

Under `silent`, the hosts of a blocked copyset got each request six times, and sources then sent 300 MB/s to new learners.

## Third run

**Question.** With cheaper pages, paced sources and bounded retries in blocked groups, does the main job fail no request with 100 million prescriptions? What do `silent` and `flood` cost then, and what limits a load machine?

The build was ae2160e0 with the changes up to 249cc6ed. The machines stood idle for nine minutes before the first trial, which wasted 68 core-hours.

| trial | failed requests | other figures |
|---|---|---|
| `loss-and-lie`, 100 million | 13,136 of 1.1 million | Loss 3.89 s, lie 0.42 s. Two thirds were in one copyset, two of whose members never kept up. |
| `silent` | 185,496 | A blocked copyset got each request 1.5 to 2.5 times |
| `flood` | 28,183 | Two hosts missed the audit, which reports them as crashes; both were still logging |
| 40,000 requests/s, beside operator commands | 50,488 of 2.1 million | Verifying receipts took 30% of a load machine's core, and sweeping its pending requests 9% |

Under `silent`, validators requested rounds of 159 ms while they were 37% idle. A sample of 250 ms covered one or two rounds, and the request followed its peaks.

## Fourth run

**Question.** With a validator's cost sampled over several rounds, and saturated witnesses that still complain, do the attacks still hold the log at six rounds a second? Does the main job fail requests on other machines?

**Yes to both, and c5b6c04d did worse than the third run's build.** [Performance](../docs/performance.md#400-machines) has the figures. Slow correct hosts were sanctioned in every trial, in several before any fault.
In the main job, one copyset had 89% of the failures. After it lost one host, its other hosts sent 35 to 99 MB/s, where 8 is normal. Each source paces transfers by its own load, not by its group's.

That build also [dropped eager compilation and used huge pages](copy-cost.md), neither of which had run on such machines. A last trial, without a read-back, undid both:

| `flood`, same machines | c5b6c04d | `-XX:+AOTCompileEagerly -XX:-UseTransparentHugePages` |
|---|---|---|
| Median before the attack | 862 ms; 471 to 643 in three other trials | 371 ms |
| Rounds a second before it | 8.9; 10.9 to 17.3 | 21.0 |
| A validator's optimizing compiler before it | 7.6% of the core | 2.3% |
| Failed requests | 120,817 | 74,530 |
| Correct hosts sanctioned | 18 | 4 |

So one of those options is probably harmful. They were not tried apart, and the defaults still have both.

## Changes

Only the first was measured by itself on machines.

| change | evidence |
|---|---|
| Fewer bundles while validators limit the rounds | The first run. Standbys are exempt: simulated goodput with 40 one-host domains fell to 577 of 800 requests/s. |
| Validators drop counted votes; payloads of 7,680 bytes, not 14,400 | Half the bytes under `silent`, and no fewer failures |
| Hot objects spread by rate; hedges follow the group's latency | The hottest object's batches stayed below the old threshold of 64. A saturated group does not spread: that raised a simulated p99 from 792 to 1,122 ms. |
| No free failover to a host that is silent too; proposers drop calls whose clients have timed out | Copies of a request in the third run |
| Credits follow the recent peak rate and the last latency | Requests waited for credits on hosts that were a quarter idle |
| A batch's receipts share a message | Not measured |
| A validator's sample covers eight rounds or 1 s | Under `flood`, validators were 73% busy, against 64% on other machines. Rounds were hardly faster. |

## Tried and dropped

| option | result |
|---|---|
| A holder that misses a vote counts as a slow signer at once | 17.7 KB a request to endorsers in the simulator, above the bound of 16. In the second run it sent proofs under `flood`, where the first sent almost none. |
| Members accept repeats despite a backlog of 60 ms | Eight cases of the simulator's `OverloadTest` failed, against three without it |
| Credits for 2.4 s at all times | A stalled object admitted 159 requests, above the bound of 128 |
| Credits follow the latency after a pause too | Up to 58 failed requests after a simulated pause, against none |

## Open

- A host that is three times as slow as the others cannot execute its copyset. Once behind, it also fetches most batches one by one. Displacing it counts as a sanction, and keeping it uses up its group's slack.
- Transfers should yield to the load of the group.
- Under `silent`, proofs take 100 to 185 MB/s, and the reconciler and snapshots about 6% of a standby's core.
