# Overload and cold starts put correct domains in purgatory

**Found by** models, under overload and after a power loss on one-core machines. Another model reproduced both in the simulator.

## Causes and fixes

The fixes need protocol version 3.

| cause | fix |
|---|---|
| An overloaded member answers late | [Slow complaints](pause-purgatory.md) |
| The blocks of a validator that is far behind are never committed, so the log took it for dead | Other validators report that they hear it. With f + 1 reports, its domain is *lagging*, not silent: its members are displaced at the same deadline, without a purgatory. |
| Three equally slow standbys: the validator resigns, no successor is elected, and nothing is sent to other domains | Standbys announce themselves after 1 s without a validator, if a majority takes part in the elections |

## What failed

- Reporting only validators whose position advances. A cold one stood still for 11 s while it read its sockets, and 4 of 4 seeds failed. A validator now says that it hears a quorum.
- That claim alone kept a host with a full disk out of purgatory. It also needs a writable disk.
- A longer grace period was not built, because it delays the replacement of dead hosts. Nor were longer rounds, which slow every domain for two.

## Results

| runs with a correct host in purgatory | before | after |
|---|---|---|
| The setting of `CorrectHostSanctionTest.overloadAloneSanctionsNobody`, for 30 s | 7 of 8 | 0 of 12 |
| That of `aColdStartAfterAPowerLossSanctionsNobody` | 12 of 12 | 1 of 12 |
| That of `standbysThatAreTooSlowToElectAValidatorAreNotSanctioned`; "before" lacks only the third fix, and has six objects | 6 of 6 | 0 of 4 |
| The cold start with three standbys, compared in the same way | 6 of 6 | 1 of 4 |
| Ten real managers restart, and three share one core with four busy loops | 1 of 1 | 0 of 1 |

`LaggingDomainTest` checks the log's rules. The real runs failed 48,143 and 46,778 of 101,250 requests, so service returns no sooner. No soak was run.

## Cost, and what is open

- A lagging domain keeps its spares and can get candidates, each of which can cost an attempt. One that then dies is silent after up to 6 s, not 4 s.
- A host that sends nothing for 4 s is still silent. In the one such cold start that was traced, a single event, apparently a page of blocks, took over 5 s.
  At afea884e, seeds 7 and 21 of the first 24 still ended in a purgatory for silence; see below. The log cannot tell such a host from a dead one.
- `SlowStartTest` has two expected failures. Standbys that are 1,600 times slower lose their members as silent, although they send every 2 s. A member whose tasks take 8 s each for the first 24 s after a power loss is displaced.
  Slowdowns of 80 to 1,300 and tasks of 3 s caused neither. Real starts were not traced, so their cause may be another.
- Slow members on several hosts have [their own entry](slow-domain-is-late.md).

## Pages are verified in slices

A page was limited in bytes only, and the requester verified all its signatures in one event. The table is for seeds 2 to 41 of `aColdStartSanctionsNobodyWithAnySeed`, from ad165d55. Pages had up to 926 KB.

| change | seeds with a purgatory | longest time in which a slow validator sent nothing |
|---|---|---|
| None | 4 | 5.6 s |
| The server sends about 256 blocks a page | 0 | 1.4 s |
| The requester verifies 256 blocks an event | 0 | 2.5 s |

Small pages are simpler, but were rejected: with 40 domains they carry 7 rounds in a round trip, which a distant host could not catch up with. The requester now verifies 128 blocks an event, and runs no timeout meanwhile.
Only the first slice of a page that is no longer awaited counts, so a flood cannot queue work.

That left 3 of seeds 2 to 80 failing, with no gap above 1.5 s. In both that were traced, the validator advanced but said that it could not catch up, because it had recently read messages of too few domains.
It now says that it can if it hears a quorum or its log advances. Seeds 2 to 160 then had no purgatory.

Two correct domains also entered purgatory at a cold start of 0.3.0 on 400 machines. That run was not traced, so its cause may be another.
