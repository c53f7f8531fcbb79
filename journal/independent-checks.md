# Independent checks of 0.4.0

A model that wrote none of the code read the learners, bundles, admission policy, version activation and operator changes. It looked for what is pruned,
limited or assumed, reproduced its suspicions, and recorded clients' histories under faults.

## Promises

| promise | source | checked here by |
|---|---|---|
| A write with a receipt is never lost, even if f domains erase their disks | P1, `learners.md` | Erasing f domains that hold every member of an object; a final read-back |
| Reads agree with one sequential history, in real-time order | P1 | A replay of all receipts on a separate model of the service |
| A refused request never executes, one without an outcome at most once, and a retry with its key gets the first result | `client.md`, `gateway.md` | The same replay |
| A backup has every write that was confirmed before its start | `backup.md` | Comparing its export with the replay |
| One live replica per domain, and no join from purgatory | P2 | Sampled views, and `cordon audit` |
| An exclusion has a record that outsiders can verify | P3 | `cordon audit`, with no exclusion in any real run; the simulator's invariants |
| A replacement takes at most 30 s | P4 | `cordon audit` only |
| No answer has less than a quorum | P4 | Every receipt's signers; the JavaScript verifier on a sample |
| An object recovers by itself from f domains that withhold or ignore clients | `learners.md` | `WhollyHostileGroupTest`. **Not met** for refusals; see below. |
| No storm after a lost domain, no sanction for 2 s pauses, no delay by false accusations | "Failures at scale" | Not checked |

## Recorded histories

Each run had 16 managers in 16 domains (f = 5) and two gateways on five cores, with default parameters and a closed-loop load. The faults were kills, pauses, partitions,
and restarts with kept, old and empty disks. States stayed small, no host was hostile, and a domain had one host.

| build | objects × members | operators | faults | f domains erased | receipts | 503 or 504 | verified offline | violations |
|---|---|---|---|---|---|---|---|---|
| 073c049c | 4 × 5 | 14 backups | 14 | 2 times | 9,428 | 23 | 581 | 0 |
| efa91e9e and a draft of 8ca131b5 | 16 × 4, 5 or 7 | 4 backups, 3 drains, 2 resizes, a key rotation, a domain added and one removed | 12 | 2 times | 15,377 | 329 | 1,566 | 0 |
| 732155a1 | 8 × 5 | 7 backups, 3 client changes | 10 | Once | 11,335 | 207 | 1,053 | 0 |
| 28d43b34 | 8 × 5 | 10 backups; 2 more failed while every manager was killed | 11 | 2 times | 5,802 | 125 | 467 | 0 |

The last three also killed every manager once. A second model ran the fourth, once, on eight shared cores. The first check of the first run reported 81 violations, because the model lacked the result fields of service revision 2.
With `fill_released` and `next_fill_at_ms` added from the documentation, the same record had none, and the checker detected all nine planted errors.

## Aimed simulations

These had 13 domains (f = 4) and the default copy count.

| schedule | seeds | failed |
|---|---|---|
| The correct holders are starved, crashed, paused, cut off or have full disks for up to 70 s each. Then the f best-ranked domains lose their disks. | 97 | 0 |
| The same, while those domains run one of ten attacks | 25 | 1 (find 4) |
| The same, with no state memory on correct hosts | 4 | 2 (find 2) |
| A failed or diverged service, restarts, and `service recover` with 20 s for signing | 16 | 1 (find 5) |

## Finds

| | find | state |
|---|---|---|
| 1 | One accepted change removed the hosts of all learners of an object. Its members, in f domains, served no transfer and erased their disks. None of 20 writes with a receipt read back. `RemovalChecks` counted only members. | Fixed: complete copies must remain in more than f domains |
| 2 | Learners resign for memory, and their hosts' reports lower `countRequiredHolders`. A checkpoint settled with copies in four domains. After those erased their disks, the object was not rebuilt in 30 s, although memory was back. | Fixed: only the configured capacity lowers the count |
| 3 | A group without a correct member votes and signs correctly, and only drops or refuses requests. Any later receipt of the object turns the client's fallback off, and q rejections end a request before a learner is asked. | Dropped requests are served since d506a698. **Open** for refused ones. |
| 4 | The correct learners were down for 12 s, and the members served no transfer. Nothing settled again, because endorsers offered the missed batches to no former learner. No write was lost. | Fixed |
| 5 | A copy that `service recover` had not fenced probed the fenced members for headers that they must not sign. Seven correct hosts entered purgatory, and the view changes invalidated three abandonments in a row. | Fixed: no copy demands headers while certification is overdue |

