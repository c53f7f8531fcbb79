# Attacks and what they broke

The behaviors were written after reading the defences, and aimed at their deadlines and exceptions. All numbers are from
`bin/cordon-simulator attack` (50 ms rounds, 5 s client timeout) unless stated. Each fix was measured with the others in.

## Defects

**Answers at the deadline (`withhold-replies`).** The initial design says that an object with three hostile members of
seven is "slower, but stays available". Those members may post inline headers just inside the 4 s timeout. With objects of
1, 3 and 4 hostile members the median latency was 3,689 ms and 79 of 941 requests failed. A shorter deadline would put
hosts in purgatory for a 2 s pause. Instead a member accumulates the time for which it blocks receipts, and leaves the
group without purgatory after 2 s of it. The client also hedged after 1.5 times the median, which the attackers had raised,
so it now leaves a host that has not answered recently after 400 ms. After both: no failure in three seeds, median 154 ms
or less, maximum 4.2 s. The attack was changed at the same time, to stay under the new limit on every other object.
The price: of three members that never answer, two now leave before purgatory can reach them.

**Resigning together (`stall`).** A domain keeps its rank after its first resignation, and worse-ranked candidates waited
5 s for it. Hostile members resigned at once and never joined again: 159 of 667 requests failed. Admitting any ready
candidate while there is no quorum was rejected, because an attacker is always ready first and would gain seats. Now a
group without a quorum does not wait for domains that resigned, which gives them nothing that silence would not. After: no
failure in three seeds, maximum 648 ms.

**A batch that only the liars hold (`fork`, captured group).** This was not aimed at. The liars voted for a batch variant
that no correct member had received, and were excluded in the next commits. The object then waited for ever, in 2 of 3
seeds. The initial design leaves this to the operators, but it made the repair of a captured group a matter of luck.
Rewriting the order would turn correct signatures into evidence, and a timeout cannot tell q liars from q unreachable
correct members. So the batch is abandoned only on proof: q excluded domains, and a claim from every other possible signer.
New replica ids keep the evidence rules unchanged. After: 6 of 6 seeds restore the object. A review tightened both conditions
(`changed-tests.md`).

**A wrong checkpoint without evidence (`covert-fork`, captured group).** Agreeing checkpoint headers are not verified, so
liars can post invalid signatures while they are right, sign only once they are wrong, and accept purgatory when they are
challenged for the earlier header. From reading the code, their signatures then kept the wrong root certified; this was
fixed before the attack first ran on a captured group. Only current members now back a root. The attack then found a second
gap in 1 of 6 seeds: correct candidates joined from the disputed checkpoint and signed its wrong results. Joins now wait
while a member disputes the checkpoint. The price: one unprovable dissenter delays joins until it is convicted.

## Attacks that broke nothing

`silent` (maximum latency 4.3 s, near the timeout), `slow` (median 405 ms against about 140), `withhold-data`,
`corrupt-snapshot`, `false-accuse`, `frame`, `flood`, `steer-placement`, `wrong-reply` and `equivocate`. The simulator has no
CPU or link limits, so it says nothing about the cost of a flood.

In `mixed`, `wrong-reply` signs with its colluders' keys and got them excluded before their own turn. It now comes third.

## Not fixed

A header for a height that is never ordered is not evidence, because nothing shows when it was signed. One way out: a
correct member that sees one forces a view change, after which the header contradicts the certified order. Not attacked:
members that replay valid requests in full batches to overload their own group, and chains of false claims to lack a batch,
which can extend a header's deadline.

## Larger runs

With 13 of 40 domains, one seed each, no request failed: `mixed`, `stall` and `withhold-replies` on groups of 7 with 3 and 4
hostile members, and `mixed`, `fork` and `withhold-replies` on a group of 20 with 13. Captured groups with 5 and 6 hostile
members of 7 (19 domains) were restored after `fork`, `wrong-reply` and `covert-fork`, two seeds each.

On real processes (10 domains, 3 compromised, 60 requests/s, a saturated machine) each of the 15 behaviors ran once, with no
violation, no failed request and no correct host sanctioned. In most runs, however, the swapped-in JVM needed more than the
suspicion timeout to send a block, so the attack ran from purgatory. The required counters exposed that for `stall` and
`steer-placement`. Loading its classes in advance did not suffice; see below.

## Forty domains on real processes

All runs have 40 domains of one host, 13 of them compromised, C1 only, and 8-core virtual machines whose speeds differ by
a factor of 2. A request fails after 5 s. Coalitions are those of `bin/attack-matrix --seeds 1,2,3`.

