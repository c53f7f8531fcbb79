# Members resigned together for memory, and ended their group's quorum

**Found by** a model, on real processes, from an earlier lead. Two objects of 45 MB had groups of 7. Two hosts had heaps of 128 MiB, so they were members of the first object and kept a retired copy
of the second on disk. A third host was killed, and the second object lost its quorum. In both runs the first one then fell to four members, and the two hosts swapped objects for 3 and 13 s.

**Cause.** A member resigns for a retired copy if its group has more than q members. Both hosts saw the same view, and used the same surplus.

**Fix.** After a view change of either group, a member waits 1 s of log time for each later member of its view, so it sees their resignations first.
In three runs the first object kept five members and failed no request, and the second regained its quorum within 3.1 s.

**Test.** `HostResourceTest.membersThatYieldToOnlySourcesKeepTheirGroupsQuorum` failed without the fix.

**Cost.** With groups of 7, a last copy that needs a member's memory waits up to 6 s longer, and each view change of either group restarts that wait.

**Limits.** Resignations can still coincide if one takes over 1 s to commit, or if hosts need the memory at the same instant without a view change. Only a rule of the log could exclude that.
A resigned copy stays on disk, so no write is lost.
