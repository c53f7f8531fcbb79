# The procedure for conflicting histories deleted objects

**Found** by a model that followed the runbook on 7 domains: 2 of 40 objects lost all their writes.

**Cause.** The procedure emptied the hosts of the discarded history, as if those of the chosen one had every object.

**Fix.** It now backs up both histories, checks that each object is in one backup, moves the data aside in place of deleting it, and
restores the objects without members from the other history.

**Test.** `ConflictProcedureTest` follows the steps in the simulator. One case fails without the restore of step 5, and the other if hosts supply only
checkpoints. The finder's reproduction script, which has the old steps, cannot pass.
A copy with the new steps restored 2 of 40 objects, and its final backup had all 48 expected writes.

**Limit.** Such an object has the discarded history's later writes. The rollback itself destroyed the chosen history's.

**Cost.** The procedure needs two backups and more steps, and keeps the old data on disk.