For find 3, these are the failed requests of 84, from 15 to 25 s after the compromise, at 2d8bb0a3:

| the members | all requests | half of them |
|---|---|---|
| Drop | 64 | 38 |
| Refuse as `NOT_AUTHENTIC` | 84 | 40 |
| Refuse as `UNAVAILABLE` | 64 | 37 |
| Refuse as `OVERLOADED` or `RATE_LIMITED` | 0 | 40 |

`HostRemovalTest.formerMembersAreRemovedOnlyAfterACheckpointOfALaterView` now runs without learners. With them, its former members became learners, and its last assertion
required the removal that find 1 forbids. Its assertions are unchanged.

## Read, and not reproduced

- The fix of find 1 counts a learner that is complete but some seconds behind. The latest writes can then be on removed and hostile hosts alone.
- A hostile member or learner can still cause find 5, by ignoring its fence.
- A bundled vote names a host. One that waits for its bundle can therefore count for a later replica id there.
- A hostile quorum that comes first in the proposer order can reject requests as in find 3, although the group has correct members.

Wrong guesses: storage votes from before the activation are discarded, an old id's headers after an abandonment are no evidence, and backups ask learners.

## The page store, the change feed and partial copies

Another model, which had written none of this code either, repeated the check. It then fixed finds 6 to 9 itself.

| further promise | source | checked by |
|---|---|---|
| The feed has each change once and in order, and nothing else | `change-feed.md` | Replaying a follower's lines, and a new consumer's, on the model, merged with all receipts. A dropped, a repeated and an altered line were detected each time. |
| The index applies each change once, wherever it stops | `IndexWriter` | SIGKILL every 41 s; comparing SQLite with the model. PostgreSQL was not checked. |
| A restore from an archive has exactly the writes up to `--until` | `ArchiveReplay` | The export of one restored cluster: 83 prescriptions and 1,156 claims were equal, and differed from the model 1 ms earlier |
| A crash keeps every version of the pages, and damage never becomes a result | `page-store.md` | Power loss and damaged files; five threads on real files, with 276,635 updates compared with a state in memory |
| Data of 0.3.0 opens whole | Changelog | The real old build, a power loss, and another on five hosts as their first page files appeared. 0.1.0 and 0.2.0 were not checked. |
| Only operators can waive the f + 2 copies | `learners.md` | Review: **agreed**, after find 7. No report, fault or exclusion enters `RequiredHolders`. |
| No correct domain is excluded for a jar's result | `request-isolation.md` | [Review](request-isolation.md#review): **not agreed**; find 6 |

The runs had five shared cores, and states of under 1 MB, so no page was evicted. A power loss reverts unsynced writes, but no directory changes.

| build | domains × hosts | particular faults and changes | receipts | 503 or 504 | changes in the feed | reported violations |
|---|---|---|---|---|---|---|
| c17c2c51 | 16 × 1 | f erased, damaged pages, 2 power losses | 3,536 | 286 | 914 | 0 |
| 0.3.0, then 3078b30f | 10 × 1 | The upgrade, f erased | 1,975 | 190 | Not read | 0, with the model of service revision 1 |
| 3078b30f | 7 × 3 | f erased, damaged pages, 4 drains, new keys | 6,560 | 14 | 1,501 | 0 |
| 52cf65c5 | 10 × 1 | 3 hostile domains, excluded and readmitted; a power loss | 2,902 | 208 | 741 | 2 (finds 10 and 11) |
| 29be5782 | 16 × 1 | f erased, damaged pages, a power loss, full disks | 3,749 | 188 | 984 | 0 |
| 90c05d9c | 16 × 1 | The new overload policy; f erased, partitions, a power loss | 8,131 | 111 | 1,827 | 0 |

The aimed simulations now started from a stored state, and ended by reading the whole feed.

| schedule | seeds | failed |
|---|---|---|
| Read errors and flipped bits, on the correct holders or on all hosts | 30 | 6 (five of find 8; find 12) |
| Full, slow or small page disks, and restarts; then f domains lose their disks | 40, and 30 under attack | 0 |
| With partial copies (d8c02236): the correct holders are starved or cut off; then f domains lose their disks | 40, and 30 under attack | 0 |
| The simulator's own scenarios from seed 700,000, at d8c02236 | 150 | 0 |

