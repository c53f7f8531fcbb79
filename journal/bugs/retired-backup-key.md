# A retired backup key read all data from a restarted host

**Found by** a model, on real processes. After a rotation with no overlap, the holder of the previous key asked a host that had restarted without its standbys, with a deadline in the past, and got the object's state.

**Cause.** The overlap was compared with the caller's deadline, and that with a log time of 0.

**Fix.** Without a feed, only the current key counts. With one, the overlap must also last by the host's wall clock, because log time stands still in an outage.

**Test.** `BackupWithoutValidatorTest.thePreviousKeyOfARotationIsRefusedWithoutAFeed` failed without the fix. The finder's script passes.

**Cost.** During an overlap, a backup from hosts without standbys needs the new key.
