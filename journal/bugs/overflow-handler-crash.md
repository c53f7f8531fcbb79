# One compromised host crashed a manager that was near its state capacity

**Found by** a model, on real processes. The host filled the batch queue with lookups of repeats, and then demanded votes. By reading, 7b035fc4 introduced it.

**Cause.** `Responder` iterated over its reservations and added a job for a vote. The full `ComputeQueue` dropped another job and ran its overflow handler at once, which removed a reservation.

**Fix.** An overflow handler runs in a later step of the event loop, for every queue.

**Test.** `ComputeQueueTest.anOverflowHandlerRunsAfterTheCallerOfAddJob` failed without the fix. The finder's script passed three times in three, with the new fields added to its reservations.

**What remains.** A host near its capacity looks up a proposal's repeats before it validates the proposal, and that worker time is not charged to the sender.
