# Trials of the rotation, the quotas and the log together

These ran on 400 one-core machines, at 20,000 requests/s unless stated. Each figure is one trial, and the three sets of machines differed. A build has all changes up to its
commit, so no row shows one change by itself. The entries on [the log](constant-log.md), [rotation](proposer-rotation.md), [strangers](strangers.md),
[lateness](lateness-only-substitutes.md) and [the copy](cheap-copy.md) have what was measured alone.

## Questions

1. With shorter pauses, rotating proposers and quotas for strangers, what remain of the latency and of the failures under attack?
2. Is 70% still the best target for a validator's event loop? [It is](constant-log.md#pacing).
3. With 100 million prescriptions, do the targets hold for the main job, the attacks, a minute at 60,000 requests/s, and a site's loss and return?

## Ten million prescriptions

The second build was 4b589e81 with a switch for the target of pacing.

| | d5710d06 | 4b589e81 |
|---|---|---|
| Median before `mixed` | 216 ms | 181 ms |
| Failed in 40 s of `mixed` | 0.49% | 0.049% |
| Failed in 30 and 20 s of `silent`; the last replacement | 25 requests; 14 s | None; 6.9 s |
| A ramp's first failures | 45,000/s | 60,000/s |

**Ten million flattered both the attacks and the capacity,** probably because the states then fit the page cache. The machines differed too.

## A hundred million prescriptions

The build was 265b8211, with a switch for the lead of proposals that only the first trial used. No trial read its writes back, had a violation, or put a correct host in purgatory.

| trial | failed, from the fault on | median before and during it, ms | other figures |
|---|---|---|---|
| A lost domain and a liar, 50 s | None | 181; 190 | Replaced in 1.24 and 0.77 s; all copies in 31 s |
| `mixed`, 70 s | 0.81%, all in the first 13 s | 212; 487 | 10 rounds a second at first, and 21 at the end |
| `flood` from 12 domains and a liar, 45 s | 3.3%, until 30 s | 226; 611 | The liar was replaced in 0.77 s |
| `exploit-margins`, 45 s | 6.9%, throughout | 238; 1,156 | 14 rounds a second |
| A site is lost, and returns with its disks after 40 s | None of 2.9 million | 335; 316 | Replaced in 1.36 s. 157 copies were complete 115 s after the return, and not all. |
| 60,000 requests/s for 65 s | 20% | 765 | 48,000 receipts a second; 1,597 MiB resident |

At 2fd2d3d2, on the same machines, the loss of a site failed none of 1.8 million requests. Its members were replaced in 1.34 s, and the median was 338 ms before it and 317 after.

