# A burst of large reads stopped an endorsed object

**Found** by a model, testing real processes. One client sent 1,500 `history` reads a second for 30 s to a group of 2 in 7 domains. After about 10 s no client got a receipt,
until at least 15 s after the burst. Another model repeated that in two of two runs at d76b1bfb.

**Cause.** Admission measured only the members' own lag. Endorsers were slower, so their backlog grew without a limit. They must execute every height, so all their work went to requests that had timed out.

**Fix.** A proposer counts the state that its unendorsed batches have accessed, and their age. The limits are existing ones: an endorser's 4 MiB of waiting proofs, and the admission delay of 600 ms.
Age alone would also refuse the few requests of an idle object on a saturated machine, which shortens nothing.

**Test.** `EndorsementBacklogTest.aLargeBacklogGetsRequestsRefusedUntilItIsEndorsed` fails without the fix. With the finder's script on four cores (one run), the reader got 19,481 receipts instead of
1,618 to 2,464, and the other client all 225 instead of 13 to 39.

At 4,000 reads a second the other client failed 52 of 150 requests during the burst, and none afterwards. Without endorsers, in 6 domains, it failed 98.

**Cost.** A busy object refuses requests while its endorsers are over 600 ms behind.
