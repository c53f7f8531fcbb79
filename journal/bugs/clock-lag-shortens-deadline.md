# A clock that was slightly behind failed requests with short timeouts

A model found it while testing real processes. With a timeout of 0.5 s and a clock 0.55 to 1.05 s behind, requests were ordered
after their deadlines.

**Cause.** The estimate of log time keeps a wall clock that is within 1 s, and deadlines used it uncorrected.

**Fix.** A deadline adds the amount by which the reports' median exceeds the estimate, at most 1 s.

**Test.** Two cases of `SigningQueueTest.aWallClockThatIsBehindDoesNotShortenTheDeadline` failed before the fix. The finder's
reproduction script exits 0.

**Cost.** Until 2f + 1 domains have reported, a hostile one can extend deadlines by up to 1 s.
