# Waits for the change history ignored slow correct holders

**Found by** a model, reading, and reproduced in a unit test. A saturated host copies about 128 blocks/s. Holders of f domains that reduced three missing days by 1.5 s a second were ignored after 150 s, and the wait passed with fewer than f + 2 complete histories.

**Cause.** `ChangeHistoryWait` required the rate that finishes within a day. That did not limit a hostile holder, which can report any rate.

**Fix.** A holder counts as faulty only if its report has not changed for a minute.

**Test.** `ChangeHistoryCheckTest.fDomainsThatCopySlowlyAreAwaitedUntilTheirProgressEnds` fails without the fix.

**Cost.** The missing interval also shrinks as blocks expire, so a correct holder that is stuck can be awaited for up to a day.

## Timeouts still ended a wait

**Found by** a model, reading. After a day, or a minute without progress, a wait ignored the holders of f domains if any other holder had finished. That one can be hostile, and a correct holder pauses while its disk lacks space. A removal waits for five minutes, so it met only the shorter timeout.

**Fix.** A command ignores late holders only if f + 1 domains report the history complete, so that a correct one has it. Otherwise it fails, and names the holders and the override: `--allow-loss` with the objects for a removal, and `--ignore-host` for `wait` and `drain`. `drain` lacked that option. The commands also disregard reports of objects that do not exist.

**Test.** `correctHoldersThatNeedMoreThanADayAreAwaited` and `stalledHoldersAreAwaitedWhileOnlyFDomainsAreComplete` fail without the fix. `ChangeHistoryIT` uses `drain --ignore-host` on real processes.

**Cost.** While at most f domains are complete, a hostile holder blocks these commands until operators use the override. With a `copy_count` of at most f + 1, that is always so. `hostileHoldersThatFeignProgressAreIgnoredWithinAnHour` stays an expected failure: its reports equal those of slow correct holders.

**Unchanged.** `/readyz` has no override, so it keeps the timeouts. The runbook now uses `cordon wait` between two disks.
