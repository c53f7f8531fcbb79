# A starved compactor let a segment outgrow the reserve

**Found by** a model: `FullDiskTest` timed out in 5 of 482 runs on an overloaded machine.

**Cause.** Only the compactor's thread created segments and the reserve. While it did not run, the writer appended to one segment without a limit. When the disk was full,
compaction had to copy that segment's values into a reserve of two usual segments. A compactor that always had garbage also never created the reserve.

**Fix.** A writer that finds its segment full and without a successor creates the successor and the reserve itself, or waits for the compactor's lock. The compactor restores
a missing reserve before it compacts. If no file can be created, a segment still grows, and the reserve then grows with it.

**Rejected.** Reporting the store as not writable stops only new work. Making the writer wait for the compactor's thread can deadlock, because that waits for syncs.

**Test.** `FullDiskTest.storeCompactsItselfAfterTheDiskFilledWhileItsCompactorWasStalled` blocks the compactor in a read.

**Cost.** One group waits for the creation of a segment when the compactor is more than three quarters of a segment behind.
