# Validators with slow disks kept resigning

**Found by** a model, testing real processes. With syncs of 4 s, each validator resigned about 35 s after its election, and the next election took 25 to 41 s.

**Cause,** by reading. The validator waited for 3 s and [one sync](slow-disk-election.md). A sync that is queued behind another takes as long as two.

**Fix.** It waits for two.

**Test.** `PartialFailureTest.aValidatorWithSlowDisksAwaitsASyncThatIsQueuedBehindAnother` fails without the fix. In one run each of the finder's script, commits in 190 s rose from 27 to 42, and no elected validator resigned.

**Cost.** After a slow sync, a blocked validator resigns later. The first slow sync still causes one election.
