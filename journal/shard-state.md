# The state of a shard

## Problem

A shard needs one root for headers, proofs, chunks and the page store. Backups, change feeds and indexes need each object's root
and state file to stay those of 0.5.0. A split must shed half of the objects without reading them.

## Decision

The shard's trie has [12 levels of directory](../docs/state-format.md#shards) above the objects' tries. Twelve is a multiple of the page
store's four levels, so an object's root starts a record, and the store, the importer and the scrubber needed almost no change.
Dropping 27 of 40 objects has a proof under 1.5 KB. Only this design was built.

| option | why not |
|---|---|
| A store and a trie for each object, under a list of roots | Every checkpoint would sync a file for each written object, and transfers would run for each object |
| Two directories, one of the services' subtrees and one of the results | The size and expiry of results would come free. But an object's root would be no node of the trie, and its state file would be read twice. |
| Paths compressed to the objects that exist | It saves about eight hashes a batch, but a position would change with a split |
| Purging idle objects in turn, by height | Every batch would open an object, also when none has anything to purge |

## What the first sketch missed

- **A summary's earliest expiry cannot find an idle object to purge.** A prescription that is expired but retained keeps it in the
  past for a year. So directory nodes also hash the size and the earliest expiry of the stored results, which admission needs too.
- **Objects can have equal nodes.** The proof recorder compared hashes, so one request could have expanded 4,096 equal objects. It now
  records the object with each node, and a directory node hashes its slot.
- **The leftmost purgeable object starves the others,** because a busy object keeps expiring results. The height rotates the search.
- **A purge must store the horizon and the head,** or a longer retention would revive entries, and the chain's origin would move.
- **A state of the wrong layout is not treated as empty.** That is a defined outcome for a liar's state, but would silently discard
  a state that a tool installed wrongly. It answers `WRONG_SHARD` and never changes.
- Positions have up to 268 bits, so two size limits of the schema rose.
