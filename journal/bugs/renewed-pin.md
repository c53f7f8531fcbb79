# One hostile learner kept a checkpoint pinned for ever

**Found by** a model, on real processes. A learner sent two pin requests twice a second, for the latest checkpoint and then for an old one. No correct holder deleted any history, and their disks filled.

**Cause.** The limit of 120 s counted from the creation of a host's pin. Naming another height created a new pin, while the old state was still in memory. Two hosts could also have passed a pin to each other.

**Fix.** A new pin starts at the last time at which its checkpoint was requested while it was listed, or else at its first request (`CheckpointTracker.pinStartTimesMs`).

**Cost.** A correct download that starts on a checkpoint that is already unlisted gets only the remaining time, and then starts again from a listed one.

**Test.** `RenewedPinTest`, with one learner and with two in turn. Both failed without the fix.
