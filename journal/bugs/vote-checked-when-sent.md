# The simulator checked a vote's height when it was sent

**Found by** a model, with seed 1943 of 0.4.0, as a false `CAUGHT_UP_BEFORE_VOTE`.

**Cause.** `SubmissionBuffer` holds votes for up to a round. A copy that was reopened meanwhile had a lower height when `VoteChecker` read it.

**Fix.** `Node` shows each submission to a listener before it is buffered, and the checker reads the height there. The bound is unchanged. The check now also covers votes that are never sent, and a vote that bypasses the listener is still checked when it is sent.

**Test.** `VoteCheckerTest` replaces the seed, whose schedule changed with every change of the code. `PlantedBugTest.detectsAVoteBeforeCatchUp` is unchanged.
