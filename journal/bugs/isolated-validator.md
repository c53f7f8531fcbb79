# A validator that reached only its own standbys kept its role

**Found by** a model, testing real processes. With f domains down, the log stalled for the whole partition.

**Cause.** A validator handed over only if some host was ahead of it, and in a stalled log none is.

**Fix.** Validators already send announcements to all standbys of a silent domain. A follower now says in its acknowledgement whether it hears Q - 1 of them. A stalled validator that
does not, but has such a follower, counts as lagging. Resigning on the validator's own view alone was rejected on paper: every outage would rotate the role and raise the backoff.

**Cost.** One field, which 0.2.0 ignores. The handover shares the backoff of slow validators.

**Tests.** `PartialFailureTest.validatorThatReachesOnlyItsOwnStandbysIsReplaced` failed without the fix. The finder's reproduction script passes at 047a94e0, with a successor after 3.1 s.
