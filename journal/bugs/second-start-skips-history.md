# A second start made readiness skip the change history

**Found by** a model that replaced four disks by the runbook, and restarted each manager once more during the copying. `/readyz` answered 200 while every holder was copying, and the feed then had 0 of 20,000 changes.

**Cause.** Only the start that found the disk lost waited for objects that other hosts hold. The next start saw an existing disk.

**Fix.** Every start but a host's first waits for all objects, as the wait for lost copies does. That includes a start with an old disk.

**Test.** `ChangeFeedTest.aSecondStartAfterEachDiskReplacementLosesNoBlock` fails without the fix.

**Cost.** A restart asks each holder once if all histories are complete, with at most 32 requests open. For 400 hosts that is 13 checks of 200 ms, by computation. A restart of all 400 opens up to 160,000 connections, which is not measured. A restart also waits while any object's history is not stored.
