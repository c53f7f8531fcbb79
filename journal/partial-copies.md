# Endorsers keep partial copies

## Problem

An endorser discarded its state after each height, so it got about 5.5 KB of nodes for every request, and its proposer executed each batch twice. On 400 hosts that was 200 to 400 MB/s under
`silent`. Undelivered proofs [had no bound](bugs/versions-after-member-crash.md), and timeouts [multiplied the work](bugs/endorsements-saturate-hosts.md) of busy hosts.

## Which nodes to send

Any member can propose the next height, so a sender must know what the others have sent.

| option | verdict |
|---|---|
| A stream for each sender and endorser | Not built. Eight endorsers need eight sets of positions, and share no encoding. |
| One stream from a fixed height, as [first built](page-store.md#proofs-for-a-receiver-that-keeps-its-nodes) | Replaced. A late endorser would need every height since then, or restart the stream for all. |
| The endorser fetches the nodes that it misses | Not built. Only execution reveals the keys, so it needs a round trip for each. |
| **The last height that used each node** | Chosen. An endorser is described by one number, its base height, and endorsers with the same one share an encoding. |

A stub never replaces a node that the endorser has, so a sender may assume less than is true. If it assumes more, the endorser sees that before executing, and fetches the proof without a penalty.

The sizes are those of the first stream, 1.6 to 2.8 KB a request. In `BridgeCostTest`, whose requests mostly reach recent keys, all endorsers together cost this for each request (one run each):

| 40 domains, 1,000 requests/s on one object | bytes | frames | verifications | executions | mean and worst latency |
|---|---|---|---|---|---|
| `copy_count: 8` | 8,587 | 0.50 | 11.0 | 8.0 | 180 and 209 ms |
| 13 of 20 holders crash, in the first 2.5 s | 13,673 | 0.48 | 11.6 | 8.9 | 597 and 1,207 ms |

The frames rose to 0.70 when the client used a second proposer, with no fetch at all, so the test bounds them for each height.

## Memory

A request brings its proof only while the endorser's window is open. Otherwise the endorser fetches it, so the sender needs no queue. A window for each endorser lets no stalled one block the others.
The window alone left 18.6 MB undelivered in `ProofMemoryTest`, whose limit is 4 MiB, because each retransmission was encoded again. The first unanswered proof is now kept and reused.

`theFramesForThreeEndorsersShareOneEncodingOfAProof` then saw no large frame at all, because endorsers compute and keep all its values. It now runs with 16 MiB of state memory, and its assertion is unchanged.
`RecentStatesTest` is deleted with its class.

## Saturation

`withheldRepliesThatNeedEndorsersFailNoRequestAfterFifteenSeconds` has hosts that are 80% busy, and frames cost more than bytes there. The cells count the failures after 20 s, of about 6,000 requests in 44 s.

| change | seed 1 | 3 | 5 |
|---|---|---|---|
| Partial copies alone | 236 | 649 | 1,065 |
| A: proofs and endorsements wait up to 100 ms for a shared frame, in proportion to the load | 328 | 487 | 480 |
| B: A, and storage requests and fetches too | 719 | 408 | 0 |
| C alone: a retired copy fetches once a second while its group has a quorum | 84 | 801 | 499 |
| B and C | 213 | 70 | 2 |
| Also: a busy host neither doubles its endorsers nor fetches batches at once, and an endorser waits a round for another proposer's proof | 0 | 118 | 0 |
| Also: the wait is up to 200 ms, and a busy host proposes less often (dd727338) | 0 | 0 | 0 |

The last two rows also have other changes of the main line, such as the selection of storage voters, which were not measured apart. The first of them was marginal: seed 1 failed again a few commits later.
With the last, seeds 7, 9 and 11 pass too. All six fail 25 to 48 requests in the first 8 s, and none afterwards. Only seed 1 is in `bin/check`.

## Real processes

At d8c02236, 13 managers shared three cores, with three groups of 4, `copy_count: 4` and 200 requests/s for 40 s. One domain was killed and restarted. All 8,000 requests got a receipt, with no violation.
The proofs of all endorsers together had about 950 bytes for each receipt; most endorsers had computed the state themselves. An earlier run with groups of 3 failed 155 requests, because a killed member left no quorum for 5 s.

## Mistakes

- A page that moves up unopened was first treated as unknown to the endorser. The property test found it sent twice.
- An endorser first tracked one missing height. After an outage it lacks one after each checkpoint, and asked only for the last.

## Not done

A batch still reaches an endorser twice, for its storage vote and in its proof, and endorsers verify signatures where holders check session tags.
