# A group without members settled its checkpoint, and lost a write

**Found** by a model that tested real processes. One member of four crashed, a write got a receipt, and the other three lost their disks. The survivor returned two minutes later,
and could not be brought up to date, although endorsers had stored the batch.

**Cause.** "Every member has reported it" holds for no members. Once the checkpoint was no longer unconfirmed, it settled, and the endorsers deleted their batches.

**Fix.** Where q is at most f, a checkpoint neither settles nor stops being unconfirmed until q current members have reported it. Candidates thus start from the survivor's state.

**Test.** `UnconfirmedCheckpointTest.aRootIsNotFinalUntilAQuorumOfCurrentMembersHasIt` failed without the fix. The finder's reproduction script exits 0; on a saturated machine, the write read back after 61 s.

**Cost.** Endorsers keep a stopped object's unsettled batches until it is rebuilt or restored.
