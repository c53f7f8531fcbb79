# Backup and restore

**Certifying a checkpoint offline.** Commit certificates cover views and order heads, but not checkpoints. Options: a new
Merkle root in the summary (changes every record and the independent verifier); q signed headers (not kept, and worth
only a group's quorum); or the whole cluster state, whose digest is certified already. The last needs no format change
and brings the clients and the service version along. It costs one copy of that state per object. One proof for all
objects does not work, as members keep a checkpoint for only about two seconds unless it is being read.

**Restoring a lost object.** Rewinding the height would let two correct headers of one height differ. Executing a
"restore" request would need the lost state to check it. The restore is instead a new height whose batch digest has no
batch, and it ends all replica ids. Old copies stop there, new replicas start after it, and evidence only replays from a
root that the accused signed.

**Importing.** Raw keys and values would expose each service's storage format and skip its rules. The import executes
requests offline at their recorded times. The time is required: defaulting to now would extend old prescriptions.
Denials stop the import, since a skipped fill could be dispensed twice.

**Times.** One object of 1,000,000 prescriptions (113 MB), five managers on loopback, one run each. The 32-core machine was
overloaded by other work (load average about 100), so read these as upper bounds. Times include the start of the JVM.

| command | wall time | CPU time |
|---|---|---|
| `restore records` | 52 s | 37 s |
| `cluster up` on the result | 17 s | |
| `backup` | 13 s | 9 s |
| `backup` again, during writes, with less other work | 6 s | 6 s |
| `verify` | 5 s | 4 s |
| `restore cluster` | 8 s | 5 s |

## Shared proofs

After 9,000 enrolments the cluster state has 1.6 to 1.9 MB, and each of 300 objects fetched, verified and stored it. The argument above, that one proof cannot serve all objects, had hidden that one can serve many.

| option | verdict |
|---|---|
| A Merkle root of the checkpoints in the summary | Changes every record and both verifiers |
| Pin all checkpoints at the start | Hosts would retain old pages for the whole backup |
| Hard links between equal proofs | No new format, but `cp` and object stores expand them |
| **Reuse a proof until a host lacks its checkpoint, and store it once** | Chosen, and the only one built |

| 3,000 prescriptions, five idle managers on three busy cores, one run each | size | `backup` | `verify` |
|---|---|---|---|
| 9db95b8d | 478 MB | 50.4 s | 6.6 s |
| Shared proofs | 5.6 MB, with two proofs | 13.5 s | 2.5 s |

Under load and with encryption, a backup of 9,645 prescriptions had 4.8 MB and took 24 s. Objects are still downloaded and synced one after another, because parallel ones would break the timeouts for slow links.
