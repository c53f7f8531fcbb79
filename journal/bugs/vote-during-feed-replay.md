# A replica cast a vote while its host replayed old commits

**Found by** a model, with simulator seed 3942 at 1538a836.

**How it showed.** All hosts of a domain returned with old disks. A learner, which the log had since promoted and removed, cast a vote at height 17 of 125. `CAUGHT_UP_BEFORE_VOTE` reported it.

**Cause.** A copy has caught up when it has executed the head of its host's feed. During a cold start that feed replays stored commits, so its head was that of the old disk. `Voter` did not ask whether the feed was confirmed. `FeedSubscriber` drops every payload of an unconfirmed feed, so this vote never left the host. One that was cast just before the confirmation, and flushed after it, would have.

**Fix.** `Voter` casts no vote, demanded or not, until the feed is confirmed. The confirmation repeats the withheld votes, as it repeated the dropped ones. The checker is unchanged.

**Test.** `VotingTest.memberVotesOnlyAfterItsFeedIsConfirmed`, which counted a vote before the fix. Seed 3942 passes.

**Cost.** None.
