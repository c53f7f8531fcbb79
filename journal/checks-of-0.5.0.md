# Checks of the fixes in 0.5.0

All testers and authors are models.

## The main job on one machine

A fix of 0.3.0 once stopped the main job unnoticed, so the fixes were run together: 40 domains of one host, 300 groups of 7, 2,000 requests/s for 60 s on 32 cores. `d20` is killed after 20 s, and `d37` lies from 40 s. One run each, the new build first, with the same trace.

| | 489c700d (0.4.0) | 51d44e37 |
|---|---|---|
| Failed requests of 120,000 | 25 | 15 |
| Latency: median; p99, ms | 1,480; 3,627 | 1,454; 3,169 |
| Lost domain: replaced; copies restored, s | 5.1; 34.1 | 4.6; 42.2 |
| Liar: replaced; copies restored, s | 0.75; 14.1 | 0.68; 22.2 |
| Managers' CPU time a request, ms | 12.0 | 11.2 |
| Largest resident memory, MiB | 827 | 913 |
| Read back, of 25,190 | A sample of 2,000 | All |
| Violations; sanctions of correct hosts | None | None |

Neither build met the target of no failed request. The load saturates this machine: the median is over twice that of the manual's runs. At 51d44e37, 14 of the 15 were sent to the liar's objects in the first 0.5 s of its lie. Copies took 8 s longer to be restored; one run does not show whether the copying of the change history causes that.

A later pair of single runs failed 197 requests at 2d85d21e and 2 at 489c700d, which looked like a regression. Three alternating runs on a machine that ran nothing else did not confirm it. They read back a sample of 2,000, and had no violation or sanction of a correct host.

| | 489c700d (0.4.0) | 2d85d21e |
|---|---|---|
| Failed requests of 120,000 | 9,874; 3; 7 | 18; 1; 5 |
| Median latency, ms | 2,940; 1,172; 856 | 1,351; 1,112; 833 |
| Managers' CPU time a request, ms | 10.6; 11.0; 11.5 | 11.2; 11.3; 11.7 |
| CPU time that the host withheld, s | 1,537; 244; 67 | 194; 170; 48 |

The latency follows the withheld time. Except in the first run, every failed request was sent within about a second of the lie, when the median latency doubles or triples. On [400 machines](time-breakdown.md), 2d85d21e failed none of 1.1 million.

The same comparison at 9fd21854, after the changes of admission, again without a violation or a sanction:

| | 489c700d (0.4.0) | 9fd21854 |
|---|---|---|
| Failed requests of 120,000 | 7,095; 368; 0 | 24; 0; 0 |
| Median latency, ms | 1,358; 1,852; 537 | 1,284; 884; 590 |
| Managers' CPU time a request, ms | 11.3; 10.5; 11.4 | 11.1; 11.2; 11.7 |
| CPU time that the host withheld, s | 504; 473; 102 | 604; 306; 1 |

And at 9c60f6a0, with a full read-back:

| | 489c700d (0.4.0) | 9c60f6a0 |
|---|---|---|
| Failed requests of 120,000 | No result within the run's limit of 220 s; 14; 0 | 936; 7; 0 |
| Median latency, ms | -; 1,612; 1,040 | 1,736; 1,481; 590 |
| Managers' CPU time a request, ms | -; 10.6; 11.1 | 10.4; 11.3; 11.8 |
| CPU time that the host withheld, s | 2,426; 757; 173 | 1,294; 352; 1 |

## 400 machines

Two trials of `loss-and-lie` with 10 million prescriptions, on the same machines. The build was 9fa19a10 with the change of 1f30db01, so it has the limits of the page caches and the corrections of shedding and catching up. Other tenants took about 7% of the processor time. Every write read back, with no violation and no sanction of a correct host.

