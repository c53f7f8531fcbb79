# Checks of 0.6.0

A model that wrote none of this release's code ran these checks, in about half an hour on four cores of a saturated machine. It then
wrote the two fixes below, which no one else has checked. The release changed afterwards, so another model made a [second check](#the-second-check).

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

## The second check

Another model, which had written none of the code, repeated the method on eight shared cores, with up to 200 clients. **It found no
violation.** The checker gained one rule: no host of a quarantined domain signs the receipt of a later request without an idempotency key.
It detected all 32 errors that its self-test planted in run 13. The driver gained quarantines, jars, faults of the service process,
damaged change files, and an inverted bit in a fifth of f domains' page reads. A power loss discards an ext4 file system's unsynced writes.

All runs but 11 had `purgatory_ms` 3000. Runs 10 and 13 to 16 had rounds of 25 to 50 ms, and the others the short default. In runs 8 to 11, 15
and 16 the first shard reached 500 to 850 requests/s. In 9 to 11 and 16, more hosts than members returned receipts throughout several
samples, as a rotation causes. Many faults stop more than f domains, so failed requests are expected; their number was not checked, except in run 11.

| run | commit | cluster | faults and actions | splits | receipts; 503 or 504 |
|---|---|---|---|---|---|
| 8 | a5cd7fbe | 7 domains, 200,000 imported records | 12 periods of inverted bits, damaged pages, a power loss of 4 hosts, old and empty disks, 4 quarantines | 0 | 93,714; 260 |
| 9 | a5cd7fbe | 5 domains, the service as a jar for 45 s | Killed and paused service processes, `set_service` during a split, partitions, kills, 2 quarantines | 6 | 116,591; 624 |
| 10 | 46462f6e | 13 domains, 3 hostile | 6 attacks, 2 power losses of all hosts, 5 empty disks, 3 quarantines; one exclusion | 2 | 86,290; 1,490 |
| 11 | 46462f6e | 7 domains, default parameters | 11 pauses of 2 s: substitutions, but no purgatory | 0 | 81,757; 0 |
| 12 | 0.5.0, then 46462f6e | 4 domains, 0.5.0's jar, 30,000 records | An upgrade after a power loss, then disks of 0.5.0, full disks, a damaged change file, `set_service`, a restore from the archive | 0 | 39,811; 224 |
| 13 | 46462f6e | 4 domains of 2 hosts, 100,000 records | 6 periods of full disks, 5 of damaged change files, 2 power losses, 6 backups, a completed drain, added and removed hosts, a restore from the archive | 11 | 33,592; 332 |
| 14 | 552f491b | 13 domains, 4 hostile | 17 attacks of 5 kinds; 4 exclusions, 3 readmissions. Each attack began with a restart, which cost the members. | 5 | 81,806; 0 |
| 15 | 552f491b | 5 domains of 2 hosts, 200,000 records, no feed | The disks of f + 1 holders lost, 3 power losses of all hosts, 21 pauses, 3 long outages, 4 quarantines, 8 backups | 5 | 98,141; 8,908 |
| 16 | 552f491b | 13 domains, 4 hostile members of 5 | `forge-receipt` and `covert-fork` without a restart: all four were excluded 3 s later. Then kills of gateways and hosts, and 2 readmissions | 0 | 77,042; 459 |
| 17 | 552f491b | 5 domains, 100,000 records, no feed | All page files deleted; `restore objects` from an archive and a backup that preceded the splits; `restore cluster` | 2 | 22,231; 100 |
| 18 | 1822b002 | The options and seed of run 8 | As there, with 3 power losses and 5 quarantines | 0 | 105,559; 630 |
| 19 | 1822b002 | Those of run 10 | 8 attacks, a power loss of all hosts, 4 quarantines. Only the hostile domains were suspected. None was excluded, although `wrong-reply` and `covert-fork` ran. | 3 | 101,227; 2,078 |
| 20 | 1822b002 | Those of run 9 | As there, and a pause | 8 | 120,709; 1,225 |

Run 15 ended as a failure of the harness: its driver selected hosts from a status without groups, and skipped one pause. The history
was still checked. Connections to stopped gateways failed in 2,538 attempts of run 12 and 3,141 of run 16. After the restores of runs 12, 13 and
17 the exports were equal, and 1,500 repeated keys each had their first results.

The random operations on the state machine gained quarantines. 1,786 seeds passed at 2fd2d3d2, with 7,749 splits and 5,556 quarantines.

Reading found one bug, which is fixed: [a speculative call could read keys that a valid proof lacks](speculative-batches.md#what-remains).

Not checked: what quarantined hosts receive, which was only read; a gap that no host can fill; shards of 256 MiB or more, which separate
their short-lived records; a return from the built-in service to a jar, which `prepare` refused while a host was unreachable; wrong clocks.
