# A stall of the log erased a lie about the order

**Found by** a model, testing real processes: after a forged receipt and a stall of 35 s, nobody was excluded.

**Cause.** The finder took the forgery for a wrong result, but its seed selects a wrong order hash. That proof needs a certified head above the height, which a stalled log does not give. The dispute expired after 8 s, and the audit after 30 s.
The simulator showed a second cause. The genesis counts as a change of every boot id, so with 10 domains, the hostile ones could begin a timeline alone. With any stall, that renumbered the views.

**Fix.** A dispute's lifetime is in active time. Timelines are [no longer the sign](rollback-evidence.md) of a rollback. A separate change makes the client repeat its audit after a stall.

**Test.** `CapturedGroupTest.aWrongOrderIsProvenAfterALongStallOfTheLog` fails with the old sign. No test isolates the lifetime. The finder's script passed its one rerun.

**Cost.** A dispute stays in memory for the length of a stall. That was not measured.
