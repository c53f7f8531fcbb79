# History was pruned above the last released header

**Found by** a model, by reading. It was reproduced in the replica core, not on real processes.

**Cause.** While a sync of the log store hangs, a copy executes and writes snapshots, but releases no header. After 15 s it pruned the height that it had to release next, and never signed again.

**Fix.** `Compactor` keeps the heights from the last released one on.

**Test.** `CompactionTest.memberSignsAgainAfterALogSyncThatOutlastsTheRetention` failed without the fix.

**Cost.** A copy keeps its history for as long as the sync hangs. The disk use was not measured.
