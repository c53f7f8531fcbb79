# Writes were confirmed while f domains held every copy

**Found by** a model, which read the conditions of P1. After an upgrade, a restore, an import or a rise of f, learners were incomplete, and endorsers supplied the f + 2 signatures. They store batches, not
the state. So f domains could delete the state below a confirmed write. A total capacity below f + 2 copies waived the wait for copies silently, for good.

**Cause.** Only settling counted complete copies. That preserves a state that enough domains have held, but nothing established it.

**Fix.** From protocol version 5, each group has a lower bound on the domains that can rebuild it (`ConfirmedHolders`). While that is at most f, the log orders no client batch, and hosts refuse requests
with the reason. Only those four events lower the bound. An empty initial state needs no holder, because its batches rebuild it.

A low capacity is no waiver. `init` and `plan` refuse it. An upgraded cluster that has it settles with f + 1 copies, and objects with fewer refuse requests. The waivers are a `copy_count` below f + 2,
which `init` and `plan` report, and `--allow-loss` in a signed change.

**Options.**

| option | result |
|---|---|
| Refuse whenever at most f copies are complete at present | Rejected: 13 domains with the first 13 copies could stop any object by resigning, although endorsers and former holders keep it safe. |
| Wait for f + 2 | Rejected: every rise of f by one would stop all objects, and an upgraded cluster with room for f + 1 copies would never serve. The promise needs one correct holder; the second follows as before. |
| Build the learners before a rise of f takes effect | Not built: the new domains run only after that epoch. A rise by one needs no wait, and a larger one needs one checkpoint if the copies exceed the new f. |
| Start the gateways after `cordon wait` | A procedure, which a gateway that is already running breaks. |
| Serve reads meanwhile | The log sees only digests, so it cannot tell a read from a write. |

**Cost.** Such an object refuses reads and writes until its transfers end. Hostile domains can prolong that by stalling theirs, until the group gets 2f + 2 copies after 20 s, but cannot start it.

Single runs with seven domains on four shared cores, at 91b22227:

| case | result |
|---|---|
| An import of 100,000 prescriptions into a group of 2, with f = 2. The learners had no state file, and each connection carried 0.4 MB/s. | Refusals with the reason, and the first receipt after 33 s, once the learners were complete |
| The same, with a waiver halfway | The first receipt still came after 32 s. The cause was not examined; probably the proofs waited behind chunks on those connections. |
| A cluster of 0.4.0 with a capacity for its groups of 2 alone, upgraded | Refusals with the reason, and the old write was read within a second of the waiver |
| `bin/upgrade-trial` from 0.3.0 and from 0.4.0, with groups larger than f | Outages of 19.7 and 19.8 s, which include the restart of all processes |

The wait was not measured with 40 domains. There an upgrade from 0.3.0 or earlier needs six or seven further copies of every object before it serves. An upgrade from 0.4.0 with complete learners needs none, and
`restore cluster` gives every learner a state file, so it waits only for their imports.

The steady request path has one more flag test at the proposer and one in the log. It sends no further message.

**Test.** `ConfirmedHoldersTest`: eight of its cases failed without the rule, and the others show that lost learners, a rise of f by one and an upgrade with complete learners stop nothing.
`CopyConfigurationTest` covers `init` and `plan`. `RequiredHoldersTest` had a case that expected settling without copies under a low capacity; it now expects f + 1 copies.
