# Open bugs of commands and monitors

**Found by** models, on real processes of 0.4.0 and in a browser. No fix was attempted for 0.5.0, for lack of time.

| how it shows | cause | expected failure |
|---|---|---|
| A concurrent removal voids a signed change | The log records a refusal that is only temporary; the fix is a new rule of the log | `RemovalBudgetTest` |
| A clock that is 0.7 s ahead fails requests with a lifetime of 2 s | `computeDeadlineMs` corrects only a lag | `LogTimeEstimatorTest` |
