# Review of changed tests and of batch abandonment

This is a model review, by a reviewer that wrote none of the changes. The fixes and tests that it added have had no second review.

## Verdicts

| change | verdict |
|---|---|
| `HostileClientIT` accepted calls without a reply, and did not bound the recovery | **Weaker. Restored, and the system fixed.** |
| The fuzz target `domain` accepted any invariant stop of a compromised domain's host | **Too wide. Narrowed, and a crash fixed.** |
| `retiredCopiesAreBoundedInNumber` replaced | Accepted. The old test required deleting what can be the only correct copy. The new one asserts exact counts before and after the copies become expendable. Copies that follow the order or dispute a checkpoint are outside this bound. |
| `ObligationsTest.anInlineBatchExposes…` | Accepted. It asserts the exact causes, that all three silent members are gone in the same 4.5 s, and that the group is full. The behavior is more lenient: two of the three avoid purgatory. P4 does not require purgatory. |
| `ExclusionTest.aRefutedCheckpoint…` | Accepted. Only the setup changed, so that a member can still join from the wrong checkpoint. The assertions are the same, and the case that is now impossible has its own test. |
| `LostBatches` | **Could lose a write that a correct replica had signed. Fixed.** |

## Calls without a reply

A proposer sent nothing for a forwarded call in four cases: no receipt after 15 s, a batch that expired after the request's deadline,
a refusal after a requeue, and a closed copy. Each now gives the reply `outcome_unknown`. A refusal would be false, since the request
can still execute.

The run with 6,005 unanswered calls was **not reproduced**. The strict test passed three times on the unfixed code: unrestricted, on one
core, and on one core at the test's first commit. A probe showed no abandoned batch in the last two. So these cases remain the likely
cause, not a confirmed one. The other candidate is the transport, which drops replies to a client whose 36 MiB outbound queue is full.
That stays: closing the connection would discard the queued replies too.

`HostileClientIT` again requires a reply to every call. `OverloadTest` floods one host, and all four, with 10,000 requests/s each for 3 s
of virtual time. Every call has a reply 2 s after the flood, refusals take at most 600 ms, no refused request executes, another
client gets every receipt within 2 s, and the flooder's latency is then within one round of normal. Its log is scripted. Its first
workloads were below the simulated capacity and caused no refusal, so the load was raised; the bounds were not changed.

## The `domain` target

Trusting one's own domain justifies one stop: the state differs from the next epoch's certificate. Only that one is now counted.
307 cases then gave 13 failures of four kinds:

- A ballot near 2^63 overflowed in the next election and broke an invariant. The wide exception had hidden this. Such ballots are now ignored.
- Three were unchecked host and domain indexes in the event timeline, which was newer than the previous fuzz run.

After the fixes, 286 cases gave no failure and 3 accepted stops.

## Abandoned batches

| defect | fix | test |
|---|---|---|
| The q excluded domains could come from different views. Four liars of seven and one that joined later sufficed, so a group that was never captured could lose a write with a valid receipt. | Only members of the view that ordered the batch count. | `anExcludedDomainThatJoinedLater…` |
| Claims counted by domain. A new candidate on another host spoke for a former member that had signed the height and still held the batch. | Claims count by host. | `aClaimFromAnotherHost…` |
| The list of former members is bounded, so a signer could be forgotten. | No abandonment while that is possible. | None; found by reading |

Both tests fail on the earlier code. The price: a captured group whose correct former member does not return as a candidate waits for
the operators. `fork` on captured groups still passes in 9 of 9 runs, six of them with three hosts per domain.

By reading, abandonment cannot make correct replicas diverge: a copy that holds the batch treats the entry as a fork and resigns. It
cannot frame one either: evidence starts from a header of the same replica id, or from the disputed header's own previous root, and no id
signs on both sides of the abandoned height.

Still possible, only in a captured group: a correct host claims to lack the batch, and then receives and signs it before the last
claim arrives; or its new copy claims while its retired copy holds the batch. The rule also uses the current quorum, so it is weaker if
operators shrink the group in the meantime.

## Removing a signer of twin blocks

Corroborations named only the first signer, so they survived the removal of the second, and the record verifier then rejected the
exclusion. Accepting such records was rejected, because a retired key could then produce evidence against the remaining hosts.
A corroboration now names both signers, and counts only while both are active. The record format is unchanged.

## Second review: honest faults and the withheld chain

Another model, which wrote none of the changes, read the diffs behind "Tests that were wrong" in [honest-faults.md](honest-faults.md)
and that of `DagFloodTest`. It ran only `ObligationsTest`.

| change | verdict |
|---|---|
| `overload`: 4 managers, 50 ms rounds and 8 objects, instead of 7, 20 ms and 20 | **Weaker.** The conditions are the same, but the workload was eased after a failure. It shows shedding at about five times capacity. At about 80 times, nothing was certified, and that case was neither fixed nor run again. `starvation` covers only that nobody is convicted and that service returns. |
| `overload` and `starvation` use C1 only | Accepted as a setting for several JVMs on one core. They say nothing about the production JVM options. |
| `failover`: groups of 2, outside the domain that fails over | Accepted. With one of 4 domains down, a group of 4 needs every remaining member, so the old test measured a replacement. Faults and limit are the same. It has 4 domains, so it does not cover the longer election timeout above 13 domains. |
| `pauses` with 60 objects | Accepted. The original stays as `pauses-300-objects`, with the same conditions. |
| `all-disks` failed once, and passed later | **Not a wrong test: a rerun.** It is unchanged. A slow JVM start is plausible, since one took 15 s in the [promise check](promise-check.md), but was not shown for that run. |
| `ObligationsTest` has a 400 ms idle interval | Accepted. No assertion changed. With the old line, 12 of 13 cases pass; the other is the one with 400 ms commits, which `SlowLogTest` now covers as intended behavior. |
| `DagFloodTest.withheldChain…`: the chain goes to two validators and is confirmed | Accepted. The chain, the 5 s limit and the assertion are the same. One validator no longer references an unconfirmed chain, so the old setup would not reach the quota; a filter keeps the single source. `WithheldBacklogTest` covers a chain that is shown to one validator. |

