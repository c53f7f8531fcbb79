# A damaged copy of the epochs kept a manager from starting

**Found by** a model, testing real processes. With 512 zero bytes in `epochs/epochs.json`, the manager exited with status 2, which the systemd unit does not restart. Deleting `data/` did not help.

**Cause.** The manager treated a file that it [writes itself](old-data-after-growth.md) as configuration.

**Fix.** It logs a warning, starts as if the file were lost, and writes it again.

**Test.** `ManagerTest.aManagerStartsWithADamagedCopyOfItsEpochs` fails without the fix. The finder's reproduction script exits 0.

**Cost.** A host with both that damage and old data is like one with a snapshot of its whole machine.
