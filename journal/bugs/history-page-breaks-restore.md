# One long claim history made backups unusable

**Found** by a model that retested the migration of expiries. With 130 claims on one prescription, `backup` exited 0, but `restore cluster` and `export`
failed with `truncated or oversized integer` in 2 of 2 runs. Release 0.2.0 passes, so no release had the bug.

**Cause.** The migration took every value of format version 1 for a claim or a prescription of 0.1.0. A history gets an index entry of that version at its 51st claim.
`describeValue` made the same assumption.

**Fix.** Both treat such a value as a prescription only if it decodes as one. Backups that failed are intact.

**Test.** `StateMigrationTest.theIndexOfAHistoryWithSeveralPagesIsUnchangedAndExportable` failed without the fix. The finder's reproduction script exits 0.

**Cost.** One caught exception for each index entry and pass; not measured.
