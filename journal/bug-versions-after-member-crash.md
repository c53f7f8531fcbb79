# State versions and proofs exhausted the heaps of a crashed member's peers

**Found by** a model that tested endorsements, as three leads. Another reproduced a crash on real processes: a group of 4 in 10 domains, heaps of 160 MiB, about 95 MB of state, 5 MB of it
rewritten continually, and one member killed. A survivor ended with an `OutOfMemoryError`. The run passed without the kill, and with 72 MB of state. Each was run once.

**Causes and fixes.**

| cause | fix | test that failed without it |
|---|---|---|
| Where q is at most f, a missing report keeps 20 s of checkpoints listed, and each kept a state version | A host whose versions exceed its state memory drops those between the settled one and the two newest | `StateVersionMemoryTest` |
| A proof was encoded once for each endorser | The frames share one encoding | `ProofMemoryTest` |
| While receipts stalled, 32 versions were kept for proofs, of up to 10 MiB each | They keep at most 40 MiB for each object | `RecentStatesTest` |

With the fixes, the failing run kept at most 9 versions, not 20, and passed.

**Cost.** On a host that is short of memory, a proof replays further, and a candidate cannot download a dropped checkpoint from it.

**Open.** Another model's script writes 7 MB a second to such a group, also with heaps of 160 MiB. On a busy machine it failed in both runs with these fixes, once before the kill.
In the other, two members ran out of memory while they built proofs, with 20 versions of 7 MB. Dropping versions at half the size also failed, and was undone.
Proofs, their recent states and uncertified versions are not counted against the state memory.
