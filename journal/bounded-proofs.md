# Proofs start only after silence, and have a fixed share

## Problem

On 400 hosts, the loss of one site in four failed 11% of the requests. Saturated proposers took their own backlog for missing answers, and sent proofs, which saturated them further.
With exactly f + 2 holders the timeout was 100 ms, and a holder that an endorser had once outrun stayed "slow", because nothing looked at a header after its receipt.

## Options

| option | result |
|---|---|
| No endorsers while f + 2 copies exist | The stand-in; 2.9% failed. One pause beside f withholders stops the shard, so it is no design. |
| A clock that stops while the host is saturated | Not built. A flood would then stop the shard for ever. |
| **A clock that stops with the log, and is up to four times slower under a backlog** | Chosen. It replaces the busy factor, the busy spares, the surplus rule and the saturation check of storage votes. |
| Only the time since any answer | Not built. One header each 500 ms would block the shard, so a batch waits 1.5 s at most. |
| Checking storage votes only when the log names the batch | Failed `EndorsementTest`: 1,948 ms under a pause, with a limit of 1,900. Notices come every third commit. The wait now starts at the quorum, and each tick checks it. |
| The share for a low `copy_count` too | Not built. Endorsers are its ordinary path, so that would cap its throughput. |

A timeout of votes now also marks the holders for headers, so one fault costs one wait, and any timely header clears the mark.

The share is 30% of a core by a cost model, because workers have no processor clock: 10 ns a byte, 20 µs a message and 200 µs for each replayed KiB. It was not calibrated on processes.

An incomplete learner never voted for a batch that had arrived before its join. After a split that would be most copies, so it now votes once it has joined.

## Evidence and limits

`BoundedProofsTest` simulates a pause beside f withholders, a loss that leaves f + 2 copies, and an overload. It was not run against the old code.

- Hostile holders that answer within 500 ms, or 1.5 s while others complete, add that delay and cause no proof.
- A hostile endorser's repeated fetches use the same share as the correct ones' proofs.