| | find | state |
|---|---|---|
| 6 | A jar's steps depend on identity hashes, so correct hosts differed at the step limit, and one's header was evidence | The exclusion is fixed. The difference is **open**. |
| 7 | Removing one host took away the capacity for f + 2 copies, which waived them for every object without a message | Fixed: such a change is refused |
| 8 | A read error of 300 ms at the start of all holders stopped the object until another restart | Fixed: the snapshot is opened again |
| 9 | A jar of 0.2.0 did not load if an unused class threw an `Error` in its initializer | Fixed |
| 10 | Exclusions lowered f, and readmission raised it again. Then 1,108 of 1,244 sampled receipts verified only with `--allow-unendorsed`. | As `gateway.md` says, so the check was wrong. With that option for just those epochs, all verified. A record keeps only f + 1 of its f + 2 signatures; the last would have sufficed. |
| 11 | `index --follow` exited at once when it started while every host was down | Fixed, also for `archive` and `changefeed` |
| 12 | Five hosts whose reads failed kept so many batches that one exceeded the simulator's bound | The seed passes at dc9a5d59. The cause was not confirmed. |

`ReplayFilter` charged the second proposer of a request, which a fast hostile relay could make the correct one. That was found by reading, and dd727338 addresses it.
Also only read: a busy host's one background chunk a second goes to whoever asks first.

`SettlingChecker` once reported copies in three domains where it expected four. That commit had settled under f = 1 and then added a domain, so the checker now uses the membership before a commit.
It still fails three seeds of three if `RequiredHolders` is lowered by two. The changed `ProofMemoryTest` is as strict as before; its second case now also fails if it sees no proof.

Wrong guesses: the upgrade leaves 0.3.0's default capacity below f + 2 copies, and an eviction during an execution changes a result.

## Real file systems, removals and balancing

A third model, which wrote no product code, checked both tables of promises again, and these:

| further promise | source | checked by |
|---|---|---|
| An accepted removal loses no write | `operator-changes.md` | Simulation: **not met** (find 13). Review of the fix's argument: agreed. |
| A full disk or an interrupted import costs only time | `page-store.md` | Real disks: **not met** (find 14) |
| A move keeps one member in each domain, and every write | `placement.md` | A power loss during a move; the last simulations below |
| The end of a service process changes no result | `writing-a-service.md` | The prescription service as a jar, with 64 of those processes killed |

Each host had its own ext4 file system, in memory. A power loss shut it down without a journal flush, so directory changes were lost too, and a full disk was really full.
Every run had 16 domains, 4 to 8 objects, two gateways, and followers of the feed that were killed at random. All but the last shared four cores, which faults and bursts of 600 callers saturated, so the failed requests measure no availability.

| build | prescriptions | particular faults and changes | receipts | 503 or 504 | changes in the feed | violations |
|---|---|---|---|---|---|---|
| 9db95b8d | 100,000 | f erased, a power loss, damaged pages, full disks | 6,378 | 2,735 | Not read | Find 14 |
| 1ddaf6a9 | 100,000 | The same, and f domains down for 25 s | 3,949 | 1,745 | 2,495 | Find 11, since fixed |
| 0.3.0, then ff38cb73 | 60,000 | Three power losses around the upgrade, f erased, a drain, a partition | 4,155 | 57 | 636 | 0 |
| 468d2924 | 300,000 | Power losses during imports, damaged pages, full disks, sync errors, a resize | 7,159 | 2,938 | 5,559 | 0 |
| ef419968 | 5,000 | A jar; three hostile domains, excluded and readmitted; a power loss | 3,642 | 1,434 | 1,676 | 0 |
| 100727a6 | 100,000 | 20 hosts; f erased, power losses during imports and of all hosts, packet loss, damaged pages | 7,800 | 1,861 | 6,408 | 0 |
| 100727a6 | 100,000 | 24 hosts on seven cores; a power loss during a move, f erased | 4,354 | 13 | 1,264 | 0 |

In the first run, an error of the harness left the disks full, so nothing was read back. One paused manager also exited on SIGHUP, probably because the harness's shell ended.
The index's first check expected the fill number of a reversed claim, which the index omits as an export does; with that corrected, the same record passed.

| simulated schedule, with 8 to 17 domains | builds | seeds | failed |
|---|---|---|---|
| Outages of up to 65 s and more, during drains, removals, additions, resizes and client changes. Any hostile domains then erase their disks. | 9db95b8d to 468d2924 | 203 runs | 2 (find 15) |
| The same, from the moment at which the balancer starts a move | 100727a6 | 90, one without a move | 0 |
| The simulator's own scenarios with `--changefeed`, from seed 800,000 | 100727a6 | 150 | 0 |

