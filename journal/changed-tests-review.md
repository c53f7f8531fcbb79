# Review of the tests that changed since 0.3.0

A model that wrote none of them read the changed and deleted fault tests, checkers and attacks from e6ce6a14 to a265bdcc. It also ran most of the suspect ones with their earlier arguments or the default learners.

| change | verdict |
|---|---|
| Checkers and adversary | Stricter on the whole. They require f + 2 voting domains and settling, and no longer exempt a captured group's receipts. The check of signers now accepts learners, and a fault-free run their completions; a placement or expiry still fails it. |
| Log tests with a lower `copy_count` | Justified. With the default, 43 of 127 cases fail. The ones examined wait for a vacancy that a promotion closes at once, or count candidates. Added for the default: 13 stalling learners, and learners' votes without a quorum. |
| Attacks without learners | They had no spare before. Added for the default: a signer's lost disk, and a fork by a wholly hostile group. |
| Groups of 6 in `EndorsementTest` and `StoredReceiptTest` | Justified: 6 is the smallest size that keeps their premises, n = f + 2 and q = f + 2 |
| `MassReplacementTest`'s flood | 45 is the new default capacity, and with 16 it fails. The failing case had lost its test, while the README named the passing one. It is an expected failure again, with one learner. |
| `BlockLimitsTest` | It pins a formula. A hostile block can be 2.7 times as large, so `WithheldBacklogTest` gets 4 GiB of heap instead of 2; its assertions are unchanged. |
| `VoteWaitPolicyTest`, `AdmissionWindowTest`, cases of protocol version 2 | Their code is deleted. `AdmissionTest` and `OverloadTest` cover the second's properties. No simulation asserted a revocation any more; `CapturedGroupTest` does again. |
| `ScriptedGroup`, `RetirementTest` | As strict: that test keeps the former member listed, as before. An unlisted copy does not follow again. |
| `UnknownOutcomeTest`, `HostMaintenanceTest` | As strict. The expected failure keeps its revision and seed, and the query covers the whole history. |
| The swapped objects of `LearnerAttackTest` | Justified. The first order fails because `withhold-replies.answers_delayed` is 0: that attack did not occur. |
| `ClientCoreTest`, `EndorsementBacklogTest` | The premise changed: a refusal now ends a request, and hosts queue through a pause. `OverloadTest` covers the pause, but no test has an epoch change during an overload. |
| Scenarios with a lower `copy_count` | Justified: their conditions need a transfer |

The limit on a host's transfers after 300 convictions is still tested only without learners.

## Known issues of 0.3.0 that lost data, gave a wrong answer or excluded wrongly

