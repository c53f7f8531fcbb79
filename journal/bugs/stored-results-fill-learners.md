# Stored results filled the disks, because their limit counted only members

**Found by** a model, on real processes. With four members and three learners, about 15,000 reads with idempotency keys filled seven disks of 100 MiB, and the log stalled.

**Cause.** `StoredResultLimit` summed the states of a host's members, and compared that with the whole disk. Learners store the same results. With 7 members among 20 copies, no threshold was reachable.

**Fix.** The used space, a client's share and the proof for witnesses count every member and learner, complete or not. `DiskSpaceProofValidator` already accepted every object that is placed on the host.
Retired copies stay uncounted here: a witness cannot verify them, so a member that refused votes for them would get complaints.

**Cost.** Requests with a retention are refused at the documented thresholds, which is earlier than before. A proof has one entry for each copy.

**Test.** `StoredResultLimitTest.theStateOfALearnerCountsTowardTheDiskSpace` failed without the fix.
