# A copy that could not execute kept every batch in the heap

**Found by** a model, testing real processes. A manager with a faulted copy ran out of a 256 MiB heap after about 16,000 requests of 15 KiB.

**Cause.** Only execution removed a batch from memory.

**Fix.** `BatchCache` holds at most 8 MiB for the whole host. Entries grew too, on a candidate that lacked the service's jar: such a copy is now replaced after a minute, if a certified checkpoint covers its next height.

**Cost.** A copy that is far behind reads its batches from the disk. A candidate without the jar can download its state once a minute.

**Tests.** `copyThatCannotExecuteKeepsABoundedPartOfItsBatchesInMemory` in `CompactionTest` failed without the limit, and `candidateWithoutTheServiceKeepsABoundedHistory` without the replacement.
The finder's script passes 26,874 requests at c63ebf42.
