# Block-signed checkpoint reports

## Problem

A member reported a checkpoint with a signed result header of up to 640 bytes. Every standby would have repeated a verification, so the log
verified none until somebody challenged it. Two members could take turns to dissent under an invalid signature and leave before the
challenge was due. A dispute blocked joins, so a vacancy stayed open with no sanction.

## What a report says

Both options drop the report's own signature and use its block's.

| option | a wrong report is proven by | cost |
|---|---|---|
| The root alone | Two blocks: this one, and the member's last agreeing report or join | About 90 bytes. Safety needs both to be of one copy, so each must name a copy id, which initial members lack. The earlier block of an idle object can be days old, so it must be on disk. |
| The root and the previous root (chosen) | One block | At most 135 bytes |

The first was the plan, and was not built. The second is a statement about the service alone: "this order takes this root to that one". No lost
disk, rollback or wrong download makes it false. The log only has to chain a member's reports, so that the first wrong one starts from a root that
correct members have. Two statements are still needed against a receipt with an invented previous root, and there the replica id, which
the log binds to one copy, connects them.

A chain cannot skip a height, so a new member also reports the checkpoints between its start and its join. That allowed a simpler rule: q current
members certify. No count crosses an exclusion, and the successors of excluded liars certify the voided heights again.

## A wrong guess: bounding the batches bounds the proof

The log forces a checkpoint after 512 KiB of batches, which at 5.7 KB of proof a request is about the 16 MiB of one proof. But one batch may touch
13 MiB, and the attacker writes the requests. With an unprovable range, three liars keep a group of 7 from certifying while they appear to report,
and the object stops after 4,096 heights. Five liars wait for the dispute to lapse, which removes the correct member. This was found by reading the
limits, and not reproduced with a state of that size: `UnprovableRangeTest` withholds the range's block in its place.

| option | why not |
|---|---|
| A unit budget for each range | Changes the results of ordinary requests |
| Extra reports whenever a range grows too large | Heavy batches would fill correct domains' report quotas |
| Bisect with headers that witnesses demand | Up to seven rounds, another kind of evidence, and no header exists for heights before a join |
| After 4 s, demand one report for each height (chosen) | At most 128 more reports a member, within the fixed quota, and no new evidence |

## The archive

Blocks are kept in memory only. At 700 reports a second most blocks carry one, so writing them again would nearly double the log's disk traffic.
A host whose standbys have restarted asks another domain, since a block proves itself.

## Measured

All in the simulator.

| run | commit | result |
|---|---|---|
| `wrong-reply` from one of 40 domains of 10 hosts, with a member in 55 groups of 7; one seed | 541f10d | 1,129 verifications for the exclusion, and no failed request |
| `fork`, `covert-fork`, `wrong-reply` and `forge-receipt` with 6 and 5 hostile members of 7: 40 domains; 19 domains with faults | 6d30442 | 12 of 12 and 48 of 48 runs passed |
| `frame`, `equivocate` and `false-accuse` with faults, 10 domains of 3 hosts | 6d30442 | 24 of 24 runs passed |

Putting a block's signature in the commit made a fuzz case report diverging logs. A block's id does not cover its signer, which a failover can change.
The signature is no input of the state machine, and the simulator's comparison now leaves it out.
