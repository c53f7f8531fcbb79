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

**Heavier writes.** Another model's script writes 7 MB a second to such a group, also with heaps of 160 MiB. On a busy machine it failed in both runs with these fixes, once before the kill.
In the other, two members ran out of memory while they built proofs, with 20 versions of 7 MB. Dropping versions at half the size also failed, and was undone.

A third model's heap dumps had 60 to 95 MiB of versions, and 20 to 46 MiB of proofs and their states. Versions alone could fill the state memory, and nothing stopped uncertified ones.
Now proofs count, versions count twice, and a host beyond the limit refuses requests of an object with two uncertified checkpoints.
`StateVersionMemoryTest.uncertifiedVersionsStopAdmissionOnlyIfTheyExceedTheMemory` failed without that. On four cores the script failed two of two runs before, and passed three of three after,
with a receipt for every request. On two cores it passed once with each build, although most requests timed out.

**Open.** At 24 MB a second, members still ran out of heap before the kill, also with [the limit on the endorsers' backlog](endorsement-backlog.md). Four dumps had 33 to 53 MiB in outbound queues,
whose sizes do not depend on the heap. Admission cannot know how much state a request will access. `ProofMemoryTest.undeliveredProofsFitTheStateMemory` is expected to fail.

**An attempt, not kept.** A model's patched transport dropped large proofs for a domain with over 1 MiB queued. Ten managers on four shared cores were offered up to 24 MB a second, once with each build.
The members' largest sampled queue total fell from 47 to 18 MB, and a member exited only without the patch. Over 90% of the requests timed out with both.
That is no bound: each domain can still hold another proof of up to 13 MiB. A dropped proof is also sent again only once a second. On paper, one budget for the host lets a stalled endorser
fill it and stop every receipt, and evicting a partly written frame closes a connection that also carries state transfers.

**Resolution.** Each endorser now has a [window](../partial-copies.md#memory), and the test passes.
