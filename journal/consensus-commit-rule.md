# Anchors, demotion and pacing

## Problem

A request needs the votes of 5 of 7 domains committed. An anchor commits two intervals after it is created, any
other block three. With one anchor, or a few, nearly every request pays the extra round. With many anchors, any late
or hostile one can leave a slot undecided, which blocks all commits for three rounds or more.

## Choice

All domains are anchors, except up to f demoted ones. Deviations from the initial design:

- **One commit per round**, not per anchor. Forty commits a round would each cost a state machine step and a feed
  message. A round's slots are decided within a millisecond of each other anyway.
- **A tip per domain instead of a set of committed blocks.** The set for 64 rounds is 80 KB in every checkpoint; tips
  are 1.4 KB. A correct domain's blocks form a chain, so only hostile blocks are passed over.
- **The schedule changes at every commit**, not at fixed intervals. No decision about a later round is cached, so
  there is no boundary to get wrong.
- **The own parent is not required.** After a cold start it can be unknown, and with votes defined as direct
  references no argument uses it.
- **Scores count certificates, not votes.** With votes, f domains that do not vote give a correct anchor exactly Q,
  the same as a withholding anchor. This was rejected on paper.

Parents as a single digest, which the receiver reconstructs from its DAG, would save 1.3 KB of a 3 KB block. It was
not built: twins and parents below the garbage round need a second, full form on the wire and on disk, and a round's
cost is mostly packets.

## What the attacks showed

Virtual time, 40 domains, 20 ms rounds, one seed, the 1.5 s after 13 domains turn hostile. Each cell is commits (of
75), then median / p99 latency in ms. Each row adds one change to the row above.

| version | blocks to half the domains | 300 to 400 ms late | two twins | five twins |
|---|---|---|---|---|
| First | 69, 48 / 333 | 67, 50 / 103 | 54, 136 / 433 | 66, 104 / 373 |
| Demote skipped anchors at once; first anchor from the best Q | 74, 44 / 104 | 67, 50 / 103 | 56, 141 / 285 | 71, 90 / 228 |
| Fetch from holders that have not failed | 74, 44 / 104 | 72, 51 / 78 | 68, 104 / 253 | 70, 49 / 240 |
| Do not reference known equivocators | 74, 44 / 104 | 72, 51 / 78 | 74, 43 / 122 | 74, 43 / 119 |

- The first version scored a slot only three commits later, so four attacked rounds each went through the indirect
  rule, and a third of the later first anchors were hostile too.
- A hostile domain references its own withheld block first, so it was always the first holder asked, and each fetch
  cost the 30 ms retry.
- Wrong guess: that fetching twins is cheap on a local network, one round trip inside the interval. Twins reference
  twins, so the fetches are serial and use up the 10 ms timeout. Leaving equivocators out removes the fetches.

## The round timeout

The first version doubled the timeout for each round without a commit. One of 1,460 random fault sequences (seed
476, 3 of 10 domains hostile) did not commit within 5 s of the repair: asynchrony had taken the timeout to 2 s, and
each hostile first anchor then cost that much, while several waves were needed to decide the backlog. The timeout now
counts rounds since a first anchor was committed directly, so one good round resets it.

The base is three quarters of the measured time to a quorum. A factor of 1 or more would let hostile domains, by
releasing blocks to alternating halves, raise it without limit. That is an argument, not a measurement.

## Not solved: floods of full blocks

A byte rate per author was designed and dropped. A correct domain would have to limit itself with empty blocks, and
an empty block tells the state machine that its quota for owed items is unused, so a flood of challenges could convict
it. Colluding domains would bypass the limit by relaying each other's blocks, and charging relays would let them get a
correct relay throttled. Memory is bounded by taking snapshots earlier; bandwidth is not.

## Latency with hostile domains, as of 0.1.0

These are in virtual time, from the harness of the module's tests: 40 domains, 20 ms rounds, delays of 0.1 to 1 ms and fsyncs of 0.2
to 2 ms. They show the protocol's behaviour, not CPU cost. Latency runs from a block's creation to its commit in its
own domain, over the 1.5 s after 13 domains turn hostile, for one seed.

| 13 domains | commits (75 at most) | median | p99 |
|---|---|---|---|
| correct, for comparison | 74 | 42 ms | 62 ms |
| crashed | 74 | 44 ms | 109 ms |
| 22 to 28 ms late | 74 | 44 ms | 62 ms |
| 0 to 60 ms late | 73 | 46 ms | 132 ms |
| 300 to 400 ms late | 71 | 46 ms | 100 ms |
| send blocks to half the domains | 73 | 44 ms | 126 ms |
| send blocks to one domain | 74 | 44 ms | 62 ms |
| two twins a round | 74 | 43 ms | 113 ms |
| five twins a round | 74 | 43 ms | 120 ms |
