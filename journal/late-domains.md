# Broad attacks: late domains and urgent vacancies

## Problem

At f8956b5, `silent` and `withhold-replies` from 13 domains blocked 126 groups, and many were still blocked after 45 s. The management history and the
hosts' metrics of those two trials showed four causes.

| observation | cause |
|---|---|
| Complaints removed 3 to 12 members a second, of 680 | Each member needed 21 of the 27 correct witnesses. By calculation, a loaded witness's budget admitted one request in 2 s for an object, and a batch expired about 1 s after its vote became late, so most buckets leaked as fast as they filled. |
| One object tried hosts 136, 137, 135 and 131 in turn | Purgatory applied to a host, and each hostile domain has ten |
| 50 candidates a second were placed, and 35 cancelled | Every displaceable member was an urgent vacancy, and slow transfers widened every attempt. Only about 70 transfers were needed to give all groups a quorum. |
| 32,846 failures in groups that had a correct quorum | By reading: blocked objects spent the clients' hedge budget and made every host suspected, so requests stayed at hostile proposers. Saturated hosts also refused requests. |

## Options

| option | verdict |
|---|---|
| Larger probe budgets | They are also what false accusations may cost. Not built. |
| Place an object's members and witnesses on the same host index of each domain, so that probes need 39 connections instead of 300 | Connections took about 1.5 of the first 7 s, by estimate, and replacements would unbalance the hosts. Not built. |
| All probes through one follower of each domain | Its pause would make every member of the domain late. Not built. |
| Co-members complain without an allowance | A member that votes only on demand would be late, which hostile proposers can arrange. Not built. |
| Count complaints by domain | **Chosen.** Probes are expensive only when an attack is broad, and a broad attack reveals the domain: each correct domain must complete 2 of about 33 probes. |

With it, only the transfers that a quorum lacks are urgent, the three reserve candidates are gone, a batch outlasts a probe, a proposer is its own domain's
witness, and clients leave a silent proposer without budget. The admission window starts only at a backlog of 4 s. These ran together, so their own gains are unknown.
[disputes-at-scale.md](disputes-at-scale.md) has the results.

A late domain's purgatory is 4 minutes because replacing all members within the background budget took over a minute. With 30 s the domains returned first.
The price is that two late hosts move all replicas of a correct domain, as a silence of 4 s does.

## Mass resignation

In `mixed`, 13 domains resign about 600 replicas within 10 s, under a flood. At 36b9fddf every attempt was missed for load, 2,700 candidates were placed
on correct hosts, and **11 vacancies outlasted P4's 30 s**. Two changes followed: a domain whose members leave three hosts ranks last for all objects,
and the further domains of a wider attempt get a candidate only if they are mostly idle.

`MassReplacementTest` models the resignations with transfers of 6 s and unlimited sources. The transfers include about 300 that build new spares.

| variant | all groups full after | transfers' worth of downloads in 35 s | management records |
|---|---|---|---|
| Before | 25.9 s | 1,499 | 8,924 |
| Both changes, but any idle host suffices | 24.0 s | 1,185 | 2,624 |
| Both (chosen) | 24.0 s | 960 | 1,934 |

## Wrong guesses

- Starting the next candidate 2 s after a spare's activation would shorten a recovery that a hostile spare stalls. It also left a correct candidate 3 s instead
  of 5 before a hostile one could overtake it, and was reverted.
- Witnesses first dropped a late domain's probes as redundant. That member then hid two colluders, because the group no longer counted as blocked.
- A client's first measure of silence counted a hedge that the original attempt had made needless. A uniform slowdown then exceeded the hedge budget.
- The admission window's 1.5 s were thought to be far above a request's latency. With rounds of 300 ms they are below it, and hosts whose
  requests took 7% of the core refused 141,000 of them in `mixed`.
