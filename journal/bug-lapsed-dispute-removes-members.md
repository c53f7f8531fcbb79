# A lapsed dispute removed every new member

A model found it while testing real processes. Once one member of a diverged object had been replaced, its view changed every 5 s, so the log refused
every change that `service recover` wrote.

**Cause.** The verdict of a lapsed dispute was applied again to each later report. A new member has a root of its own and no steps, since none were demanded any more, so it lost at once.

**Fix.** From protocol version 3, a new root that comes too late for steps starts the dispute's time again, unless a root is certified.
Applying the verdict only once was rejected: later liars could then keep their seats and prevent certification.

**Test.** Both cases of `DisputesTest.aLaterMemberWithAnotherRootLosesOnlyIfItReportsNoSteps` fail without the fix.

**Cost.** A liar that joins during an uncertified dispute keeps its seat for five suspicion timeouts, as the first liars did.