## Flood limits

These follow from [limits that changed on purpose](flood.md).

| test | change |
|---|---|
| `ObligationsTest.aQuotaFullOfOwedItems…` | Replaced by `extensionsExcuseAVoter…`. **Weaker:** it no longer checks the end of the deferral, which grew from T to 16T and outlasts the obligation in that setup. |
| `HostileAnswersTest.aDomainHasAtMostFour…` | Two open claims with f = 6 |
| `WithheldBacklogTest` | Blocks have the largest valid size. All cases have 40 domains; the limit for 14 validators fell from 10 s to 100 ms, and a new worst case has 2 s. |
| `DagFloodTest`, `TwinQuotaTest`, `CommitTest` | They set `block_payload_bytes` to its maximum, to keep their large blocks. The withheld chain is awaited, since it is now referenced piece by piece. |
| `HostTransportTest`, `WireFormatTest` | The new rates; the correct sender and a 16 MiB frame are granted credit |

## Third review: the tests changed after 7925bde, and two earlier changes

A third model read the diff of every modified test. It wrote none of the changes, except those under "Not independently checked".
Edits that only follow a renamed method or a new field are not listed.

| change | verdict |
|---|---|
| `HostileMembersTest`: blocking members leave after 2 s, not 3 s (de774b4) | **The threshold test is as strict, but a guarantee was lost.** Its margins are the same, 300 ms below and 200 ms above. The old lower case also showed that a 2 s pause removes nobody, and the new one does not. `FailureCaseTest.pauseOfThreeMembersOfSeven…` now shows that on whole nodes. Within minutes it caught a change that displaced members after 750 ms, which was reverted to 2 s. The threshold test is now in `LatenessTest`. The exemption under overload had no test; it has one there too. |
| The simulator allows one record per object for its spare | **Too wide. Narrowed.** It accepted any first candidate, such as a needless move. The candidate must now be listed as a spare. A second candidate, a cancellation or a view change still fails a fault-free seed. |
| `WithheldBacklogTest`: 40 domains instead of 10; 500 ms instead of 100 ms; 2 s instead of 10 s | **One limit was looser. Restored** to 100 ms; the stalls are 34 and 40 ms. The attack is smaller, because larger blocks are now invalid. |
| `DagFloodTest.withheldChain…`: 5 s, and then 1 s more | **Looser. Restored** to 5 s in all. |
| `SlowLogTest.aLateFirstAnswer…`: displacement instead of purgatory | **Lost its check that nobody enters purgatory. Restored.** |
| `ObligationsTest`: a full quota deferred a voter's deadline by one timeout "and no longer" | **Weaker, because the rule is. Not restored.** A voter that keeps publishing a claimed batch is deferred for up to 64 s. An attempt to assert that bound failed: the member that lacks the batch is removed after about 12 s, the obligation ends, and the voter is never convicted. It needs every voter to withhold the batch. |
| `RoundIntervalTest`: f domains "cannot move the interval", now "can add at most a half"; 5 s instead of 3 s to speed up again | **Weaker, because the rule is.** The assertions are exact. One hostile domain can now lengthen every round by a half. |
| `ObligationsTest.anInlineBatchExposes…`, `HostileAnswersTest.aHostThatNeverVotes…`, `SlowLogTest.deadlinesRunSlower…` | Accepted. They assert exact causes and the same times, one of them a commit later. The rule is more lenient: these members are displaced, and avoid purgatory. |
| `ExclusionTest`: the liars of a wrong checkpoint are challenged by the test | Accepted. The log no longer demands verified headers by itself. `AttackTest` shows that real replicas challenge, now with four seeds instead of two. |
| `ReplacementTest`: fewer than 8 listed checkpoints, not 5 | Accepted. Six stay listed for joins. The test is about a bound after 500 batches, and the pinned first checkpoint. |
| `HostResourceTest`: shorter times for a paced download | Accepted. The pace is higher, the ranges are narrower, and a case was added. |
| `HostTransportTest`: 300 messages of a correct domain with credit, not 1,000 without | Accepted. The flood's limit fell from 4,096 to 45 a second. A fault-free seed now fails if any correct message waits for a budget. |
| `ElectionTimeoutTest.aLargeClusterHasALongerMinimum` deleted | Accepted. The rule is gone; `thirteen-domains` measures the result. |
| Record counts in `SuspicionTest`, `ExclusionTest` and `OperatorChangesTest` | Accepted. They are exact, and include the spare. |
| `HostileAnswersTest`: two open claims, not four; `TwinQuotaTest`: 80 smaller twins; `AttackTest`: three waves | Accepted; as strict or stricter. |
| `SpareTest`, `HostSelectionTest`, `LatenessTest`, `CollectionTriggerTest`, `BlockLimitsTest` | Accepted. These cases are new, and their exact values followed their rules. |
| `ObligationsTest.aGapOfASecond…`, `repeatedGaps…` (new) | Accepted. They place the threshold only between 0.8 and 1.5 s, and cover only headers. The check also found that repeated gaps deferred an owed *batch* for up to 64 s. That is now T, with a test. |
| `ReplicatedBlocksTest` deleted | Accepted. The compression that it tested was reverted. |