| | first | second |
|---|---|---|
| Failed requests of 1.1 million | None | None |
| Latency before the faults: median; p99, ms | 326; 595 | 445; 815 |
| Lost domain: replaced; copies restored, s | 3.99; 10.7 | 3.99; 19.0 |
| Liar replaced, s | 0.14 | 0.18 |
| Median latency in the last 5 s, which end 15 s after the exclusion, ms | 645 | 561 |
| Managers' CPU time a request, ms; largest resident memory, MiB | 5.6; 882 | 5.6; 968 |

In both, the latency rose and the rounds slowed after the exclusion, until the load ended. That was not examined.

## The simulator's counts

From the `*CostTest`s, with a print statement added.

| | 489c700d | 51d44e37 |
|---|---|---|
| `RequestCostTest`: requests | 3,365 | 3,366 |
| Bytes: consensus; feed; submissions; replicas | 31,552,911; 3,828,116; 1,398,730; 16,935,695 | 31,498,272; 3,851,269; 1,403,801; 16,958,006 |
| Frames between replicas; vote records | 11,825; 7,180 | 11,811; 7,152 |
| Verifications: requests; headers; blocks | 3,353; 4,805; 62,400 | 3,353; 4,819; 62,400 |
| `BridgeCostTest`: bytes a request, in its two cases | 15,143; 8,518 | The same |
| `ExclusionCostTest`: verifications | 98 | 90 |
| `FaultCostTest`: calls a request | 1.695 | 1.693 |

The counts of `RequestCostTest` were the same at f5ce0e1b. Deferring redundant calls (1538a836) then changed these, and the others by 2% or less:

| | before | after |
|---|---|---|
| `RequestCostTest`: replica bytes; frames a request | 5,038; 3.51 | 5,043; 3.50 |
| `BridgeCostTest`, first case: requests; frames a height; verifications | 2,793; 14.6; 12.6 | 3,033; 17.0; 11.8 |

## Testers

