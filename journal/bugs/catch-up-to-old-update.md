# A restarted member caught up to an old update

**Found by** a model, with simulator seed 11544 at 31641453.

**How it showed.** After crashes, on a slow link, a restarted member's feed began with commit 163 and reached commit 268 in the same instant. The member then voted on demand at executed height 49, although height 55 had been ordered over 2 s before. `CAUGHT_UP_BEFORE_VOTE` reported it. The votes were for durable and authentic batches, and no result was wrong.

**Cause.** A copy fixes its catch-up height at the first update for which its order is complete, and did not ask whether that update was current. An ordinary vote also needs a small lag, but a vote on demand deliberately does not.

**Fix.** Active time advances faster than a host's monotonic clock only while its feed delivers old commits. If it has gained over 1 s since the catch-up height was taken, `ExecutionPipeline` takes that height again. A lag that a captured group causes does not move it.

**Test.** `ProbeTest.aRestartedMemberWhoseFirstUpdateIsOldDoesNotVoteOnDemand`. Seed 11544 passes.

**Cost.** Such a copy serves only once it has also executed the backlog of its feed.
