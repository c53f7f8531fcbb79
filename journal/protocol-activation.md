# Upgrades stop the cluster, and blocks activate the version

## Problem

0.3.0 ran beside 0.2.0 until operators applied `set_protocol_version`. That put comparisons with the version into 43 files, replicas and clients included, and every fix had to work in both modes.
Learners change the request path again. But old rules cannot simply be deleted: standbys stop at different commits and replay up to 80 rounds from their snapshots, and a replay must give the attested states.

## Options

| option | verdict |
|---|---|
| Keep the rolling upgrade | No outage, but replicas would need both request paths |
| Backup and restore, as from 0.1.0 | A new cluster id, and an outage that grows with the data |
| The old release drains the log to a marked commit | 0.3.0 has no such command, and a host that is down still stops earlier |
| An operator change after the restart | A threshold of operators would have to sign during the outage |
| Activate at the first block that announces the version | A hostile domain announces while old builds still run, and the replay differs from what they attested |
| Count announcing domains in the state, up to f + 1 | The first plan, and wrong: the count is itself a change of the old state, which one hostile domain can cause |
| **Activate at the first commit that has announcements of more than f domains** | Chosen. It needs no state. A timely log commits a block of every correct domain in each round. |

## What the rule also needs

- **The old schema.** `Version3Fields` looked like code for mixed releases, but a replay needs it: a hostile domain can put a later version's field into a block today. A list of new fields is easily
  forgotten, so `ReleasedSchemas` lists the old ones, read from the descriptors of the two released builds.
- **No old vote under new rules.** A storage vote of 0.3.0 checked no session tag. The activation empties the tallies, and ignores the blocks that can be an old build's. Those end one round after the activating
  commit, because every later block descends from its anchors. Their clock reports still count, or a batch could be ordered before a long downtime is reported.
- **A restart.** Version 2 recognizes a possible rollback by a gap in log time, which appears after the activation, and version 3 by boot ids, which version 2 did not record. So the activation renumbers the views itself.
- **No feed before it.** To a replica, that looks like a validator that starts late. So only the state machine keeps old rules.
- **A message.** An old acceptor closes the connection without a word if the ranges of versions do not overlap. So a new dialer offers versions from 1, reads the old answer, and then refuses. Commands of 0.3.0 still say only "unreachable".

## Measurements

`bin/upgrade-trial` with 8 domains, of which the old release excludes one, 4 groups of 5 and 100 requests/s. All processes share four cores of a busy machine, without the ahead-of-time cache.
Each row is one run, at f1b2a560 with `DeferredVotes`. The outage is from an object's last receipt to its first new one, and includes the start of the JVMs.

| data directories of | outage | violations | correct hosts in purgatory |
|---|---|---|---|
| 0.3.0 | 12.8 s | 0 | 0 |
| 0.3.0, still under protocol version 2 | 14.1 s | 0 | 0 |
| 0.2.0 | 14.6 s | 0 | 0 |

With learners (fea07510, and catch-up pages in slices), on the same four cores. Every copy became complete, with no violation and no correct host in purgatory.

| data directories of | active domains | groups | outage |
|---|---|---|---|
| 0.3.0 | 16 | 4 of 5 | 29.8 s |
| 0.2.0 | 16 | 4 of 5 | 33.6 s |
| 0.3.0, whose capacities the log had to raise | 10 | 48 of 2 | 34.1 s |
| 0.3.0, with four hosts and three standbys a domain, at 68af1a32 | 4 | 8 of 4 | 26.7 s |
