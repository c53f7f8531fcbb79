# A host with a new disk was ready before its learners were rebuilt

**Found by** a model, on real processes. It replaced four disks in turn, each after `/readyz` of the previous host. With one member and three learners, the complete copies fell to 3, 2, 1 and 0.

**Cause.** `RebuildMonitor` waited only while a view lacked a member. A learner is promoted in the commit that removes the member, so the view was full at once, and a lost learner never changed it.

**Fix.** After a start, the host also waits until each of its complete learners has caught up, and while an object that has no complete copy in its domain waits for a copy. `MissingCopies` decides the
latter, as it does for `drain`: the object is below its copy count, and has an incomplete learner or a host with room for one. The host itself counts as such a host during its purgatory.

**What failed first.**

- Ending the wait with the domain's own copy left 3 of 4 copies for a moment: the rebuilt copy displaces a member by rank, which then returns as a learner. The wait now includes that, for at most one
  suspicion timeout, because a hostile domain need never return.
- The finder's script then still saw 3 of 4 once, because `cordon status` reads the last commit certificate. The wait now ends one checkpoint interval later. Certifying each completed learner at once
  was not built: a background fill would cause a snapshot every five commits.
- Waiting at the first start too kept a host unready for as long as its initial learner was incomplete (`LearnerPlacementTest`). A host that has never run has lost nothing, so it is exempt.

**Cost.** A host that was convicted while it was down is unready until its copies exist elsewhere. In a cluster with a copy in every domain and one host in each, that includes its purgatory. A start at
which a copy was missing takes one checkpoint interval longer.

**Test.** `LearnerReadinessTest` failed in all three cases without the fix.
