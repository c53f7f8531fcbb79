# A candidate asks to join just before it replays again

**Found by** a model, with seeds 12412 and 18372 at 061ed997, as `CAUGHT_UP_BEFORE_JOIN`. Seed 16228 showed the same symptom.

**How it showed.** A restarted candidate asked to join at height 41, and had executed 3 when the request left its host. In the other seed the heights were 148 and 86.

**Cause.** A replay that precedes the feed keeps six states. If it has dropped a listed one, the copy is [reopened](replay-state-versions.md) at its next tick and replays from its snapshot. `JoinRequester` ignores that. In both seeds, a scratch build that printed each reopening showed `hasDroppedListedState`, the claimed height as executed, and the join still in the outbox. The second replay dates from ceeebdbb, which 0.4.0 contains. The checker read the right copy.

**Effect.** The claimed height was executed and the copy keeps its batches, as after a crash that follows a join. But the log can count a learner as complete, or promote it, while it replays.

**Fix.** `JoinRequester.requestJoin` returns early if `checkpoints.hasDroppedListedState()`. With that line, both seeds pass at 061ed997. The other reasons of `Replica.needsReplay` were not examined.

**Rejected.** Checking joins in `Node`'s submission listener, [like votes](vote-checked-when-sent.md): the copy is reopened before the outbox calls it.

**Test.** `RestartTest.aCandidateAsksToJoinOnlyAfterItsSecondReplay` failed without the fix.
