# A claim id hid a prescription from exports

**Found by** a model that tested the real programs. With a crafted id as the 50th claim, `export` printed a prescription as raw entries, and `index --backup` omitted it.

**Cause.** The index entry of a history page ends with a claim id and has the format version of revision 0. `ExpiryMigration` decoded it as a prescription and raised its expiry, so it no longer matched its record.

**Fix.** `StateMigration` identifies index entries by their keys, which it derives from the prescriptions, and gives each its prescription's expiry. That also repairs states that an earlier restore changed. Treating every value that decodes as a claim key as an index entry was rejected: a real prescription of revision 0 can decode so.

**Test.** `StateMigrationTest.aClaimIdThatReadsAsAPrescriptionChangesNoExpiry`.

**Cost.** One more pass over each state in an export, a restore or a load of the index.
