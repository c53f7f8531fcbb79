# A clock that was slightly ahead failed requests under a short lifetime

**Found by** a model, testing. With `max_request_lifetime_ms` under 5 s and a client's clock up to 1 s ahead, requests got `DEADLINE_TOO_FAR`.

**Cause.** The estimate of log time keeps a wall clock that is within 1 s. Deadlines left a fifth of the lifetime for that error, which is less than 1 s for such lifetimes.

**Fix.** The longest time to a deadline is reduced by the estimate's lead over the reports' median, at most 1 s.
Subtracting the lead from every deadline was rejected: one hostile or stale report would then expire requests with short timeouts, also under the default lifetime.

**Test.** `LogTimeEstimatorTest.aToleratedLeadOfTheWallClockDoesNotExtendDeadlines` was an expected failure. Its cluster now has the lifetime that its comment named, and it also runs with one report.

**Cost.** While a hostile domain's report is the only one, it can shorten the longest timeouts by 1 s.
