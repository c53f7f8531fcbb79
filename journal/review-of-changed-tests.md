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
| `StallingLearnerTest`, proofs end within 30 s | **It passed in 0.5.0, and is an expected failure.** The [removal of its rule](repair-by-need.md#what-was-removed) is deliberate, but relies on 2f + 2 copies, which are the default only where objects share shards. | Still a regression for upgraded clusters and those with one object in a shard: proofs continue at their fixed rate, and no request fails. A new case shows that 2f + 2 copies send none. |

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