### Changed scenarios and checks

- `overload` is the original again: seven managers, 20 ms rounds, 20 objects, the same load and limits, and a further limit on latency.
  It names the serial collector and the 64 MiB young generation that were the default when it was written.
- `soak-compaction` names the 512 MiB young generation that its earlier runs had. The default has since grown to 2 GiB.
- The soaks' live heap no longer counts the collector's filler objects. These were 0 to 20 MiB of dead space.
- The simulator's outage phase now also waits until stopped members of *compromised* domains have left their groups, as its comment said.
  Seeds 5554, 7456 and 7904 of 165a129 probed an object whose quorum counted such a member, and that had no spare domain. They pass there
  with only this change.
- `thirteen-domains` failed because its three kills hit no validator: takeovers during the start had moved the role away from most first
  standbys. It keeps those kills, and has six more on other standbys. The limits are the same.
- `six-domains` failed because it required 300 *convicted* replicas, and 38 of the 314 were displaced before their conviction. The condition
  now follows every replica on the killed hosts until its group is full without it. The same run was checked again, not repeated.

A second model read the diffs of the last five, and ran nothing. The two scenarios are at least as strict: one only adds kills, and the other adds a
condition and follows more replicas. The simulator's change adds an obstacle that recovery must clear. Filler objects are not live data, and the resident
memory limit still counts them. The heap options restore the settings for which the limits were chosen, so those scenarios do not test the launcher's current ones.

`emptyBatchesPurgeInBoundedSteps` and `aDuplicateGetsTheStoredResultUntilTheRetentionEnds` keep their assertions, at times shifted by the purge delay.

## Release 0.2.0

This is a second model's reading of the test changes since e8d1dc4, up to 8d678f4. That model wrote none of them. Its own changes have had no review.

### The wait in RollbackTest

**The wait hid a fault. It is removed, and the system fixed.** A host subtracted a sample's age from its own clock to decide whether the receipt
preceded its start. A delay of the receipt or the sample made a receipt of the lost history look new. Without the wait, two of three cases failed.

| option | verdict |
|---|---|
| A margin on the age | A paused client exceeds any margin |
| The timeline in every signed header | It also stops hostile holders of old receipts, but changes receipts, evidence and both verifiers. Not built. |
| The host reports its uptime and a random process id. The client returns the id only if the uptime exceeds the age of its *request*. | **Chosen.** A delay can only suppress the comparison, and a restart changes the id. |

The new random draw changed the test's schedule and exposed a second fault. A standby that halted on f + 1 conflicting positions had no certificate to
forward, so the other standbys of its domain kept running. They now halt with it.

### Restored

| change | finding |
|---|---|
| `AVAILABLE_UNDER_ATTACK` tolerates failures for 15 s in a group that can be blocked | **Weaker, and its author did not list it.** `fourHostileMembersOfSevenCannotFailARequest` passed with 112 failed requests under `stall` (the last sent at 6.6 s) and 11 under `withhold-replies`. Three `silent` members failed 6. The old test allowed none. This meets the 15 s target, so the test is renamed and the changelog states it. The other behaviors of three members must again fail nothing. |
| `OutcomeChecker` no longer checked the order hash of a receipt without a correct signer | Too wide. Only `forge-receipt` is now exempt. |
| `RecoveryChecker` accepted any unready host in a group without a quorum; not listed either | Too wide. It now accepts only that reason. |
| `HostSelectionTest` lost its bound on candidates | The second attempt is bounded again, by three times the first. The old design did not widen under load at all. |
| `HostTransportTest` lost its lower bound | Restored. The upper bound rose from 146 + 45/s to 2,700 + 200/s empty messages, because the limit is now CPU time. |
| `FailoverTest`: a pause may take 1,725 ms, not 500 | Weaker by design. The limit followed the product's constant, and is a literal again. |

### Weaker, and not restored

| change | what no test checks now |
|---|---|
| `FullBlockAttackTest` deleted | Withholding together with full blocks, at 40 domains and 65 ms rounds |
| Five cases of `SlowLogTest`, and the overload and grace cases of `LatenessTest` and `HostileAnswersTest`, deleted | That more than f slow domains, or a member that loads for a minute, cause no conviction; that a member that never votes leaves when its grace period ends. `ProbeTest` covers pauses. |
| `feign-gap` has its own test, which accepts a violation of `AVAILABLE_UNDER_ATTACK` | The 15 s target for that behavior. Up to half of all requests may fail. Sanctions are checked first, so that part holds. |
| `large-batches` and `outrun-members` are left out of `AttackTest` and of drawn seeds | Those behaviors, in `bin/check` |
| `ProbeTest`: a new bound went from 4.5 to 5 s after it failed | Nothing earlier. The bound is the sum of the designed delays. |
| `MassReplacementTest` runs seed 1 | By its author's count, 1 of 60 runs on other seeds takes 15.6 s. A group without a quorum waits 5 s for stalling candidates, not 1 s. |
| An unproven dissent causes removal and ineligibility, not purgatory | By design |

### Accepted

