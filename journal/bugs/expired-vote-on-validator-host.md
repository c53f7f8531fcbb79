# A validator's host submitted an expired storage vote

**Found by** a model, as a report of `VoteChecker` in a [saturated simulation](endorsements-saturate-hosts.md): a storage vote left a host that had already deleted the expired batch.

**Cause.** The checker is right. `SubmissionBuffer` drops expired votes and those of former members, but the validator's own host bypassed it. The log counts no such vote, so nothing could be lost.

**Fix.** Both paths use one filter. **Cost.** The validator's host copies each of its submissions once.

**Test.** `FeedTest.neitherTheValidatorsHostNorAnotherSubmitsAnExpiredVote` failed without the fix. The cause was found by reading: the original run's exact options were not recorded,
and one similar run before the fix did not repeat the report. That run had 16 domains, `--hostile-members 1,2,3 --copies 8 --cpu-slowdown 5`, and ended with `REPLACEMENT_DEADLINE` on saturated hosts.
