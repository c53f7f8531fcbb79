# Large proofs blocked their own endorsement

A model found this while it tested endorsements on real processes, before their release.

## How it showed

An object with 2 members in 7 domains got 150 reads a second of 224 KB each, with no fault. Of 4,500 reads, 4,327 failed, and the object served again
only two minutes after the load. With 3 members, which need no endorser, none failed.

## Cause

Proofs and requests shared one limit of 4 MiB for each sending domain. A proof precedes its request, so a proof of that size made the endorser drop
the request, without which it executes nothing. A proof that lacked its previous root likewise displaced the earlier proofs that it needed.
The domain was then blocked for all its objects until the proof expired after 10 s, and the next large proof took its place.

## Fix

Nothing that waits may use the room of what it waits for:

- Requests have a limit of their own.
- A proof whose predecessor is missing must fit into 3 MiB. The remainder holds one transfer of earlier proofs.
- A proof can become blocked after its arrival. So an object that executes nothing drops such proofs at each tick, down to that limit.

## Tests

`EndorsementTest.aProofAboveTheWaitingLimitIsEndorsedAtOnce` and `aLargeProofLeavesRoomForTheEarlierProofsThatANewEndorserNeeds` leave 34 of 35 reads
without a receipt before the fix, and none after it. No test isolates the third rule.

The finder's reproduction script then certified all 4,500 reads, with a median of 0.3 s. An earlier rerun shared its cores with two other clusters and
several builds: 3,334 reads timed out, and the object served 23 s after the load.

## Cost

A dropped proof is sent again. Each domain can have 8,192 waiting requests besides its proofs. No format changes.
