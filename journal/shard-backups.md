# Backups and the change history under shards

**Problem.** Backups, cursors, archives and indexes name objects, but a checkpoint, a copy and a status now belong to a
shard, whose objects change at a split. The options below were compared by argument; nothing was timed.

## Backups

| option | verdict |
|---|---|
| One state file for each shard | `--object`, exports, a restore into other shards and a backup from before a split would each have to take it apart |
| A path through the directory in each object's proof | A second proof format beside that of the directory |
| **Objects' own files, and one shared directory for each checkpoint** | Chosen. All readers of 0.5.0's files stay as they were. The file's name matches `cluster-*.proof`, which operators already copy. |

A host keeps one state for a backup client. So the objects of a shard are saved in a row, from the host that supplied
the directory, and normally at one checkpoint. Nothing depends on that: `restore objects` composes a shard from objects of any
heights, and compares surviving copies with the lowest.

**A directory cannot tell an empty object from one that a split has moved.** A stale backup whose cluster state preceded a
split would have taken the parent's newest state, and saved the moved objects as empty. This was found by reading. So a request for
offers names the object, and a host offers only copies whose newest order entry or view has it. Hosts also renew their
stored cluster state at a split. No test reaches that window.

## The change history

| question | decision |
|---|---|
| Which snapshot waits for a block? | That of the shard which executed it, also after the object has moved: only that shard's replay computes it again. A child's status waits for its objects' blocks up to its base height. |
| What does a timer visit? | Only the walks of incomplete chains. Complete ones wait in a queue by the time of their next audit read. Chains with gaps are still visited five times a second. |
| Does a child inherit its parent's walks? | No. It may have downloaded a later state, so it checks its chains again, from the local files. |
| When may a host deny a block? | Not while any copy that descends from the object's initial shard is replaying |

**Tests.** `ShardRestoreIT`. `ChangefeedIT` and `IndexAndArchiveIT` split their shard, and `BackupIT` and
`bin/upgrade-trial` restore into shards.

## A test that depended on its random numbers

`ChangeFeedTest.forgersInAllTolerableDomainsLeaveTheLagUnderTwoSeconds` failed in two ways as other changes moved the
simulator's random numbers. First, its readers chose a forger only five times, and it requires six. Then the lag was 2,401 ms. A
trace showed that the reader had every block within 20 ms of its head, while the test's consumer, which commits with a probability of
one tenth in each tick, had taken no page for 1.75 s. The test now commits before it measures, allows 1,500 ms in place of
2,000, and continues until six replies have been forged.
