# An impossible group size for part of a shard was accepted

**Found by** a model, with simulator seeds 100,053 and 100,190 (`SPLITS_FINISH`). After an exclusion had left three domains, the log accepted a size of four for one object of a shard of four, and later gave that object three.

**Cause.** Each size of a shard was validated only if the change named the first object that has it.

**Fix.** A named object stands for its size.

**Test.** `SplitTest.aSizeAboveTheNumberOfDomainsIsRefusedAlthoughTheShardHasIt`.