| issue | state |
|---|---|
| Hostile members delete an object or withhold a batch; the only correct signer loses its disk; old log time after a stall; an unexcluded endorser; backdated receipts; forks from a known chain; disagreeing verifiers; a detached data directory | Fixed, with passing tests |
| The unit's wait for NTP | Fixed, by reading |
| [Feigned restarts](bugs/failover-voids-evidence.md#review), [stopped clocks](bugs/saved-clock-hides-downtime.md#review), [keys and disks of earlier epochs](trust-anchor.md#review) | In the threat model; agreed |
| [A service's cache](bugs/cache-excludes-domain.md#review) | Not agreed; partly fixed, and a known issue |

## From a265bdcc to 28d43b34

A second model that wrote none of them read these changes, and two earlier ones. It ran none of these tests.

| change | verdict |
|---|---|
| `HostRemovalTest.formerMembersAreRemovedOnlyAfterACheckpointOfALaterView`, without learners (efa91e9e) | Justified, but narrower. The assertions are unchanged, and the premise is that of 0.3.0. With learners, the last one required a removal that leaves one copy. `LearnerRemovalTest` expects such a refusal. The rule for former members is no longer tested here with learners. |
| The split of `WhollyHostileGroupTest.requestsThatEveryMemberCensorsGetReceipts` | Stricter. All four cases keep their body, timing and seed, and the two that drop requests must now pass. |
| `LearnerAttackTest`, three runs at a time | As strict: the attacks, seeds and assertions are the same, and `mapConcurrent` propagates a failure. |
| The simulator's test heap, 6 GiB instead of 2 | No assertion depends on it. A growth of memory now causes an `OutOfMemoryError` later. |
| `BlockLimitsTest` (dc5e1f9e) | As strict: both values stay exact. They rise by 150 and 247 votes of 46 bytes, which matches the doubled quota of bundle votes. |
| `CopyChecker`, `OutcomeChecker`, `SimulatedStorage`, `ScriptedAuthority` | Stricter: one invariant is added, and the fixtures' defaults are unchanged. |

### Settling without memory (257d9212)

The change is right: a memory report no longer lowers `countRequiredHolders`, and the test lost only its `@ExpectedFailure`. It does not establish the invariant of
[`learners.md`](../docs/learners.md) on nearly full hosts. This was read, and not reproduced:

- A domain without a copy counts only if a host has two free slots. On a host at its `capacity`, a learner's resignation frees one, so its domain can stop counting.
  Resignations for memory can therefore still lower the count, although `learners.md` says that a lack of memory does not.
- With c counted domains, c - f copies suffice. Hostile holders stay counted, so at c = 2f a checkpoint can settle on them alone, and the retired copies may then be deleted.
- `COPIES_BEFORE_SETTLING` is skipped if any host's capacity is at most the object count, which includes this case. `CopyChecker` has no such exemption.

The cost of the change is that no batch is deleted while memory is short, so disk use grows meanwhile.

## From a06185d5 to 7fb09738

A third model that wrote none of them read these changes and the new tests, and ran the suspect ones. Every new test has an assertion.
Most of the loss was in lines that had **not** changed: states moved to the page store, while faults and limits stayed on the snapshot store and the memory.

| weaker | state |
|---|---|
| `WhollyHostileGroupTest.writesReadBackAfterEveryLearnerResignsForMemory`: no learner resigned any more | Replaced, with the same timing and seed. Learners now resign for read errors and space, and the test asserts that. |
| `BoundsChecker` limited a table that is now always empty | Restored: its 100 chunks are 50 MiB of page files |
| `DurabilityTest`'s full and slow disks spared the pages | Restored |
| `aFalseAccusationLoadsNoService` was deleted with `CacheCheck`, but also tested `ClaimCheck` | That half is restored |
| `aLearnerThatLeavesPurgatoryNeedsNoStateTransfer` passed only because its filter now admits subtrees, of any size | Still weaker. The learner fetches 666 KB of a state of 1,367 KB. The test is renamed, and limits that to two thirds. |
| `CompactionTest.everyObjectGetsASnapshot…` slows only the manifests | Open. With slow pages too it fails: the snapshots take about 26 s, and its limit is 15 s. Eight new stores need 48 syncs on one queue. |
| `TransferTest.candidateAsksToJoinOnlyAfterItsStateIsDurable…`, likewise | Open. With slow pages the join takes 6.3 s, and its limit is 3 s. The state survives the crash. |
| A simulated page sync is durable at once, and only its callback is late | Open. No simulation crashes within a write of pages. The page store's own tests do. |
| `RestartTest.diskUseStaysFlat…` allows 16 times the state, where it required one chunk | The store keeps garbage by design. It measures 5.4 to 7.7 times, without growth. |
| A removed copy's pages may stay for ten minutes in `TransferTest` | A documented change of the product |

| change | verdict |
|---|---|
| Memory cases of `HostResourceTest`, `CopyReplacementTest`, `RetirementTest` and `RebuildTest`; `RecentStatesTest`; the rest of `CacheCheckTest` | Deleted with their code. The remaining cases keep their timeouts. |
| `SettlingChecker` | Stricter: the exemption is narrower, and the roster is the one under which the commit settled |
| `CopyChecker` | As strict for a deleted store or root. It reads only the manifest, so it would miss a wrongly deleted segment. |
| `BlockFiller`, `BlockLimitsTest` | Justified: under the lower limit the old filler would add nothing. No attack uses the larger limit of an upgraded cluster. |
| The six tests of [request isolation](request-isolation.md#tests) | As strict on agreement. A request that succeeded only with a filled cache now always fails. |
| `ProofMemoryTest`, `SlowDiskSanctionTest`, `ManagerJvmTest`, the other removed `@ExpectedFailure`s | Stricter, or as strict |
| `DroppedVersionTest`, 13 domains instead of 10 | As strict: that restores its asserted premise, and it still fails without its fix |
| `OverloadTest`, the censors of `WhollyHostileGroupTest`, `bin/feed-trial` | Stricter |
| All others | As strict: new signatures, or a disk limit in place of a memory limit |

The reviewer's own edits (5c403fe4) were read by a second model, which wrote none of them, and each is stricter. The two cases with slow page syncs now run as expected failures, with their limits unchanged.

## From 9db95b8d to 100727a6

A model that wrote none of these changes read every edit and deletion of a test, a fixture, a checker or a scenario. It ran no mutations. **None is weaker without a matching change of the product.**

| change | verdict |
|---|---|
| `ReservedVacanciesTest`'s expected failure has hostile ranks 10 and 11, not 9 and 10 | Justified: rank 9 was among the first seven eligible domains. The limit is unchanged, and the old placement is a new test. |
| The scenario `one-survivor` has five copies, and no longer requires a view of one member | As strict. The sixth copy was a learner that survived too. It now asserts one surviving copy and 32 lost replicas. |
| `LearnerRemovalTest` and `HostRemovalTest` remove the same hosts in turn; two tests shrink a group with `allow_loss` | As strict: every refusal is still asserted, and the product now refuses more |
| `ReceiptSizeTest` allows 6,550 bytes, not 6,300; `EndorsementVerifierTest` expects a further endorsement | A documented change of the product: one endorsement of 249 bytes |
| `FilePageStoreTest`: a missing manifest fails when the state is opened, not the store | As strict for a copy with a snapshot. The segments are now kept only until the next commit. |
| The tests of [the service process](service-process.md#changed-tests) | As strict, with the same limits. They no longer bound what the manager itself allocates for a call. |
| `bin/feed-trial` checks that cancellations and reinstatements alternate, not that a cancellation is unique | As strict: a repeated or missing cancellation is still a violation |
| Two tests of spreading, now in `ProposerSelectorTest` | The same assertions, for a rate in place of a batch size. They allow 8 s to spread, where they allowed 1.4 s. |
| `RepairModel` gives a former holder its state at once | It matches the reuse of a retired copy, and is optimistic if that copy is stale |
| `CompromisedNode` splits merged receipts before its behaviors | Necessary, or forgers would miss them. No behavior sends a merged reply. |
| `HeapReserveTest`, three cases of `CollectionTriggerTest`, the test of prefetching | Deleted with their code |
| `CopyChecker`, `SimulatedStateDisk`, `RestartTest`, `StoredCopyTest`, `LearnerPlacementTest`, `CapturedGroupTest`, `RecordTargets`, the removed `@ExpectedFailure`s | Stricter. The previous section's three open rows are closed. |
| `BlockLimitsTest`, the benchmarks and all others | New constants, names or signatures. The benchmarks' workloads changed, so their old figures are not comparable. |

## From 489c700d to 51d44e37

A model that wrote none of these changes read every test, fixture and checker that lost lines, and `bin/feed-trial`. It ran nothing. No scenario changed, and no fault test has a laxer limit, timing, workload or seed.

| weaker, or not extended | state |
|---|---|
| `ChangeDirectoryTest`: one test of the quarter rule replaces four | Two went with the free-space rule. The other two asserted that a full disk deletes no history, which is still promised. That test does not vary the free space, so `otherDataThatFillsTheDiskDoesNotReduceTheCapacity` was added. |
| `ServiceCheckTest` lost its case of `user.language` | The product changed: properties are constants, and `ServiceHostIndependenceTest` varies the language. The other case keeps its assertions. `aDependenceOnTheLocaleIsDetected` was added, whose codec shows that `service check` varies the locale. |
| `LegacyHeightTest` uses containment version 3, not 2 | The product changed: a lie about a jar's height from before protocol version 5 excludes nobody, as `evidence.md` says. Cases were added for new heights of versions 0 to 2, and for a liar that clears `isolates_requests`. |
| The test kit's model is unchanged | As strict as before, but it ignores `already_cancelled`, so the history check accepts a wrong or missing flag |
| `bin/feed-trial` accepts a change with `already_cancelled` | As strict for every other change, and it requires that the prescription was cancelled. It does not notice a repeated `cancel` that has a receipt and is missing from the feed. Its author did not run it. |

| change | verdict |
|---|---|
| `VoteChecker` checks a replica's first vote when the node submits it, not when it is sent | As strict. The required height is the same, and the earlier check gives a lagging replica less time to catch up. Durability is still checked at each send, and so is a vote that bypassed the listener. `VoteCheckerTest` shows that both checks can fail. |
| `FailedSeedTest` is deleted | Justified: its two expected failures are fixed. `StartupClockStepTest` and `VoteCheckerTest` stage the faults, which no longer depend on a seed. The first asserts the age of each host's state, not a receipt. |
| `ChangeFeedTest` asserts incomplete holders after 2 s, not 15 s | Stricter. That assertion is the premise. The holders have 32 s to finish instead of 45 s, and must then serve the whole feed alone. The endorsers' test keeps its old case. |
| `ChangeStoreTest.aFullDiskHoldsBackNoSnapshotAndLosesNoBlock` is replaced | Stricter: it asserted that a failed write counts as durable. All blocks are still read back. |
| `RequiredHoldersTest` | Stricter: the same capacity and assertion, and exactly f + 1 complete copies |
| `ChangeDriver` reports added hosts as running | As strict: it restores its callers' premise, now that an added host is down until it is heard. `HostReportTest` covers the new rule. |
| `EvidenceRelayTest` expects an exclusion where it expected none | Stricter on progress, with the same timeout: it had asserted the suspension. It now also asserts that each further call of the service has a timeout. `ServiceProcessTest` shows that the timeout ends a hanging jar; no test combines the two. |
| `MessagesTest` uses `parseReleased` in two cases | As strict. `parseMessage` must still reject the large frame, and `MessageBoundsTest` requires it to reject a submessage in two parts. |
| `SharedGatewayTest` no longer expects a certificate without TLS to prevent the start | The product changed. A new test requires the error message, and that another caller still authenticates. |
| `ChangefeedIT` | Stricter: the counts include the repeated `cancel`, and two later cancellations must survive the undo |
| `DisputeTest` sends its 5,000 headers in five frames; `ClientCoreTest` pads within the field bounds | As strict. The decoder would drop the old inputs before the limits that these tests check. |
| `AvailabilityUnderAttackTest`, `BlockingMembersTest`, `CorrectHostSanctionTest`, `AttackScript`, `StagedAttack` | Stricter: each old case remains, and those that changed also run with the default learners |
| `GoldenReplayTest`, `VersionActivationTest`, `PreviousProtocolTest`, `ServiceIsolationTest`, `InvariantMonitor`, `BoundsChecker`, `SimulatedStateDisk` | Stricter: further versions, cases, checks or faults |
| `OperationsIT`, `ServiceProcessProbe`, `LaggingLearnerRemovalTest`, `RollbackTest`, `WireFormatTest` and all others | As strict: the same assertions, with new version numbers, signatures or set-up methods |

## From 51d44e37 to 0267a6bd

A model that wrote none of these changes read every test, fixture, checker, scenario and vector that lost lines, and the new tests. It ran two mutations. Nobody has reviewed its own edits, which only add cases and assertions.

| weaker | state |
|---|---|
| `LaggingLearnerRemovalTest` waits 25 s for a change, not 5 s | A refusal now takes 20 s, but no fault met a pending removal any more, and no test applied one. Each test now also continues after 5 s. A new one loses the disks after an applied removal. All pass. |
| Two tests of `RemovalBudgetTest` run only under protocol version 4 | The budget still holds in version 5, so both cases run there again. After a rise of f, another check gives the refusal. |
| `ChangeDriver.applyChange` waits 20 s for any change | It now waits only for a removal |
| `ArchiveConfigurationIT` lost its archive of 0.4.0 | The remaining assertion passed with the blocks' horizon ignored. `aDeletionThatOnlyTheBlocksShowIsKept` fails then. It uses an outdated state proof, not a real archive of 0.4.0. |
| `StoredResultLimitTest.admissionNearTheStateCapacityReadsNoPage` | The fix moved the lookup out of the one method that the test watched. It now watches all of admission, requires that the lookup reads a page, and fails with the lookup on the event loop. |
| `SlowDiskAlertTest` has samples every 15 s, not every minute | That hid a bug: with unaligned samples a minute apart, the alert never fired. The rule is fixed, and the test has 5, 60 and 61 s. |
| Two tests of `HealthSummaryTest` only assert that a text is absent | They now have controls |

| change | verdict |
|---|---|
| `RemovalBudgetTest`'s former expected failure has an expiry | Justified: `change prepare` always sets one. It now also asserts that the removal had to wait. |
| `ReceiptHeightsTest`: the restarted endorser has a record | Justified: the old input equals that of a run without a receipt. `CapturedRecoveryTest` shows that hosts keep the record. No test shows what [stays open](bugs/recovery-of-captured-groups.md). |
| `ReadmissionReceiptTest` adds endorsements | Justified: clients now require them, and `ReceiptAfterExclusionsTest` counts five domains. The old input is a receipt of an earlier release, which is still rejected. |
| `RollbackTest` | Stricter: the standbys must halt too. The late host still has to halt at both starts. Its change of standbys moved into a helper, with the same values. |
| `LogTimeEstimatorTest` has a lifetime of 2,000 ms | Stricter: that is the premise that its comment named, and it has a lower bound. The other tests compute no deadline. |
| `PreviousRetentionTest`, `RestoreInputsTest` | The product refuses more: `--force` no longer suffices, and an old export needs `--new-operators`. Both refusals are asserted. |
| `HealthSummaryTest` and `StatusPageIT` set `copy_count` | As strict: otherwise missing copies would make every banner a notice, and the tests of other notices could not fail |
| `WhollyHostileGroupTest.writesReadBackAfterEveryLearnerResigns` | Justified: a learner may be forgotten once a later checkpoint has settled. That rule is checked in each round, with the same faults and read-back. |
| `BalancerTest`'s cancellation of all moves runs under version 4 | Justified: it asserted the bug. Its limits are unchanged, and two tests cover the new rule. |
| `LargestMessageTest` takes the least of four collections | As strict: the same limit, on live bytes only |
| `ServiceHostIndependenceTest` expects eight more frames | As strict: they are constants, and compared exactly |
| `ClusterQueriesTest` lists the pending exclusion | Justified: the old state had the alarm without its cause |
| The test kit's `HistoryChecker` and model | Stricter: they check `already_cancelled`, which closes a row of the previous section |
| `BoundsChecker`, the vectors, `scenarios/reference`, the removed `@ExpectedFailure`s and all others | As strict or stricter: new tables, versions, samples or signatures |

Another model read this reviewer's own edits (5642643d), and found each at least as strict.

## From 30376117 to 62be2fc3

A model that wrote none of these changes read every changed test, fixture, checker and script, except those of 529dbc1d and e9922167. Nobody has reviewed its own edits.

| weaker | state |
|---|---|
| `OperationsIT` no longer submitted a change from `--assume-uncaptured` | `aFrozenObjectNeedsAnAssumptionWhileTwoDomainsAreSilent` now submits it and reads the write back. It passed on real processes. It kills two hosts, so only the other two tests assert that nobody is sanctioned. |
| `bin/attack-matrix` ran `corrupt-snapshot` without learners at every size | It now does so only where every domain would have a copy. With 40 domains the learners stay; that was not run. With 10 domains, only `mixed` corrupts history items for learners. |
| The extended seeds lost their large requests | Restored later for one object, with [bounds on the batch's budget](extended-seeds.md#full-batches). No seed has several large states. Seeds 1 to 10,000 are unchanged. |

| change | verdict |
|---|---|
| Seeds that failed `RECEIPT_MATCHES_REPLAY` | The product was right. 10416 and 10704, which nobody had examined, pass at ba6d4aae if the replay skips the `BATCH_FULL` positions. Those are a suffix of one batch, from index 37 and 35. That agrees with the documented costs: about 260 Ki units for eight values and their pages, of 10 Mi. |
| Seed 10275, `BOUNDED_TABLES` | No leak: without the limit, the host's pages peaked at 60 MB in six stores, for three objects, and fell to 25 MB in three |
| `ChangeHistoryChecker.readSnapshotHeight` | Justified: a copy replays from its own snapshot, and the final check still requires every block. In 10416 and 10704, all 2,806 checks had the same height under both rules. No test showed that this checker can fail; `PlantedBugTest.detectsASnapshotBeforeItsChangesAreDurable` now does, at seed 3. |
| `ReceiptSizeTest` allows 5.5 MB for `epochs.json` | Justified: no manual page promises 4 MB, and the margin fell from 25% to 7%. The file's limit of 256 MiB now holds about 52,000 epochs of 40 domains, not 80,000. A conflict report's 1 MiB holds fewer too, and then starts at the common epoch. No documented count of epochs depends on either. |
| `TransferTest` expects one key in `FREEZES` | As strict: the count is exact, and the key must be in the host's partition |
| `FalseProbeBehavior` allocates signature indexes | Justified: otherwise its own overlaps would exempt its victims. Its deliberate overlap of rounds stays. Only `DemandedSignaturesTest` attacks the new bound. |
| `bin/check` | The same tests and limits. It budgets 5 GiB for each simulator JVM, whose heap may reach 6 GiB. |
| `ScriptedAuthority`, `Epochs`, `SampleRecords`, `GrownClusterTest` | As strict: they sign with the count that the genesis file requires |
| The simulated disks and links, `SimulationTest`, `BoundsChecker` and all others | As strict or stricter. `InitHostTest.aKeyThatWasCopiedIntoItsDirectoryIsNoFirstStart` is skipped under `noatime`. |

`duplicates` reports 13 pairs. They are fixtures, fields and constructors, and none is logic of the product. The new names follow the vocabulary rule.

### New expected failures

By reading, each pattern matches only the assertion of its stated reason. These cannot pass merely by a fix:

| test | reason |
|---|---|
| `theHostHasAnOperatorChangeOnceThatIsCertified` | It crashes the standby at the certification. The fix left to try delays `change submit`, which it does not call. |
| `aBuildOfTheJdkWithOtherLocaleDataHasTheSameResult` | The fix left to try needs the pinned JDK in the other host's settings |
| `aLieAtALegacyHeightIsCorroborated` | `aLegacyHeightPreventsCorroborationButNotTheVerificationOfARecord` requires the opposite for the same input |
| `correctHoldersThatNeedMoreThanADayAreAwaited`, `hostileHoldersThatFeignProgressAreIgnoredWithinAnHour` | They have the same reports, so at most one can pass |
| `relayedRequestsDelayNoLaterRequestOfTheirClient` | It has no relay: the client's requests reach every member directly |
| `assumeUncapturedKeepsAReceiptWhoseCorrectSignersAreSilent`, `oneHostHaltsTheStandbysWithoutACertificate`, `twoHostileMembersAddNoLearner` | Each input equals that of a run which needs the opposite, so they record limits |

### Known issues that lose data, give a wrong answer or exclude wrongly

| issue | verdict |
|---|---|
| `--assume-uncaptured` | The proof holds for two silent domains |
| A cached result of an earlier release | One real attempt failed, for an unknown cause. **Left to try:** results from the change history, and executing its latest writes to fill the cache. Both are partial. |
| A rollback that at most f domains report | The proof holds: hostile domains can send the same reports |
| A copied key under `noatime` | No attempt and no proof. **Left to try:** always require `--first-start`, which breaks the installation steps of 0.4.0. |
| A pipe's reader fails late | The proof holds for the writer. **Left to try:** a second cursor file that the caller commits. |
| Slow holders of a change history | The proof holds only for a wait that must end. **Left to try:** after a day, refuse the removal without `--allow-loss`. |
| Mixed change files of 0.4.0 | No attempt. **Left to try:** rewrite those files. |
| A stale backup within 2 s of a change | No attempt. **Left to try:** `change submit` waits for the hosts. |
| Retention and clients changed under 0.4.0 | No state has the time. **Left to try:** refuse that `--until` unless operators name the retention. |
| A later build of the JDK | No attempt. **Left to try:** the service version names the JDK's image. |
| Keys of an earlier epoch | Outside the fault bound. **Left to try:** erased keys for each epoch, which only narrow it. |
| An `epochs.json` from before a rise of f | One fix is built. The proof holds where f reaches an earlier Q - 1. For a smaller rise, certificates and receipts within the anchor's epoch could need more keys, at a cost in availability. |
| Snapshots of whole machines | The proof holds: the inputs equal those after a power cut |
| Stopped clocks | The proof holds, and one real attempt failed |
| Feigned restarts; a lie at a legacy height | Both exclude too little, and nobody wrongly. The proof for the first holds. |

## From 489c700d to 9c60f6a0

A model that wrote none of these changes read the whole diff of the 120 files of tests, fixtures, checkers and scripts that lost lines, and of every other test that lost lines from 215a96c5 on.
It ran only the three tests of a failed service in `OperationsIT`. It found no laxer limit, timing, workload or seed beyond those above.

| change | verdict |
|---|---|
| `OperationsIT`'s failed service threw an `OutOfMemoryError` itself (e9922167) | Weaker, and **restored**: it now fills a service process's heap of 512 MiB. The three tests passed once on four cores, and twice on two. Those managers start without `cluster up`, which cannot limit their heaps. |
| The previous reviewer's edits (215a96c5): `OperationsIT`, `bin/attack-matrix`, `PlantedBugTest` | Stricter |
| `InitHostTest` | Stricter: a second case, and the failed call must name its cause. Both cases are skipped under `noatime`. |
| `WithholdingInTurnTest`, `PartialPartitionTest`, `EncryptionTest`, `RemovalDelayTest`, `ChangeHistoryStatusTest`, `ArchiveConfigurationIT` | As strict: steps moved into methods with the same values, for new cases |
| `scenarios/honest/conditions.py`, `MemorySampler` | Stricter: the same fit and limits, and a limit on descriptors |
| `NetworkNamespace`, `MemoryDisks`, the test kit's `FaultInjector` | As strict: `fill_disk` keeps its 1 GiB, and `soak-compaction` now has disks of 344 MiB |
| All others | The verdicts above hold |

### The promises

It also read the manual's diff and its limits, and ran nothing for that. The conditions of P1 to P4 are no weaker than in 0.4.0. The [contradictions](bugs/document-contradictions.md) were settled, except two in the changelog of earlier releases and two on pages that are now corrected.

| weaker than in 0.4.0 | recorded |
|---|---|
| A lie about a jar's height under 0.4.0 excludes nobody | As a known issue |
| A pipe's cursor advances only at the end. The change history takes its quarter of a nearly full disk, and hosts need larger disks. A removed key stays valid for up to 20 s. | In the changelog |
| A batch is safe to repeat for at most 30 minutes. A restore accepts an archive that ends before the backup in some objects. After a rollback, a correct member can be displaced. | Only in the manual; none loses a write |
| A retired attester can cancel a pending exclusion. Batches grow until the disk's reserve while nothing settles. A dominant client gets a turn for each connection. | Only as limits |

These bugs had no row in the known issues at 9c60f6a0, and neither had the last three above:

- A replacement can miss the 30 s if its only spare domain is in purgatory. That is [part of the definition](bugs/spare-domain-in-purgatory.md) of a spare domain.
- A jar under containment version 1 or 2 can still differ between hosts, and any jar through [a timed wait](bugs/host-reaches-jar.md#what-remains).
- A [late bundled vote](bugs/stale-bundle-vote.md) can count for a copy that lacks the batch.
- [Growth](bugs/receipt-after-readmissions.md) makes genuine receipts fail `verify`.
- A host that catches up can lose its members.
- One liar of a captured group [was not excluded](release-checks.md#the-attack-matrix) in 40 domains, and that run has not been repeated.

The known issues now list all of these.

## From 9c60f6a0 on

Models that wrote none of these changes read them, and ran none.

| change | verdict |
|---|---|
| `SequentialReplay` accepts `BATCH_FULL` between two bounds | Looser: it accepted an early one after about 400 small requests. **Restored:** a run without large requests now fails on any. |
| `BackupWithoutValidatorTest`'s expected failure became a test of the submitter's wait | A narrower claim. The rest is a new expected failure and a known issue. |
| `InitHostTest` skips four tests where a copy leaves no access time; `OperationsIT` passes `--first-start` | Looser on such file systems, where the product now refuses. Only `InitHostTest` covers the implied first start. |
| `RetentionChangeTest` | As strict, for another requirement: the fix refuses the time |
| `OperationsIT`'s real exhaustion, `ExpectedFailureExtension`, `ServiceHostIndependenceTest`, `ChangeHistoryCheckTest` up to 793e528c, and all others up to there | As strict or stricter |
| `ChangeHistoryCheckTest` from there to 494c6230 | A gap now blocks a removal, and a silent host without a copy does not; both follow the product. One looser assertion was restored. |
| `LaggingFeedClockTest` runs for three delays; `EvictedHistoryTest`, `LegacyTraceTest` and all others up to 494c6230 | As strict or stricter |

### The fixes that were left to try

| issue | result |
|---|---|
| A cached result of an earlier release | Both were prototyped, and reproduced 6 of 12 signed headers. [Not landed.](bugs/replay-after-upgrade.md) |
| A copied key under `noatime` | Fixed for file systems that hide a copy. `O_NOATIME` and snapshots remain. |
| A pipe's reader fails late | The second cursor file was built. It [broke the piped consumers of 0.4.0](bugs/piped-changefeed.md), and was not landed. |
| Slow holders; mixed change files; the retention under 0.4.0 | Fixed |
| A stale backup | Narrowed by a wait. A confirmation needs a new field in the hosts' status. |
| A later build of the JDK | Two real differences are patched. **Left to try:** the service version names the JDK's image, or the release archive contains the runtime. |
| Keys and `epochs.json` of earlier epochs | Not attempted: both need a change of the protocol |
