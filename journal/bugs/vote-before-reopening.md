# A vote was submitted after its copy had been reopened

**Found by** a model, with seed 109,727 at 6282661c: `CAUGHT_UP_BEFORE_VOTE`, at executed height 61 of 110.

**Cause.** The member had restarted, replayed up to the head at 110, and cast its vote there. The same tick found that the replay
had dropped a listed state, and reopened the copy from its snapshot at 61. `Outbox` submitted the vote at the end of that
iteration, when the host's copy was loading again. The batch was durable, so no write was at risk.

**A wrong guess** was a vote on a witness's demand, which may lag. It does require the first catch-up.

**Fix.** A copy's votes are submitted before it is reopened. The checker is unchanged. Reading the height inside `Voter`
would have served too, but needs a listener in each class that votes.

**Test.** `RestartTest.aVoteIsSubmittedBeforeItsCopyIsReopened` fails without the fix.
