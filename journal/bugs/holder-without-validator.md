# A holder without a validator supplied no rebuild

**Found by** a model, testing. Three of four members crashed, with the only standby of the fourth one's domain. The object stayed down until that standby returned.

**Cause.** A holder serves only candidates that its feed has shown, and it had no feed.

**Fix.** From protocol version 3, witnesses report the candidates of a group without a quorum to its former members. A holder with a stale feed serves a candidate that more than f domains report.
That alone failed in the simulator: the holder lacked the last two order entries, so no candidate could link the others to the head. Candidates now also ask their own validator for them.

**Test.** `RebuildTest.aHolderWhoseDomainHasNoValidatorRebuildsItsGroup`; `CandidateReportsTest` checks the threshold. The finder's reproduction script passes.

**Cost.** One message a second from each domain to each former member, while the group lacks a quorum. The holder counts domains by the last roster of its feed, which after a restart is that of the genesis file.