| setup | machines | rounds | objects | load | flood interval |
|---|---|---|---|---|---|
| One machine (`bin/attack-matrix`) | 1 | 150 ms | 20 of 7, 10 of 20, or 2 captured | 30/s, attack for 22 s | 400 ms |
| Seven machines ([separate machines](../docs/testing.md), the same checks) | 4 correct, 3 compromised | 50 ms | 30 of 0.6 MB | 200/s with groups of 7, 60/s with 20, attack for 21 s | 50 ms |

One machine is 70 to 100% busy at any round interval from 100 to 200 ms, and its median latency is 0.5 to 1 s without an
attack. It shows safety, but a detection and a replacement do not fit into a request's timeout there. Seven machines were
added for availability, after the single machine had failed it.

### Results

**Seven machines (`014fe72`), every behavior with both group sizes, one of the three coalitions each.** Of 30 runs, 25 passed
with no failed request. None had a violation, even in a captured object, or a correct host excluded or in purgatory.

| runs | failed requests | longest outage |
|---|---|---|
| `slow`, `withhold-data`, `corrupt-snapshot`, `false-accuse`, `frame`, `steer-placement`, `stall`, `flood` | 0 | 1.5 s |
| `wrong-reply`, `equivocate`, `fork`, `covert-fork` (all 13 excluded), `mixed` | 0 | 4.2 s |
| `withhold-replies`, groups of 20 | 0 | 4.1 s |
| `withhold-replies`, groups of 7: **failed**; hostile replacements blocked one object again | 5 of 5,186 | 5.5 s |
| `silent`, groups of 7: **failed** | 4 of 5,186 | 5.0 s |
| `silent`, `slow` and `steer-placement`, groups of 20: **no result**; the load missed its start time | | |

**One machine, a commit before the last four fixes (`df0a5ad`), every behavior, both group sizes, three coalitions.** None
of the 90 runs had a violation, a correct domain excluded or a required counter at 0. Only 33 passed. In 56, requests
timed out (at most 463 of 1,110; outages of up to 17 s), and 3 of these also hit the crash below. In one, a correct host
entered purgatory 13 s after the cold start, before the attack began, with rounds of 300 ms.

**Captured groups (`--captured`, 6 hostile members of 7, one machine).** `wrong-reply`, `fork` and `covert-fork` passed 8 of 9 runs at `df0a5ad` and 6 of 6 at `014fe72`. All 15 restored the objects
with every write that a correct replica signed, after outages of 3 to 20 s.
In the failed run at `df0a5ad`, two
`covert-fork` liars entered purgatory 3 s before the other four were excluded, and were never proven; whether they had signed
a wrong header was not checked. An object then stood for 20 s, which is the dispute timeout, until three hostile replacements
entered purgatory.

**A liar during a flood (`014fe72`, seven machines).** The liar has a replica of all 30 objects. Times run from the start of its
attack to the last replacement, in log time, which lags 0.1 to 0.2 s more during the flood.

| coalition | no flood | 12 domains flood | ratio | verifications without the flood |
|---|---|---|---|---|
| 1 | 1,086 ms | 1,775 ms | 1.63 | 864 |
| 2 | 676 ms | 730 ms | 1.08 | 5,570 |
| 3 | 896 ms | 809 ms | 0.90 | 937 |

The goal of 1.1 holds for the medians (0.90), not for the means (1.25) or every pair. In coalition 1 the last three
replacements were on flooding domains, which decide themselves when they are ready. Verifications are
`sanction_signature_verifications` of the whole run. The goal of 2,000 was missed once: 15 batches stalled at the end of the
epoch and went inline, and every validator verified their headers. Not counting a stall across an epoch change should remove
that; it was not tried. By calculation the epoch's certificate alone costs 14 verifications a standby, so 2,730 with five
standbys a domain. The flood itself costs each validator 250 verifications a second, and doubles the median latency.

### Defects

**The swap voided every run.** All 30 first runs convicted the swapped-in JVMs as silent, class preloading or not. A scenario
now runs the adversary from the start, and the matrix fails a run with a silent domain.

**Blocking members took too long (`silent`, `withhold-replies`).** Outages of 5.5 and 6.2 s failed 39 and 24 requests. With
1 s of blocking instead of 2 s they were 4.3 and 4.6 s. A shorter limit would evict members for a pause of 2 s.

**The flood made correct hosts send 13 MB/s instead of 1.3.** The first guess was range requests. Limiting them changed
nothing, though the limit stays, since 8 MiB/s a domain is too much. The cause was members requesting state chunks.
Refusing those, together with slower retries for invented parents (250 to 120 requests a second), gave 2.2 MB/s and 18
rounds a second instead of 14. The two were not measured apart.

