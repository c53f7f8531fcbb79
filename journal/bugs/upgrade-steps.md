# The upgrade from 0.1.0 did not start with a configured data directory

**Found** by a model that followed the steps with the real 0.1.0 build. With `data_directory` set, the hosts reported lost state.

**Cause.** Only the new `data/` has the marker of a first start, and the steps left it unused.

**Fix.** Step 4 moves that directory to the configured path.

**Test.** The mistake was in the text, so no unit test shows it, and the finder's reproduction script, which has the old steps, cannot pass.
A copy with the new step exits 0.

**A precaution.** By reading, the `backup` of 0.1.0 compares log time with the wall clock, so a clock that is behind could miss the last writes.
None of the finder's 35 trials did. Step 1 now waits until those writes are in a certified state.

**Cost.** One more move on such hosts, and at least a minute more of outage for the wait in step 1.
