# Operator commands with shards

Release 0.5.0 had one group for each object, and scripts read `status --json` and `plan --json` by object. Shards made the
replicated unit larger, and splits make their number grow. These are design choices, and no measurement decided them.

| question | chosen | rejected |
|---|---|---|
| The unit of counts | Objects: a host's replicas and copies, alerts, exposure. They compare with `capacity`, and a split does not change them. | Shards: "1 degraded" could mean 1 object or 300 |
| `replicas: [5, 6, 7]` | The list still cycles over the objects, so a shard is a run within one group size, such as `0,3,6` | Cycling over shards gives contiguous ranges, but changes which object has which size in an existing spec |
| A child without members | It is *forming* for 5 s after its latest view while a split request covers it, and raises no alarm | Ignoring every shard with a pending split would hide a child that never forms |
| Halving a shard | `change prepare` selects the boundary from corroborated rates, and operators sign it | The log has no load figures, and a host's own report could steer the split |
| `--allow-loss` for part of a shard | Refused, with the full list in the message | Extending the list would accept a loss that nobody typed. The log ignores a partial list, so the refusal would otherwise look unrelated. |
| A site's loss in `plan` | Three verdicts | "Every shard keeps q members" alone: with random members in four equal sites, about a quarter of the groups of 7 lose 3, although learners replace them without a transfer |
| `spec export` | The genesis file's number of shards, and none for a cluster from before shards, whose successor gets the default | The current number: a restore cuts even runs, so it would not reproduce the splits |

Two callers asked the genesis placement for the ranking of a shard by its index, which fails for a child: `drain`, and a
rebuilt host's readiness. A model found both by reading. They now use the genesis shard that had the child's objects.

`ShardOperationsIT` runs three splits under load on real processes, and recovers a failed service in a child.
