# Service revisions, retention and history

Release 0.1.0 approved a repeated claim whatever its quantity, ignored unknown fields, and deleted a record at the time computed
when it was written. Fixing any of them changes what a batch computes.

## Keeping released evidence valid

The built-in service has no jar digest, so its name alone selected the code. With new rules under the old name, every correct
header of the release would re-execute to another root.

| option | verdict |
|---|---|
| Ship the released jar | A binary in the repository, which the released genesis files do not name |
| A service setting | A build that does not know the value would execute other rules where it must wait; replacing the settings would downgrade |
| `ServiceVersion.revision`, absent (0) in released files | Chosen. The config digest binds it, and the log refuses a decrease. |

Both revisions share one implementation. `RevisionTest` pins a digest of the results and storage operations of 50,000 requests, a
quarter of them with a corrupted byte. The released jar computed revision 0's. The corruption matters: merely appending an operation
or a field to an enum changes the answer to an invalid payload.

## Retention

The trie stores key hashes and absolute expiries, so the service cannot visit records when the setting changes.

| option | verdict |
|---|---|
| Extend a record when it is used | Most expired records are never used again |
| Rewrite every expiry at the change | 100 MB in one batch, far beyond a 13 MiB proof |
| A deletion queue in the service | A further entry and write for each prescription |
| Store the record's expiry, and compare it with log time minus retention | Chosen |

Purging is lazy, so a raised retention would revive whichever of a deleted record's entries were still there. The state therefore
holds the highest horizon, at one small write a batch. Released states include the retention in each expiry, and `restore cluster`
subtracts it once.

The first version lost data: the page merge still compared *written* entries with the log time, so reversing or cancelling an expired
prescription deleted it. The unit tests only read old entries. The history checker found it in the operator trial, and a property
test now requires that service entries do not depend on the log time.

## History

An index entry for each claim would add a write to every approval, and 42 bytes of entry header. Instead each claim names the
previous one. A cursor into that list would reveal another pharmacy's claim id, so every 50th claim gets an index entry, and the
cursor is a page number.

A preloaded prescription with five reversed claims grew from about 300 to 412 bytes. The preload now has three, which keeps the
reference state near 100 MB a replica. Released claims cannot be listed, because their ids were never stored.

## Restoring with the same keys

Keeping every key made the new genesis a function of the backup and the spec. Two restores would then have one cluster id, and a
correct host's blocks from the two runs would be twins. A restored genesis now has a random nonce.
