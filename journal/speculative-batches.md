# A jar's calls run speculatively

## Problem

The prescription service served 5,867 requests/s as a jar and 14,260 built in, with four managers of 0.5.0. A request made about
four round trips to the [service process](service-process.md) on every copy: the call, a role check and two reads.
With shards it still took 908 µs of the managers' and their children's time, against 319 (one run each; tests disturbed the jar's).

## Options

| option | verdict |
|---|---|
| Send roles and settings with the call, and a whole page with each read | Not built. It leaves two round trips a request. |
| Shared memory, with spinning | Not built. Hosts have one core. |
| Suspend each call at its first unknown key | Not built. Each suspended call needs an instance of its own. |
| The jar lists its keys in advance | Not built. Existing jars would gain nothing. |
| **Run the batch on assumed values, and check each call in the manager** | Chosen |

## Design

The child runs all calls in order, and takes unknown keys as absent. The parent sends their values, and the child repeats the calls whose
reads changed, for up to four rounds. The parent then performs each call's recorded operations on the real context. If any answer
differs or any operation fails, it makes the call as before. So a speculation decides nothing: results, units and proofs are the same, and
no protocol changes. `ServiceSpeculationTest` compares both paths on random programs.

A jar now runs on states that never existed. Such a call has 16,384 steps, which is below one block of the batch's account. If it hangs in
the JDK for 3 s, the process ends, and speculation pauses for a time that doubles. A request that really hangs therefore restarts the
process once, which delays the host's other shards.

## Measurements

The child's time for one request, in batches of 100 and with warm caches, one run each:

| change | µs |
|---|---|
| Speculation, about two executions a request | 6.8; the parent adds 2.3 |
| The meter in a field of the thread, not only in a scoped value | 5.3 |
| The child with the first compiler only, as these managers have. Rejected. | 17 |

Four managers and the load on four cores of a machine with a load average of 25 to 160, in the order of the rows. The load's own time
for a request is the same work in every run, so it shows the cores' speed at that time.

    bin/benchmark-cluster --domains 4 --objects 8 --replicas 4 --offered-rate 20000 --max-outstanding 3000 \
      --warm-up-seconds 30 --peak-seconds 15 --output run -- --service-jar cordon-prescriptions-0.6.0.jar

| build | service | requests/s | managers, µs | load, µs | failed, with the ramp |
|---|---|---|---|---|---|
| An instance for each concurrent round | jar | 9,705 | 353 | 50 | 480 |
| | built in | 9,009 | 363 | 68 | 0 |
| | jar | 6,724 | 501 | 78 | 9,725 |
| | built in | 9,332 | 338 | 61 | 0 |
| | jar | 5,643 | 573 | 87 | 50,785 |
| | built in | 13,444 | 243 | 44 | 0 |
| One round at a time for each two cores | jar | 9,846 | 340 | 49 | 0 |
| | built in | 14,074 | 233 | 45 | 0 |
| | jar | 10,185 | 338 | 51 | 0 |
| | built in | 9,182 | 347 | 63 | 0 |
| | jar | 6,130 | 530 | 80 | 3,683 |
| | built in | 7,028 | 378 | 71 | 0 |

The last three pairs give 70%, 111% and 87%, so **the target of 80% in each of three runs is not shown**; a build may have overlapped the last row.
Relative to the load's time, a request costs 6.6 to 6.9 as a jar and 5.2 to 5.5 built in, which would be about 82% with the load
included. That is an estimate, which needs a quiet machine. No run had a violation.

## Faults

Seven managers ran the jar on four cores, at 400 requests/s with `--options-percent 20 --undo-percent 3`. One domain was killed and
restarted with an empty disk, and another ran `wrong-reply` and was excluded. There was no violation and no undecided check, and
none of the 11,619 requests from the first fault on failed. **131 failed in the 6 s before it,** while all 14 JVMs were cold; the
built-in service was not run for comparison. That was one run, by the model that wrote the code.

## What remains

- Each class loader's code is compiled separately. With three or four instances in each child, the jar needed 27 s to reach its
  peak, and hosts refused requests meanwhile. With one instance, one run of three still failed some.
- The child took about 13% of all processor time, and the parent's part of the speculation about as much as the built-in service. Most
  requests run twice, because nothing predicts their first key.
- The first version moved lines of `CallMeter`, `MeteredService`, `InstancePool` and `CallHandler`, whose numbers a replay under containment
  version 0 can see. `LegacyTraceTest` found that. The new code is now in `ShortCalls`, and the runs above preceded that move.
- A flight recording does not start in the service process, so it was measured only by thread.
- A trace first had one sum of its charges, after its operations. A call that exhausts its budget then read keys that it never reads
  interactively, so a verifier that speculated could miss them in a valid proof. A reviewing model found that; charges now keep their positions.
