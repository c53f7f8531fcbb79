# Figures of earlier releases

The manual had these figures until 0.6.0. None was measured with shards. [Its methods](../docs/performance.md#one-machine) still apply.

## Larger and denser clusters

These are [from 0.1.0](recovery-at-scale.md).

| measure | target | result |
|---|---|---|
| 920 hosts and 1,000 objects, with three JVMs on most cores | Within 1.5x | Failed: 1 or 2 rounds a second, and 1% of requests certified |
| 40 or 120 one-core hosts, each a standby with 60 or 20 replicas | | Overloaded at 3,900 and 7,400 requests/s, with correct hosts in purgatory |

## Validator failover

After a validator is killed, a log that needs its domain stops for 365 to 377 ms with 40 domains (three trials), against a target of
500 ms. The figures are for version 0.1.0, from `bin/fault-scenarios --output run thirteen-domains` on one 32-core machine.

## Endorsements

On one 32-core machine, 40 domains with 300 groups of 7 **serve 2,000 requests/s with no failed request, but nearly saturate it**; the target is 10,000. Each host then holds 150 copies, so [learners](../docs/learners.md) cost almost as much CPU time as
the [proofs](../docs/endorsements.md) that they replace. These are three alternating runs of 30 s without faults, on a virtual machine that ran nothing else. [The journal](batch-cost.md) has the profile.

    bin/cordon-testkit generate --rate 2000 --seconds 30 --pharmacies 9000 --seed 1 --output run
    bin/cordon-testkit scenario --domains 40 --hosts-per-domain 1 --objects 300 --replicas 7 --read-back 2000 \
      --trace run/trace.jsonl --output run/output

| | 0.3.0 | `094eea34` |
|---|---|---|
| Failed requests of 60,000 | 171; 0; 0 | 0; 0; 0 |
| Median latency, ms | 1,399; 1,169; 1,157 | 779; 585; 638 |
| p99, ms | 3,495; 1,822; 1,953 | 1,453; 1,293; 1,487 |
| Managers' CPU time a request, ms | 12.8; 12.6; 12.6 | 12.0; 12.0; 12.1 |
| Largest resident memory, MiB | 517; 515; 517 | 733; 656; 719 |
| CPU time that the host withheld, s | 22; 12; 19 | 20; 17; 34 |

## Overload

**The capacity is below that of 0.3.0, and the p99 misses its target of 1 s.** Seven managers had one core each, and the load generator nine others.
Each line is one run with 12 s at each rate, onset included, and the three builds ran on different virtual machines of one kind.

    bin/benchmark-overload --domains 7 --objects 16 --manager-cores 7 --base-rate 6000 --rates 12000 18000 35000 70000 --seconds 12 \
      --output /tmp/overload -- --manager-jvm-option=-XX:TieredStopAtLevel=4 --manager-jvm-option=-Dcordon.sha256.native=false

![Goodput against offered load](goodput.svg)

| 70,000 requests/s for 12 s: 16 objects; one | goodput | median, s | p99, s |
|---|---|---|---|
| 0.3.0 | 19,100; 5,500 | 2.5; 0.7 | 5.0; 1.6 |
| A draft of this [admission policy](../docs/overload.md), with states in memory | 16,900; 17,900 | 0.4; 0.5 | 1.7; 0.8 |
| 0.4.0 in development, with states on disk | 11,200; 7,100 | 0.6; 0.6 | 3.2; 3.8 |
| The same at 56,000 for 60 s, with one domain killed | 14,300; 10,700 | 0.6; 0.7 | 1.2; 3.5 |

In the 60 s runs, 95% of the shed requests ended within 0.31 s, and the p99 was 0.32 s from 2 s after the load fell. No correct host entered purgatory.

## One machine

**With seven domains, the median peak is 27% below that of 0.3.0.** These are three alternating runs of the first command below, on a virtual machine of 32 cores that ran nothing else.

| 7 domains, 16 objects | 0.3.0 | `094eea34` |
|---|---|---|
| Peak requests/s | 25,200; 62,700; 62,000 | 40,700; 46,400; 45,500 |
| Managers' CPU time a request, µs | 427; 308; 304 | 425; 400; 434 |
| Median latency at 100 requests/s, ms | 90; 82; 85 | 81; 85; 78 |
| Failed requests | 0; 0; 0 | 0; 0; 0 |
| Largest resident memory, GiB | 2.6; 3.1; 3.0 | 3.5; 3.8; 4.1 |
| CPU time that the host withheld, s | 530; 203; 239 | 153; 174; 23 |

On a quieter machine, [a slightly earlier commit](batch-cost.md#versions-of-hot-copies) reached 50,300 to 67,900 requests/s, against 55,900 to 72,900.

The remaining figures predate endorsements and learners. All managers and the load process share one virtual machine: 32 virtual cores of an AMD EPYC, 125 GiB, ext4, Temurin 25. Each
domain has one host and each object 7 replicas, and at 40 domains a spare. Syncs, TLS, request signatures and receipt
verification are on. Figures are the median and range of three runs on an otherwise idle virtual machine, alternating with the
released commit `e8d1dc4`. Every history was checked, with no violation, and no host entered purgatory.

| 7 domains, 16 objects | `e8d1dc4` | `78a1384` |
|---|---|---|
| Peak requests/s | 60,400 (59,500 to 70,900) | 71,400 (53,200 to 73,600) |
| Median latency at the peak, ms | 205 (198 to 208) | 169 (152 to 194) |
| p99 at the peak, ms | 805 (478 to 877) | 543 (462 to 1,803) |
| Managers' CPU time a request, µs | 298 (282 to 303) | 278 (274 to 344) |
| Median latency at 100 requests/s, ms | 78 (76 to 83) | 84 (83 to 85) |
| p99 at 100 requests/s, ms | 97 (94 to 99) | 97 (96 to 99) |
| Failed requests in each run | 0, 0 and 0 | 3,616, 0 and 0 |

| 40 domains, 40 objects | `e8d1dc4` | `48b2703` |
|---|---|---|
| Peak requests/s | 33,300 (33,000 to 39,300) | 38,700 (28,500 to 39,300) |
| Median latency at the peak, ms | 620 (503 to 635) | 508 (502 to 649) |
| p99 at the peak, ms | 1,180 (999 to 1,555) | 1,594 (1,478 to 3,143) |
| Managers' CPU time a request, µs | 606 (541 to 609) | 566 (565 to 709) |
| Median latency at 100 requests/s, ms | 150 (150 to 181) | 152 (149 to 152) |
| p99 at 100 requests/s, ms | 190 (181 to 250) | 184 (181 to 187) |
| Failed requests in each run | 9,748, 0 and 0 | 7,697, 0 and 549 |

**The peaks differ by less than their ranges. The newer commits failed requests in three of six runs, and the release in one.**
In that one, the virtual cores waited 1,137 s for their host, against 9 to 255 s in all others. The cause of the other failures is
[not established](fault-free-cost.md).

The 40-domain runs turn on the optimizing compiler, which the
launcher turns off for so many JVMs; without it an earlier commit reached 20,600 requests/s. More objects mean smaller batches
and a lower peak.

### Against BFT-SMaRt

The two systems alternated three times, **with Cordon at the earlier commit `165a129`, on a machine that other work shared**.
BFT-SMaRt has not been run since.

| median (range) | Cordon, 7 | BFT-SMaRt 2.0, 7 | Cordon, 40 | BFT-SMaRt 2.0, 40 |
|---|---|---|---|---|
| Peak requests/s | 65,400 (63,800 to 69,400) | 13,200 (11,700 to 14,100) | 28,800 (27,600 to 40,300) | 2,200 (1,470 to 2,430) |
| Median / p99 at the peak, ms | 181 / 751 | 108 / 195 | 771 / 1,263 | 307 / 652 |
| Median at low load, ms | 65 (65 to 65) | 6.8 (5.8 to 7.6) | 202 (168 to 223) | 37 (34 to 38) |

| Cordon's peak over BFT-SMaRt's | target | alternating, `165a129` | `78a1384` and `48b2703` above, over BFT-SMaRt's earlier best |
|---|---|---|---|
| 7 domains | 4 | 4.9 | 3.2 (2.4 to 3.3), against 22,485 requests/s |
| 40 domains | 20 | 13 | 14 (10 to 14), against 2,793 requests/s in memory, still rising |

**By the lower ratio both targets are missed, and BFT-SMaRt is 5 to 10 times faster at low load.** Trust the
lower ratio: BFT-SMaRt's best figures are single runs on another idle machine, where one client also saw 2.2 and 17 ms. Two of
Cordon's shared 40-domain runs failed 6,934 and 1,868 requests outside the peak.

BFT-SMaRt verifies every signature at every replica, executes nothing and signs no reply. Cordon verifies a signature once, and
[the other members check an HMAC](../docs/replication.md#authentication). [The roofline](roofline.md) has the limits, and
[the journal](hot-paths.md) what was tried.

BFT-SMaRt (commit `681cec8c`) ran one JVM a replica with a synchronous log, AWS-LC's P-256 and 200-byte signed requests. Its 1,500
and 800 closed-loop clients each had one network thread and waited for a Byzantine quorum. Its low load is one such client.

## Figures of known issues

| issue | figure |
|---|---|
| Mass replacement under a flood | 11 of 554 replacements missed 30 s on 400 machines, at 92e2b5cb. The schedule has since been improved in a model only. |
| Floods of busy hosts | [Up to 3% of the requests and one host](shards.md#figures-of-040), before shards |
| Slow machines | An earlier build failed 5% on still slower machines |
| The heal of a partition | In one run on the same machine, 0.4.0 took 3.3 s and failed no request. [Earlier misses](bugs/slow-heal.md) were limited by processor time. |
| A consumer of 300 objects | It slowed requests by up to 22% at 468d2924, and its polling has changed since |

## Failures that were not reproduced

| seen | failure |
|---|---|
| Once, before 0.2.0 | In `OperationsIT`, a new host never became ready. Of [seven injected faults](bugs/test-port-race.md), only an unresponsive standby in its domain gives the same symptoms. |
| Once, before 0.2.0, on a busy machine | In `HostileClientIT`, 6,005 calls of a flooding client got no reply. [Possible causes](bugs/dropped-client-replies.md) are fixed, but none is confirmed. |
| Mostly on a busy machine | Some fault scenarios have failed occasionally |
| Once, before 0.4.0, in 40 domains | Captured `forge-receipt` [excluded five liars, but not the sixth](release-checks.md#the-attack-matrix). That run has not been repeated. |
