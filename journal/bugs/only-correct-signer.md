# One lost disk lost a write with a receipt

**Found** by a model in the simulator. With f hostile signers among f + 1, only one correct host held a write. It lost its disk, and the object stopped.

**Cause.** f + 1 signers ensure one correct holder, and a lost disk needs two.

**Fix.** Where q is at most f, receipts and checkpoints need f + 2 domains. Checkpoints need them too: an endorser starts from the last certified root, so the unsettled batches
before it can be held by that checkpoint's endorsers alone. Records still keep f + 1 domains, which prove the result, so their format is unchanged.

**Test.** `HostileQuorumTest.writesReadBackAfterACorrectSignerLosesItsDiskWhereEndorsementsAreRequired` has 16 domains. Without the fix, 13 writes did not read back.

**Cost.** One more endorser executes each height: nine instead of eight, with 40 domains and groups of 7. All n members now suffice only if n is at least f + 2, so
groups of 7 always need endorsers from 19 domains on, not from 22.

**q = f + 1.** Until 0.4.0, such groups were meant to answer with q members, and without outsiders. If the other n - q are down, only those q have the batch when the receipt
leaves, and f of them can be hostile. So every fix waits for a further host, and none leaves that path as it is.

The case has f + 1 faults, since a lost disk is none of a crash, pause, restart or partition. No protocol survives it if q signatures make a receipt: the f hostile signers discard the write, and the lost disk was its only other copy.

**An attempt,** at 460eb209, changed one line: `Endorsements.isRequired` also held for q = f + 1 where f is at least 3, which leaves clusters of up to 9 domains as they are.

| simulator | unchanged | attempt |
|---|---|---|
| `writesReadBackAfterTheOnlyCorrectSignerLosesItsDisk` | Fails | Passes |
| `BlockingMembersTest.feignedGapsInGroupsOfSevenFailNoRequestAfterFifteenSeconds`, 12 seeds with 13 domains | Passes | Seed 2 fails a request 26.6 s into the attack; the limit is 15 s |
| Failed requests in those seeds | 50 | 48 |
| Their median latencies, ms | 165 to 194 | 165 to 198 |

The rest of that class, `AttackTest` and `EndorsementTest` passed. The attempt was not kept. It breaks a limit within the fault bound, for a cause that was not found, to survive a case beyond it.
It would also show requests to further domains in clusters of 10 to 15 domains, and leave the case open in smaller ones. It was not run on real processes.

**Closed by the learners.** Every group now needs f + 2 domains, and a checkpoint settles only with f + 2 complete copies. Both tests of the table pass, the first with and without learners.
Why seed 2 failed in the attempt was not found; that seed now has learners.