| change | reason |
|---|---|
| `RestartTest`: 8 state versions, not 4 | Four more serve the audit window. A leak of one each 5 s would exceed 8 in these runs of 50 s or more, and the ratios for disk use are unchanged. |
| `ServiceFaultTest` trusts the members in its two nondeterministic modes | It restarts a member, whose replayed result no longer rules out a receipt. The other two modes use the default. |
| `ClientCoreTest`: audits in place of samples | Stricter: the counts are exact. |
| `ReferenceLog` ignores a block's signer | The signer was not in a commit before. Header and content are now compared too. |
| `SignatureChecker.setDivergent` | One object of one test, while its service is nondeterministic |
| The `domain` fuzz target accepts any `HistoryConflictException` | Only from a compromised host on its own domain's channels; any other invariant stop still fails. |
| `CommitTest`, `DagFloodTest`, `TwinQuotaTest`, `RoundIntervalTest`, `OrderingTest`, `VotingTest`, `WithheldBatchesTest`, `WireFormatTest` | The same properties at the new quotas |
| `SpareTest`, `ExclusionTest`, `LogDriver`, `HostileDomainsTest` | They follow the new placement rules. Candidates in purgatory are now checked at every commit. |
| `ScenarioIT`, `DataDirectoryTest`, `DistributedRunIT`, `OperationsIT`, `ReleaseIT` | Stricter, except that the status page may load its own script |

The remaining changes to service, gateway, backup and block-limit tests were judged from their authors' descriptions and the test names alone.

## From 8c0c9d1 to 70579ee

Another model read the diffs of the modified and deleted tests, checkers, honest-fault scenarios and adversaries. It wrote none of them, except as the last paragraph says.
Added cases and edits that follow a signature are not listed.

### Not as strict

| change | finding |
|---|---|
| The adversary dials 40 hosts and then 20 a second, after a flood on 400 machines failed | **An eased workload.** The onset is slower, and an attacker with more cores needs no limit. A high `--dial-rate` restores it. Only a run with that shows the onset. |
| The votes for a flood's own batches share one queue | It sends as much, but its members stay timely, as documented. So `flood` no longer includes withholding; `mixed` and `FullBlockAttackTest` do. |
| `DisplacementTest.substitutesThatWithholdTooAreDisplacedWithoutAnotherTransfer` deleted, and not listed | **The guarantee is gone:** a second wave waits for a transfer. Its successor checks another rule. `MassReplacementTest` still has the 15 s target. |
| `AdmissionWindowTest`: a saturated host admits 256 to 331 calls of a burst, not 10 to 75, and holds 257, not 149 | Weaker because the rule is, and not listed. The limits followed the product's constant, and are literals again. `callsOfStalledBatches…` **passed without the mechanism that it tests**; it now checks that no window starts. |
| `SuspicionTest`: blocks may lag by 8 s, not 4 | Weaker because the rule is. The test is more exact: it checks both sides of the limit, and that silence still takes 4 s. A hostile domain can lag by just under 8 s without this conviction. |
| `ClockFaultTest`: a restart with clocks ahead refuses requests | Weaker in availability by design, and stricter in that it requires the refusal and the recovery |
| The simulator confirms the time if the log began over 15 minutes behind; not listed | The same rule. Such a seed used to recover without operators. Any other unconfirmed time still fails. |
| `check_shedding`, after `overload` failed | The burst's first second needs no receipt of a burst request. Every second now also needs a request that succeeds, which the old check lacked. |
| `SlowHostsTest` and `FullBlockAttackTest`, for tests that were deleted earlier | They restore a part: half of the domains slow, not more than f; 10 domains, not 40. |

### Accepted

| change | reason |
|---|---|
| `pauses-under-attack`: no failure after 15 s, after its first condition of none at all failed | The first condition was wrong. Two hostile members of 6 exceed n - q, so the target is 15 s. It has no condition on purgatory. |
| In an outage, an object must answer if *correct* hosts can form its quorum, after seed 41 failed | Nothing is promised of hostile members. It is stricter where a view lacks a quorum that spare domains could supply. |
| `VALID_VIEW` allows a jump to the view's start time | Numbers still rise, and a fault-free seed allows no view change. |
| `RequestTest`: a stall of 8 s, not 4 | Batches live twice as long. The assertions are the same. |
| `DigestIndexTest` replaced by `DigestTableTest` | The same comparison with a scan, and collisions and removals too. The table has no heights that could overflow. |
| `RoundIntervalTest`, `BlockLimitsTest`, `SubmissionBufferTest`, `CollectionTriggerTest`, `EligibilityTest`, `OrderingTest` | Exact values of the new rules. The bound on hostile domains is a third, not a half, except after a start. |
| `OperatorChangesTest` restores no snapshot in one case | The restored copy could throw the expected exception in place of the tested one. |
| `ReceiptSizeTest`, `OperationsIT`, `ReleaseIT`, `GatewayTest`, `GoldenReplayTest` | Stricter. The replay digest is of an unreleased version. |
| A larger burst in `overload-four-managers`; two more kills in the interrupted rebuilds | Harder workloads with the same conditions |
| `DistributedRunIT` builds no ahead-of-time cache | It had none before. |

The reviewer changed two itself, which have had no second reading. `ProbeTest.aHeaderOfAViewBeforeARestart…` takes a height in place of a view, with the same two
cases. `withhold-data` selects receivers by domain, because it withheld no block with three hosts a domain.

## Two checks that depended on the schedule

Syncing a result before it is signed shifted every simulated schedule, and two tests failed without a broken promise.

