# Placement: a fixed ranking against random replacement

## Problem

Correct hosts fail and an attacker's hosts need not. If each lost replica is redrawn, replicas only ever flow towards the
attacker, and it captures every group without misbehaving once.

## Measurement

`HostChurnTest` runs the production state machine for 8,760 commits of one hour each: 40 domains, 13 of which never fail,
100 objects of 7 replicas. Every other host fails about once a month, for 1 to 23 hours. The random alternative is a
model in the test that sees the same failures. One seed; the figures are the attacker's share of all replicas.

| hosts per domain | replicas moved | initial | ranking, peak | ranking, final | random, final |
|---|---|---|---|---|---|
| 1 | 11,188 | 32.6% | 37.6% | 32.6% | 96.4% |
| 3 | 5,547 | 32.6% | 32.6% | 32.6% | 96.3% |

With one host per domain the share rises while substitutes serve and returns when the replicas move back. The price is a
second transfer per failure. With three hosts no failure in the run raised the share, because replicas stay in their
domain.

## Choices

These were reasoned, and checked by `ReplacementTest`; the rejected options were not built.

- **The attempt's deadline belongs to the object, not to the candidate.** With a limit on transfers per host, a deadline
  that starts at placement lets a hostile host hold its slots and queue objects for 5 s each. Now a domain without a free
  slot keeps its turn while the deadline runs. With 13 stalling domains at the top of the ranking, the test measures 24.0 s
  of log time from the silence to the join.
- **A transfer gives up its slot after 5 s.** Otherwise four objects without a reachable source would end up with a
  candidate in every domain and block all other repairs. The cost is that the limit is soft for slow transfers.
- **A group below its quorum does not admit the first ready candidate.** That would be faster, but an attacker who can
  starve correct candidates could then choose the members.
- **Resignation is free once per domain and object.** Purgatory for it would punish a lost disk; no penalty would let three
  hostile members resign and rejoin in a loop.
- **Draining is an addition to the initial design,** which has no way to reboot a host for more than 4 s without purgatory.

## Losing several domains at once

On 400 machines, six lost domains took 23.2 s. The management history of that run shows why. The conviction started 169 transfers,
and new spares started beside them. The log had slowed to three commits a second. After 5 s most transfers were unfinished, so the
attempts doubled and 215 more started.

The trials below have 13 domains of two one-core machines, 14 objects of 100 MB (8 or 9 copies on each replica host), 930
requests/s and 60 ms rounds. One domain lies, and 20 s later two are lost silently, which convicts 16 or 17 replicas. That is
more transfers for each host than six domains of 40 cause. None had a failed request or a violation.

| version | lie, s | two domains, s |
|---|---|---|
| Before | 1.4 | 13.5 |
| Budget for spares, spreading, cheaper transfers, G1 | 0.4 | 13.6 |
| Early spares | 0.8 | 7.9 |
| Urgent transfers displace spares from the budget, two trials | 0.5, 0.7 | 6.7, 7.7 |

| change | why | gain by itself |
|---|---|---|
| Early spares | Three of the four seconds of suspicion were idle | 13.6 to 7.9 s above. At 40 domains, 129 to 151 started within 1 s of log time after six domains stopped. |
| An urgent transfer takes 8 of the budget | In the second trial above, spares and moves started while vacancies were open | 7.9 to 6.7 and 7.7 s, which is within the noise of single trials |
| Extensions when more than f domains are late | The doubling above | Not isolated |
| The spare's rank goes to the least loaded domain | Hashed spares gave some hosts 10 copies | At most 9 on the reference shape, which is 115 MiB |
| A vacancy goes to the host with the fewest transfers | The receiver's core is the limit | At most 2 for each host after six domains, in `HostSelectionTest` |
| Members displace spares; memory reports | Candidates resigned repeatedly after 12 domains were lost | Unit tests only. With the larger heap, 18 states fit, and the reference capacity is 16. |

When four of the 13 domains were lost at once, the 28 convicted replicas were replaced 24.7 s after the fault. Each host had two or three
transfers, which shared its core and all missed their attempts, and blocked groups added three candidates each. With a host's downloads in turn, no such
extra candidates under load, and a second extension, it took 19.5 s (one trial each; the three were not separated). Groups without a quorum failed 7,181 and
5,980 requests. Hosts held 11 or 12 copies in at most 2.3 GiB, and in the first trial no replica resigned for lack of memory.

Trials with 40 domains, 300 objects of only 3 MB and 10,000 requests/s show the log's part. Validators start on one-core machines, and a takeover moves them to four cores.

| lost domains | version | recovery, s | failed requests |
|---|---|---|---|
| 6 | Early spares, one episode for each domain | 12.5 | 190 |
| 6 | The same, with the warm-up on all standbys instead of half, and another young generation | 6.5 | 357 |
| 13 | Budgets for early spares; before the three changes above | 8.4 | 40,682 |

The log falls to 5 or 6 commits a second during such a recovery. In a profile of the second trial, snapshots of the cluster state, one for each commit that changes a
view, took 15% of the event loop, and placement and admission 7%. With 13 domains lost, it stayed that slow, with 400 to 900 inline batches a second
and some failed requests, until the load ended; the cause was not located.

Early spares answer a silence that has no sanction, so hostile domains could cause transfers for free. The first limit was one
episode for a domain in 5 minutes. That was wrong: in a 40-domain trial, no group got an early spare for one of the six lost domains,
and its groups were the last 22 to recover. A short silence during the warm-up is the likely cause. A domain now has a budget of its even share of
the members, which its free resignations allow anyway.

The wait for better-ranked candidates was kept. It occurs only from the second attempt on, since spares do not wait. Without it
hostile candidates, which need no transfer to claim that they are ready, would win every parallel attempt.

## Not done

Replicas are not rebalanced among a domain's hosts when one returns. A host that its own domain reports down causes no early spare.
A memory report counts copies, so it is a poor guide if objects differ much in size.
