# A confirmation in the future let clock steps move log time

**Found by** a model, on real processes. After a `confirm_time` three hours ahead, a step of the wall clocks by two hours moved log time for good, and a valid prescription expired.

**Cause.** `LogClock` followed the wall clock at every call until it reached the confirmed time.

**Fix.** A process uses a confirmation only until a commit is later than the time to which it first stepped. A restart before the confirmed time uses it again, since operators have vouched for that downtime.

**Test.** `FutureConfirmationTest` failed without it.

**Cost.** Clocks that are corrected only after the confirmation has taken effect need another one.
