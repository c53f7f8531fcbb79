# A faulted copy was reused, so its host never rejoined

**Found by** a model, testing real processes. One request exhausted one host's heap. After a restart, each candidate there reused the copy, which faulted on the same request.

**Cause.** A copy counted as stuck only if it lacked entries or batches.

**Fix.** It is also stuck if it cannot execute a height that a certified checkpoint covers. A missing jar or configuration replaces only a reused copy, because a new one could lack the same and
download without end. A call that has not returned counts after 60 s, since a shorter one may only be on an overloaded host. The old copy is retired, not deleted.

**Cost.** A transfer for each fault that occurs on one host only.

**Test.** `RetirementTest.aCandidateReplacesACopyThatFaultsBelowTheCertifiedCheckpoint` failed without the fix. The finder's script passes at d57ed741.

The step limit now rejects the script's allocating request, so it ends before its check. With list copies as the allocation, it passes at b10e4048.
