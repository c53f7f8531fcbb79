# A candidate that faulted after each transfer blocked its domain

**Found by** a model, testing real processes. The load's requests faulted on one host with a small heap. After 70 s and 45 transfers it still had the vacancy's candidate, beside two healthy hosts.

**Cause.** A [faulted copy](faulted-copy-reused.md) is replaced after 1.5 s, but [progress reports](stalled-candidate.md) ended only when one copy had been blocked for 2 s.

**Fix.** Once a copy that was created for a candidate is replaced because it is stuck, that replica id reports no more progress. It can still join.
A shorter threshold would not suffice, because each new download also counts as progress.

**Cost.** After a single fault, a second transfer that takes over 10 s moves to another host of the domain.

**Test.** `CopyReplacementTest.aCandidateThatFaultsAfterEachTransferReportsNoProgress` failed without the fix. The finder's script passes, with a replacement 12 s after the conviction.
