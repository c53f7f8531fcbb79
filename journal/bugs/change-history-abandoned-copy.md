# A restart abandoned the copy of the change history

**Found** by a model, on real processes. Four disks were replaced in turn by the manual's rule, three hosts were restarted while they copied, and the feed then had 0 of 200 changes. `cordon_change_incomplete_objects` was 0 throughout.

**Cause.** A walk of the chain began at one event, the loading of a base state, and was dropped when the host lost its place. A reused copy loads no state, so nothing began another. A failed read of the head, and an older copy that loaded later, had the same effect.

**Fix.** Each tick gives every present member and candidate a walk from the head in its present state. The status and the metric derive from the copies too, so a copy without a finished walk counts as incomplete.

**Test.** `ChangeFeedTest.aCopyThatIsRetiredWhileItCopiesTheHistoryContinuesWhenItIsReused`.

**Cost.** A timer of 200 ms. A reused copy checks its chain again.