| | find | state |
|---|---|---|
| 13 | Operators [removed the only correct holders](bugs/removal-beside-lagging-learners.md) of writes with receipts. The first check had read this, and not reproduced it. | Fixed |
| 14 | A manager crashed when its disk filled during the last chunks of an import | Fixed |
| 15 | While its group lacked a quorum, a candidate whose reads failed kept about three states a second. Find 12 had the same trigger. | Fixed |
| 16 | With constant identity hashes, a jar's request of 0.3.0 can replay as a rejection. It was found by reading, and another model reproduced it. | [Fixed](bugs/replay-after-upgrade.md) |

Only 12 of the scripts for the bugs of 0.2.0 ran to a verdict or a timeout. Five passed, two of them in a second run after a timeout. Five more exceeded the timeout of 200 s on saturated cores.
Two could not set up their fault, a spare and a reused copy, and the cause was not investigated. Data of 0.1.0 and 0.2.0, PostgreSQL and the content of an archive's restore were not checked.

Wrong guess: the first test versions of find 13 passed. Their hostile members still served transfers, and the test failed once they served none.

## The last changes, and the final build

A fourth model, which wrote no product code, repeated the check. Its verdicts are model-labelled. It checked the promises of the first table, and those of the feed and the SQLite index.
Two were until now checked by `cordon audit` alone. It also checked them on certified states that it sampled every 3 s: no member joins from purgatory, and no vacancy lasts 30 s.

**The checker can fail.** In a valid record of 469,253 attempts it detected all 14 planted errors, and reported nothing without one:

| promise | planted errors |
|---|---|
| P1 | A wrong result, a lost write, a stale read, a reversed real-time order, a backup that lacks writes |
| Outcomes | An execution of a refused request, one after the deadline, a second one of a retry |
| P2, P4 | A join from purgatory, two signers in one domain, a vacancy of 35 s |
| The feed | A dropped, a repeated and an altered change |

The earlier checks' planted "lost write" had become a malformed result with service revision 2, which any model rejects. It is now a reversal that does not find the confirmed claim.

| | find | state |
|---|---|---|
| 17 | **No rule kept a change on a correct host.** Five learners crashed for 6 s, and endorsers completed the receipts. The four members, in f domains, then erased their disks. Every write read back, but no host had its block, so the feed could never continue. | Fixed by f2b5254d: endorsers store their blocks. The three schedules that had failed pass. |
| 18 | An index dropped a backup's rows by the time of its newest snapshot, and then stopped at an earlier change of one. It was found by reading. | Fixed, with a test |
| 19 | Neither a drain nor a removal waits for the copy of the change history. It was only read. | A documented limit |
| 20 | 66797a25 waited five minutes for a founding member's first report. One member that sent none stopped its object from 263 s on, for 42 s, because no checkpoint became final. | Fixed by 677aba9a |

Find 16 is fixed, apart from what a restart of the earlier release could also change. Review of [that fix](bugs/replay-after-upgrade.md) and of its two changed tests: agreed. The remainder is a known issue.

| simulated schedule of the third check, with 8 to 17 domains | builds | seeds | failed |
|---|---|---|---|
| With read errors | cea194af, 9668e3a4, ab7a6a64 | 183 | 0 |
| Mostly outages of the correct holders, while hostile hosts give their peers no block of changes | 33d72248 | 57 | 0 |

The first row's seeds missed find 17 in two builds that had it. It took a group without a correct member, and an outage that lets learners expire but ends before they can copy the history.

The model read the code of every commit from e0b1efa3 to 094eea34, except in 812f3352, where it skipped the renamed words. One of those was a field of `epochs.json`, so that files of 0.3.0 no longer opened. `bin/upgrade-trial` found that.

Wrong guesses: the log's new index loses its order of writes after a full disk, and counting checkpoint reports in one pass can certify another root.

### The recorded history of the final build

Both runs had 094eea34, 20 hosts in 16 domains, 60,000 prescriptions, the file systems of the third check, and the same command, seed and limits. The faults were a power loss of all hosts, an old disk, f erased domains,
full disks on all hosts, damaged pages in f domains, a one-way partition and short pauses. Backups, drains and resizes ran beside them.

