# Slow disks prevented every election

**Found by** a model, testing real processes. With syncs of 600 ms, a domain of three standbys never got a validator.

**Cause.** An election takes two syncs in sequence, and ended after 1 s. That limit was also what made a restarted standby's forgotten promise harmless, so it could not simply grow.

**Fix.** The two purposes are separate. A promise repeats the election's age from the latest `Prepare`, and expires 1 s after that. The candidate then asks again, which needs no sync.
The election's timeout doubles with each failure, and each `Prepare` [during a sync](failing-candidate.md) defers the follower's own election.

**Cost.** Two fields, which 0.2.0 ignores; its promises count only in an election's first second. A candidate whose disk hangs delays the others for its timeout, at most 16 s.

**Syncs of 4 s** still failed, because the validator resigned when a proposal was not chosen within 3 s. It now also waits for as long as its own last sync took, and [later](queued-sync-resignation.md) for two.
`standbysWithSyncsOfFourSecondsElectAValidator` was an expected failure. Syncs above 4 s were not tested; an election must fit two into 16 s.

**Tests.** `PartialFailureTest.standbysWithSlowDisksElectAValidator` failed without the fix. The finder's reproduction script passes at 047a94e0, with 63 commits in 40 s.
