# Checks that were loosened before 0.3.0

Some checks were eased or rerun after they failed, and some changes had no review. A model that wrote none of them decided each: the strict
check returns unless it was wrong. Its own changes have had no second review. [Changed tests](changed-tests.md) has the earlier verdicts.

## The simulator's checkers

With the strict checks, seeds 2420, 1748, 2779, 3498, 4888 and 5453 fail again on the parent of 528274a5. With the two changes below applied to 528274a5,
all six pass. On the code of 0.3.0, seeds 1 to 400 and 2301 to 2600 passed with them.

| loosened check | verdict |
|---|---|
| `DURABLE_BEFORE_VOTE` exempted a replica that had left its group | **Restored,** and [the host fixed](bugs/vote-after-deletion.md) |
| `RecoveryChecker` required nothing of a member without a quorum, and accepted "is uncertified" | The strict check was wrong: such a group certifies no checkpoint, and must refuse requests. **Narrowed.** The member must be serving or uncertified, so it has caught up, and an unready host must name an object without a quorum. |

## Attacks

| loosened check | verdict |
|---|---|
| Four hostile members of seven could fail requests for 15 s, where they had failed none | **Restored** in `BlockingMembersTest`. `stall` passes. `withhold-replies` failed 16, 5 and 10 requests in three seeds, all sent in the first 0.9 s: a **known issue**. Three `silent` members likewise failed 4 to 6. |
| The same 15 s in `AVAILABLE_UNDER_ATTACK`, `bin/attack-matrix` and `pauses-under-attack` | Kept while that issue is open. Otherwise every such run would fail, and hide later failures. The first two allow no failure with at most n - q hostile members. The matrix was not run. |
| `feign-gap` could violate that invariant, and fail up to half of the requests | **Restored,** and it passes with two members of five. With three and four of seven, two of six seeds failed requests that were sent after 27 s: a **known issue**. |
| `delay-answers` passed for 22 s through a free hedge, and failed in 130 s | Accepted now. In two runs of 130 s, one of 8,263 requests failed, in the first 2 s. `AvailabilityUnderAttackTest` has a longer and stricter case than `AttackTest`. |
| Four costly behaviors were left out of `AttackTest` | **Restored** in `BlockingMembersTest`, with two members of five, in 9 s together. One run of each with three of seven failed no request either. |
| Those and `fill-probes` are left out of the drawn seeds | Kept for their heap. In their place, `attack --faults` passed with eight seeds of each. |
| Floods vote for real batches first, and so no longer withhold | **Restored** as `flood+withhold-replies` in `BlockingMembersTest`, which is the stronger attack: a median of 1.6 s, against 0.25 s with the old vote order. Neither failed a request in two seeds without CPU costs. Figures from before and after 51d702fc are not comparable. |
| `pauses-under-attack` had no condition on purgatory | **Added.** It held in all four runs. |

**`pauses-under-attack` failed its older conditions in all three runs,** on four cores that other work also used. They alternated with two runs of 0.2.0.

| build | failed from 15 s into the attack, of 5,138 | failed for overload | members removed on complaints |
|---|---|---|---|
| 0.3.0, the last at 96fd97c1 | 1,435; 32; 37 | 3; 1; 2 | 5; 12; 11 |
| 0.2.0 | 32; 0 | 1; 0 | 4; 2 |

A regression is not ruled out. In the last two runs of 0.3.0, the hostile domains kept displacing each other, and their purgatory was shorter or absent. Without
CPU costs, four simulated seeds of that attack failed no request on either build.

A fourth run, at cac66af9, failed no request from 15 s on. One failed for overload, so the scenario still failed.

## The audit's warning

`cordon audit` only warns if the log tried every spare domain within 20 s, there were at most f, and none became ready. The old verdict was wrong: P4 needs a
correct spare domain, and the history cannot show that one was. Tests know it. The testkit still counts the finding as a violation, but `OperationsIT` and
`LocalClusterIT` checked only the exit code. **They reject the warning again.**

## Rules without a test

Each rule of 92e2b5cb, 8b634715 and 030e82a7 was removed in turn, and the related test classes were run. They noticed only the first. The new tests fail without their rules.

| rule | test |
|---|---|
| Two transfers a host | `MassReplacementTest.noHostReceivesMore…` |
| The oldest vacancy comes first | `VacancyScheduleTest`, new |
| The limit on an attempt's width, which [was too low](bugs/narrow-attempts.md) | `VacancyScheduleTest`, new |
| A candidate for each vacancy downloads before any alternative | `HostResourceTest.theCandidateForASecondVacancy…`, new |
| Only its own object's receipts overtake a request | `SlowObjectRetryTest`, new |
| A missed attempt counts as a lost member | None. Among ordinary vacancies it only breaks ties of age. |

## Other changes

These were decided by reading, unless a run is named. Where an earlier review exists, its description of the change was used.

| change | verdict |
|---|---|
| `no-spare` became `early-release` and `no-quorum` | The old one was wrong: its groups now regain their quorum, and the same faults must end in service. `FailureCaseTest` and `RequestTest` cover a short view that is not empty. |
| Test edits in 8d678f4..8c0c9d1 and 70579ee..6e3709cb, which no review had covered | As strict or stricter, apart from the checkers above. `RoundIntervalTest` has the exact value of a new rule. |
| The service, gateway, backup and block-limit tests of 0.2.0, read as diffs for the first time | As strict, except that a prescription may take 300 bytes, not 200, with revision 1 of the service. `BlockLimitsTest` moved. |
| `FullBlockAttackTest` has 10 domains, not 40 | Kept for its time. One run of its withholding case with 40 failed no request. |
| `MassReplacementTest` has one seed | Kept. Seeds 2, 3 and 4 passed too. |
| The outage check counts correct hosts; the simulated operators confirm the time; `ClockFaultTest` expects a refusal | The old checks were wrong. They relied on hostile hosts, or on a time that no host can verify. |
| `check_shedding` in a burst's first second | The old check was wrong: it required less than the latency before the burst. |
| The limits of `FailoverTest`, `SuspicionTest`, `AdmissionWindowTest`, `HostSelectionTest`, `HostTransportTest`, `RoundIntervalTest`, `RestartTest`, `ReplacementTest` and `ProbeTest`; removal in place of purgatory | Kept. Each follows a rule that was changed on purpose, so the old value would test another design. The product is slower or more lenient in these respects than it once was. |
| Deleted cases of `DisplacementTest`, `SlowLogTest`, `LatenessTest`, `HostileAnswersTest` and `ObligationsTest` | Their mechanisms are gone. `SlowHostsTest` and `CorrectHostSanctionTest` test the outcomes under overload, some as known issues. |
| `ServiceFaultTest` trusts the members of a nondeterministic service; the `domain` fuzz target accepts a history conflict | Kept. Both are limited to a service or domain that is faulty by construction. |
| The history checker's search strategies; the outside audit's rule for views | Sound: a proof is still a complete execution, and undecided runs fail. The old rule for views was wrong for duplicates. |
| The gateway benchmark's order and warm-up | The method is fairer, and [the manual](../docs/gateway.md) gives both ratios. It shows no gain over the earlier figures. |
| Scenarios and the matrix, repeated on idler or more machines; `overload` with other JVM options | A pass shows only the easier setting. The failures stay among the known issues. |
| A third object for `withhold-replies`; `withhold-data` by domain; `ProbeTest.aHeaderOfAViewBeforeARestart…` | As strict or stricter |
| `ScenarioIT.aPartitionedDomainIsReplaced` is skipped without network namespaces | Kept: a build cannot grant them. Check the skipped count of a release's run. |
