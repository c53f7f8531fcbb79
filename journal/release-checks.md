# Final checks of 0.3.0

Each check ran once, on one machine with 32 cores, at 4e09295b unless stated. No product code changed afterwards.

| check | result |
|---|---|
| Simulator seeds 1 to 10,000 | All pass |
| Four histories under faults, recorded and checked by a model that changed no code; 5 to 11 domains, groups of 4 | 39,912 receipts, no violation |
| The upgrade from the real 0.1.0 | Passes |
| The upgrade from the real 0.2.0, host by host under load | None of 3,065 requests failed, every write read back, and its backup and export restored identically |
| `demo`, `operator-trial` | Both pass |
| 40 domains, 300 groups of 7, 2,000 requests/s for 60 s, a killed domain and a liar | None of 120,000 requests failed, and all 25,190 prescriptions read back. Replacements took 4.4 and 1.3 s. |
| 99 cases of the scripts that first showed the bugs of 0.2.0 | 95 pass unchanged |

Three of the other four cases cannot set up their fault, because the meter now rejects the allocation with which they made a copy fail. They are for
[recovery after a shrink](bugs/recovery-after-shrink.md), [a reused copy](bugs/faulted-copy-reused.md) and [unexecuted batches](bugs/unexecuted-batches-in-heap.md).
With another allocation, they fail on 0.2.0 and pass here. The fourth follows the former steps for [conflicting histories](bugs/conflict-procedure-deletes-objects.md), and fails; it passes with the runbook's current steps.

## Honest faults

The 16 small scenarios passed on 8 cores each. The eight with 120 managers passed on the otherwise idle machine:

| scenario | failed requests | result |
|---|---|---|
| `pauses`; `pauses-300-objects` | 0; 0 | p99 1,416 and 2,377 ms |
| `pinned-domain`; interrupted | 0; 316 | 300 replicas in 5.4 and 27.9 s |
| `six-domains`; interrupted | 45; 18 | 314 replicas in 7.6 and 9.8 s |
| `thirteen-domains` | 35 | 229 replicas in 4.4 s; failovers of 106 to 164 ms |
| `partition` | None after the heal | Service 2.6 s after the heal |

`pinned-domain-interrupted` took twice as long as [at 92e2b5cb](seeds-and-matrix.md#final-runs), where it failed 16 requests. The cause was not investigated.

## The attack matrix

40 domains, 13 of them hostile, 12 groups of 7 and 100 requests/s. The uncaptured runs had 18 cores, and are of 2844b146. That commit has the final protocol,
and lacks two later fixes to backups and restores and one to clock corrections. The captured runs had 16 cores.

| behavior | result | failed requests of 2,500 | median, ms | p99, ms | longest outage, ms | excluded domains | hosts in purgatory |
|---|---|---|---|---|---|---|---|
| `silent` | Passed | 144 | 351 | 5,000 | 9,266 | 0 | 13 |
| `slow` | Passed | 0 | 652 | 887 | 834 | 0 | 0 |
| `wrong-reply` | Passed | 0 | 308 | 1,478 | 2,004 | 13 | 0 |
| `equivocate` | Passed | 0 | 339 | 2,333 | 2,289 | 13 | 7 |
| `fork` | Passed | 0 | 319 | 2,110 | 2,376 | 13 | 0 |
| `covert-fork` | Passed | 0 | 313 | 2,550 | 3,300 | 13 | 0 |
| `forge-receipt` | Passed | 0 | 331 | 558 | 518 | 0 | 0 |
| `withhold-replies` | Passed | 91 | 372 | 5,000 | 8,714 | 0 | 6 |
| `select-witnesses` | Passed | 59 | 405 | 5,000 | 5,056 | 0 | 0 |
| `delay-answers` | Passed | 70 | 428 | 5,000 | 3,646 | 0 | 0 |
| `feign-gap` | Passed | 226 | 435 | 5,000 | 6,470 | 0 | 0 |
| `fill-probes` | Passed | 169 | 510 | 5,000 | 5,818 | 0 | 0 |
| `rotate-hosts` | Passed | 31 | 450 | 5,000 | 5,630 | 0 | 3 |
| `false-witness` | Passed | 0 | 352 | 693 | 774 | 0 | 0 |
| `false-endorse` | Passed | 0 | 969 | 2,769 | 2,728 | 0 | 0 |
| `starve-members` | Passed | 0 | 357 | 690 | 758 | 0 | 0 |
| `starve-and-probe` | Passed | 0 | 501 | 1,865 | 1,493 | 0 | 0 |
| `outrun-members` | Passed | 5 | 701 | 4,328 | 2,655 | 0 | 0 |
| `hold-vacancy` | Passed | 0 | 326 | 1,100 | 1,112 | 3 | 0 |
| `large-batches` | Passed | 0 | 333 | 925 | 1,229 | 0 | 0 |
| `withhold-data` | Passed | 0 | 335 | 788 | 860 | 0 | 0 |
| `corrupt-snapshot` | Passed | 0 | 324 | 1,028 | 898 | 0 | 0 |
| `false-accuse` | Passed | 0 | 380 | 872 | 832 | 0 | 0 |
| `frame` | Passed | 0 | 333 | 647 | 597 | 0 | 0 |
| `steer-placement` | Passed | 0 | 336 | 1,029 | 1,493 | 0 | 13 |
| `stall` | Passed | 0 | 317 | 987 | 1,655 | 0 | 0 |
| `flood` | Passed | 0 | 660 | 3,537 | 2,647 | 0 | 0 |
| `valid-flood` | Passed | 0 | 696 | 3,233 | 2,687 | 0 | 0 |
| `mixed` | **Failed** | 260 | 1,793 | 5,000 | 5,913 | 4 | 1 |
| `wrong-reply`, captured | Passed | 41 | 411 | 5,000 | 5,673 | 12 | 0 |
| `equivocate`, captured | Passed | 5 | 388 | 4,751 | 4,957 | 13 | 6 |
| `forge-receipt`, captured | **Failed** | 0 | 355 | 2,309 | 2,445 | 5 | 0 |
| `fork`, captured | Passed | 114 | 544 | 5,000 | 5,938 | 12 | 0 |
| `covert-fork`, captured | Passed | 130 | 415 | 5,000 | 6,426 | 12 | 0 |

`mixed` failed 104 requests in groups with one or two hostile members, with no violation and no sanction of a correct host. It includes a [flood](bugs/flood-fails-requests.md), which is the likely cause.

Captured `forge-receipt` excluded five domains, but not a sixth liar. No request failed, and no violation was reported. The cause was not investigated, and no test shows it.

Groups of 20 and the matrix with 300 objects were not run. With 300 objects and 2,000 requests/s, `withhold-replies` last ran at 6ea63b70, on shared cores, and failed.
