# Clients and the test kit with shards

## Problem

The client, both verifiers and the checkers assumed that a header's unit is the request's object. With shards an object moves while its requests are in flight, and the number of shards grows.

## Decisions

| question | chosen | not chosen |
|---|---|---|
| Which shard may sign a receipt? | Any whose certified view has the object. The parent's last view before a split stays valid for the view window, like every ended view. | Only the current owner: receipts that are in flight during a split would be rejected, and their proposers suspected. |
| Is `WRONG_SHARD` verified? | No. It is never an outcome, so it is as cheap to forge, and as harmless, as `NOT_MEMBER`. | Verifying it costs q signatures for each moved request, and decides nothing. |
| When is a moved request sent again? | As a first send, once the certified child has a quorum | The next pass of the retry policy. It needs the hedge budget or 2 s, and a split moves more requests than the budget holds. |
| Height floor of a shard that is younger than the sampled heads | The head of the shard that then had the object | 0, which would let a captured child name a height that no member can dispute |
| Host health | A moved request counts against no host | Every member that refused during the split would be suspected, for up to 32 s after repeats |
| A request's event loop | By its genesis shard, so that one batch's replies and audits share a loop; by object if there are fewer shards than loops | By the current shard: a split would move load between loops that share no health or floors |
| Record format | Unchanged. `object_ranges` are part of the certified view, and an old verifier already refuses the genesis file. | A new version would multiply the versions that state the number of endorsers |

## Recovery by the wall clock

`recovery_ms` ends at a log time, which trails the wall clock most when the log is slow. A process that polls the certified state would add load, and its own failures under attack, to a trial.
The histories already have the answer: a receipt with log time t shows that the log had committed t when it arrived. `wall_recovery_ms` ends at the first receipt from the last join's log time on.
It is an upper bound, by the fastest shard's execution and signing, and by the gap between requests at a low rate.

## Measured

One run of `reference-run` on loopback: 8 hosts on four cores of a busy machine, 12 objects in 3 shards, 200 requests/s, two splits, and a site's loss and return. No request of 7,019 failed.
The children had a quorum 825 and 730 ms after their splits. The site's recovery took 4,006 ms of log time and 4,231 ms by the wall clock. It was not repeated.