| part | commit | extent | finds |
|---|---|---|---|
| Recorded histories | 489c700d | 33,725 receipts in 18 minutes, with kills, partitions, operator changes, wrong clocks and long stalls; no violation | 2 |
| Clients and connectors | 489c700d | About 30 runs | 7 |
| Backup, restore and upgrade | 489c700d | Six procedures | 2 |
| The fixes of upgrades, conflicts, consumers, the gateway and page files | 42b32f81, cc2a1bca | Five upgrades under load from 0.2.0, 0.3.0 and 0.4.0, and seven rounds of kills | 3, of which 2 were gaps in the fixes |
| The fixes of the change history and of holders | c961bd82 | A recorded history of 5,503 attempts on 7 domains, with its feed and no violation; an upgrade from 0.4.0; an import and a rise of f | 3: two gaps in the fixes, and one regression |
| The fixes of restores, the log and the disk reserve | 51d44e37 | Backups, archives, indexes, cursors and receipts of the real 0.4.0; 1,065 requests through changes and stalls; nearly full disks | 2, of which one is a regression |
| The fixes of jars and message bounds | 28c914b2, 51d44e37 | 37 JDK expressions before and after an upgrade from 0.4.0; two floods of 30 s that failed none of 1,331 requests | 5, of which one is a regression |
| Recorded histories | 2d85d21e | Five runs with 70,176 receipts, two of them with 13 domains, and eleven recoveries; no violation | 2, both in the change history |
| Operator's tools and connectors, from the release archive | 2d85d21e | Two runs with 17,376 requests, and the runbook's procedures | 4 |
| One compromised host or client | 2d85d21e | Most handlers read; about 25 runs | 5 |
| The fixes of removals, conflicts and standbys | e0a230ea | Those of recovery, evidence, witnesses and transfers were only read | 3 gaps |
| The fixes of jars and the disk reserve | e0a230ea | 73 expressions across an upgrade from 0.4.0 | 3: two gaps, and one regression |
| The fixes of restores, receipts and commands | bd668c95 | Files of the real 0.4.0; four exclusions and readmissions in 13 domains | 2 regressions |
| The fixes of admission, budgets and downtimes | 87c4c121 | Four managers on a busy machine; the budget for batches was probably not reached | 1, which a fix made worse in part |
| Recorded histories | 30376117 | Four runs with 13 domains and 11,549 receipts, on saturated cores; no violation. One run skipped its read-back. | 3 outages |
| Operator's tools and connectors, from the release archive | 30376117 | The README's cluster, six sections of the runbook, and data of all four releases. Not the demo or the other sections. | 2 |
| One compromised host | 30376117 | The handlers were read. So were the fixes of evidence, witnesses, transfer turns, balancing and proof complaints, which again did not run. | 4, of which one is a regression |
| The freeze, the ends of epochs and the proofs of forks | 4918e59a | One run of each of six cases | 1 gap |
| The fixes of jars | 5b557cb8 | 91 expressions across an upgrade from 0.4.0; 11 kills of service processes | 1 regression |
| The fixes of the change history, the reserve and key markers | 5b557cb8 | Upgrades from 0.3.0 and 0.4.0, with restores | 2 gaps |
| The fixes of overload | 5b557cb8 | Link delays, bursts and pauses, without a history checker | 1 regression, and 1 unconfirmed |
| Recorded histories | 9c60f6a0 | Eleven runs with 12 to 14 domains, up to four of them hostile: 209,730 receipts, 450 faults and 65 operator changes, with full read-backs of the keys and the feed; no violation. The checker found 34 of 34 planted errors. It did not time the promises on latency. | None; 4 leads, which were all bugs |
| The README and all 15 sections of the runbook, from the release archive | 9c60f6a0 | Without systemd, Ansible or a token; upgrades and backups of all four releases | 5 minor, and 2 leads that are open bugs |
| The fixes after 5b557cb8; the feed, index and archive | 9c60f6a0 | Seven of the fixes were only read | 3 |
| The fixes of waits, mixed files, `change submit`, `--until` and `init-host` | 328e49be | The audits of gaps and `drain` were only read | 2 gaps |
| The fixes of catching up, readiness, shedding and the caches | 793e528c | 67 MB of state a host; shaped links; no stalled candidate | None |
| The fixes of jars, specs and messages | f74fe573 | About 65 cases of jars from each of 0.3.0 and 0.4.0 | 2, of which one is a regression |
| The fixes of gaps, `drain` and clock offsets | 26c388e9 | Removals after upgrades, restores and imports | 3, of which two are regressions |
| The fixes of the eviction time, silent holders and `wait` | 494c6230 | Shrunk disks, restarts and disk replacements | 1 regression, and a stale row of the known issues |

## Scripts, seeds and scenarios

At 1538a836, once each, on virtual machines of four or eight cores that ran nothing else.

| check | result |
|---|---|
| 93 of the finders' scripts for 0.4.0 | 88 passed unchanged. Two more passed once their jar declared revision 3, and one on the development machine, which had the classes that it compiles against. [One shows its bug](bugs/many-empty-replacements.md). One checker reported 68 violations: 8 were `already_cancelled`, which it does not know, and 60 were calls of a JavaScript verifier that lacked its library. |
| Seeds 2,001 to 4,100 | All but 3,942 passed; see the [known issues](../docs/known-issues.md). Another model ran 630 more at three commits, and all passed. |
| The 16 small fault scenarios | 14 passed, among them `overload-half-burst`. `overload` and `pauses-under-attack` failed. |
| `bin/upgrade-trial` from 0.2.0, 0.3.0 and 0.4.0 | Passed, with longest outages of 16.4, 15.7 and 16.7 s |

Again at 061ed997, once each, on virtual machines of eight cores. Two scripts ran at a time.

