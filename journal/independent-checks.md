# Independent checks of 0.4.0

A model that wrote none of the code read the learners, bundles, admission policy, version activation and operator changes. It looked for what is pruned,
limited or assumed, reproduced its suspicions, and recorded clients' histories under faults.

## Promises

| promise | source | checked here by |
|---|---|---|
| A write with a receipt is never lost, even if f domains erase their disks | P1, `learners.md` | Erasing f domains that hold every member of an object; a final read-back |
| Reads agree with one sequential history, in real-time order | P1 | A replay of all receipts on a separate model of the service |
| A refused request never executes, one without an outcome at most once, and a retry with its key gets the first result | `client.md`, `gateway.md` | The same replay |
| A backup has every write that was confirmed before its start | `backup.md` | Comparing its export with the replay |
| One live replica per domain, and no join from purgatory | P2 | Sampled views, and `cordon audit` |
| An exclusion has a record that outsiders can verify | P3 | `cordon audit`, with no exclusion in any real run; the simulator's invariants |
| A replacement takes at most 30 s | P4 | `cordon audit` only |
| No answer has less than a quorum | P4 | Every receipt's signers; the JavaScript verifier on a sample |
| An object recovers by itself from f domains that withhold or ignore clients | `learners.md` | `WhollyHostileGroupTest`. **Not met** for refusals; see below. |
| No storm after a lost domain, no sanction for 2 s pauses, no delay by false accusations | "Failures at scale" | Not checked |

## Recorded histories

Each run had 16 managers in 16 domains (f = 5) and two gateways on five cores, with default parameters and a closed-loop load. The faults were kills, pauses, partitions,
and restarts with kept, old and empty disks. States stayed small, no host was hostile, and a domain had one host.

| build | objects × members | operators | faults | f domains erased | receipts | 503 or 504 | verified offline | violations |
|---|---|---|---|---|---|---|---|---|
| 073c049c | 4 × 5 | 14 backups | 14 | 2 times | 9,428 | 23 | 581 | 0 |
| efa91e9e and a draft of 8ca131b5 | 16 × 4, 5 or 7 | 4 backups, 3 drains, 2 resizes, a key rotation, a domain added and one removed | 12 | 2 times | 15,377 | 329 | 1,566 | 0 |
| 732155a1 | 8 × 5 | 7 backups, 3 client changes | 10 | Once | 11,335 | 207 | 1,053 | 0 |
| 28d43b34 | 8 × 5 | 10 backups; 2 more failed while every manager was killed | 11 | 2 times | 5,802 | 125 | 467 | 0 |

The last three also killed every manager once. A second model ran the fourth, once, on eight shared cores. The first check of the first run reported 81 violations, because the model lacked the result fields of service revision 2.
With `fill_released` and `next_fill_at_ms` added from the documentation, the same record had none, and the checker detected all nine planted errors.

## Aimed simulations

These had 13 domains (f = 4) and the default copy count.

| schedule | seeds | failed |
|---|---|---|
| The correct holders are starved, crashed, paused, cut off or have full disks for up to 70 s each. Then the f best-ranked domains lose their disks. | 97 | 0 |
| The same, while those domains run one of ten attacks | 25 | 1 (find 4) |
| The same, with no state memory on correct hosts | 4 | 2 (find 2) |
| A failed or diverged service, restarts, and `service recover` with 20 s for signing | 16 | 1 (find 5) |

## Finds

| | find | state |
|---|---|---|
| 1 | One accepted change removed the hosts of all learners of an object. Its members, in f domains, served no transfer and erased their disks. None of 20 writes with a receipt read back. `RemovalChecks` counted only members. | Fixed: complete copies must remain in more than f domains |
| 2 | Learners resign for memory, and their hosts' reports lower `countRequiredHolders`. A checkpoint settled with copies in four domains. After those erased their disks, the object was not rebuilt in 30 s, although memory was back. | Fixed: only the configured capacity lowers the count |
| 3 | A group without a correct member votes and signs correctly, and only drops or refuses requests. Any later receipt of the object turns the client's fallback off, and q rejections end a request before a learner is asked. | Dropped requests are served since d506a698. **Open** for refused ones. |
| 4 | The correct learners were down for 12 s, and the members served no transfer. Nothing settled again, because endorsers offered the missed batches to no former learner. No write was lost. | Fixed |
| 5 | A copy that `service recover` had not fenced probed the fenced members for headers that they must not sign. Seven correct hosts entered purgatory, and the view changes invalidated three abandonments in a row. | Fixed: no copy demands headers while certification is overdue |

For find 3, these are the failed requests of 84, from 15 to 25 s after the compromise, at 2d8bb0a3:

| the members | all requests | half of them |
|---|---|---|
| Drop | 64 | 38 |
| Refuse as `NOT_AUTHENTIC` | 84 | 40 |
| Refuse as `UNAVAILABLE` | 64 | 37 |
| Refuse as `OVERLOADED` or `RATE_LIMITED` | 0 | 40 |

`HostRemovalTest.formerMembersAreRemovedOnlyAfterACheckpointOfALaterView` now runs without learners. With them, its former members became learners, and its last assertion
required the removal that find 1 forbids. Its assertions are unchanged.

## Read, and not reproduced

- The fix of find 1 counts a learner that is complete but some seconds behind. The latest writes can then be on removed and hostile hosts alone.
- A hostile member or learner can still cause find 5, by ignoring its fence.
- A bundled vote names a host. One that waits for its bundle can therefore count for a later replica id there.
- A hostile quorum that comes first in the proposer order can reject requests as in find 3, although the group has correct members.

Wrong guesses: storage votes from before the activation are discarded, an old id's headers after an abandonment are no evidence, and backups ask learners.