| test | why it was wrong | replacement |
|---|---|---|
| `AttackTest`, `covert-fork`, seed 2 | It required a withheld header in every run. Headers go only to the proposer, and the liars were excluded 0.66 s after their fork, before a correct member had proposed. | Eight seeds in place of four, the earlier ones included. Every run must withhold a header or receipt and exclude the liars, and at least four must withhold headers. |
| `FuzzTest`, peers, seed 1 | A compromised standby halted on the report of another standby of its domain, as designed. The oracle allowed that only on domain-local channels, but this report uses `CONSENSUS`. | That one stop is allowed, and only for a compromised host. |

## Release 0.3.0

A model that wrote none of the changes read the diff of every test, checker, driver and adversary that existed at 6e3709cb, up to 22add4d5.
Its own additions pass, and have had no review.

| change | verdict |
|---|---|
| `HostResourceTest.theDownloadOfABestRanked…`: one source, not five | **Weaker. Five sources restored,** with a state of 40 MB and the same 3 s. It fails if precedence ignores the rank. With 10 MB the first burst exceeds a quarter of the state, which has precedence by an unchanged rule. |
| `HostResourceTest`: the candidate has no state file | Accepted. The old tests loaded one object from the file, and so compared no two downloads. |
| `MassReplacementTest`, `LogDriver`: only correct candidates report progress | **A weaker adversary. Restored.** The log now moves a silent candidate, so a hostile one would claim progress. `FALSE_PROGRESS` and `FALSE_PROGRESS_OR_JOIN` do, within the same limits. In one run in which every stalling candidate of `LogDriver` did so, the 205 cases of the module's other old classes passed; `GoldenReplayTest` was left out. |
| `TestCluster` starts with protocol version 3 | Right for new clusters, but **no simulation ran version 2. Added** `PreviousProtocolTest`, with an activation under load. Run once with version 2, 207 of the 208 unchanged `cordon-cluster` cases of 0.2.0 pass; the other assumes a start with the latest version. `FailureCaseTest` and the 120 seeds of `SimulationTest` passed with it too. In CI those use only version 3. |
| `ServiceFaultTest.anObjectThatRecovers…`: 13 domains, not 5 | Needed for the change to be applied, but **the old case was lost. Restored** as `aChangeFromBeforeARestart…`, which requires the [intended refusal](bugs/rollback-evidence.md) and no lost write. |
| `AttackTest`, `CovertForkBehavior`: eight seeds, and a withheld receipt counts as an action | The attack is the same, and four runs must still withhold headers. **One voided checkpoint in eight runs was looser than one in four. Now two.** |
| `ServiceCheckTest`: a system property in place of the time zone | Outdated, since the zone is now constant. **Added** the old service again, which must now pass: only static fields were covered. |
| `ServiceFaultTest.runWithRequest` | Accepted. It adds a request inside the fault's interval, with the same times, seed and assertions. |
| `HostileAnswersTest.settlingWaits…`, `ExclusionTest.aRefutedCheckpoint…`: 20 s more | Accepted. The [delay is the new rule](bugs/forged-state-survives.md), and the assertions are the same. |
| `ClockFaultTest`: one early host, not two | Accepted. Two hosts have their own test, which requires the right log time at the first receipt. |
| `ClusterTarget` accepts a stop on the report of the own domain's standby | Accepted. One exception with one message, on a compromised host only. |
| `BoundsChecker` scales three limits above 12 objects | Accepted. The generator's scenarios have at most 12 objects, and keep their limits. |
| `InvariantMonitor` skips progress reports | Accepted. Only a join with nothing but a replica id is skipped, and it does not make the candidate ready. |
| `EligibilityTest.aTransferOfFiveMinutes…` reports progress | Accepted. A correct host does; the duration and assertions are the same. |
| `OrderingTest.aFullUpdateCarries…` | Stricter. It has exact lists, with and without a covering checkpoint. |
| `ExpiryHorizonTest.shiftingMovesEveryFiniteExpiry` deleted | Accepted. The function was [the bug](bugs/upgrade-expiries.md), and is gone. |
| `CapturedGroupTest` | Accepted. The old cases keep their seeds, one forgery and one revocation. The wider ranges apply to new cases. |
| `OperationsIT`: a replaced key gives exit code 1, not 2 | Accepted. [Intended](bugs/key-lookup-ignores-history.md), and it now checks the reason too. |
| `ReceiptSizeTest` | Stricter: a larger request within the same limits |
| `GoldenReplayTest`, `SampleRecords` | Accepted. Version 2 keeps its digest and vectors. |
| `Simulation`, `SimulationTest` | Stricter. Every fourth seed adds a run after its unchanged scenario. |
| `ReceiptHeightsTest`, `OperatorChangesTest`, `DataDirectoryTest`, `RequestEncodingTest` | Accepted. The same cases and expected values, through new signatures or helpers. |
| `FilesTest`, `ReleasedFilesTest`, `WireFormatTest`, `BackupIT` | Accepted. The exact values of new versions, and a reworded message. |
| `CorroborationTest`, new in this release: 1 s more after the restarts | Accepted. The views are now renumbered three commits later, and `PendingRenumberingTest` submits the evidence in every commit of that second. |
| All other tests and fixtures | Accepted. New cases, arguments and fields, or options that are off by default. |

## Review of the later changes, up to 85eba2cc

Another model, which wrote none of them, read these changes and ran nothing. It found each outdated by an intended change, and as strict as before.

