# A lasting vacancy blocked every split of a shard

**Found by** a model, with simulator seeds 100,050 and 100,053 (`SPLITS_FINISH`). Both had groups of four in four domains, one of which was excluded.

**Cause.** A split waited until its shard had no vacancy, and no domain could fill this one. Later changes of the group size wait behind the pending request, so operators could not remove the vacancy either. A hostile domain that resigns and never joins has the same effect wherever no correct domain is spare.

**Fix.** A vacancy no longer delays a split. Its safety rests on the quorum and the copies of the checkpoint, which are still required. The child starts with the same vacancy.

**Rejected.** Waiting only while a candidate exists: a hostile candidate can exist for ever.

**Test.** `SplitFaultTest.aShardSplitsAlthoughNoDomainCanFillItsVacancy`.