**One exclusion cost 2,599 verifications** (1,479 in another run), because each disputed checkpoint made every validator
verify seven headers. The others are now demanded only if the dissenter is not excluded within T/8.

**A manager crashed (`mixed`)** when a header's verification ended after its copy had been deleted. It hit only compromised
hosts, which drain often, but the code is the same. No simulator seed had shown it.

**A proof for `covert-fork` exists once the liar signs a wrong header,** if an earlier valid header is still usable. Nothing
ensured that: a member could post invalid signatures for ever. Members now verify one header of each other member every
2 s and keep its state. Verifying every header in the log would cost each standby 2,100 verifications a second at 300
objects, and a block that holds an invalid signature would be a new kind of evidence of up to 500 KB. The behavior's
exclusions in the simulator rose from 0 of 6 seeds to 8 of 8, but from changing the behavior, which now lies before its
conviction; they stay without the fix. `DisputeTest` has the longer attack that needs it.

A member that lied from its first header left no evidence, and more than n - q of them stopped an object for 20 s.
[late-members.md](late-members.md) has the fixes of that, of the two failed runs and of the verifications.

## The whole matrix

Commit `adbe7d5`, on five sets of seven machines as above: 15 behaviors, groups of 7 and 20 and three coalitions, one run each. The
attack starts after 9 s of load and lasts 21 s. Each group has a spare. [late-members.md](late-members.md) has the changes since `014fe72`.

**No run had a violation, even in a captured object, a correct domain excluded, a correct host in purgatory or a required counter
at 0. Five of the 90 failed requests.** Coalition 3 captures one object of 7.

| behavior | longest outage with 7 | with 20 | failed requests, of 4,598 or 1,370 |
|---|---|---|---|
| `false-accuse`, `frame`, `slow`, `flood` | 0.9 s | 1.2 s | |
| `corrupt-snapshot`, `withhold-data`, `steer-placement` | 1.5 s | 2.0 s | |
| `mixed` | 2.8 s | 3.2 s | |
| `equivocate`, `wrong-reply` | 2.5 s | 4.2 s | |
| `covert-fork` | 4.5 s | 4.6 s | |
| `fork` | 2.4 s | 4.7 s | **1** with 20 |
| `withhold-replies` | 3.6 s | 5.1 s | **2** with 20 |
| `stall` | 5.1 s | 2.1 s | **30** with 7 |
| `silent` | 4.7 s | 6.1 s | **1** with 7, **28** with 20 |

`wrong-reply`, `equivocate`, `fork` and `covert-fork` ended with all 13 domains excluded. One run of `valid-flood` passed too.

Eight runs were stopped before their audit had finished, since a query to a silent host waits 5 or 10 s. In all six of `mixed` and
one of `silent`, the saved management history was audited afterwards; that leaves out the export of exclusion records and the check that
correct hosts still answer. One of `withhold-replies` has no management history, so only its requests were checked.

**Captured groups.** All 30 objects had six hostile members of 7. `wrong-reply`, `fork` and `covert-fork` passed 9 of 9 runs: all 13
domains were excluded, and every write that a correct replica signed was consistent with a read-back of 180 prescriptions. Outages were
2.7 to 4.9 s, and once 8.6 s with 37 failed requests, when an object's candidates restarted three times, probably once for each lost batch.

### The five failures

| run | what its history shows | change |
|---|---|---|
| `stall` and `silent`, 7 | The group got no extra candidates, and those that it had were hostile. Extras were suppressed while 16 urgent transfers ran, and hostile ones never end. | The f busiest domains do not count |
| `silent`, 20 | Rounds of about 120 ms. Substitutes started after 3.5 s, and displaced members after 4.8 s. | They start after 7 rounds, not 10; the 2 s no longer grow with the round |
| `withhold-replies`, 20 | The receipts named a view that was not yet certified | A longer burst of snapshots |
| `fork`, 20 | Two epochs in a row, of 0.7 and 1.1 s, then nine replacements | None |

Fifteen runs followed with those changes (`cbdf1e0`, before a rebase): the five above, six more of `silent`,
`withhold-replies` and `covert-fork`, and four of `mixed` with time for their audits. Fourteen passed with no
failed request. The longest outages were 0.9 s for `stall`, 3.6 s for `silent`, 3.9 s for `withhold-replies` and 4.7 s for
`covert-fork`. A repeat is weak evidence, since timing and machines vary between runs.

