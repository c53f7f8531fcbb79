# A split in the commit of a renumbering gave the child an old view number

**Found by** a model, with simulator seeds 100,014, 100,112 and 100,180 (`VALID_VIEW`).

**Cause.** After a restart of more than f domains, every shard's next view is at least `restart_view`. The child took the parent's number plus one, before the parent's new view was published. So a view of this history counted as one that a rollback may have lost. It had no members, so no receipt or header named it.

**Fix.** The child's first view is also at least `restart_view`.

**Test.** `SplitTest.aChildNeverStartsWithAViewFromBeforeARestart`.
