# A standby took an evictable copy of evidence for a permanent one

**Found by** a model, by reading.

**Cause.** `EvidenceRepair` stopped fetching a digest that the relay had, but the relay evicts wrong roots after 256 others.

**Fix.** It copies the relay's bytes into its own table.

**Cost.** A corroborating standby stores that evidence twice.

**Test.** `CapturedGroupTest.everyCorrectStandbyStoresListedEvidenceOutsideTheRelay` fails without the fix. It checks the permanent copy, and causes no eviction.
