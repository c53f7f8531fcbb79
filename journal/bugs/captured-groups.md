# A captured group could certify a wrong result

Models found this while designing the system, and documented it as a limit. Another model that checked the documents against the promises listed it as a bug.

## How it showed

With 13 domains and a group of four hostile members, `forge-receipt` gave the client three wrong results on real processes, and nobody was excluded.

## Cause

The bound on hostile domains does not bound a group. Where q is at most f, the attacker can hold every key behind a receipt and every report behind a
checkpoint. Audits told the client only after it had returned the result, and in six cases never.

## Options

| option | outcome |
|---|---|
| Groups with q above f | 20 copies of each object at 40 domains, not five to seven |
| Spares that sign | Hostile ones withhold, so it needs 2f + 1 copies |
| Await the audit | The same as requiring all n members, so one crash stops the object |
| Accept all n signatures, and otherwise ask witnesses | Cheapest without faults. But where n is at most f, an attacker that chooses n domains still forges results. |
| **Always require more than f domains** | Chosen. It equals the previous option where n exceeds f. |

A witness needs a root that it can trust:

| source of the root | outcome |
|---|---|
| The group's own statement | Liars invent the state, and can hang the service on it |
| A certificate of the previous height, kept by members | It must survive restarts, transfers, restores and the removal of its signers, and upgraded objects have none |
| The settled checkpoint | Wrong if the group has no correct member, or that is away for 5T |
| **A checkpoint that more than f domains reported in the log** | Chosen. Members already keep its state and all later batches. |

An endorser's report reuses `CheckpointReport`, because a new payload section would have changed the block limits that 0.2.0 applies. Proofs have a channel of
their own: one can have 13 MiB, which a control connection does not carry.

## Fix

[Endorsements](../../docs/endorsements.md), and two related rules of protocol version 3:

- The votes of all n members no longer skip signature checks. A group without a correct member could have had forged requests endorsed.
- The log abandons a batch only after every host has said that it has not endorsed it. Otherwise the group could obtain a receipt, cut off the one correct
  endorser and have itself excluded, and the log would discard the write. The price is that one silent host blocks an abandonment until operators remove it.

No undetected case gives the client a wrong result now. Their liars can still escape exclusion.

## What failed

The first version capped its timeouts at 2 s, and dropped waiting proofs after 2 s. Forty managers that were short of processor time had rounds of up to 1 s, and fell to about 15
requests/s where the unchanged code had 450. Timeouts now scale with the round and the host's load, proofs wait for 10 s, and a commit's proofs and signatures share frames.
Under a similar shortage, about nine endorsers then executed each batch, where eight are intended.

Not tried: ordering a batch only once more than f domains store it. That would end the withholding of ordered batches, but doubles the votes in the log at 40 domains.
[Storage votes](withheld-batch.md) later did so for batches that lack a vote.

## Tests

`HostileQuorumTest`, `EndorsementTest`, `CheckpointEndorsementTest`, `EndorsementVerifierTest`, `TrustedChainTest` and the behavior `false-endorse`. The simulator and
`bin/attack-matrix --captured` no longer exempt receipts without a correct signer.

| real processes, 13 domains, one run each | result |
|---|---|
| `forge-receipt` by all four members of four groups | Three violations before the fix; none after it, and no failed request |
| `--captured`, groups of 5: `forge-receipt`, `fork`, `covert-fork`, `wrong-reply` | No violation, and four exclusions in each. Two of 10,000 requests failed. |

A cluster of 10 domains with a group of 2 answered clients of 0.2.0 and 0.3.0 with mixed managers, and after `set_protocol_version`, `set_service` and `restore objects`.

## Cost

[Performance](../earlier-performance.md#endorsements) has the comparison with 0.2.0. Requests and state pages now reach the endorsers' domains.
These earlier single runs shared a 32-core machine with other work, and failed no request:

| cluster and load | faults | endorsements | p50 / p99, ms | managers' CPU a request, ms |
|---|---|---|---|---|
| 13 domains, 12 groups of 5, 200 requests/s, 6 cores | None | Off | 269 / 1,210 | 20.6 |
| | | On | 216 / 1,055 | 22.2 |
| | Three pauses of 2 s and a kill | Off | 259 / 610 | 19.8 |
| | | On | 285 / 989 | 19.1 |
| 40 domains, 300 groups of 7, 2,000 requests/s, 32 cores | A kill and a liar | On | 1,199 / 2,379 | 10.9 |

The slowest request of the last run took 4.5 s of its 5 s. With about 15 cores for the managers, most of its requests fail.

At 220c73cd, before storage votes and the further signer, three runs of the comparison failed 11,215, 3,372 and 0 of 60,000 requests, with medians of 3,234, 2,135 and 929 ms.

A profile of four managers at 6ea63b70, on a busy machine, showed no single cause to remove. Request signatures during execution took 11% of the Java threads' time,
and counting reports 4%. Skipping either those checks or the endorsers when all n members sign would let a group without a correct member forge results, so the cost stays.

## Open

A group whose every copy was hostile could delete its object. The default learners prevent that (`HostileQuorumTest.writesReadBackAfterAGroupWithoutACorrectMemberDeletesItsState`),
and close the [withheld batch](withheld-batch.md) and the [lost disk](only-correct-signer.md). The other case is a [recovery](recovery-trusts-hostile-members.md).