| run | cores | receipts | 503 or 504 | result |
|---|---|---|---|---|
| 1 | 3, on which CI ran at a higher priority for the first 164 s | 407 | 341 | **Failed.** Four of six objects had given no receipt through one or both gateways 92 s after the power loss, so no other fault ran and the feed was not read. No result was wrong, and the read-back passed. |
| 2 | 8, five of them shared with fault scenarios | 3,283 | 107 | No violation. All hosts and objects served 32.5 s after the power loss. The feed's 902 changes, the index and four backups equalled the model. |

The first run's set-up was wrong: it got no receipt even before its first fault, and managers needed over 30 s to start. Another model read that record, and agreed that the second run is as strict. It ran once.

## Separate machines

**The question, written before the run:** do the promises hold when each host has its own kernel, disk, clock and network link? Processes on one machine share a clock, restart
on borrowed cores and see no delay. So no run above shows a power loss, an old or empty disk, or a one-way partition across three sites that are 30 ms apart, with default parameters and unsaturated hosts.
The smallest cluster that answers it has 18 domains (f = 5, so that every object needs learners), one of them with three standbys in each site: 24 one-core hosts and one load machine.

The hosts ran the release archive without the ahead-of-time cache, with 12 objects of 5 to 7 members and 200,000 prescriptions. Three hundred callers used two gateways in a closed loop, with a timeout of 5 s. They were beside the first site, and 30 ms from the others.
A follower, an index and an archive were killed at random. Operators took backups, drained hosts, resized groups and changed clients throughout.
Each build ran once, with the same schedule. The machines' processors differed between the runs, and their traffic went through tunnels, so the times do not compare the builds.

| | 80680572 | 094eea34, the final build |
|---|---|---|
| Requests/s, and median latency, before the first fault | 1,140; 224 ms | 904; 287 ms |
| Receipts; of those, verified offline | 457,021; 1,706 | 359,606; 1,394 |
| 503 or 504 | 5,475 | 6,668 |
| Reads of a written prescription, with all its claims, that got receipts | 5,665 of 5,665 | 4,770 of 4,770 |
| Backups, the last after the load, whose exports matched the model | 10 of 10 | 10 of 10 |
| Changes in the feed and the index | 94,910 | 76,282 |
| Liars excluded, with records that verify | 3 of 3 | 2 of 3. The third stayed in purgatory, without a replica. |
| Managers that exited by themselves | 0 | 0 |
| **Violations** | **0** | **0** |

A site has six domains, one more than f, so the log stalls without it. Each cell has the longest time in which one object gave no receipt, and the failed requests.

| second | fault | 80680572 | 094eea34 |
|---|---|---|---|
| 20 | Power loss of a site, for 10 s | 20.3 s; 950 | 30.6 s; 1,094 |
| 60 | All that f domains send is lost, for 15 s | 5.3 s; 56 | 5.3 s; 72 |
| 95 | A site is cut off from the others, but not from the clients, for 15 s | 16.5 s; 900 | 16.2 s; 900 |
| 125 | Power loss of all hosts, for 3 s | 11.7 s; 600 | 13.2 s; 600 |
| 170 | The f domains of one object's first members restart with disks that are 165 s old | 5.5 s; 52 | 6.0 s; 144 |
| 220 | Those of another object restart with empty disks | 5.2 s; 18 | 5.4 s; 87 |
| 265 | All that the other sites send to one site is lost, for 12 s | 13.4 s; 600 | 13.4 s; 600 |
| 290 | Disks of 300 operations a second, then a power loss of all hosts, for 10 s | 19.2 s; 906 | 21.4 s; 1,140 |
| 355 | One host pauses for 2 s, and is not sanctioned | 0.3 s; 0 | 0.3 s; 0 |
| 365 | Power loss of one standby of three, for 1 s | 0.3 s; 0 | 0.4 s; 0 |
| 380 | 5% packet loss between two sites, for 15 s | 0.3 s; 0 | 0.5 s; 0 |
| 410 | Empty disks in f domains, and 3 s later a power loss of all hosts, for 3 s | 16.6 s; 787 | 23.3 s; 1,166 |
| 480 | Three domains restart as liars | 4.2 s; 0 | 4.7 s; 3 |
| 520 | Power loss of another site, for 5 s | 14.1 s; 606 | 21.6 s; 862 |

**The answer:** the checked promises held. A site's restart is slow, which breaks none: its members caught up on one core under load, and the last object served 20 s after the power had returned.
It was not determined whether the final build's longer times come from its machines, or from its less frequent versions of the pages.

Not checked in these runs: the content of an archive's restore (the command succeeded), PostgreSQL, wrong clocks, service jars, floods, and states larger than the caches.
