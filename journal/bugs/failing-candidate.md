# A failing candidate blocked its domain's elections

**Found by** a model, testing real processes after [the fix for slow disks](slow-disk-election.md). One of three standbys received with 1.1 s of latency, and the validator restarted.
The domain had no validator for 60 s, until the slow standby was killed. In one attempt with 0.2.0, the log resumed after 6.8 s.

**Cause.** Each promise had expired when it arrived, so the candidate kept asking. Every `Prepare` deferred the elections of the two healthy standbys.

**Fix.** A repeated `Prepare` defers an election only while the candidate or the receiver waits for a sync.

**Cost.** One field, which 0.2.0 ignores.

**Test.** `FailingCandidateTest` fails without the fix. The finder's reproduction script, a race, failed 2 of 6 attempts before the fix and none of 6 after it.