**`fork` with groups of 20 failed again, and worse:** 42 requests and 6.4 s. Commits were 200 to 500 ms apart for 3 s before the
exclusions, and each of the two epochs then took a second. [The analysis](#the-outage-of-fork-with-groups-of-20) is below.

Rules for hosts with full blocks changed after these runs ([review-fast-paths.md](review-fast-paths.md)). The matrix has 30 small objects
and about one core for each manager. It says nothing about 300 objects of 100 MB, where a substitute's transfer takes seconds.

## The outage of `fork` with groups of 20

This is from the repeat's request history, management records and `vmstat`; the managers' logs and metrics were not saved. Times are
log time from the start of the attack.

| time | event |
|---|---|
| 0 to 2.9 s | Commits slow from 50 to about 110 ms |
| 2.9 to 4.8 s | 320 candidates are placed, with no view change. Commits are up to 410 ms apart. The four correct machines have 15 to 26% idle time, and one loses 13% to its hypervisor. |
| 5.2 s | 321 candidates are cancelled, spares included, one commit before they are needed |
| 5.5 and 6.6 s | Six domains are excluded, then seven. Each epoch change takes a second, and 14 of 30 groups lose their quorum. |
| 7.6 to 8.6 s | Those groups regain it. Their first receipts arrive at 9.3 to 9.9 s by the client's clock, and the other groups' at 8.7 to 9.3 s. |

**26 of the 42 failures were not timeouts.** Hosts refused with `OVERLOADED`, the client took 3 s of that for a sustained overload,
and it ended the requests after 0.05 to 3 s, while the objects recovered. A new epoch now restarts those 3 s
(`anEpochChangeRestartsThePeriod…`). Whether all 26 would have had a receipt in time was not run.

**The other 16 timed out, and that is not fixed.** They were sent 0.7 to 2.4 s before the first exclusion into a slow log, and then
waited for both epochs and the joins. The first run's one failure was sent at the same time.

The 320 candidates fit the rule for blocking members, and their cancellation its 2 s. The records do not name the blockers. The three
runs that started substitutes after 10 rounds, not 7, had no such candidates, and no commit gaps like these except one of 0.6 s. So that
change probably made this run worse, but one run does not show it. The simulator has no processor limit and does not reproduce it: its
slowest request with 13 hostile members of 20 took 1.0 s, in two seeds.

Proposed, and not tried:

- Count blocking hosts like late ones: if more than f domains block, the cause is load, and no substitute starts.
- Turn an activated spare back into a spare, instead of cancelling it.
- Let the client retry without budget when a view regains its quorum. Fourteen of the 16 last heard `NO_QUORUM`.

## The cost of excluding a covert liar

The 2,620 verifications were not answers to the 336 challenges. In the saved metrics, the sampled standbys verified nothing in the first
3.2 s of the attack, and then 15 signatures each in the 3 s around the exclusion. The simulator gave the call sites (10 domains of 3 hosts,
20 objects, one seed):

| verifications | before | after |
|---|---|---|
| Evidence, the epoch's certificate, members' disputes | 132 | 132 |
| Answers to challenges | 0 | 0 |
| Inline headers of challenged groups, before the exclusion | 186 | 186 |
| The same after the exclusion | 252 | 0 |

A challenge makes the log verify the group's inline headers for 60 s, and the epoch change stalls batches. With 120 standbys, one such batch
costs 720 verifications. A member's exclusion now ends that period. It was not measured on real processes, and two inline batches before
the exclusion would still exceed the goal of 2,000. Verifying only the accused member's headers would remove that, but hostile members
could then block a receipt with an invalid signature one after another.

## Blocking members with full blocks

The trade-off in [review-fast-paths.md](review-fast-paths.md) was confirmed. In `FullBlockAttackTest`, three members of seven block one
object, and answer their own inline batches of another in one full block every 300 ms. The substitutes and the group's 1.25 s of blocking
time both started after the 48 rounds. Now they start after 7 rounds, as in the matrix, and only the displacement waits.

| slowest request, 40 domains, one seed | 50 ms rounds | 65 ms | 80 ms |
|---|---|---|---|
| Without full blocks | 3.1 s | not run | 3.6 s |
| With them, before | 4.6 s | 10 of 287 timed out | 31 timed out |
| With them, after | 3.4 s | 4.4 s | **8 timed out** |

The price: a flood that fills correct members' blocks can again start transfers, though it displaces nobody.

At 80 ms the 48 rounds alone take 3.8 s. A limit of 3 s should fit the timeout, but a permitted burst delays a correct member for 31 rounds,
so it would let a flood steer placement at slow rounds. Smaller bursts of inline batches would allow both; that was not tried.

## A regression from delaying a dispute's verifications

Delaying the verification of a dispute's reports (55703a0) left a window in which a candidate could join from a captured
group's checkpoint, because only verified reports held a join. `ExclusionTest` caught it. Any member's differing report
now holds the join (1361676); its domain's block authenticates it, and the dispute verifies it or removes the member.
