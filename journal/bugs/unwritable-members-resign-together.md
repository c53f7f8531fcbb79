# All members resigned together for disk space

**Found by** a model that read the code, and reproduced by another with scripted hosts. Five members had equal disks, on which their changed pages did not fit. After a minute all five resigned within 50 ms, and the group had no member.

**Cause.** Each resigns only if its group has a quorum without it, but all saw the same view and used the same surplus.

**Fix.** The members of a view take turns of 32 commits, and resign only in the first 8 of their own. The next one then sees that resignation. Turns count commits, so they are equal on all hosts, and stop while the log stalls.

**Test.** `DiskSpaceTest.membersWhoseChangesAllDoNotFitKeepTheirQuorum` failed without the fix.

**Cost.** With groups of 7, a member waits up to 216 commits longer.

**Limit.** Two resignations can still coincide if one takes over 24 commits. A resigned copy stays on disk, so no write is lost. `DiskSpaceTest.membersWhoseResignationsAreLateKeepTheirQuorum` shows that with a delay of 40 commits, and is an expected failure. Longer turns would only move the limit. Only a rule of the log can refuse the second resignation.

**A failed attempt,** by a model. Only the members with the lowest ids could resign, as many as the view has above its quorum. That needs no timing, and both tests of the quorum passed. But any other member then stays unwritable indefinitely, and `aMemberWhoseChangesDoNotFitBesideItsSnapshotIsRebuilt` failed. Such a member cannot tell a healthy peer from one whose resignation is in transit, so any timeout for it restores the limit.
