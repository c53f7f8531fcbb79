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
