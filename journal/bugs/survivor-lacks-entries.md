# A last copy that had missed many heights could not catch up

**Found** by a model that tested the [fix for settling](settled-without-members.md) on real processes. One member of four crashed, 49 to 100 heights got receipts, and the other three lost their disks.
The survivor was still `catching-up` when the runs ended, after 53 to 133 s, although endorsers stored every batch.

**Cause.** A restarted host's feed has only the uncertified entries and the last 16. A copy asked its validator for others only as a candidate, and only for a gap above the certified checkpoint.
Without the entries, it requested no batch. Runs that restarted all hosts often passed, probably because the restart ordered a further, uncertified entry.

**Fix.** While a group lacks a quorum, its members and candidates ask for any unsettled entry.

**Test.** `LaggingSurvivorTest` failed without the fix. The finder's reproduction script exits 0: the write read back after 5 s.

**Cost.** None known.
