# A test assumed that all learners resign within one checkpoint

**Found by** `bin/check` at 754282f6: `WhollyHostileGroupTest.writesReadBackAfterEveryLearnerResigns` missed one of five learners among the former members.

**Cause.** The test. A learner resigns at its first failed read, which depends on the schedule. One did so some seconds before the others, and those four then settled a later checkpoint with the members. The log rightly stopped listing the first.

**Fix.** The test checks the rule every 50 ms, where it checked the list once: a resigned learner is listed until a checkpoint above its last height settles. Every learner must still resign within the same 85 s, at least two must remain listed, and the read-back is unchanged. So are the seed, the load and the faults.
