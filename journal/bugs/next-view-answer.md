# A witness took a header of the next view for an invalid answer

**Found by** a model, reading. A witness whose feed lagged then ignored the member's later deliveries, so a member that was only slow got a full complaint.

**Cause.** A header of a view that the witness had not seen marked the probe like an invalid one.

**Fix.** Such a header still answers nothing, but does not mark the probe. A hostile member gains no more by it than by silence.

**Test.** `ProbeTest.aHeaderOfTheNextViewDoesNotTurnSlowComplaintsIntoFullOnes` fails without the fix.

**Limit.** The witness gets that header only when it repeats its demand, a second later. With that delay at all ten witnesses, three still made a full complaint about a slow member; before the fix, all did.

**Cost.** No format or protocol changes. Nothing was measured.