| test | intended change |
|---|---|
| `CorroborationTest` | Views are renumbered three commits later. `PendingRenumberingTest` covers those commits. |
| `TransferTest` | A host stores the genesis configuration, so exactly one key remains |
| `ServiceContainmentTest` | The higher depth limit, now tested at its exact value. It also causes the known issue of a recursion with large allocations. |
| `HostResourceTest` | Both objects are downloaded. One state is larger; assertions and timeouts are unchanged. |

## From 0b3a22a9 to 52280058

A model that wrote none of these changes read the diffs of the existing tests, checkers and adversaries. Its own changes, which include those in [loosened checks](loosened-checks.md), have had no review.

| change | verdict |
|---|---|
| `CapturedGroupTest` waits 5 s before a forgery whose exclusion is late | **An eased timing. Restored for protocol version 3,** which passes. Version 2 needs it, because it keeps a [bug](bugs/lie-erased-by-stall.md) of 0.2.0. |
| The same test keeps clients from the correct member until the forgery, and allows three forgeries under version 3 | Accepted. The first makes the attack certain; the late cases also passed with the lowest even seeds, not only the selected ones. A rejected receipt sends the client to the next liar. Version 2 keeps the exact counts. |
| `HostileQuorumTest`: two expected failures about revocation became tests that no wrong receipt is returned, in 10 s and not 40 | Stricter, and the load has stopped by then. The simulation makes the assertion: with the same check under version 2, both failed. |
| `writesReadBackAfterACapturedGroupWithholdsABatch` split in two | Accepted. The old case passes, and an adversary that also withholds from endorsers remains an expected failure. |
| `CorroborationTest.aLostHistoryThatRestarted…`, an expected failure, moved to `RestartEvidenceTest` | The old test was wrong: it committed corroborations that correct domains no longer submit. The new one starts from the headers, and checks both outcomes. |
| `hostileBootIdsAroundOneCorrectFailover…` | Accepted. Its old body is a cold start, and remains an expected failure under that name. |
| `CorrectHostSanctionTest`, `AvailabilityUnderAttackTest`, `HostileCandidatesTest`, `TimeConfirmationTest`, `UnconfirmedCheckpointTest`, `EpochEndTest`, `FailoverClockTest` and `HostMaintenanceTest` lost annotations | The tests that now pass are unchanged. In the first two, harder cases are new expected failures. |
| `StoredResultLimitTest.aHostileProposer…` takes 5 s without a reply as a refusal | Accepted. Voters now withhold their votes, and the bound is the same. |
| `ServiceContainmentTest`, `ServiceCheckTest`, `OperationsIT`: other statements exhaust the memory | Accepted. The old ones now reach the step limit, which has its own cases. The former expected failures keep their calls, and the gaps that remain have new ones. |
| `ServiceFaultTest.trustedFormerMembers…` requires that the old members have left, not an empty view | A weaker precondition, because a new member now stays. The recovery and its assertions are the same, but this test no longer recovers an empty view. |
| `ActiveCodecTest`, `OperationsIT`: no codec without the active jar | The old tests required a guess, which was the bug. The new ones require a refusal, and then the right codec. |
| `ProbeTest` counts two kinds of complaint | As strict. A withholder must get the kind that leads to purgatory, and `assertNoComplaint` allows neither. |
| `EligibilityTest`: 17 drains, not 13, with 6.9 s more between them | Accepted. A new member now stays for 10 s, which has its own test. The count is exact, and each drain must now move the replica. |
| `OrderingTest`: a gap before the clock reports; 19 domains, not 40, for the wait for votes | Accepted, as new rules. Reports without a gap are in `TimeConfirmationTest`. In 40 domains seven votes no longer authenticate, and version 2 keeps those cases. |
| `HostileMembersTest`: a second commit before an abandonment; `LogDriver` endorses | Accepted. The query takes that commit. The driver endorses wrong roots too, so the old disputes still occur. |
| `Workload` checks receipts without a correct signer; `bin/attack-matrix --captured` allows no violation; `ReceiptForger` forges endorsements | Stricter |
| `AttackTest`, `covert-fork`: no voided checkpoint under version 3 | Stricter, and version 2 keeps the old bound |
| `VALID_VIEW`, `RestartViewTest`, `FailoverClockTest`: views in microseconds | Accepted. The invariant allows both units, and the tests require the new one. |
| The behavior `false-endorse` | It changes which behaviors a seed draws, and removes none |
| `ReceiptSizeTest` allows 6,300 bytes with endorsements | **Weaker, because the format is.** The old bound remains, but only for a receipt without the endorsements that version 3 requires in 40 domains. |
| All others | New cases, fields and signatures |

## 71b5d470, 772c17d1, and from 52280058 to e2efe4d5

A model that wrote none of these changes read the diffs of the existing tests, checkers and adversaries, and ran none of them. The last commit that it reviewed is e2efe4d5.
No seed, limit or timing of an existing test changed, and no adversary.

