# Pauses of 2 s put correct hosts in purgatory

**Found by** a model, in a trial on 400 machines, where two of three sanctioned hosts had not paused. Another model reproduced it in the simulator.

## Causes

Traces of seven busy hosts showed no lost message.

| observation | consequence |
|---|---|
| After its pause, a host works off its sockets at 100% of its core for 2 to over 4 s. It answers the demands, 1 to 1.6 s late. | Witnesses charged that like silence. |
| A witness with such a backlog reads answers late, while its load signal stays just below the threshold | It finds members late that never paused. In seven domains, two such witnesses and two hostile ones are a majority. |
| By reading: the log lets a validator lag by 8 s, and witnesses allowed its domain's members 3.5 s | Idle hosts behind a lagging validator are late. |

The last row fits the two hosts of the trial, but that trial was neither traced nor repeated.

## Fix

A witness cannot tell a slow member from one that pretends, and either blocks its group. So both are displaced, at the same time as before. It can tell whether
a member delivers at all. From protocol version 3, a complaint counts toward purgatory only after 3 s of lateness without a delivery, outside any lag of the member's domain.
A pause of 2 s is too short for that.

| option | verdict |
|---|---|
| A larger bucket | Tried [earlier](../review-probes.md#open): hostile members block for longer. |
| No purgatory for complaints | Not built. A host that ignores witnesses would keep its spares. |
| The member acknowledges demands | Not built. A witness could not check that. |
| Every valid item is a delivery | Members that mixed valid and invalid headers escaped purgatory in `StagedAttackTest`. An invalid header now voids the probe's later deliveries. |

## Results

| runs with a correct host in purgatory | before | after |
|---|---|---|
| The setting of `CorrectHostSanctionTest.pausesOfTwoSecondsSanctionNobody`, seeds 1 to 12 | 12 | 0 |
| That of `pausesOfTwoSecondsDuringAnAttackSanctionNoCorrectHost` | 12 | 0 |
| Ten real managers, four of them on one core, 1,500 requests/s, four pauses of two hosts, on a loaded machine | 2 of 2 | 0 of 2 |

`ProbeTest.membersThatDeliverEverythingLateGetOnlySlowComplaints` and `SlowComplaintsTest` check the rules.
With the rules on and off, three seeds each, `silent` and `withhold-replies` lost their seats and entered purgatory at the same times. `feign-gap` lost its seats within 0.3 s of the same times.

## Cost, and what is open

- A hostile member that delivers late, as under `feign-gap`, or delays its domain's blocks by a second, is displaced without a purgatory. Its host keeps its spares unless its domain is late.
- **Busy hosts are still displaced:** up to 12 members in a simulated run, and 32 in the first real run, both before and after. `pausesOfTwoSecondsDisplaceNoMember` is the expected failure.
- The [review's command](../review-probes.md#open) with `--interruption PAUSE` still fails 3 of 8 seeds, now for a displaced member, on hosts that are half busy.
  The [one with slow standbys](../simulator-cpu-model.md#the-pause-failure) passes 10 of 10.

## Why the displacement stays

A witness sees the same from a member that pauses for 2 s and then works off its backlog as from a hostile one that imitates it. Either blocks its group for most of a request's 5 s,
so a rule that keeps the first lets the second fail requests. A displacement waits for a ready substitute, and is no purgatory.

One rule was tried: a witness counts no slow delivery from half of the load at which it is saturated. Its clock kept running, for members that deliver nothing.

| the tests' settings, sums of seeds 1 to 4 | displaced members | with the rule | failed requests | with the rule |
|---|---|---|---|---|
| Three pauses in 36 s | 24 | 21 | 0 | 65 |
| `false-accuse` for 30 s | 57 | 1 | 141 | 708 |

It was not kept. The displacements appear to relieve the slowest hosts.
