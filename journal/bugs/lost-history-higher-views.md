# A lost history with higher views could exclude correct domains

**Found by** the model that [renumbered the views after a rollback](rollback-evidence.md), by reading. If the clocks are rolled back with the disks, a restart in the lost history can have a later log time than the new one.

**Cause.** The views of order evidence had a lower bound only.

**Fix.** They must also be at most the object's current view, so they are views that this history has had. A verifier leaves other evidence undecided. A member keeps such a header
for a dispute's lifetime, because it may lag, and a witness does not take it as an answer. From protocol version 3 the renumbering uses log time in microseconds, so histories that restart 1 ms apart are 1,000 views apart.

**Not built: a history id in each header.** Clients would have to check it against the certified view, so it would change receipts, views and every verifier. The view number is already signed and checked. The id would add only the case below.

**Limit.** Two histories still share a view if they restart in the same millisecond of log time, or once an object has had 1,000 views for each millisecond between the restarts.
That needs the disks and clocks of more than f domains to be rolled back, which is beyond the fault bound.

**Cost.** A header with a view that the object never had excludes nobody. No client accepts it either. View numbers take two more bytes, and stay below 2^53 until the year 2255.

**Tests,** which fail without the fix: `RestartEvidenceTest.aLostHistoryThatRestartedAtALaterLogTimeExcludesNobody`, `DisputeTest.aHeaderOfALaterViewIsProvenOnlyOnceTheObjectHasThatView`, `ProbeTest.aHeaderOfAViewThatTheObjectNeverHadIsNoAnswer` and `CorroborationTest.historiesThatRestartOneMillisecondApartDifferByAThousandViews`.
The first replaces the expected failure in `CorroborationTest`, which committed f + 1 corroborations that correct domains no longer submit. The log cannot make this check, because a corroboration names only its lowest view.
The simulator's `VALID_VIEW`, `RestartViewTest` and `FailoverClockTest` have the new unit.