| change | verdict |
|---|---|
| `RecoveryChecker` | Stricter. A member without a quorum must have caught up, and a host that is not ready must name an object without one. |
| `LocalClusterIT` and `OperationsIT` allow no audit warning; `pauses-under-attack` allows no correct host in purgatory | Stricter. That scenario [still fails](loosened-checks.md) an older condition. |
| `ServiceContainmentTest`, `OperationsIT`: `String.replace` causes the `OutOfMemoryError` | A changed workload, accepted. The old statements are now metered, which has its own cases, and the assertions are the same. The new one depends on an open bug, so its fix will need a further statement. |
| `OperationsIT` passes `--service-jar` to a request after `set_service` | The old test was wrong: it relied on the previous jar's codec. The assertions are the same. |
| `ExecutionEstimate`, `GuidedStrategy` | As strict. They only choose the moves of a search, and a proof is still a complete execution of the model. |
| `UnknownOutcomeTest` | The old cases are unchanged. The four new seeds guided the fix, so they are no sample. [Two of 40 others](bugs/single-seed-tests.md) are undecided, and one of those is an expected failure. |
| `Simulation` wraps its service in `LargeValueService` | As strict. It delegates every method, and does nothing else unless a test enables it. The two tests that do so disable it before the final read-back, because the reference replay has no batch budget. |
| Tests take their ports from `ReservedPorts` | The assertions are the same, with slightly less coverage: `LocalClusterIT`, `BackupIT` and `InstalledCluster` no longer start managers on ports that `init` or `restore` chose. `bin/upgrade-trial` still does for `init`. |
| All others | New cases, and setup that moved unchanged |

## Three eased checks of the attack tests

A reviewing model called these changes eased. It found `VoteChecker` and the availability check of `feign-gap` stricter than before. Another model restored them.

| change | now |
|---|---|
| e75a3da2 merged `feign-gap` into `AttackTest.attacksOnProbes…`, and lost `requests_failed < requests_certified` | Restored, for all eight behaviors of that test |
| `covert-fork` must withhold headers in four of eight seeds, not in each | The old check depended on the schedule: only a correct proposer is sent headers, and seed 1 excludes the liars with none withheld. `CapturedGroupTest.liarsThatWithholdHeaders…` makes a correct member the proposer, and requires withheld headers and the exclusions in seed 1 and in each of the four old seeds. |
| `CapturedGroupTest` allowed three forgeries under version 3 | Exactly one again, in the old cases. After the first, clients cannot reach the liars, so that one receipt must exclude all three. |

## From 6ea63b70 to 71728858

A model that wrote none of these changes read the diffs of the existing tests, checkers, drivers and adversaries, and changed none. The last commit that it reviewed is 71728858.

| change | verdict |
|---|---|
| The three restorations above | Confirmed, each stricter than before it. Blocking clients makes the count of one forgery nearly certain, but that receipt must still exclude all three liars. |
| `EndorsementTest` pauses a member of 7 in 16 domains, not of 4 in 10 | **Weaker: the old case must be restored.** Only its first assertion, that nothing is endorsed, is outdated. Without that, it passed in one run. |
| `EndorsementTest` expects two to three endorsements a height; `CheckpointEndorsementTest` has one more endorser | As strict, with the exact values for f + 2 |
| `LogDriver` adds storage votes and one endorsement; `ScriptedGroup` answers endorsers | As strict. The driver adds only the minimum, even for domains that a test treats as faulty. `StorageVoteTest` covers missing votes. |
| `VoteChecker`, `BoundsChecker` | Stricter. Members' checks are the same, and storage votes must be durable. `ORDER_QUORUM` and `RECEIPT_QUORUM` still check only q. |
| `ServiceFaultTest.aRecoveryDiscards…` needs `--trust-members`, and waits 20 s | Weaker, and the old check was wrong: it required discarding a possible receipt by default. It fails without the wait, which the other divergence tests have too; by reading, only a failed member is fenced. |
| `ServiceFaultTest.trustedFormerMembers…` | Stricter. It recovers an empty view again. |
| `ClockFaultTest.…HideNoShortDowntime…` confirms the time | Weaker, and the old check was wrong: a wrong step gives the same inputs, and must not be followed. It now requires a refusal, and then the same bound. |
| `Simulation` confirms the time if the log began over 5 s behind, not 15 minutes | Weaker, by the same rule. It needs both that start and an unconfirmed time, so it hides no refusal after a correct start. |
| The starving behaviors and `LargeGapsBehavior` obtain storage votes | Stronger, and needed where q is at most f since f6ea0cba. **`AttackTest.aCapturedGroupThatStarves…` passes without those requests too,** so it does not show that a member was starved. |
| `ServiceContainmentTest`, `ServiceCheckTest`, `OperationsIT`: other statements exhaust the memory | As strict. The old calls are now metered, and have their own cases. |
| `ReceiptHeightsTest` names a roster | As strict. The old cases keep their values, and larger f has new ones. |
| `ReleaseIT` allows a second writable directory | Outdated by `epochs/`. The list is still exact. |
| Other tests that lost `@ExpectedFailure` | Stricter. Their steps are unchanged, and the harder cases that remain are new expected failures. |
| All others | New cases and signatures, and setup that moved unchanged |

After this review, the old pause case came back as `EndorsementTest.aPauseInAGroupOfFPlusOneMembersFailsNoRequest`. `aCapturedGroupThatStarves…` now also requires that
the attackers withheld items from a transfer. That too holds without their extra requests for storage votes, so this test does not cover those requests.

## From 71728858 to c74a6d9a

A model that wrote none of these changes read the diffs of the existing tests, checkers, drivers and fixtures, and ran none of them. The last commit that it reviewed is c74a6d9a.
No test was deleted, and no seed, limit, timing or workload of an existing test changed.

