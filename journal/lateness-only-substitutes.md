# Lateness only substitutes

## Problem

These are single trials on 400 machines, at 40be32fa and d5710d06.

| trial | what happened | cause |
|---|---|---|
| A new cluster loads for 33 to 109 s | Up to 17 correct hosts entered purgatory | A loading member delivers nothing, as one that withholds. Complaints then added up over hosts and domains. |
| `silent` from 13 domains | Up to 0.13% failed | Blocked groups stood for 2.5 s, and silent learners were among the substitutes |
| The same | The last replacement took 14 s | A member that blocks nothing was found only by its reports: 5 s until the probe, 1.5 s of allowance, 3 s of tolerance |
| No fault | 39 substitutions | A validator lagged by 1 to 2 s before its failover, and its late blocks counted as silence |

The simulator reproduces each on d5710d06: `SlowLoadTest` puts correct hosts in purgatory, and 40 domains take 2.3 to 2.5 s and 13.1 s.

## The rule

| option | result |
|---|---|
| A longer grace period | Not built. It covers starts only, and any length is too short for some state. |
| A member's claim to be loading or busy excuses it | Not built. A starved host cannot answer, and a hostile one always can. |
| Purgatory for a member that reports later checkpoints and still withholds | Not built. A blocked group orders nothing, and the member is substituted first. |
| **With f + q copies, complaints only substitute** | Chosen. Those copies include a correct quorum, so a purgatory or a transfer only adds load. |

The sanction for withholding is now the backoff: 40 s, quadrupled by each repeat. Shards with fewer copies keep the earlier
levels, and released protocols replay them. So the fault states were not merged: only the complaints that followed a domain to its
next member were deleted.

The first version had five faults, which existing tests and seeds found:

| wrong guess | test | now |
|---|---|---|
| A candidate in a member's domain is a further holder | `SlowDiskSanctionTest` | Only other domains count |
| A correct quorum is always reachable | `PartialPartitionTest` stopped for good | A vacancy opens if the holders that report are no quorum |
| Every complaint is about lateness | `LieBeforeRestartTest` | A verified wrong order has its own complaint |
| Some learner can always substitute | `SplitAttackTest`: a feigned transfer of the first rank prevented it | It does so for 20 s |
| A late member always leaves | Seed 100,234 at 73d4de89: one without a substitute prevented settling | No checkpoint waits for its report |

## Finding blocked groups

Simulated seconds with 40 domains, rounds of 50 ms and one seed. The changes were measured only together.

| attack | hostile members | before | after |
|---|---|---|---|
| `silent` | 5; 3 | 2.25, with two silent substitutes until 13.1; 2.45 | 1.35, with none; 1.65 |
| `silent` | 2, which block nothing | 11.2 | 5.65 |
| `withhold-replies`, answers to witnesses after 400 ms | 5 | Never; latencies of 1.5 to 3.0 s | 2.95; then 0.2 s |

- **Holders are the witnesses,** so a probe needs 12 new connections in place of 33. A holder also hands over a gap from its own
  copy. That delayed the substitutions of `feignedGapsSubstituteNoCorrectMember`, and prevented one of three, but the test still fails.
- **A vote counts once f + 1 holders have cast it.** That replaces its margin of 250 ms.
- **A blocked shard orders a checkpoint,** and learners that do not report it come last. Preferring the learners that have
  complained would have been simpler, but hostile ones could then pass better ranks.
- Polling at once for every new probe failed two tests without learners, so only shards with learners do it.

## On 400 machines

These are single trials with 10 million prescriptions, of a build with these changes and others.

| trial | result |
|---|---|
| `silent` from 13 domains, for 20 s | None of 400,071 requests failed. The longest outage was 1.6 s, and the last replacement took 6.9 s. |
| A lost domain and a liar | None failed, with 4 further substitutions and no sanction of a correct host |
| Four starts | No complaint led to a purgatory. In one, a domain's cold standbys needed 21 s to elect a validator, and it entered purgatory as silent. |

For the last case, a domain of a cluster with listed shards now counts as lagging for up to a minute after a start. That has run only
in tests of the state machine and in the simulator.

## What remains

- Members that answer within the margins keep their gain. A correct member that a hostile proposer starves looks the same, so
  only the time from a witness's demand can count. A fix needs demands without the stall delay, or an order that needs no q
  members.
- A majority of witnesses can be f hostile ones and non-holders, which have no copy to compare with. An overloaded member can
  then be substituted although all correct holders are as slow.
- A validator that has started quickly, and then sends nothing for 4 s, still puts its domain in purgatory. So does a host that
  sends no heartbeat by the end of the grace period.
