# Owed items and disputed checkpoints

*The mechanism that this entry describes was replaced by [probes](probes.md).*

## Problem

A deadline must convict a hostile replica and never a correct one, while 13 domains choose the load. The rules below came
from attacking the initial design on paper. `ObligationsTest`, `ExclusionTest` and `HostileDomainsTest` exercise them; the
rejected options were not built.

## Deviations from the initial design

- **A full quota excuses at most one more timeout, and only with blocks less than 500 ms apart.** The initial design excuses
  a domain for as long as its quota is used. A hostile domain that sends one full block every 3.9 s, fed with challenges by
  its allies, would never be at fault. Headers and batches also have separate quotas, so 64 KiB answers cannot delay headers.
- **"I lack this batch" is charged, and stops the clock instead of restarting it.** Free claims would pull every batch into
  the log. A fresh timeout per claim would let a member delay each header by 4 s per batch that it did not vote for. A
  correct member whose claims exceed its budget can be removed, but not put in purgatory. That needs all q voters to
  withhold, so a captured group.
- **Nobody is convicted for a header that no member has posted.** Otherwise overload or a hung service puts all seven hosts
  in purgatory and moves their other replicas onto hosts that are overloaded too.
- **Liveness is judged by a block's round, not its timestamp.** Timestamps would convict a correct domain with a slow clock
  and never a hostile one.

## Checkpoint headers

Verifying all of them costs each standby up to 2,100 verifications a second at 300 objects. Verifying none lets q liars
certify a wrong root with invalid signatures and leave no evidence. The choice is to verify nothing until two headers
differ, and then all of them. A bad signature or a changed header convicts, so a hostile member cannot trigger the cost
repeatedly for free. A root that nobody will sign is void.

The first rule for voiding was wrong: "the first disputed checkpoint at or above the proven height". One liar can sign the
correct root under an invented order or start state, which is valid evidence, and so void a correct checkpoint. The proof
must now name a certified order hash and a certified start.

Published deadlines at first left out the grace period after a stall. Replicas resign shortly before a deadline that they
cannot meet, so after a restart of the whole cluster they would have resigned while replaying. Obligations now show the
later of the two.

## Cost

A throwaway driver fed the state machine 40 domains, 400 hosts, 300 objects, 100 commits and 70,000 votes a second, with all
votes of a batch in one commit and checkpoint headers in the next. Three runs, one thread, warm, on a shared AMD EPYC
machine under other load:

| | runs |
|---|---|
| `applyCommit`, ms per second of log time | 44.7, 35.4, 33.1 |
| One snapshot (398 KiB), ms | 6.7, 5.3, 4.6 |

A snapshot stores an entry without its hashes, and a restore recomputes the chain. Tallies end at the quorum: later votes
only set a bit in the ordered entry. The cost under a flood has not been measured.
