# One faulty host blocked its domain's candidate

**Found by** two models, testing real processes. A host with a full disk, a stalled disk or no route to other domains kept its candidate without end, beside two healthy hosts.

**Cause.** The host sent heartbeats, so it counted as available, and its low load made it the preferred one. Nothing ever moved a candidate.

**Fix.** From protocol version 3, hosts report progress (`ProgressReporter`), and the log moves a vacancy's candidate after 10 s without it (`StalledCandidates`).
A report follows a sync of both stores, so no disk fault needs its own detection. 10 s leave time for a 10 s transfer within the promised 30 s, and pass a 2 s pause.

| option | why not |
|---|---|
| The host resigns on a write error | It misses the partition and the stalled disk |
| A timeout without reports | It cancels slow transfers. Before its simulated hosts sent reports, `MassReplacementTest` had incomplete groups at its end, after 34.9 s. |
| A new payload section, or a new field of `Join` | Either changes which blocks are valid beside 0.2.0 hosts. A report is a join with only its replica id. |
| 10 s without a vacancy too | By calculation, 13 stalling domains would cause about 70 moves a second. That timeout starts at 60 s and doubles. |

**Cost.** A rule of the log, and two syncs every 2 s on a host with an unfinished candidate. Each faulty host that is tried costs a group 10 s.
A host that executed too slowly ever to catch up still reported progress, until [a later fix](candidate-never-catches-up.md).

**Tests.** Four tests of `StalledCandidatesTest` and the three cases of `RebuildTest.aHostThatCannotBecomeReadyDoesNotBlockItsDomain` failed without the fix. The finders' scripts pass at
d57ed741, with recoveries of 11, 11, 14 and 12 s. The slow correct candidates of `LogDriver`, `MassReplacementTest` and `EligibilityTest` now send reports, as real hosts do; their assertions are unchanged.
