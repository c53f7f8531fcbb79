# A clock correction during a long stall hid the downtime

**Found by** a model, testing real processes. Two of four hosts started with clocks that had stopped for 5 hours, and were corrected at once.
A third host ended the stall 15 minutes later, and the cluster approved a prescription that had expired 4 hours before.

**Cause.** A step counts for 15 minutes after a restart, but a host compared its clock only at a commit, and dated the step then.

**Fix.** A step counts if the previous comparison was in those 15 minutes.

**Test.** `ClockFaultTest.aCorrectionSoonAfterARestartCountsHoweverLongTheLogStalls` fails without the fix. The finder's reproduction script exits 0.

**Cost.** In a stall that began that soon after a restart, a later wrong step in more than f domains also makes log time unconfirmed.