| change | verdict |
|---|---|
| `EndorsementTest.aPauseInAGroupOfFPlusOneMembers…` | Restored: the old cluster, pause and assertions, without only the outdated first one. This group is endorsed before the pause too, so the checks of failures, latency and sanctions decide. |
| `AttackTest.aCapturedGroupThatStarves…` requires withheld items | Stricter |
| `HistoryAuditor` makes a restored object's time without members a warning, and restarts its limit at the restore | **Weaker after an applied restore,** and accepted: [the old rule was wrong](bugs/audit-after-restore.md). The testkit still fails on the warning, but gets the restarted limit too. |
| `ExecutorHarness` implements `executeWithRetry` | As strict. `ServiceCall` still resets the discarded attempt, and the assertions are the same. |
| `ProofMemoryTest`, `ActiveCodecTest` share their setup with new cases | As strict. The old cases keep their inputs and assertions. |
| `SimulatedEnvironment` has a state memory, `ScriptedGroup` can ignore reports, `AttackScript` takes a seed | As strict. The defaults are the old behavior. |
| All others | New cases |

## From 460eb209 to cf637c3a

A model that wrote none of these changes read the diffs of the existing tests, fixtures, vectors and scenarios. The last commit that it reviewed is cf637c3a. Its own changes, in bold, are reviewed [below](#after-cf637c3a).

| change | verdict |
|---|---|
| `overload`: a burst of 8,000 requests/s, not 4,000 | The [premise was wrong](bugs/overload-premise.md), but two other conditions became easier: further immediate refusals raise the share of failures that are refusals, and dilute slow failures in the median. **The old burst is back as `overload-half-burst`,** with every condition, but a premise of twofold overload. |
| `HostResourceTest.copiesOfUnknownRoleExceed…` replaced | The old test required the bug. Its replacement lost the check that the two copies that fit are loaded without a request. **Restored** in `aHostWithoutAFeedStays…`. |
| `ReceiptHeightsTest`, `ServiceFaultTest`: cases with q at most f pass `UNCAPTURED` | As strict. The old default was the bug, and the assertions and timings are the same. The former expected failure now requires that more heights are kept. Only the unit test covers the default's refusal, and no test passes `--assume-uncaptured` to the command. |
| `ClockFaultTest`, `LogResumptionTest` and `HostResourceTest` lost an `@ExpectedFailure` | Stricter. Their steps are unchanged. |
| `CorrectHostSanctionTest.aColdStartAfterAPowerLoss…` | As strict. Its body moved to a helper. |
| `StatusPageIT`, `MonitoringServerTest` | As strict. The new argument selects the old behavior. |
| `ScriptedGroup` sets a view's start time; `ScriptedHosts` has a shared link | As strict. In the replica module only the new delay of resignations reads that time, and the link has no delay by default. |
| `grown/epochs.json` | Stricter. It gained client names, and no record or verdict changed. |
| All others | New cases and signatures, and setup that moved unchanged |

Each overload scenario ran once, on the product code of fc439cd2 and a busy machine, and passed.

| burst | certified | failed, not refused as overloaded | median to a receipt | median to a failure |
|---|---|---|---|---|
| 4,000/s | 41,733 of 100,018 | 3 | 2,258 ms | 110 ms |
| 8,000/s | 30,957 of 199,362 | 68 | 2,448 ms | 124 ms |

The README names all 29 expected failures, and no other test. Five of its rows have no test. Each new one failed at its stated assertion in two of two runs.

| new expected failure | verdict |
|---|---|
| `SpareInPurgatoryTest` | It silenced a domain, but P4 concerns a conviction. **It now excludes the domain,** and fails in the same way. Its control passes. |
| `SlowLinkTest` | Any timeout matched. **It now requires at least ten state queries, and has a control** with 200 ms a state. A control at the README's 512 kbit/s (800 ms) failed, as did 400 ms. So the model, which gives every reply the full size, is harsher than the measured link. |
| `aColdStartSanctionsNobodyWithAnySeed` | Accepted. The first seed fails. |
| `aForkByDomainsThatWereRemovedInTurn…` | Accepted |
| `aReceiptThatACapturedGroupBackdates…` | It shows the gap, but can never pass together with the vector that requires accepting the same bytes as a genuine receipt. |

## After cf637c3a

A model that wrote none of these changes read their diffs, up to 54a76c84. It ran the three classes that df27e419 changed, which passed, but not the overload scenarios. fcc5961b and 2844b146 change only this file.

| change | verdict |
|---|---|
| `overload-half-burst`; `check_shedding` takes a factor | Stricter than cf637c3a: `overload` keeps every value, and the factor's default is 3. The new scenario is the `overload` of 460eb209, except for its premise of twofold overload. A core that certifies over half of the burst fails that premise, and 46% has been measured. |
| `HostResourceTest.aHostWithoutAFeedStays…` | Stricter: exactly two copies after 10 s and 20 s, instead of at most two after 20 s |
| `SpareInPurgatoryTest` convicts the domain | As strict, and now the case of P4. Limits and assertions are the same. |
| `SlowLinkTest` | Stricter: the same workload, a narrower failure pattern and a control. The README no longer says that 512 kbit/s suffice, since a control at that speed failed. |
| `BackupDownloaderTest`'s hosts can report a blocked copy | As strict. The default of 0 gives the old replies. |
| `ClockFaultTest` and `LogResumptionTest` share their setup with new cases | As strict. The old cases keep their cluster, seed and assertions. |
| All others | New cases |

The reviewer added a case each to `OperationsIT` and `LostObjectTest`, and moved the setup and final checks of `anObjectWithAFailedServiceIsRecovered…` into shared methods, with the same values. Another model read the change to `OperationsIT`, and found the existing case as strict.
`aReceiptThatACapturedGroupBackdates…` stays as it is: that it cannot pass is the [proof that no fix is possible](bugs/forged-stored-receipts.md#receipts-from-before-the-activation).
