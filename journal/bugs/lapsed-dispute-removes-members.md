# A lapsed dispute removed every new member

A model found it while testing real processes. Once one member of a diverged object had been replaced, its view changed every 5 s, so the log refused
every change that `service recover` wrote.

**Cause.** The verdict of a lapsed dispute was applied again to each later report. A new member has a root of its own and no steps, since none were demanded any more, so it lost at once.

**Fix.** From protocol version 3, a new root that comes too late for steps starts the dispute's time again, unless a root is certified.
Applying the verdict only once was rejected: later liars could then keep their seats and prevent certification.

**Test.** Both cases of `DisputesTest.aLaterMemberWithAnotherRootLosesOnlyIfItReportsNoSteps` fail without the fix. The finder's reproduction script exits 0.

The fix broke two cases of `ServiceFaultTest`. A new member, which now stays, reported that it serves, so it is now `uncertified` once the first height after its join is overdue.
Using any disputed height for that was wrong: `DisputeTest` showed that members serve after a voiding.
The other case asserted that the group ends without members, which was this bug. It now asserts that no original member remains.

**Cost.** A liar that joins during an uncertified dispute keeps its seat for five suspicion timeouts, as the first liars did.
