# The upgrade from 0.1.0 deleted valid prescriptions

**Found** by a model, testing with the real 0.1.0 build. With a retention of 1 year at registration, 10 at the backup and 7 afterwards,
all 20 valid prescriptions were `NOT_FOUND`, and a reversed claim was approved.

**Cause.** Revision 0 added the retention of each write to the entry's expiry. The restore subtracted the retention of the backup.

**Fix.** `ExpiryMigration` reads a prescription's expiry from its value. A claim names no prescription, so it gets the latest expiry of
the object's prescriptions that have such claims. Entries that 0.1.0 had deleted but not purged stay deleted. Restores, exports and
imports also raise the times that an upgrade with 0.2.0 set too low. A running cluster keeps those until it is restored.

**Rejected without a trial.** Leaving claims unchanged keeps them for a second retention, and cannot repair what 0.2.0 wrote.

**Test.** `StateMigrationTest`: all 5 cases fail with the subtraction. The finder's reproduction script exits 0.

**Cost.** A 0.1.0 claim, which holds two integers and no id, can outlast its prescription. A restore reads each object's values twice more; not measured.
