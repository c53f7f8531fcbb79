# Checks of 0.6.0

A model that wrote none of this release's code ran these checks, in about half an hour on four cores of a saturated machine. It then
wrote the two fixes below, which no one else has checked. **The release changed afterwards, so the runs must be repeated on its last commit.**

## Method

Real managers, two gateways and a `changefeed --follow` ran in a private network namespace, under a closed loop of 6 to 12 clients. Every
HTTP attempt was recorded. The checker is that of the [earlier testers](independent-checks.md), unchanged, and shares no code with Cordon.
Its driver gained splits, an upgrade and restores. One change queued up to nine splits of one shard, and a fault followed within 1 s of
the next recorded change. So a fault did not always hit a split in progress, and no stage was targeted.

All runs had `purgatory_ms` 3000. Runs 3 to 7 had `round_interval_ms` 50 to 100, to fit the cores.

## Promises

| promise | check | result |
|---|---|---|
| P1: a receipt's write is saved, and each object is linearizable, also across splits and substitutions | Replay on a sequential model, real-time order, a final read-back | Held |
| A retry executes once, also across a split, and a refused request never | The final feed against all attempts | Held |
| P2: one member in a domain, no join from purgatory | Sampled views, signers, `cordon audit` | Held |
| P3: only hostile domains are excluded, with evidence | Statuses, `cordon audit` | Held |
| P4: a quorum of signers; replacement in 30 s | Signers; `cordon audit` alone for the time | Held |
| Receipts of children pass the JavaScript verifier | A sample, with the first of each view | Held |
| Revision 4 gives the same answers | The model of revision 3 | Held |
| Feeds and cursors continue across splits and the upgrade | Each consumer prints a prefix of the final feed | Held |
| A backup has every earlier write, also during splits | Exports against the model | Held |
| An earlier backup and an archive restore the data and its idempotency keys, into other shards | Runs 1, 2 and 5 | Held |
| No process exits | Exit codes in the runs; invariants of the state machine | **Broken** in the state machine, fixed |
| A split delays the moved objects only briefly | Recovery after each fault; the state machine | **Broken** in the state machine, fixed |
| Substitution in 1.5 s; repair by need; the limit on proofs; paced transfers; the loss of a site | None: times mean nothing on these cores | Not checked |
| A bundled vote counts only for its replica; a client has its epoch confirmed | Read, and in use in every run, but not attacked | Not checked |

## Runs

| run | commit | cluster | faults and actions | splits | receipts; 503 or 504 | violations |
|---|---|---|---|---|---|---|
| 1 | b05d0242 | 7 domains, 24 objects, groups of 5 | 2 kills of two domains, a partition, 3 `set_replicas`, 3 backups; an archive, restored into 3 shards | 7 | 5,704; 1 | 0 |
| 2 | 0.5.0, then b05d0242 | 4 domains, 6 objects | All processes killed under load and upgraded in place, `set_service`; 0.5.0's backup and continued archive restored into 3 shards | 0 | 1,599; 0 | See below |
| 3 | b05d0242 | 7 domains, 2 hostile, 32 objects | 9 attacks of 8 kinds, 2 kills of a correct domain, 5 backups; both hostile domains were excluded | 24 | 3,585; 178 | 0 |
| 4 | 994ba2b0 | 4 domains of 2 hosts, 40 objects | A power loss of all hosts, 2 empty disks of a domain, a restart, 2 unfinished drains, a removed and 2 added hosts | 14 | 3,656; 120 | 0 |
| 5 | 994ba2b0 | 4 domains, 8 objects, 3,000 imported records | All page files deleted; `restore objects` of four shards from an archive and a backup that preceded the splits; then `restore cluster` | 2 | 1,229; 0 | 0 |
| 6 | 5df730e9 | 13 domains, 3 hostile, 16 objects, groups of 7 | A pause of 5 hosts, a partial partition of 20 s, `false-witness`, `starve-members` | 11 | 1,598; 7 | 0 |
| 7 | 5df730e9 | 4 domains, 40 objects | A power loss of all hosts, a rolled-back disk, 2 full disks for 3 s | 21 | 2,757; 12 | 0 |

After the restores of runs 1, 2 and 5, the exports equalled the old cluster's, and 1,500, 661 and 463 keyed writes were repeated. One
repeat of run 2 had another result, which the new check reported as a violation. It was a denial by 0.5.0, and [an archive keeps
denials](../docs/archive.md#restoring) only since 0.6.0. In runs 1 and 2 the driver forgot the backup key, so their last export came
from a restart of the restored cluster. A connection to a gateway failed in 1,249 attempts of run 2, whose upgrade stops them, and in 12 of run 5, after a minute without load.

## Random operations on the state machine

Each seed applied 50 random splits, group sizes, drains, host reports, silences, complaints and freezes to `ClusterStateMachine`, in 4 to
7 domains, and then required every split to finish. Two of 56 seeds failed:

- [A split during a drain could stop every standby](bugs/split-with-two-holders-in-a-domain.md)
- [A split could leave the moved objects without a quorum](bugs/split-onto-draining-hosts.md)

Neither was reproduced on real processes. After the fix, 78 seeds passed, with exclusions, removals, restarts, resignations and restores added.

## Open

- By reading only: `restore objects` looks for newer copies of the same shard. It does not see that a copy of the parent, from before the
  split, has a lost child's objects at a later height than the backup.
- No run had a gap in the change history, a change of clients, a completed drain, a split with a change of the service, or shards above 1 MB.
