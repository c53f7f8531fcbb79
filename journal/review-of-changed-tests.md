# Review of the tests that changed since 0.5.0, and of the remaining known issues

The reviewer is a model that wrote none of these tests or arguments. It read the differences from c2dc3db7 to a3fc5443, without the renames. A verdict is from reading, unless it names a run.

## Tests that had become weaker

| test or checker | what was lost | now |
|---|---|---|
| `HistoryAuditor`, the simulator's `ManagementChecker` | A member's candidate record freed its id, even if the member was convicted. The auditor also accepted the id after a cancellation, or on another host. | Both check the cause. Three new cases of `HistoryAuditorTest` failed before. |
| `CorrectHostSanctionTest`, feigned gaps with learners | Its expected failure was removed, but the correct members still leave the view, under another cause | `feignedGapsSubstituteNoCorrectMember` is an expected failure. Another model found the same. |
| `SpareTest`, early spares | It was pinned to protocol 5, so the budget had no such test under 6 | A second test runs protocol 6. We expected two spares in five minutes, as under 5, and got one. |
| `SpareTest`, a lost member | The replacement in the commit of the removal | Asserted again, within 1.5 s |
| `SuspicionTest`, three cases | Every check of removals | They assert the exact causes, and who has a copy afterwards |
| `RecoveryChecker`, listed shards | It excused a missing learner unless a host had capacity for a further shard, which placement does not reserve | No reserve. The 30 fixed seeds with shards pass. |
| `SiteLossTest`, new connections | The bound was raised after a failure, to one for each domain and lost role. That follows the design, but would admit endorsers' connections. | It also asserts that endorsers get no message |
| `StallingLearnerTest`, proofs end within 30 s | It passed in 0.5.0, and became an expected failure. The [removal of its rule](repair-by-need.md#what-was-removed) is deliberate, but relies on 2f + 2 copies, which are the default only where objects share shards. | It passes again since d2dd0003, which adds copies. A new case shows that 2f + 2 copies send none. |

`ShardFairnessTest` fails without the rule of `RequestPriority`: 245 requests of the other objects failed, against 0.

## Accepted changes

| test or checker | why |
|---|---|
| `ClockSynchronizationTest` | Stricter: a host that never had NTP waits too |
| `TransferTest`, a saturated host | The floor on the rate rose by design. The download is still unfinished after 8 s, and has a lower bound too. |
| `CopyReplacementTest`'s filter | Replies to pins have no state. Chunks and history are limited as before. |
| `BundleVoteTest`, `StaleBundleVoteTest`, `BlockFiller` | They set the new serial sum. A control shows that such a vote counts, so the late one is rejected for its id. |
| The two deleted tests of signer queries; `twoHostileMembersAddNoLearner` | The message is gone, and the log ignores the complaint |
| `storesATypicalPrescriptionWithFourClaimsIn300Bytes` | Revision 4 has the same values, and a state stores only a key's hash |
| `ChangeFeedTest`, forgers | The same number of forgeries, in a run that is never shorter. The limit fell from 2 to 1.5 s, and excludes the test consumer's pause. |
| `AttackSimulation.checkRemovals`; the test kit's `Sanction` | Only a domain that the run interrupted may be substituted. Reports list substitutions separately, so "no sanction" no longer means "no member left". |
| `LearnerTest`, `MassReplacementTest`, `HostSelectionTest` | Shorter deadlines; urgency up to f + n copies, by design; a demoted member is no new copy |
| `BackupWithoutValidatorTest` | It awaits the status that `change submit` awaits, for 10 s, in place of 5 s and a fixed delay |
| `BlockingMembersTest`, `WithholdingInTurnTest`, `LegacyTraceTest`, `ArchiveConfigurationIT`, `ChangeHistoryStatusTest` | Expected failures were removed, with the same assertions |
| `ServiceHostLeakTest`, `ServiceHostIndependenceTest` | Timed waits have exact results. The two deleted expected failures ran cases that the log or the manager now refuses: `ContainmentVersionTest`, `ServiceJdkTest`. |
| `TargetedAttackTest`, a feigned backlog | With learners no request may fail. The earlier limits and the expected failure apply without learners. |
| `AvailabilityUnderAttackTest`, saturated hosts | It keeps its seed, which now passes by chance, and adds a second, so the known issue stays |
| `ServiceFaultTest`, a recovery before the change | It fences learners, as the command does. The earlier steps remain as a case in which the change is refused. Both check the writes. |
| `PlantedBugTest`, a learner's lost disk | A scripted loss replaces random ones. The bug must still be detected, and the run without it must pass. |
| `WithholdDataBehavior`; the load machines' clocks | The adversary also withholds in probes. Histories are converted to one clock, and the allowance stays 10 ms. |
| `FailureCaseTest`, a pause of three members | The unchanged view is required without learners. With them, the same ids remain, with no sanction or transfer. |
| `CorruptSnapshotBehavior` | One hostile member drains last, so that a paced download still asks a forger |
| The [four other changes of checkers](simulating-splits.md#mistakes-of-the-tests) | They apply only to splits and restores, which 0.5.0's seeds lack |
| `BackupIT`, `ChangefeedIT`, `IndexAndArchiveIT`, `DistributedRunIT` | They run on shards now, the default. So they no longer cover an upgraded cluster's layout, which `bin/upgrade-trial` does. |

## Arguments that a known issue has no fix

*Rejected* means that the reviewer saw a fix, on paper. All five have since been built, and each linked entry has what remains.

| issue | verdict | reason or fix |
|---|---|---|
| [`--assume-uncaptured`](bugs/recovery-of-captured-groups.md) | Accepted | The two runs are indistinguishable for receipts of f + 2 domains. Only receipts of D - f domains would avoid it. |
| [Cached results](bugs/replay-after-upgrade.md) | Accepted | Real attempts failed, and the cache ends with the earlier process |
| [Frames up to 0.3.0](bugs/replay-of-stack-traces.md#what-remains) | **Rejected** | Build the tables from 0.2.0 and 0.3.0, as for 0.4.0. Under containment version 0, try both and let the signed header decide. |
| [A version that names no JDK](bugs/jdk-builds-differ.md#what-remains) | **Rejected** | Domains report their builds, and the log names one that Q of them have. A list of several builds is the operators' statement, and accepted. |
| [A late host without a certificate](bugs/late-host-misses-conflict.md) | Accepted | Hostile hosts can send the same reports. Signing only after a certificate would delay every receipt, and change nothing until the host returns. |
| [An earlier epoch's snapshots](trust-anchor.md#what-remains) | Accepted | Those hosts have the inputs of a power cut |
| [The leftover marker](bugs/leftover-key-marker.md) | Accepted | The files equal a new key's, and a new cluster has nobody to ask. One way to a first start would not suffice either: a snapshot restores the marker too. |
| [A pipe's last lines](bugs/piped-changefeed.md) | Accepted | A prototype failed, and only the caller knows the outcome. An option that runs the reader as a child would help only new programs. |
| [Blocks before a gap](bugs/gap-stops-history-copy.md) | **Rejected** if f + 1 domains have them, as in its test; otherwise accepted | Those domains attest the digest of the block below the gap, as for an archive's tail. A host attests only if the management history has no restore or abandonment of the object since the earlier, named block, which excludes discarded blocks. |
| [Retired keys](bugs/outdated-anchor.md#forged-records-of-an-ended-epoch) | Accepted, because more than f domains were compromised | Its step 2 is no proof. A returning host could register a new epoch key in the log, so that its key file yields none. That protects only against a compromise after the epoch, without a snapshot from it. |
| [An old anchor](bugs/outdated-anchor.md#what-remains-and-why): offline verifiers, and doubled clusters | Accepted | The inputs are equal |
| The same: `status`, `audit` and `backup` | **Rejected** | Let them require `EpochConfirmation`, with an override for a stalled cluster |
| The same: clusters from 0.4.0 or earlier | **Rejected** for anchors saved after the upgrade | The activation of protocol 6 can state that Q - 1 domains end each later epoch. The objection was that clients of 0.4.0 reject that, and they can no longer connect. |
| [Receipts after f has risen](bugs/receipt-after-readmissions.md) | Accepted | A forgery has the same bytes, and the verifier refuses instead of answering wrongly |

## Late changes

The simulator's `ShardHistories` took a checkpoint's `restored` flag from the cluster. It now matches an entry with a restore that the run's operators
have sent (`RestoreActions`, `PlantedBugTest.detectsARestoreThatNoOperatorRequested`). The two limits of 67cf1125 [are addressed](bugs/load-clocks-drift.md) too.

Another model, which wrote none of them, read these commits. It ran only the test in the first row.

| commit | verdict | reason, and what remains |
|---|---|---|
| 6282661c, no holder below a settled empty state | Accepted | A root covers the stored results and the change head, so below an empty one no state can be lost. A child's inherited heights are still checked for the child. The checker trusts the settled root, as it trusts a snapshot's: only later results are compared with the replay. `SimulationTest.requiresNoHolderBelowASettledEmptyState` fails for both seeds without the change. |
| 67cf1125, one clock for histories | Accepted, with two limits | The offsets do not depend on the history, and the conversion keeps each machine's order. But their error (half a round trip, and drift that is not linear) is neither bounded nor recorded, and adds to the 10 ms in either direction. And they are measured on the wall clock, while `HistoryClock` is monotonic, so a step during a run shifts the history by up to that step. |
| 8eeaaa39, `ShardLayoutTest` | Accepted | The literal 20 is 2 × 280 / 28, and no longer comes from the code under test |
| 8eeaaa39, `proof_free_copies` | Accepted | An old genesis file lacks it, and keeps its id and copy count. The second verifier loads the schema and encodes by field number, but no test vector has the field. The successor of an upgraded cluster inherits capacities that were chosen for fewer copies, so a tight one stays below 2f + 2. |
| 74a77102, a damaged record of the last boot | **Questioned** | The manager did not crash before: it waited for NTP. Now a file that is not ASCII skips that wait after a real reboot too, although it shows that the directory is not new. Other damage, such as zeros, still waits. |
| 994ba2b0, 83f0f96e, 5726ea90, 8c37aa6c | Accepted | Protocol 5 replays as before: it has no splits, backoffs or `LostDomains`, and `hasMissedJoin` requires `SUBSTITUTION`. A learner that is promoted without a new join has a complete copy. |
| 1bdea8db, 793d170f, 40be32fa | Accepted | They change only a host's local timing. With a suspicion timeout of at most 450 ms, no host is reported unresponsive before it is down. |

## From d5710d06 to the release

A third model, which wrote none of the changes, read them. A verdict is from reading, unless it names a run.

| weaker test | what was lost | now |
|---|---|---|
| `OverloadLimitsTest`, a step in a link's delay | Its expected failure was removed because seed 1 passes. Of seeds 1 to 6, two failed 43 and 13 requests. | An expected failure over further seeds |
| `CorrectHostSanctionTest`, two tests of pauses with learners | They forbid `CAUSE_COMPLAINTS`, which complaints now rarely give. One lost its expected failure that way. Correct members still leave the view: the two runs had 8 and 14 substitutions. | Each must also keep its replica id, and no correct host may enter purgatory |
| `QuarantineSimulationTest`, `steer-placement` | The refusal is right, but no granted quarantine ran under that attack | A case with one domain. The log refuses two. |
| `StallingLearnerTest`, learners that sign only for checks | Its expected failure was removed because seed 1 passes. Seed 2 fails, and 3 passes. | An expected failure over further seeds |
| `RotationRetryTest`'s setup | More than 4 proposers in place of all 7, after the slots grew | All 7 again, which passes |

`QuarantineSimulationTest` also failed at 26639099: all correct receivers refused the change, because they had not yet applied the grant.
The reviewer made the test send it once more, with the same assertions.

| accepted change | why |
|---|---|
| The simulator's real-time check | An entry of a later commit is above every height at the submission, so the condition is the same within a shard |
| Its read-back; `ShardHistories`; the load's clock error; `CopyTrial` | Stricter. `WRONG_PHARMACY` is compared with the replay too, and the history must be found. `CopyTrial`'s model runs the same service, so it checks only the storage. |
| `RecoveryChecker` and `HistoryAuditor` count no quarantined host as a spare | By design, and the auditor checks the limits of quarantines. P4 did not say so, and now does. |
| The history checker's completions | Only the bounds and the search's hints skip them. The model checks each against its fill's remainder, and a test plants an excess. |
| `RoundIntervalTest` | Weaker because the rule is, with exact assertions: 17 of 40 slow validators lengthen rounds, not 14. The journal has no measurement of that rule, and no test shows that 14 to 16 keep up. |
| Tests of purgatory and displacement with fewer copies; `SlowHostsTest`; the deleted `complaintsReturnWithTheMember` | [Lateness only substitutes](lateness-only-substitutes.md) with f + q copies, which `SubstitutionTest` covers. P3 promises no sanction for withholding. |
| `ProposerSelectorTest` | By design, a saturated group rotates at a high rate. Fixed proposers keep the earlier check. |
| `WireFormatTest`'s connection rate; `DescriptorLimitsTest` | The documented limits rose. `ConnectionStormTest` bounds the rate from both sides. |
| `theBlocksThatNoLinkNamesAreCopied` | The earlier setup, with f domains, is the accepted remainder. No test of a holder shows that refusal now. |
| `PrescriptionCodecTest`, `StoredReceiptTest`, `RecordVectorsTest`, `HostileQuorumTest`, `ReleaseIT` | They follow the formats. `ReleaseIT` accepts a declared metric without a sample, which still detects a wrong name. |
| `RequestGenerator`; `ReferenceLog` | New workloads. Earlier seeds replay differently, and earlier figures of `CommitBenchmark` are not comparable. |
| The adversary | It only gained behaviors and forgeries |

| entry of the README | verdict |
|---|---|
| `--assume-uncaptured`; cached results; rollbacks; the copied key; a pipe's last lines; retired keys; an old `epochs.json`; receipts after growth | Accepted, for the reasons above. The fixes for commands and upgraded anchors leave only the cases with equal inputs. |
| A gap whose earlier blocks at most f domains have | Accepted: f hostile domains can say the same of a forgery |
| A gap before a restore or the upgrade | Accepted only for blocks before a real restore or abandonment. **Rejected** otherwise: one time for all shards, which the upgrade sets too, also hides blocks that nothing discarded. A time for each shard, or the management history, was not tried. |
| Stack traces | Accepted for a constructor under 0.2.0, whose caller nothing recorded. **Rejected** for the rest. [Two real chains](bugs/replay-of-stack-traces.md#the-inner-frames-of-030-and-020) fit the guessed cause. If it is right, a copy can replay from its snapshot with the frames of 0.3.0 when a later signed header differs. The README named only 0.2.0, and is corrected. |
| JDK builds | Accepted for a list that operators sign. **Rejected** while none is named: correct domains are excluded, and hostile ones can withhold their reports. `ClaimCheck` could refuse evidence of such heights, as it does for legacy heights. That spares liars meanwhile, and was not tried. |