| check | result |
|---|---|
| The 93 scripts | 89 passed. Two cannot set up their fault, because their jar declares revision 2. One shows [its bug](bugs/many-empty-replacements.md). One checker reported five violations; the three that I read were `already_cancelled`, which it does not know. |
| Seeds 10,001 to 20,080, which have the extended faults | All but five passed: 12,412, 16,228 and 18,372 ([a join](bugs/join-before-second-replay.md)), 12,639 ([readiness](bugs/stalled-candidate-blocks-readiness.md)) and 17,460 ([a slow link](bugs/catch-up-on-slow-link.md)) |
| The 16 small fault scenarios | 13 passed. `overload`, `pauses-under-attack` and `starvation` failed. |
| `overload` on four more machines, in turn with 30376117 | Three passed, against two. The fourth had one second without a receipt, against 20. |
| The attack matrix with 10 domains | 33 of 34 passed. `large-batches` failed one request. |
| `bin/upgrade-trial` from 0.2.0, 0.3.0 and 0.4.0; `bin/restore-trial` from 0.1.0 | Passed |

## Earlier releases

At a0144b6e, with their real builds: `bin/upgrade-trial` passed from 0.2.0, 0.3.0 and 0.4.0, with longest outages of 18.9, 18.2 and 20.1 s on four cores each, and `bin/restore-trial` passed from 0.1.0.

## The last checks

At 494c6230, once each, on virtual machines of eight cores. One later commit changes the product, by discarding an eviction record.

| check | result |
|---|---|
| 114 runs of the finders' scripts for 0.4.0, options included | 112 passed. One shows [its bug](bugs/many-empty-replacements.md). One cannot set up its fault, because its jar no longer diverges. The jars of three were raised to revision 3, and one checker learned `already_cancelled`. |
| 92 runs of the finders' scripts for 0.2.0 | 83 passed, one with a model that ignores three later fields of results. Nine failed in their setup, which was not examined further. |
| Seeds 10,001 to 20,000, which have the extended faults | All passed |
| The 16 small fault scenarios | All but `pauses-under-attack` passed |
| The attack matrix with 10 domains; the five lies in captured groups | 34 of 34; 5 of 5 |
| A tester's recorded history with 13 domains, two runs of 8 minutes | 87,340 receipts, and no violation |
| `bin/upgrade-trial` from 0.2.0, 0.3.0 and 0.4.0; `bin/restore-trial` from 0.1.0 | Passed, with longest outages of 7.6 to 8.9 s |
| The `*CostTest`s, against 9c60f6a0 | The same counts: 3,367 requests; 31,488,639, 4,201,065, 1,411,424 and 16,979,706 bytes; 11,769 frames; 7,123 vote records; 15,638 and 8,514 bytes in `BridgeCostTest`; 78 verifications for an exclusion; 1.695 calls |

The main job on one machine, in three alternating runs with a full read-back, and without a violation or a sanction of a correct host:

| | 489c700d (0.4.0) | 494c6230 |
|---|---|---|
| Failed requests of 120,000 | 0; 0; 15,480 | 0; 0; 0 |
| Median latency, ms | 954; 523; 3,240 | 620; 629; 746 |
| Managers' CPU time a request, ms | 11.2; 11.7; 11.4 | 11.8; 11.9; 11.3 |
| CPU time that the host withheld, s | 116; 3; 1,305 | 3; 7; 1 |

The only run of 0.4.0 on an equally quiet machine had a median about 100 ms lower.

Five scenarios with 120 managers ran at 1f30db01, on 32 cores of which other tenants took about 16%. They saturate that machine before any fault.

| scenario | 1f30db01 | 0.4.0 on the same machine |
|---|---|---|
| `pinned-domain`, `thirteen-domains` | Passed | |
| `six-domains` | Passed twice, with 835 and 6,704 of 7,000 requests certified. The first run failed most requests before its fault. | Passed, with 6,715 |
| `partition` | Failed: 6.0 s after the heal, and 741 of 1,136 requests | Failed: 3.3 s, and no request |
| `pauses` | Failed 4 of 12,000 requests | |

## Not measured

No tester has seen the last change of the eviction record. The attack matrix with 40 domains, and three scenarios with 120 managers, have not run with the fixes.
