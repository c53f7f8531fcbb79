# Model check of the promises, from outside

A model that wrote none of the code listed what the requirements, the README and `docs/` promise. It recorded what clients
sent and received on real processes, under its own traces and fault schedules, and checked the records. **No violation
was found.** All processes shared one 32-core machine, four clusters at a time, so the times say little about speed.

## Runs

Each is `bin/cordon-testkit scenario` with 12 objects and 300 requests/s for 72 s, over 1,200 skewed prescriptions and new
ones, with all six operations, refill intervals and expiry. The seed draws the trace, the targets and up to 400 ms of each fault's time.

| schedule | domains × hosts; groups | faults, many overlapping |
|---|---|---|
| disks | 10 × 1; 5, 6, 7 | Empty, old and damaged disks in three domains; pauses of 2 and 6 s; one-way partitions of 1 and 4 domains; a 5/5 partition with a restart inside; all hosts killed 4 s after one domain |
| hostile | 10 × 1; 5, 6, 7 | Three domains compromised (`flood`, `frame`, `false-accuse`; both `withhold`s, `corrupt-snapshot`; `fork`); pauses, restarts, both kinds of partition; all hosts killed |
| standbys | 7 × 3; 4, 5 | One domain runs `equivocate` and `wrong-reply`; first standbys paused, killed, and all cut off; old and empty disks of hosts, an old disk of a domain; all hosts killed |
| replacement | 10 × 1; 5, 6, 7 | Five 2 s pauses; then one domain floods and stalls, one is killed for good, and one lies |

Production code changed after the first pass and after the second, so the check ran three times. In the later two, `hostile`
and `standbys` had `spare_count` 1.

| commit | schedule | seed | certified, of timed requests | longest outage of an object | longest vacancy; with a spare domain | testkit | Porcupine |
|---|---|---|---|---|---|---|---|
| 014fe72 | disks | 91711 | 14,200 of 21,984 | 27.5 s | 46.6 s; 15.7 s | pass | pass |
| 014fe72 | hostile | 91712 | 15,415 of 21,795 | 23.4 s | 42.1 s; 6.6 s | pass | pass |
| 014fe72 | standbys | 91713 | 19,932 of 21,650 | 10.8 s | 5.4 s; 5.4 s | pass | pass |
| 014fe72 | replacement | 91714 | 21,697 of 21,697 | 1.7 s | 10.2 s; 10.2 s | pass | pass |
| f7dcdcc | disks | 92311 | 18,694 of 21,638 | 11.2 s | 11.8 s; 11.8 s | pass | pass |
| f7dcdcc | hostile | 92312 | 19,485 of 21,648 | 11.4 s | 1.2 s; 1.2 s | pass | pass |
| f7dcdcc | standbys | 92313 | 21,014 of 21,927 | 8.2 s | 3.5 s; 3.5 s | pass | pass |
| f7dcdcc | replacement | 92314 | 21,568 of 21,568 | 1.9 s | 10.2 s; 10.2 s | pass | pass |
| 1361676 | disks | 92611 | 13,238 of 21,873 | 27.4 s | 10.0 s; 10.0 s | pass | pass |
| 1361676 | hostile | 92612 | 13,090 of 21,386 | 25.9 s | 7.2 s; 7.2 s | pass | **1 of 2,192 undecided** |
| 1361676 | standbys | 92613 | 19,150 of 21,669 | 12.2 s | 2.2 s; 2.2 s | pass | pass |
| 1361676 | replacement | 92614 | 21,452 of 21,452 | 2.5 s | 10.1 s; 10.1 s | pass | pass |

## Promises

The *audit* is a script of the reviewer's that reads `management.txt` and the history, and shares no code with the testkit.

