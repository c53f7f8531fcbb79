# Checking splits in the simulator

A model wrote the checkers, and not the splits. They had assumed that a shard is one object.

## Decisions

| question | chosen | rejected |
|---|---|---|
| Who says which shard owns an object | `ShardLineage`, from the genesis and the `ShardSplit` records | The production `ShardMap`, which would share its mistakes |
| One history for each object | Each shard replays its ancestors' entries from height 1, with a map for each object | Moving the maps at a split: an abandonment restarts the replay, and would have to undo that |
| Copies of a receipt | Checked for every shard that descends from its height | Only for its own shard: a parent's later snapshot would hide the loss of the child's objects |
| Scenarios | Only seeds from 100,001 on | Changing the draws of all seeds, which would replace the fixed ones |

The fuzzer draws its scenarios from all seeds, so most of its clusters now have shards.

## Mistakes of the tests

- The scripted load of 20 requests/s had idle periods of 3 s, and the split fell into one. A planted bug, a shard that executes another's requests, therefore went undetected. The load is now steady, and the checker also sees the receipts that clients discard.
- Four checks were stricter than the design. A paused parent may order empty batches with its old objects (seed 100,001). A child that starts from the empty state stores no snapshot (100,006). A group grows only if a domain is spare (100,400). A restored checkpoint settles without reports.
- A child whose objects are all empty has the empty state from its first height on. Its later copies need and store nothing below that checkpoint, which the checker took for lost holders (104,509 and 104,957). It now requires holders only above a settled checkpoint with the empty root.
- The first bound on new connections after a loss, half of the earlier ones, was a guess, and a site's loss exceeded it: 128 against 182. Of those, 54 were validators that try the lost domains' other standbys, and most others were the new copies and their holders. The bound is now one connection to each domain for each lost standby or copy.

## Traffic of a loss

`SiteLossTest` at 1796193e: 12 domains of 4 hosts, 4 shards, small states, 20 s before and after.

| loss | messages | bytes | connections |
|---|---|---|---|
| None | 81,471 | 41.8 MB | 188 |
| One domain | 79,138 | 38.8 MB | 69 new |
| One site of four | 69,954 | 30.4 MB | 152 new |

## Bugs found

[A vacancy blocked splits](bugs/vacancy-blocks-splits.md), [a child's view number](bugs/child-view-before-restart.md) and [an unchecked group size](bugs/unchecked-partial-group-size.md). None lost a write or gave a wrong answer.
