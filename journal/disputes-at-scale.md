# The old and the new design on 400 machines

At e8d1dc4 every dispute went through the log. The new design has [probes](probes.md), [fixed blocks](fixed-block-size.md), a
[scheduler](host-scheduler.md) and a [reconciler](reconciler.md). This page compares them with 100 million prescriptions and 20,000 requests/s.
[The method](../docs/performance.md#method) and [the machine time](machine-runs.md#disputes-outside-the-log) are elsewhere.

**Limits of the comparison.** Every row is one trial. The rows of e8d1dc4 are earlier runs on other machines of the same type, with the adversary of
that commit, and with 12 withholding domains where the others have 13. The two designs did not alternate. Most steps contain several changes, because they were
merged faster than a trial runs, so their own gains are unknown. All new rows used one set of machines.

## Without an attack

The 10 s before each trial's first fault.

| commit | median, ms | rounds/s | validators / other hosts busy | correct domains convicted before any fault |
|---|---|---|---|---|
| e8d1dc4 | About 280 | 14 to 17 | 63 / 43% | |
| 6d30442: probes, no scheduler; spares still transferring | 419 | 11.8 | 64 / 57% | 0 |
| 98aefbe: scheduler, full mesh of connections | 1,037 and 845 | 5.4 and 5.9 | 60 to 65 / 76 to 99% | 6 and 3 |
| The same without the mesh, and 25 s idle before the load | 362 | 12.3 | 61 / 45% | 0 |
| ff1082d without the mesh | 403 | 10.4 | 60 / 47% | 1 |
| c5b001e, 8d678f4: requested interval capped at 100 ms | 364 to 426 | 11.4 to 12.4 | 62 to 65 / 50 to 57% | 5, 3, 3 and 2 |
| f8956b5: cap of 250 ms; a lagging validator hands over | 302 to 314 | 12.9 to 14.3 | 58 to 62 / 44 to 47% | 0 in seven trials |

So the new design costs at most about a tenth of the median, which is within the spread of earlier runs (229 to 327 ms).

## Flood

Twelve domains flood for 45 s (900,000 requests), and a thirteenth lies after 20 s. Sanctions are those of correct domains and hosts in those 45 s.

| commit and change | failed | median | liar replaced in | sanctions | rounds/s | other hosts busy |
|---|---|---|---|---|---|---|
| e8d1dc4 | 606,418 | | 16.9 s | 4 domains | 2 to 3 | |
| 98aefbe: the design as planned | 790,717 | Timeout | 24.4 s | 11 hosts | 3.8 | 100% |
| Without the mesh | 718,832 | Timeout | 28.5 s | 1 domain, 15 hosts | 4.0 | 100% |
| c5b001e: a class for probes; messages cost 300 µs, sends included; witnesses shed work | 365,001 | 3.2 s | 26.3 s | 13 hosts | 4.7 | 100% |
| 8d678f4: askers slow down with load; a floor for admitted requests | 101,468 | 2.2 s | 22.3 s | 2 domains, 5 hosts | 5.2 | 100% |
| f8956b5: merged batches and no early spares in a congested log; handover | 46,241 | 1.2 s | 15.2 s | None | 4.8 | 88% |

At f8956b5 `valid-flood` failed 18,336 requests, and `false-accuse` 6,891. **`false-accuse` is worse than at e8d1dc4,** where it failed none and the median was about 440 ms
(now 648). It then cost only the standbys, and now saturates ordinary hosts for some seconds. The liar was replaced in 0.7 s then, and in 0.8 s now.

## Withheld replies

| commit and change | failed | in objects with at most 2 hostile members | sanctions | rounds/s | read-back |
|---|---|---|---|---|---|
| e8d1dc4 | 688,034 | All objects failed | None | 3 to 4 | Failed for every object |
| 6d30442 | 327,299 | 24,356 | None | 8.9 | Failed for one captured object |
| c5b001e: shorter stall delay and allowances; stalled objects leave the admission window | 142,103 | 4,302 | 7 hosts | 9.7 | Stopped |
| f8956b5 | 128,161 | 967 | None | 8.4 | Complete |

`silent` from 13 domains ran only at f8956b5. It failed 288,754 requests, 32,846 of them in objects with at most 2 hostile members.

## Pauses

Ten pauses of 20 hosts for 2 s, 5 s apart, in 1.26 million requests. Each includes two or three standbys of one domain. The old design had no such run; three of its six
single pauses put a domain's hosts in purgatory.

| commit | failed | sanctions during the pauses | afterwards |
|---|---|---|---|
| 98aefbe | 302,127 | 2 domains, 37 hosts | It was overloaded before the first pause |
| ff1082d without the mesh | 126,935 | 75 hosts | **No recovery:** 178 hosts sanctioned in the next 100 s, and the read-back failed |
| 8d678f4 | 0 | None | One domain with a slow validator was convicted |
| f8956b5 | 182 | None | None |

## What the runs showed

1. **The bottleneck moved and did not vanish.** The design assumed that ordinary hosts have CPU to spare. They are 45% busy, a saturated machine loses a further
   20% to steal time, and a message to a rarely used peer costs about 300 µs outside the JVM, against the 110 µs of the estimates. In the first flood
   the JVM got 44% of a saturated core.
2. **Priority inversion.** A saturated host refused clients, and the flood took the time that this freed. Requests needed 8% of the core for workers, and got 3%.
3. **Probes fed an overload.** A host that woke from one pause opened 100 connections, replayed at 1.5 times the normal rate, and drew complaints. Saturated hosts
   each asked for 160 probes a second, and complaints started up to 110 candidates a second. No attacker was needed.
4. **Slow machines decide a cold start.** A few validators were saturated at a pace that left most others 60% busy, while their followers were 25% busy.
5. **Slow rounds did not reduce the batches.** A host proposed 15.9 a second at 5 rounds a second, and 13.6 at 12, so 382 items waited for block space. Hedged requests are the suspected cause.

## Wrong guesses

- A full mesh was to save handshakes during an attack. Dialling it convicted correct domains, and the flood was no better with it.
- A cap of 100 ms was to restore the old latency. The latency stayed, and slow validators fell behind.
- The refusals in healthy objects at 6d30442 were first put down to a limit on unanswered calls. They came from the admission window.
- The first trials started the load as soon as `/readyz` answered, and so measured the transfers of 300 spares.

## After late domains

[late-domains.md](late-domains.md), [round-cost.md](round-cost.md), [transfer-cost.md](transfer-cost.md) and [aot-cache.md](aot-cache.md) describe the changes. Each column has
many of them, and a cell is one trial's failed requests. The trials at 36b9fddf and f93d303e skipped the read-back, so P1 is undecided there.

| trial | e8d1dc4 | f8956b5 | 36b9fddf | f93d303e | 772ab6db | 92e2b5cb |
|---|---|---|---|---|---|---|
| Steady median, ms | About 280 | 302 to 314 | 252 to 326 | 237 to 286 | 209 to 216 | 203 to 237 |
| `false-accuse` | 0 | 6,891 | | | 0 | 0 |
| `valid-flood` | | 18,336 | | | | 0 |
| `flood` | 606,418 | 46,241 | 24,298 | 3,529 (eased) | 7,688 | 19,790; 11,612; 9,131 |
| `withhold-replies` | 688,034 | 128,161 | | | | 17,422, until 9.8 s |
| `silent` | | 288,754 | 42,353, until 11.8 s | | | 35,426, until 11.3 s |
| `mixed`, and its P4 violations | | | 325,414; 11 | 170,425; 14 (eased) | 127,134; 39 | 128,564; 11 |
| Pauses, and sanctioned hosts | | 182; 0 | | 0; 0 | | 0; **3** |

- The first two `mixed` trials ended 35 and 40 s into the attack with vacancies open, so their violations are lower bounds. The first two floods lasted 33 s, and the first `silent` 35 s.
- From f93d303e on, flooders vote for real batches before their own junk. At f93d303e they also dialled only 20 hosts a second. That eased a test that had failed, so the default was restored.
- At 36b9fddf one to four correct domains were convicted at each start, and at f93d303e one during a ramp. None was in the 15 later trials.
- The change between the last two columns, shorter queues and the oldest vacancy first, has no test of its own. Its evidence is that one pair of trials.

## Open

- **P4 under `mixed`.** About 480 states must be copied at 18 a second, which leaves no slack. Roughly a third of the bytes go to candidates that are cancelled. A second
  spare on disk would save about 200 of the transfers, by estimate.
- **Complaints after a pause.** One member of object 120 paused at 25 s and still lagged at 36 s. At 33 s it and two members that had not paused each had a majority. One of those
  had a load delay of at most 8 ms in samples 4 s apart. The metrics do not show which item was late.
- **Early spares** start and are cancelled within a second, 330 to 470 times at a flood's onset and about 370 times in one trial of ten pauses. They add load when it is least affordable.
- **Flooders become late members,** and each flood ended with about 500 of their replicas displaced or resigned. A hostile spare that lags costs a whole attempt.
- **Rounds under a flood** last 165 ms, although the median validator is only 60% busy.

## All trials of 92e2b5cb

`92e2b5cb` had neither learners nor endorsements. These figures are from its twelve trials, with 100 million prescriptions.
Every history was checked and fully read back, with no violation of P1 to P3.

| measure | target | result |
|---|---|---|
| Recovery from a provable lie | 3 s | **Met:** 0.5, 0.5 and 0.6 s |
| Recovery from the loss of a domain | 6 s | **Met:** 4.5, 4.3 and 4.3 s |
| The affected objects in the 10 s after that loss: p99; failed requests | 300 ms; none | 855, 637 and 757 ms; **none** |
| Recovery of 332 replicas at once | 10 s | 13.6, 12.9 and 14.9 s, with 2,298 to 3,977 failed requests |
| Signature verifications for one exclusion (two trials) | 2,000 | **Met:** 1,170 |
| Steady latency, median / p99 | 100 / 200 ms | 203 to 237 / 299 to 457 ms |
| Ten pauses of 20 hosts for 2 s (one trial): sanctions; failed requests | None | Three members of one group; **none** of 1.26 million |
| Resident memory of a host with replicas, median / largest | 1.5 GiB | 1.38 / 1.43 GiB before a fault. The peak was 2.31 GiB under `mixed`, and 1.51 to 1.99 in the other trials. |

The third figure of each recovery is at 27,000 requests/s.

![Latency and live replicas through the loss of a domain](domain-loss.svg)

### Under attack

Each attack covers 900,000 requests in 45 s, and each row is one trial. Under a flood from 12 domains, a thirteenth lies after 20 s.

| flood | failed requests | median, against the 10 s before | the liar's recovery | correct hosts sanctioned |
|---|---|---|---|---|
| Target | None | 1.5x | 3 s | None |
| `false-accuse` | **None** | 385 ms, 1.8x | **0.6 s** | **None** |
| `valid-flood` | **None** | 516 ms, 2.2x | **0.9 s** | **None** |
| `flood` | 19,790 | 889 ms, 3.9x | 13.5 s | **None** |
| `flood` | 11,612 | 840 ms, 3.8x | 12.9 s | Three. Another stalled for 5.5 s after the load, and missed the audit. |
| `flood` | 9,131 | 811 ms, 4.0x | 15.5 s | **None** |

| 13 domains | failed in objects with at most 2 hostile members | in those with 3 or 4 | their last failure | in captured objects |
|---|---|---|---|---|
| Target | None | | 15 s | |
| `silent` | **None** | 31,838 | **11.3 s** | 3,460 |
| `withhold-replies` | **None** | 15,092 | **9.5 s** | 1,778 |
| `mixed` | 29,982 | 87,957 | 42.8 s | 10,359 |

These three sanctioned no correct host. **Under `mixed`, 11 of 554 replacements took over 30 s.**
