# A request of an earlier release replayed as a rejection

**Found** by a model that read the code, and reproduced by another at f526a699. Five managers of 0.3.0 executed a request that put 5,000 keys, hashed by identity, into one table.
After an upgrade in place, all keys collided in the [service process](../service-process.md), and the replay exceeded the step limit. It contradicted the signed result, and the object stopped.

**Cause.** Constant hashes, the restored heap and eager initializers each select one execution that earlier releases allowed. We took that for sufficient, but a replay must repeat the execution that occurred.
A request that needs a cache which an earlier one filled had the same fault.

## Options

| option | verdict |
|---|---|
| Restore a backup in place of the upgrade | It was the documented step. An operator who misses it loses the later writes. |
| Distinct hashes in the order of first use | Not built. `Object.hashCode` is native, and objects of the whole JVM would keep the hash of an earlier request. It leaves the caches. |
| Containment versions 0 and 1 keep the old JVM | Not built. Correct hosts could differ at the step limit until operators apply `set_service`. |
| **Heights from before protocol version 4 keep it** | Chosen. Their order entries lack `records_changes`, which the order hash binds. |

## Fix

Such a *legacy height* runs in a second child JVM, with random identity hashes and an unchanged JDK. One instance serves all calls, initializes each class at its first use and keeps its caches.
That JVM constructs the manager's first jar first, because under containment version 0 only the first sees the host's time zone.

The request that filled a cache can precede the copy's snapshot. So a legacy height whose replay contradicts the signed result is executed once more, with the cache that the first attempt filled.

## Evidence

A warm verifier could convict a correct host that was cold. So accusers and corroborators reject every wrong execution with a legacy height, and verifiers of records replay it under the old rules.
This replaces `StepLimitObserver`, which rejected any request above half of the step limit under containment versions 0 and 1. A liar can no longer escape in a new height of those versions.

## Check

Five managers of each real release executed four increments, two of them with 5,000 and 50,000 keys; for 0.1.0, two increments, one with 5,000 keys. Each was run once.

| release | upgrade | next increment | after another restart |
|---|---|---|---|
| 0.3.0 | In place | 5 | 6 |
| 0.2.0 | In place | 5 | 6 |
| 0.1.0 | Backup and restore, which replays nothing | 3 | Not run |

No replay differed. After the upgrades in place, a new request with 5,000 keys got a certified rejection. The second JVM had 66 to 67 MB resident.

`ServiceCacheEvidenceTest` covers the hashes, a static table, a cache and the order of jars, and `SignedResultsTest` the second attempt.

## The search for the signed outcome

A model found that a replay of 0.3.0 ran out of memory. The service process lacked the compact object headers of that release's managers, so a request that boxed 12 million longs exceeded the limit of 256 MiB.
The process has the option now, and a replay may allocate 32 times that limit (`aReplayMayAllocateMoreThanANewRequest`). Without any limit, a height that had stopped its object under 0.3.0 could run for hours.

An earlier version of this entry said that no replay can repeat inputs that nothing recorded. That was wrong for the limits: the signed header records the outcome, and a rejection at a limit has a fixed charge.
`LegacyReplay` tries a second execution, then 32 times the steps for all calls, and then each call alone with more steps, at the step limit and at the depth limit. It accepts only the signed header.
`aReplayFindsTheSignedOutcomeOfARequestWhoseCacheDecidedTheStepLimit` covers both directions.

A review proposed to wait for a checkpoint before the upgrade. That failed: five managers of 0.4.0 were idle for 15 s, and all still replayed. A snapshot advances only after 256 KiB of log, whatever is certified.

## What remains

A replay can still differ in these cases, in which a restart of the earlier release could differ too. A restore of the upgrade's backup replays nothing.

- The result's content came from a cache that was filled before the copy's snapshot. Nothing recorded that content, and the header has only a hash of the result, so no search can find it.
- The copy has signed nothing for the height, as learners and copies of 0.2.0 have not.
- Two calls of one batch differ, and not both need more steps. Or the search exceeds 16,384 calls.

Some [stack traces](replay-of-stack-traces.md#what-remains) differ too, although the earlier release could replay them.

## Changed tests

| test | change |
|---|---|
| `StepLimitObserverTest` | Now `LegacyHeightTest`. A legacy height takes the place of a request near the limit, with the same assertions. |
| `aLieAtTheStepLimitIsEvidenceUnlessAnEarlierReleaseCanHaveSignedIt` | Under containment version 1, a lie at the limit is now evidence. The rejected case is a legacy height. The class's other entries record changes, as those of protocol version 4 do. |

## Review of the cached results

By another model, from reading. **Accepted that no search finds such a result, but not that nothing recorded it.** Two fixes are left to try:

- Under protocol version 4, a host's change history has the result of each write. A replay that contradicts the signed header can take the results from its block, and accept them if they give that header.
  A block has only a digest of the writes, and no reads, so this covers a cached value that a write returns and does not store.
- The change history also has the writes from before the snapshot. Executing the latest of them on a scratch state fills the cache as they did, before the second attempt. The signed header still decides, so a wrong guess is harmless.
  It misses a cache that reads or other objects filled.

Neither covers every jar. For the rest, the upgrade's backup has the state, and its restore is the only remedy.

## The search for one rule

A model looked for a rule that makes every replay unnecessary. It ran four managers of a real 0.4.0: a read filled a `WeakHashMap`, four clients were enrolled, and a later write stored the cached value. After an upgrade in place, the replay differed.

Neither fix of the review covers that case. A read is in no change block, a pruned batch is gone, and the stored value is on disk only as a hash. The cache ends with the old process, before any code of this release runs.
So a general rule must make the earlier release save its state, and there are two ways:

| way | result |
|---|---|
| The upgrade's backup | It has the state, and is the documented remedy |
| Four new configurations after the last request, for which every release forces a snapshot | **Failed** on 0.4.0, in one run: after four more enrolments and 30 s, the write was still replayed, and the object stopped. See below for the cause. |

A wrong guess: runs with four `set_service` of the same jar passed on three releases, but so did their controls on 0.2.0 and 0.3.0. They most likely made no snapshot at all, so that the replay filled the cache itself.

**Why that failed.** The configurations make 0.4.0 write the newest checkpoint's state, but a snapshot never passes the oldest listed checkpoint, and the log always lists the one before the last. So an idle object always replays its last checkpoint's heights.
On four managers of 0.4.0, `replica_snapshots` rose only after one further request, both times. With that request, which used no cache, the upgrade kept the cached write. Without it, the replay differed.
That procedure needs such a request for each object, before the upgrade, so it is no better than the backup.

## Prototypes of the review's fixes

A model ran both on single batches under the rules of 0.4.0, and gave each the right block without a search. A plain replay differed in all twelve cases.

| the cache has | a write stores it | a write returns it | a read returns it |
|---|---|---|---|
| An earlier write's payload | Warm-up | Both | Warm-up |
| A value that an earlier write read | Neither | Recorded results | Neither |
| A value from a read | Neither | Recorded results | Neither |
| A value from a rejected request | Neither | Recorded results | Neither |

Together they reproduce six of the twelve signed headers. The warm-up fails for a value that was read, because the state from before that write is gone. The expected failure is the first case.

Neither was landed. Both need a read of the change history inside the execution pipeline. The warm-up also needs a fresh instance for each guess of the first write, which can be as old as the earlier release's process, and that instance for the later heights.
They remain partial fixes left to try.
