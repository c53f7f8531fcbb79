# A hostile proposer ignored the limit on stored results

A model found it in the [first fix](stored-results-exhaust-heap.md).

**Cause.** Only the proposer applied the limit, so one hostile member could fill the heap of the others.

**Fix.** From protocol version 3, a member that is short of memory does not vote for such batches. Witnesses would then complain, so it has an excuse: the 112 bytes
that each of its host's certified state roots hashes, which include the sizes. A witness accepts it if those states would fill three quarters of its own state memory, and the object's results
exceed their share. A member that cannot prove this yet still votes on demand.

| alternative | verdict |
|---|---|
| Refuse without an excuse | One hostile member could have all correct ones displaced |
| A fixed limit in execution | No value suits every heap and number of objects |
| Prove only the object's own results | Built first. Ordinary objects exceed their share, so hostile members could have stopped them without complaints. |

**Tests.** `StoredResultLimitTest.aHostileProposerCannotStoreResultsBeyondTheMemoryOfItsVoters` fails without the fix. It now activates version 3, and counts a missing reply as a missing receipt. Two further tests
cover a true and a feigned excuse. All have one object; nothing ran on real processes.

**Cost.** A refused batch stalls all its requests, and its proposer is not told. An attacker can still fill the memory up to the limit, which makes the object refuse requests until results expire.
A host with much less memory than most witnesses gets complaints for its refusals if they block the group.
