# One failed write made a copy count as unwritable for good

**Found by** a model, which twice saw a copy resign at once on a disk that was full for 3 s, 75 s after an earlier full disk.

**Cause.** A copy counts as unwritable once its writes of a version have failed for 60 s, and only a successful write ends that. A write that had been forced, and was not due, was never repeated.

**Fix.** A failed write is due.

**Test.** `StateVersionsTest.aFailedWriteIsRepeatedAlthoughItWasOnlyForced` fails without the fix. The sighting had no script, so this cause is not confirmed on real processes.

**Cost.** A full disk gets that write twice a second, like a due one.
