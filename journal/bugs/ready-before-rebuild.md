# An emptied host was ready before its copies were replaced

**Found by** a model, testing real processes. It emptied five disks in turn, and waited for `/readyz` after each. One object was lost.

**Cause.** Readiness looked only at the host's members, and an emptied host has none.

**Fix.** After a start with a new or lost store, `RebuildMonitor` keeps the host unready while some group is short of members and has none in the host's domain. The host cannot know what it held, and a
group has one member in a domain. It does not wait for a group without candidates once its own capacity is used. A durable marker carries the wait across a second restart.

Applying this to every host at all times was rejected: one dead domain would make nearly all hosts unready. The end of a drain does not wait for it, because a draining host gets no replica.

**Cost.** Such a host can be unready for its whole purgatory, and for as long as an object is lost. [A later fix](ready-with-old-disk.md) covers old disks, and removed the marker.

**Test.** `HostMaintenanceTest.anEmptiedHostIsNotReadyUntilItsCopiesAreReplacedEvenAfterASecondRestart` failed without the fix. The finder's script exits 0, with 40 of 40 writes readable.