**The last two trials, also at 2fd2d3d2 and with attacks of 90 s, were worse than those of [40be32fa](shards.md#what-remains) on other machines.**

| attack | failed at 40be32fa | failed now | other figures |
|---|---|---|---|
| `mixed` | 1.16% | **3.5%**, four fifths of them in the first 25 s, and again after 80 s | Median 246 ms before and 580 during it. All 977,382 written prescriptions read back. One correct host was convicted as silent after 4 s. 1,628 MiB resident. |
| `silent` | 0.13% | **1.33%** | Last replacement after 6.9 s. 1,569 MiB resident. No read-back. |

Neither had a violation. Over half of the failures under `mixed` were refusals for overload, with the median replica host 63% busy before the attack. The cause is not known. It could be the machines,
which lost more to other tenants from trial to trial, or a change after 265b8211: the latency weights of rotating proposers, the later compaction or the pacing. The next trials should alternate the two builds.

## Where the time goes

The main job at 2fd2d3d2: none of 2,000,946 requests failed, and all 978,653 written prescriptions read back. The shares are percent of a core: computing, sending, on disk,
taken by other tenants, and idle. The [limits](time-breakdown.md#how-the-limits-were-counted) are counted as before.

| phase | limit | half | 90% | last | shares up to the 90% | waiting for | why the last were last |
|---|---|---|---|---|---|---|---|
| Start of 400 hosts | About 14 s | 53 s | 77 s | 182 s | 83, 3, 0, 4, 7 | Nothing: they hash and write their states | Slower machines, never idle |
| A request, before the faults | 45 ms | 230 ms | | Slowest 1%: 584 ms | Validators 35, 17, 2, 4, 35. Replica hosts 37, 8, 7, 12, 34. | **Order: 152 ms.** Execution: 22 ms. Signatures: 22 ms. Client and bundle: about 35 ms. | No host stands out: none signed over 16% of the slowest 1%. |
| A request, during the faults | 45 ms | 222 ms | | Slowest 1%: 609 ms | Validators 37, 17, 2, 5, 31. Replica hosts 33, 8, 7, 11, 37. | Order: 153 ms. Execution: 18 ms. Signatures: 21 ms. | A fault: 65% were sent in the two seconds of the lie. |
| A lost domain | 0.6 s | | | 1.28 s | As in the row above | The silence, and the commit | Not examined |
| A liar | 0.08 s | | | 0.90 s | Too short to sample | The corroborations' commit | Not examined |
| Read-back: 12 load machines | 48.9 s | 49.6 s | 49.9 s | 51.2 s | Validators 35, 17, 2, 6, 33. Replica hosts 22, 7, 5, 11, 52. | The offered rate | The tail is under 2 s. |

**The median was 181 ms in this set's first trial and 230 ms in this one.** Other tenants took 4% of a replica host then, and 12% now, and the trials between them had 212 to 238 ms
with the earlier build. So the machines are the likely cause, but the later changes have not been ruled out.

## What stands in the way

- **Shards with four or five hostile members.** They had 87% of the failures under `mixed`, 95% under `flood` and 73% under `exploit-margins`. Under `mixed`, one of them had only five or six members for 10 s,
  probably because its learners lagged: a tenth of the hosts were over 300 heights behind. Members that answer just within the margins [are not substituted](margin-attacks.md).
- **An attack's onset saturates the replica hosts.** In its first 6 s the median one had 10% idle. Its event loop doubled to 23%, of which handshakes were 6, the compilers took 10%, and other tenants 11%.
- **Capacity.** At 60,000 requests/s the median replica host had 4% idle: execution and tags 34%, the event loop 14, the network 11, the collector 8, other tenants 9 and the disk threads 5. It read
  11 MB/s from its disk, on the thread that executes, and `pread` alone was 7%. The hosts of the hottest shard have 15% of the load, against a mean of 10%, and a trial is too short for the balancer.
- **Latency.** An order takes over four rounds, and shorter rounds [do not shorten it](constant-log.md#pacing).

## One machine

Each is three runs on an otherwise idle virtual machine of 32 cores. The runs with seven domains alternated.

| | c2dc3db7 | now |
|---|---|---|
| 7 domains at 03fdb834: peak requests/s | 49,100; 65,200; 62,800 | 77,200; 73,500; 80,500 |
| Failed in the whole run | 63,153; 16,578; 23,707 | 0; 8,142; 0 |
| Median at 100 requests/s, ms | 84; 88; 86 | 37; 38; 32 |
| 40 domains and 300 objects at 1822b002: receipts a second, of 10,000 offered | Not run | 8,400; 9,500; 9,980 |
| Failed, of 300,000 | | 31,766; 9,077; 345 |

A thousand clients that connected at once from one address failed 1,758 requests in their first 10 s, and none afterwards. An established client failed none.

## Other checks

- At 26639099, 1,199 of 1,200 seeds from 110,001 passed, and all 120 from 900,101. In 110,471 two stalling domains kept a shard one copy short, so a restarted host never became ready.
- At 03fdb834, `bin/upgrade-trial` passed from the real 0.2.0, 0.3.0, 0.4.0 and 0.5.0, and `bin/restore-trial` from 0.1.0.
- The error between the load machines' clocks had a bound of 8 to 17 ms on one site (37 and 129 ms once each) and 45 ms over four, against the checker's allowance of 10 ms. The test kit therefore reports their real-time
  order across load machines as undecided, and exits 1. It found no violation.