| promise | check | result in all 12 runs |
|---|---|---|
| P1: linearizable, reads included | The testkit's replay; Porcupine | Held. Porcupine timed out on one prescription with 64 unknown outcomes, which the testkit accepted. |
| P1: a certified write is never lost | Every written prescription is read back, within both checks | Held |
| A refused request did not execute; an unknown one at most once, and by its deadline | Porcupine's model | Held, with that prescription undecided |
| P2: one member per domain; no placement or join in purgatory | The testkit; the audit | Held |
| P3: no correct domain is excluded | The testkit; the audit | Held; each of the 9 provable liars was excluded |
| P3: records verify offline | `cordon verify` and the JavaScript verifier; again with one bit changed | 9 accepted by both, 9 altered ones rejected by both |
| P4: replacement within 30 s, given a spare domain | The testkit; the audit, in log time with stalls included | Held |
| P4: every receipt has q signers of one view | The testkit; the audit | Held |
| Capacity; no manager exits by itself | The testkit | Held |
| Service returns after partitions and after all hosts are killed | Failed requests by second | None failed in the last 3 s of any run, and every read-back was certified |
| 2 s pauses sanction nobody; a flood fails no request | `replacement` | No purgatory from the pauses, and no failed request |

The long vacancies of the first pass had no spare: four of ten domains were in purgatory or excluded, and the groups needed
seven. P4 permits that, and `docs/promises.md` now says that it happens. A restart took up to 15 s on the
saturated machine, which put some correct hosts in purgatory and is much of the long outages. In `disks` on the last commit the
median latency was 0.7 to 1 s before any fault, and most failures during its first faults were refusals for overload. The cause is
probably other work on the machine; the last two commits were not compared on an idle one. On the later commits, some partitions and pauses of 6 s
convicted nobody. The grace period and the slower clocks under overload allow this; which of them applied was not established.

## The cross-check

Porcupine (commit 55508eb) ran outside the repository, on each prescription, with a model written from
`docs/prescriptions.md`. It uses the clients' times and the receipts' log times, and no height or index. Giving it those did
not decide the one open prescription either.

It rejected all 100 doctored histories: 25 each with a lost write, a stale read, an approval beyond the last fill, and an
executed write marked as refused. The testkit's checker rejected one history of each kind too.

Two mistakes were the reviewer's:

- The audit first required the signers' view to contain the result's log time, and reported 894 receipts. A duplicate repeats
  the time of its first execution under a later header. The view must now overlap the time from that execution to the receipt.
- Porcupine first timed out on a few busy prescriptions. The model now rejects at once a request that overtakes one with a
  lower log time. After a timeout the search also tries with some unknown requests left out, which is still a valid witness.

## Not checked

- Separate machines, 40 domains, large states, and the latency, throughput and recovery targets, the flood's 1.1x among them.
- Power loss: SIGKILL keeps unsynced writes. Also full disks, clock skew, and rollback of more than f domains.
- Captured groups and their repair. No run captured an object.
- 300 convictions at once, the cost of an exclusion, moving back, the withheld-block delay, and bounded memory over time.
- Operator changes, drains, backups, the gateway and its idempotency keys, and hostile clients.
- Receipts' signatures were verified only by the project's client, and the audit trusts the management history that the
  testkit downloaded. The schedules and checkers are not in the repository.

# Second check, after probes replaced disputes in the log

Another model repeated the method with new schedules, seeds, audit script and Porcupine model (commit 97cd067). It had written
none of the code before, and changed only `AdmissionWindow` (f8956b5) during the check. **No violation of P1 to P4 was found.**
Each run has 12 objects and 12,400 requests in 62 s. Other work shared the 32 cores; *load* is the load average at a run's start and end.

