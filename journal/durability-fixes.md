# The durability fixes: simulation and cost

## Why the seeds missed the losses

The simulator's fault budget always left most holders of an object with their disks, and no seed changed a client or the service, or had more than 12 objects.
Some copy was therefore always able to replay.

Drawing further faults in the existing scenarios would have changed what every seed does. Every fourth seed runs a [second cluster](../docs/simulator.md#durability-runs)
instead. On the code of 0.2.0, 6 of the first 30 such runs fail with `PROGRESS`. At dd27d6cc the first 150 pass.

The survivor in `one_survivor` has executed every request that was ordered. A copy that missed one is not rebuilt automatically, because that height may have a receipt.

## Runs of the whole system

Each ran once on one machine with 32 cores.

| run | commit | result |
|---|---|---|
| Seeds 1 to 1,200 | d7e9df9e | All pass |
| The upgrade from the real 0.1.0, and that from the real 0.2.0 host by host under load | d7e9df9e | Both pass |
| 40 domains, 300 groups of 7, 2,000 requests/s for 60 s, a killed domain and a liar | 62d8e06c, beside other clusters | No violation, but 26,223 of 120,000 requests failed. Replacements took 12.3 and 8.3 s. |
| The same | c90d0ad0, otherwise idle | No violation or failed request; all 25,190 prescriptions read back. Replacements took 4.4 and 0.9 s. |
| The same, with [endorsements](bugs/captured-groups.md) | ca8ceab2, otherwise idle | No violation, and all 25,190 prescriptions read back, but 4,330 of 120,000 requests failed. Replacements took 6.4 and 4.1 s. |
| `demo`, `operator-trial`, `pauses-under-attack`, and the upgrade from the real 0.1.0 | ca8ceab2 | All pass |
| The upgrade from the real 0.2.0 host by host under load | ca8ceab2 | `change prepare` now refuses the script's longer retention under protocol version 2. With `--force` for `set_service`, it passes. |

## Cost on the request path

A replica now syncs each result's digest before it signs, and stores configurations. These runs measure all fixes up to 9ec68cd9 together, alternating with 0.2.0 on one
idle machine with 32 cores:

    bin/benchmark-cluster --domains 7 --objects 16 --offered-rate 100000 --max-outstanding 16000 --output DIR

| | 6e3709cb | 9ec68cd9 |
|---|---|---|
| Peak requests/s | 60,526; 70,530; 76,596 | 66,499; 69,343; 70,034 |
| p99 at the peak, ms | 594; 497; 475 | 539; 607; 576 |
| Median at 100 requests/s, ms | 81; 83; 83 | 78; 85; 65 |

No request failed. The difference in throughput is within the variation of 0.2.0. A disk with slow syncs adds one sync to each request; that was not measured.
