# A host with an old disk was ready before its copies were replaced

**Found by** a model, while fixing [the same bug for empty disks](ready-before-rebuild.md). It was shown in the simulator.

**Cause.** Only a start with a new or lost store waited for the groups. A member with an old copy resigns, and its host then has no member that could keep it unready.
The same held for a host that had been down long enough to be convicted.

**Fix.** Every start waits, so the durable marker is gone. Waiting only for the objects on the disk was rejected on paper: an old disk has no record of later copies.

**Cost.** While a group cannot be filled, for example because its object is lost, every restarted host in a domain without a member of it is unready. It still serves its other objects.

**Tests.** `HostMaintenanceTest.aHostWithAnOldDiskIsNotReadyUntilItsCopiesAreRebuilt` failed without the fix. `OldDiskReadinessTest` checks every step from the restart to the replacement.
With the earlier rule put back, its case of a long outage fails. Its three cases with a restored disk pass either way.
The finder's reproduction script for empty disks still passes, with 40 of 40 writes readable.
