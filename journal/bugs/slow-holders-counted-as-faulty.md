# Partly open: waits for the change history ignored slow correct holders

**Found by** a model, reading, and reproduced in a unit test. A saturated host copies about 128 blocks/s. Holders of f domains that reduced three missing days by 1.5 s a second were ignored after 150 s, and the wait passed with fewer than f + 2 complete histories.

**Cause.** `ChangeHistoryWait` required the rate that finishes within a day. That did not limit a hostile holder, which can report any rate.

**Fix.** A holder counts as faulty only if its report has not changed for a minute.

**Test.** `ChangeHistoryCheckTest.fDomainsThatCopySlowlyAreAwaitedUntilTheirProgressEnds` fails without the fix.

**Cost.** The missing interval also shrinks as blocks expire, so a correct holder that is stuck can be awaited for up to a day.

**Still open.** After a day, a wait ignores the holders of f domains that are still copying. Their reports equal those of hostile holders, which could otherwise block every drain and removal.
 `correctHoldersThatNeedMoreThanADayAreAwaited` and `hostileHoldersThatFeignProgressAreIgnoredWithinAnHour` are the expected failures. They have the same reports, so no rule on reports passes both. A proof of progress would not help: a hostile holder can really copy slowly.
