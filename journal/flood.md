# Floods

## Problem

On 400 one-core machines, `flood` from 12 domains took the log from 12 rounds a second to 1 or 2. Each limit had been sized by itself,
and none for one core.

The runs below have 40 domains of 5 hosts, 300 objects of 3 MB and 10,000 requests/s. Each domain's first validator is alone on a
one-core machine; its other hosts share four cores. The flood starts 42 s into the load. Without it there are 10 to 13 commits a second,
the median is 350 to 470 ms, and some validators' machines are already fully busy. Each row is one run, and other work landed between
them, so the gains are not isolated.

The first profile of a standby under the flood had 37% in the compiler, 20% in scans of 5,000 invented parents, and 18% in commits.
Ordinary hosts sent 7 MB/s. A later run put the machine's cost outside the JVM at roughly 25 to 30 ns a byte, so a packet is worth about
4 KiB. The first guess was 8 KiB, and gave budgets that were too large.

## Runs

| run | adds | commits/s | median | failed | recovery from a lie |
|---|---|---|---|---|---|
| 1 | Nothing | 1.5 to 3.5 | over 3.3 s | 43% | |
| 2 | 17 KiB a block, an extension in 8; 768 KiB/s of traffic budget; restriction after unserved parents | 1.7 to 6 | over 3.3 s | 53% | 10.8 s |
| 3 | 8 KiB, an extension in 16; 208 KiB/s; inline batches wait for their budget; the flood spares its own links | 4.5 to 7.5 | 1.1 to 5 s | 23% | 1.4 s |
| 5 | One inline batch at a time when the budget is scarce; fewer submissions by the fixture | 2.8 to 6.8 | 1.1 to 5 s | 38% | 8.6, 4.0, 3.0 s |
| 6 | The same code, `valid-flood` | 4 to 7.2 | 1.2 to 4.1 s | 15% | 3.8, 2.7, 8.1 s |
| 7 | A backlog drops overtaken items; still fewer submissions | 5.4 to 6.7 before the lie | 1.1 to 2.1 s | 26%, nearly all after the lie | 4.7, 4.6 s |
| 8 | 16 open votes; fewer snapshots (15% of the JVM to 3%) | 6.3 to 8.5 before the lie | 0.66 to 1.4 s | 20%, likewise | 8.9, 4.6 s |
| 9 | The limit grows with the round's duration; others' changes to pacing and inline mode | 5.4 to 9.7 before the lie | 0.5 to 1.7 s | 3.3% | 0.9, 2.4 s |
| 10 | Muting by host; pages without known blocks. **Half the load**, since a load machine missed its start. | 6.6 to 10 throughout | 0.48 s | 256 of 450,000 | 0.8, 1.2, 1.0 s, from a host's log |
| 12 | **No flood**, for comparison with 10: half the load for the same reason, and a lower floor for the anchors | 10 to 16 | 0.34 s | 0 of 450,000 | 0.6, 0.5, 0.5 s, likewise |

The histories of runs 10 and 12 were not checked. Runs 1, 2, 3, 5, 6 and 7 have undecided checks; none reported a violation other than a failed
read-back in a captured object. Correct domains entered purgatory in runs 1, 2, 5, 6, 8 and 10, in the last 8 s after the flood began. In runs 9 and 10 the start of
the flood caused 20 or more takeovers, cause not located, which moved validators to the four-core machines and flatters those rows. With
several liars in sequence, more than f of the remaining domains are hostile. **The goal of 1.1 times, with no failed request, was missed:** the
median recoveries of runs 10 and 12 are 984 and 512 ms, or 1.9 times. `valid-flood` was not run on the final code.

## Choices

**A validity rule for payload.** A local rate for each author was rejected on paper: an empty hostile block references the large ones, and
refusing a correct block for its ancestors stalls the log. A transport rate alone fails because a correct relay cannot be told from a
colluding one. With a validity rule every valid block can be credited. Fragmenting large items would have made all blocks equal, at the price
of reassembly in the state machine; one extension in 16 rounds needs no state. The price is a longer deferral for owed batches.

**A fixed limit for each round was wrong.** Slower rounds have more votes, so after an exclusion, and also after 13 domains stopped without
any flood, queues stayed full for 20 s. The parents' reports of the round's duration make the limit a rate that hostile domains cannot raise.

**Charge by default, credit what is needed.** Static rates cannot fit both a hot object's proposer and a flooder. Credit on acceptance
would leave the stale messages after a pause unpaid, and the link behind for ever, so it follows the receiver's progress. Credit is for each
link, so that a flooding domain need not turn silent: replacing 12 domains costs more than their flood.

**Withheld backlogs.** With the limit, a backlog is at most about 12 MB. Leaving large blocks out of replies, to spread them over holders,
then did harm: stalls of 1.2 s against 36 ms without it, so it was removed. The worst measured stall fell from 10.7 s to 0.6 s.

## Defects that the limits caused

- **A laggard could not catch up.** Each server's burst went to undecided rounds that the requester already had, and it stood still for 15 s.
  It also served the flooders at the discount for a stalled log.
- **Muting a domain for an invalid message** cost more than the message: its real blocks had to be fetched from those that had accepted them.
  Growing penalties were not built, for the same reason.
- **The fixture silenced itself.** Its junk delayed its own blocks and votes, and overloaded its validator, which is the attack of `silent` and
  not a flood. Runs 2 to 6 measure some of that. It now exhausts the same budgets from the links that it does not need.

## Open

- A hostile member can propose authentic requests again and again. Charging for duplicates was rejected on paper, since hedged requests are
  duplicates too and replayed reads are not.
- Inline capacity fell from about 1,800 batches a second to 28 a round. Selective silence by 13 domains at this load was not measured.
- Handshakes and anonymous client connections are limited by address only.
- 100,000 requests/s fits the limits by calculation only.