| schedule | domains × hosts; groups | faults |
|---|---|---|
| withhold | 9 × 1; 4, 5, 6 | Two domains run both `withhold`s, `false-accuse` and `corrupt-snapshot`; four 2 s pauses; a domain is killed |
| disks | 7 × 1; 4, 5, 6 | Old, empty and damaged disks in two domains; pauses; a one-way partition; a 3/4 partition with a rollback inside; all hosts killed |
| hostile | 10 × 1; 5, 6, 7 | Three domains (`valid-flood`, `frame`, `false-accuse`; both `withhold`s, `corrupt-snapshot`; `fork`); a pause, a restart, both kinds of partition; all hosts killed |
| standbys | 4 × 3; 3, 4 | Standbys paused, cut off, and restarted with old and empty disks; `equivocate` and `wrong-reply`; all hosts killed |
| liars | 9 × 1; 4, 5, 6 | One domain runs `flood`, `frame`, `steer-placement` and `stall`, and one lies; a 6 s pause, a restart, a one-way partition of four; all hosts killed |

| commit | schedule | seed | load | certified | longest outage | longest vacancy; with a spare domain | testkit, audit | Porcupine |
|---|---|---|---|---|---|---|---|---|
| c5b001e | withhold | 50101 | 36, 37 | 12,400 | 2.1 s | 0.1 s; 0.1 s | pass | pass |
| c5b001e | disks | 50102 | 28, 46 | 11,052 | 11.1 s | 33.4 s; 0.7 s | pass | **1 undecided** |
| c5b001e | hostile | 50103 | 64, 107 | 8,552 | 16.6 s | 2.0 s; 2.0 s | pass | **2 undecided** |
| c5b001e | standbys | 50104 | 67, 86 | 11,170 | 8.9 s | To the end; 0.6 s | pass | pass |
| 78a1384 with f8956b5's change | hostile | 50105 | 70, 71 | 9,688 | 15.0 s | 0.3 s; 0.3 s | pass | **1 undecided** |
| f8956b5 | liars | 50106 | 36, 66 | 10,855 | 10.4 s | 30.3 s; 2.7 s | pass | pass |
| 3d4f045 | standbys | 50204 | 66, 56 | 11,411 | 7.4 s | To the end; 0.5 s | pass | pass |
| 3d4f045 | disks | 50202 | 57, 58 | 11,554 | 7.3 s | 5.2 s; 5.2 s | pass | **1 undecided** |
| bcafff7 | liars | 50206 | 56, 57 | 11,707 | 7.7 s | 28.1 s; 0.4 s | pass | **1 undecided** |
| bcafff7 | withhold | 50201 | 57, 41 | 12,400 | 4.0 s | 0.1 s; 0.1 s | pass | pass |
| 528274a | disks | 50302 | 37, 44 | 11,675 | 9.5 s | 31.0 s; 0.2 s | pass | pass |
| 9507f34 | disks | 50402 | 28, 29 | 11,972 | 8.1 s | 30.5 s; 0.6 s | pass | **1 undecided** |

- Every written prescription was read back. In `standbys` the exclusion leaves three domains, so groups of four have no spare.
- The six provable liars were excluded, and nobody else. `cordon verify` and the JavaScript verifier accepted the six records, and rejected each with one bit changed.
- Porcupine timed out on 7 of 27,575 prescriptions, all busy ones with many unknown outcomes, which the testkit accepted. It first searches for a
  witness in the receipts' order and without most unknown requests; without that, one run alone had seven timeouts. It rejected all 900 altered
  histories: 25 a run with a lost write, a stale read, and an executed write marked as refused.
- In 50103, 279 requests failed in the flood's first 9 s, and others for 7 s after service had resumed. The median latency was 0.7 s before any fault. With
  [guaranteed admission](host-scheduler.md), 50105 failed none before all hosts were killed, but its load was lower too.
- In 50204 a correct host entered purgatory on complaints 20 s after its restart, 0.2 s after another domain's exclusion. Probably two complaints from the
  restart had not lapsed, and became a majority of three domains. The entry is in the new epoch's first commit, and `ComplaintsTest` later reproduced that sequence. Such complaints now lapse.

The list under [Not checked](#not-checked) applies again.
